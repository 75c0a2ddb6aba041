package corridor

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/battery"
)

func TestAStoresLagIsTakenOffEveryBound(t *testing.T) {
	for name, c := range map[string]struct {
		lag         time.Duration
		stopsAtOnce bool
		left        site.Watts
	}{
		"2% of 3 MW on each side":             {2 * time.Millisecond, true, 880_000},
		"a late stop spills at both edges":    {2 * time.Millisecond, false, 860_000},
		"no more than three tenths are spent": {40 * time.Millisecond, true, 700_000},
		"a store of no use costs nothing":     {40 * time.Millisecond, false, 1_000_000},
	} {
		store := &battery.Description{Units: 4, Power: 4e6, Joules: 8e7, Efficiency: 0.9, Lag: c.lag, StopsAtOnce: c.stopsAtOnce}
		feed := &Feed{Store: store, Bounds: []Bound{{time.Minute, 1e6}}, Sealed: true, InForce: 6e6, Rated: 7.5e6}
		contract := &Contract{Bounds: []Bound{{time.Minute, 1e6}}}
		NewDispatcher(1).Amend(1, contract, feed)
		if left := contract.Bounds[0].Watts; max(left-c.left, c.left-left) > 1 {
			t.Errorf("%s: %v is left", name, left)
		}
	}
}
