package ramp

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

func TestASiteIsSteadyWhileItsFeedersDipsCancel(t *testing.T) {
	const budget = 1000
	var f feeders
	at := start
	for _, step := range []struct {
		what    string
		dips    [2]site.Watts
		seconds int
		want    float64
	}{
		{"a rise", [2]site.Watts{-900, -900}, 10, 1},
		{"deep dips that cancel", [2]site.Watts{390, -390}, 10, 1},
		{"dips that come to a third of the budget", [2]site.Watts{160, 170}, 10, 1},
		{"a stall", [2]site.Watts{20_000, 20_000}, 1, 0},
		{"ten seconds after its end", [2]site.Watts{}, 10, 0},
		{"forty seconds after its end", [2]site.Watts{}, 30, 1},
	} {
		for range 10 * step.seconds {
			at = at.Add(100 * time.Millisecond)
			for id, dip := range step.dips {
				f.observe(&wire.Telemetry{Feeder: site.FeederID(id), At: at, Level: level.Summary{Dip: dip}}, budget)
			}
		}
		if got := f.steady(); got != step.want {
			t.Errorf("after %s the site is steady by %g, want %g", step.what, got, step.want)
		}
	}
}
