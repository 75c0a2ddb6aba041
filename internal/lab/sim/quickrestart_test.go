package sim

import "testing"

// The new agents are answered before the limits of the last ones have come down.
func TestAnAgentThatRestartsWithinItsLeaseStaysWithinItsGrant(t *testing.T) {
	for name, c := range map[string]struct {
		site      string
		exchangeW int
		downS     float64
	}{
		"beside idle nodes": {`"node_idle_w": 3561`, 690, 0.1},
		"under a rating":    {`"surge": {"ratio": 1.25, "seconds": 10}`, 175, 0.3},
	} {
		t.Run(name, func(t *testing.T) {
			got := judged(t, `{"duration_s": 35, "settle_s": 34, "accelerator": {"peak_w": 700, "floor_w": 200, "idle_w": 70},
				"site": {"cap_w": 48000, "nodes": 8, "accelerators_per_node": 8, "node_base_w": 3000, "swing_w": 1000000, %s},
				"jobs": [{"name": "a", "count": 4, "accelerators": 8, "exchange_w": %d}],
				"events": [{"at_s": 30, "do": "kill", "target": "nodes:4", "for_s": %v}]}`, c.site, c.exchangeW, c.downS)
			keeps(t, got, "cap", "lease", "jobs")
		})
	}
}
