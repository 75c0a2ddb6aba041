package allocator

import (
	"testing"
	"time"

	"splay/internal/power/corridor"
	"splay/internal/power/lease"
)

// The Host never sees its feeder between two recounts.
func TestAKeeperBeginsAfterItsPrimarysFirstRecount(t *testing.T) {
	self := lease.Incarnation{ID: 1, Boot: 1}
	h := &Host{self: self, contract: &corridor.Contract{Sealed: true, Bounds: []corridor.Bound{{Window: time.Minute, Watts: 1000}}}}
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
