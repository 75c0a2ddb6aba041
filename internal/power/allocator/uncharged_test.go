package allocator

import (
	"testing"
	"time"

	"splay/internal/base/site"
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
	w.check = func() {
		if most := w.book.Floors() + w.entitled() - m.entitled() + m.most; most > w.book.InForce {
			w.fail("%v is in force, and the site may draw %v", w.book.InForce, most)
		}
	}
	for _, other := range w.fleet[2:] {
		other.steady = false // This leveller never asks for watts back.
	}
	w.until(10*time.Second, "the cut is in force", w.capsInForce)
	w.run(5 * time.Second)
}

func TestASlowNodeWithABadAcceleratorIsAlive(t *testing.T) {
	w, m := withFailedNode(t, plain())
	w.slow = map[int]time.Duration{m.address(): 300 * ms}
	w.run(20 * time.Second)
	if !w.alive[m.id] {
		w.fail("the node is silent, though each of its requests arrives")
	}
}
