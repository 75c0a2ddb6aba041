package allocator

import (
	"testing"
	"time"

	"splay/internal/base/site"
)

// withFailedNode returns a busy world in which node 1 is stuck at 1 kW above its floor, and every controller knows it.
func withFailedNode(t *testing.T, s setup) (*world, *member) {
	w := calm(t, s)
	m := w.fleet[1]
	m.failed, m.steady = 1, true
	for _, p := range w.hosts[1:] {
		p.update(Update{Failed: []Failed{{m.id, m.feeder, m.most}}})
	}
	w.until(time.Minute, "it holds its watts", func() bool { return m.holds() == m.most })
	return w, m
}

// replaceLeader makes another controller the leader, with no other fault.
func (w *world) replaceLeader() {
	w.leader, w.term = w.leader%site.ControllerID(w.controllers)+1, w.term+1
	w.replicate()
}

func TestNobodyGetsTheWattsOfASilentNodesFailedAccelerators(t *testing.T) {
	for seed := range uint64(24) {
		s := plain()
		s.seed, s.feeders = seed, 1+int(seed%2)
		w, m := withFailedNode(t, s)
		if seed%4 >= 2 {
			w.must(w.book.SetCap(100_000, site.Surge{}))
			for id := range site.FeederID(s.feeders) {
				w.must(w.book.SetFeederCap(id, s.cap/site.Watts(s.feeders), site.Surge{}))
			}
		}
		w.run(5*time.Second + w.upTo(time.Second))
		room := s.cap - w.book.Floors()
		w.isolate(m.address(), true)
		w.check = func() {
			if others := w.held() - m.holds(); others > room-m.most {
				w.fail("the others hold %v of %v, and the silent node may draw %v", others, room, m.most)
			}
		}
		w.run(10 * time.Second)
		w.replaceLeader()
		w.run(10 * time.Second)

		w.check = nil
		w.isolate(m.address(), false)
		w.settle()
	}
}

func TestANewLeaderTakesNoWattsForAFailedNodeThatIsServed(t *testing.T) {
	s := plain()
	s.feeders = 1
	w, _ := withFailedNode(t, s)
	w.run(10 * time.Second)
	w.check = func() { w.expectShares(4000) }
	w.replaceLeader()
	w.run(5 * time.Second)
}

// The first feeder's nodes never hand back their watts, so all that the second could get are the silent node's.
func TestAShareDoesNotRiseIntoTheWattsOfASilentNode(t *testing.T) {
	w, m := withFailedNode(t, plain())
	w.isolate(m.address(), true)
	w.run(10 * time.Second)
	w.makeSteady()
	w.run(10 * time.Second)
	first := w.book.Feeders[0]
	w.must(w.book.SetFeederCap(0, first.Floors+m.most+first.Share-400, site.Surge{}))
	w.check = func() {
		if held := w.held(); held > 3000 {
			w.fail("the others hold %v of 4 kW", held)
		}
	}
	w.run(10 * time.Second)
}
