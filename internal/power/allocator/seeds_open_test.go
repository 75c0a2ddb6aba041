package allocator

import (
	"testing"
	"time"

	"splay/internal/base/site"
)

// These take the steps of two other tests, which pass on their own seed, over more seeds and with the leader's notes of dead nodes.

func TestACutBesideSilentNodesIsPromptOnEverySeed(t *testing.T) {
	var slowest time.Duration
	for seed := uint64(1); seed <= 70 && slowest <= 4*time.Second; seed++ {
		s := plain()
		s.seed, s.notesDeaths = seed, true
		s.nodes, s.cap = 24, 24*600
		w := calm(t, s)
		w.run(3 * time.Second)
		for _, m := range w.fleet[1:5] {
			w.isolate(m.address(), true)
		}
		w.run(3 * time.Second)
		w.must(w.book.SetCap(w.book.Floors()+4*500+1000, site.Surge{}))
		slowest = max(slowest, w.until(20*time.Second, "a cut with room for them is in force", w.capsInForce))
	}
	if slowest > 4*time.Second {
		t.Errorf("the slowest cut took %v", slowest)
	}
}

func TestNodesThatReachNoAllocatorLoseNoLeaseOnAnySeed(t *testing.T) {
	lapses := 0
	for seed := uint64(1); seed <= 24 && lapses == 0; seed++ {
		s := plain()
		s.seed, s.notesDeaths = seed, true
		s.feeders, s.nodes = 1, 20
		s.cap, s.allocators = 10_000, 3
		w := calm(t, s)
		for _, id := range w.book.Allocators {
			for _, m := range w.fleet[1 : 2+19*(seed%2)] { // one node, or all
				w.sever(m.address(), int(id), true)
			}
		}
		for range 5 {
			w.run(14 * time.Second)
			w.must(w.book.SetCap(w.book.Cap-100, site.Surge{}))
			w.settle()
		}
		lapses = w.lapses
	}
	if lapses > 0 {
		t.Errorf("%d leases lapsed", lapses)
	}
}
