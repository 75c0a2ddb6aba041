package sim

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// Once most jobs have ended, ballast on idle accelerators holds the watts, and a small swing budget lets it down slowly.
func TestBallastDoesNotHoldUpALowerCap(t *testing.T) { cutUnderBallast(t, `"swing_seal": "off"}`) }

func TestACorridorDoesNotHoldUpALowerCap(t *testing.T) {
	cutUnderBallast(t, `"swing_seal": "on"}, "settle_s": 30`)
}

// cutUnderBallast takes the end of the scenario's site, and what follows it.
func cutUnderBallast(t *testing.T, seal string) {
	t.Helper()
	for _, feeder := range []*site.FeederID{nil, new(site.FeederID(0))} {
		for _, perNode := range []site.Watts{4800, 8000} {
			t.Run(fmt.Sprintf("to %v a node, of the site %v", perNode, feeder == nil), func(t *testing.T) {
				t.Parallel()
				w, err := New(parse(t, `{"duration_s": 200, "site": {"cap_w": %d, "nodes": 8, "accelerators_per_node": 8, "swing_w": 10000, %s,
					"jobs": [{"name": "j", "count": 12, "accelerators": 4, "period_s": [2, 4], "work_s": [40, 70]},
						{"name": "k", "count": 4, "accelerators": 4, "period_s": [2, 4]}]}`, 110_000, seal), Options{})
				if err != nil {
					t.Fatal(err)
				}
				w.RunUntil(90 * time.Second)
				want, began := 8*perNode, w.Now()
				replicated := func() *state.State { return w.Controller(w.Leader()).Stale(0).State }
				if used := replicated().Total().Used; used != 16 || w.Meter.Granted() <= want {
					t.Fatalf("%d accelerators are in use, and %v are granted", used, w.Meter.Granted())
				}
				w.Propose(state.Command{SetCap: &state.SetCap{Watts: want, Feeder: feeder}}, func(state.Result) {})
				for book := replicated().Book(); book.InForce != want && book.Feeders[0].InForce != want && w.Now() < began+time.Minute; book = replicated().Book() {
					w.RunUntil(w.Now() + 100*time.Millisecond)
				}
				if t.Logf("in force after %v", w.Now()-began); w.Now()-began > 2*time.Second {
					t.Fail()
				}
			})
		}
	}
}
