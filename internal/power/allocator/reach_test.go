package allocator

import (
	"testing"
	"time"

	"splay/internal/base/site"
)

// tiered returns a calm world of one feeder, which three allocators can serve.
func tiered(t *testing.T) *world {
	s := plain()
	s.feeders, s.nodes, s.cap, s.allocators = 1, 20, 10_000, 3
	return calm(t, s)
}

// serveOn runs the world through some changes of its cap, and past the time for which a server is avoided.
func (w *world) serveOn() {
	w.t.Helper()
	for range 5 {
		w.run(14 * time.Second)
		w.must(w.book.SetCap(w.book.Cap-100, site.Surge{}))
		w.settle()
	}
	w.expectNoLapse()
}

func TestAFeederLeavesAPrimaryThatOneNodeCannotReach(t *testing.T) {
	w := tiered(t)
	w.sever(w.fleet[1].address(), int(w.primaryOf(0).id), true)
	w.serveOn()
}

func TestControllersServeNodesThatReachNoAllocator(t *testing.T) {
	for _, nodes := range []int{1, 20} {
		w := tiered(t)
		for _, id := range w.book.Allocators {
			for _, m := range w.fleet[1 : 1+nodes] {
				w.sever(m.address(), int(id), true)
			}
		}
		w.serveOn()
	}
}

func TestAPrimaryThatHearsOnlyTheLeaderIsReplaced(t *testing.T) {
	w := tiered(t)
	for _, id := range w.book.Voters {
		w.cut[[2]int{int(id), int(w.primaryOf(0).id)}] = id != w.leader
	}
	w.serveOn()
}

func TestNodesThatHaveNoServerInCommonKeepTheirWatts(t *testing.T) {
	s := plain()
	s.feeders, s.nodes, s.cap = 1, 40, 20_000
	w := calm(t, s)
	w.makeSteady()
	for id := 1; id <= s.controllers; id++ {
		w.sever(w.fleet[id].address(), id, true)
	}
	w.run(10 * time.Second)
	w.must(w.book.SetCap(100_000, site.Surge{}))
	w.run(20 * time.Second)
	if least := min(w.fleet[1].entitlement.Allocation, w.fleet[2].entitlement.Allocation, w.fleet[3].entitlement.Allocation); least != span {
		w.fail("under a slack cap, a node's allocation is %v", least)
	}
	if least := min(w.fleet[1].entitled(), w.fleet[2].entitled(), w.fleet[3].entitled()); least != span {
		w.fail("under a slack cap, a node may draw only %v", least)
	}
}
