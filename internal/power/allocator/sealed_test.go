package allocator

import (
	"testing"
	"time"

	"splay/internal/power/corridor"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// The Host never sees its feeder between two recounts.
func TestAKeeperBeginsAfterItsPrimarysFirstRecount(t *testing.T) {
	self := lease.Incarnation{ID: 1, Boot: 1}
	h := New(1, Config{ID: self.ID, Boot: self.Boot}, deaf{})
	h.contract = &corridor.Contract{Sealed: true, Bounds: []corridor.Bound{{Window: time.Minute, Watts: 1000}}}
	f := &feeder{ledger: lease.NewLedger(self, 0)}
	for _, step := range []struct {
		epoch, minted lease.Epoch
		keeps         bool
	}{{5, 4, false}, {6, 4, false}, {7, 6, true}, {9, 8, false}, {10, 9, true}} {
		*f.ledger.Page() = lease.Feeder{Primary: self, Epoch: step.epoch, Minted: step.minted}
		if keeps := h.keeper(1, f) != nil; keeps != step.keeps {
			t.Errorf("it has a keeper: %v, at %+v", keeps, step)
		}
	}
}

// A new allocator has its nodes before it has the leader's contract.
func TestANewAllocatorTellsANewAgentThatTheSiteIsSealed(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		controller := New(1, Config{ID: 1, Boot: 1}, deaf{})
		controller.Update(1, Update{Applied: 1, Sealed: sealed, Nodes: []Node{{ID: 1, Hardware: hardware, Weight: span}}})
		allocator := New(1, Config{ID: 9, Boot: 1, Allocator: true}, deaf{})
		allocator.takePage(1, 1, controller.page(Fetch{}))
		var reply wire.Reply
		allocator.giveSealed(1, allocator.node(1), &level.Books{}, &reply, 0)
		if told := reply.Corridor != nil; told != sealed {
			t.Errorf("that the site is sealed is %t, and that the agent is told so is %t", sealed, told)
		}
	}
}
