package guard_test

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
)

func TestTheNextGuardKeepsOnlyASealedNodesLeastDraws(t *testing.T) {
	for sealed, want := range map[bool]site.Watts{true: 1200, false: 0} {
		hw := hardware(1)
		hw.Ballast = true
		r := floored(hw)
		r.guard.Order(r.now, &guard.Order{
			Seq: r.seq + 1, Limits: []site.Watts{1500}, Least: []site.Watts{1200}, Sealed: sealed,
			Budget: 900, Expiry: r.now.Add(500 * ms), Fallback: lease.Fallback{Kept: 900, Allocation: 900},
		})
		r.run(time.Second)
		r.guard = guard.Resume(r.now, hw, r, r.guard.Legacy())
		r.run(time.Second)
		if got := r.cards[0].least; got != want {
			t.Errorf("sealed %v: the least draw is %v, not %v", sealed, got, want)
		}
	}
}
