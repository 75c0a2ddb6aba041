package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// A card of each node goes to its peak limit at 10 s, and stays there. The bound holds from 30 s, and the jobs stall from 45 to 115 s.
func TestTheDrawStaysUnderABoundBesideDeafCardsThatHaveBeenFound(t *testing.T) {
	const (
		bound   = 36_000
		cut     = `{"at_s": 25, "do": "set_cap", "cap_w": 36000}`
		curtail = `{"at_s": 30, "do": "curtail", "cap_w": 36000, "ramp_s": 5, "notice_s": 10, "for_s": 100}`
	)
	for name, c := range map[string]struct{ site, order string }{
		"a cap":                       {``, cut},
		"a curtailment":               {`"swing_w": 20000, "swing_seal": "off",`, curtail},
		"a sealed site's curtailment": {`"swing_w": 40000, "swing_seal": "on",`, curtail},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := begin(t, 11, `{"duration_s": 130, "settle_s": 10, "site": {"cap_w": 50000, %s "nodes": 8, "accelerators_per_node": 4},
				"jobs": [{"name": "a", "count": 32, "accelerators": 1, "exchange_w": 600}],
				"events": [{"at_s": 10, "do": "deafen_card", "target": "nodes:8"}, {"at_s": 45, "do": "stall", "for_s": 70}, %s]}`, c.site, c.order)
			for node := range 8 {
				w.Plant.Node(node).ResetLimits()
			}
			w.RunUntil(130 * time.Second)
			run := finish(t, w)
			var most float64
			for _, row := range run.Power[300:] {
				most = max(most, row.DrawW)
			}
			if most > bound {
				t.Errorf("the draw came to %.0f W", most)
			}
		})
	}
}

// A card of each node goes deaf at 10 s, and the jobs stall from 30 s to 60 s. Each site runs beside a twin whose agents all
// restart at a random instant of the stall. Whatever the first agents knew, the twin must draw no more for having lost them.
func TestAgentsThatRestartKeepTheCapAsTheirTwinsDoBesideDeafCards(t *testing.T) {
	const bound = 36_000
	highest := func(t *testing.T, seed int, seal, restart string) (most float64) {
		w := begin(t, 11, `{"seed": %d, "duration_s": 70, "settle_s": 10,
			"site": {"cap_w": %d, "swing_w": 1000000, "swing_seal": %q, "nodes": 8, "accelerators_per_node": 4},
			"jobs": [{"name": "a", "count": 32, "accelerators": 1, "exchange_w": 500}],
			"events": [{"at_s": 10, "do": "deafen_card", "target": "nodes:8"}, {"at_s": 30, "do": "stall", "for_s": 30}%s]}`, seed, bound, seal, restart)
		for node := range 8 {
			w.Plant.Node(node).ResetLimits()
		}
		w.RunUntil(70 * time.Second)
		for _, row := range finish(t, w).Power[300:] {
			most = max(most, row.DrawW)
		}
		return most
	}
	for seed := 1; seed <= 6; seed++ {
		for _, seal := range []string{"off", "on"} {
			t.Run(fmt.Sprint("seed ", seed, ", seal ", seal), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				at, down := 31+26*random.Float64(), 0.05+2*random.Float64()
				ranOn := highest(t, seed, seal, "")
				restarted := highest(t, seed, seal, fmt.Sprintf(`, {"at_s": %.3f, "do": "kill", "target": "nodes:8", "for_s": %.3f}`, at, down))
				if t.Logf("the draw came to %.0f W, and to %.0f W after a restart at %.3f s", ranOn, restarted, at); max(ranOn, restarted) > bound {
					t.Fail()
				}
			})
		}
	}
}
