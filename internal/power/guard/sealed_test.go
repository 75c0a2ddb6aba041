package guard_test

import (
	"testing"
	"time"

	"splay/internal/base/mono"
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

func TestAFrozenAgentsLateOrderMovesNoLeastDraw(t *testing.T) {
	hw := hardware(1)
	hw.Ballast = true
	r := floored(hw)
	order := func(least site.Watts, made mono.Time, heeded uint64) {
		r.seq++
		r.guard.Order(r.now, &guard.Order{
			Seq: r.seq, Limits: []site.Watts{least}, Least: []site.Watts{least}, Sealed: true, Heeded: heeded,
			Budget: 900, Expiry: made.Add(500 * ms), Fallback: lease.Fallback{Kept: least - hw.Floor, Allocation: 900},
			Standing: []site.Watts{least},
		})
		r.run(200 * ms)
	}
	has := func(when string, want site.Watts) {
		t.Helper()
		if limit, _ := r.Limit(0); min(r.cards[0].least, limit) != want {
			t.Errorf("%s, the least draw is %v under a limit of %v", when, r.cards[0].least, limit)
		}
	}
	order(1400, r.now, 0)
	froze := r.now
	r.run(time.Minute)
	order(700, froze, 0)
	late := r.seq
	has("after the late order", 1400)
	order(700, r.now, 0)
	has("after one that has yet to hear of that", 1400)
	order(1300, r.now, late)
	has("after one that has heard", 1300)
}
