package sim

import (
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
