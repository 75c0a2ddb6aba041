package allocator

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/test/openbug"
)

// strandFailed returns a world in which no one server reaches all of the feeder, and a standby serves the failed node.
func strandFailed(t *testing.T, seed uint64) (*world, *member) {
	s := plain()
	s.seed, s.feeders, s.nodes, s.cap = seed, 1, 40, 20_000
	w, m := withFailedNode(t, s)
	w.makeSteady()
	for id := 1; id <= s.controllers; id++ {
		w.sever(w.fleet[1+id].address(), id, true)
	}
	w.run(10 * time.Second)
	w.sever(m.address(), int(w.primaryOf(0).id), true)
	return w, m
}

func TestNobodyGetsTheWattsOfFailedAcceleratorsThatTheStandbyServes(t *testing.T) {
	w, m := strandFailed(t, 1)
	w.run(2 * time.Second)
	w.must(w.book.SetCap(w.book.Cap-1000, site.Surge{}))
	w.run(4 * time.Second)
	most := w.book.Floors() + w.held() - m.holds() + m.most
	openbug.Expect(t, "failed accelerators that the standby serves are charged to nobody", most > w.book.InForce,
		"%v is in force, and the site may draw %v", w.book.InForce, most)
}

func TestASlowNodeWithABadAcceleratorIsAlive(t *testing.T) {
	w, m := withFailedNode(t, plain())
	w.slow = map[int]time.Duration{m.address(): 300 * ms}
	w.run(20 * time.Second)
	openbug.Expect(t, "a slow node with a bad accelerator counts as silent", !w.alive[m.id], "the node is silent, though each of its requests arrives")
}
