package sim

import (
	"testing"

	"splay/test/openbug"
)

// stillPassesAGridsLimit runs a scenario, which takes a seed, until one of a few seeds passes a limit of its grid.
func stillPassesAGridsLimit(t *testing.T, bug, scenario string) {
	t.Helper()
	t.Parallel()
	var worst float64
	for seed := 1; seed <= 20 && worst <= 1; seed++ {
		for _, share := range judged(t, scenario, seed).GridShares {
			worst = max(worst, share)
		}
	}
	openbug.Expect(t, bug, worst > 1, "the swing was %.2f of its limit", worst)
}

// giantOnSixNodes is the jobs and the hardware of a small sealed site.
const giantOnSixNodes = `"seed": %d, "duration_s": 115, "settle_s": 30, "accelerator": {"idle_w": 200},
	"jobs": [{"name": "giant", "count": 1, "accelerators": 20, "period_s": 1.5, "duty": 0.9, "exchange_w": 300},
		{"name": "small", "count": 2, "accelerators": 2}]`

func TestACutThatAnOutageDelaysKeepsAGridsLimit(t *testing.T) {
	stillPassesAGridsLimit(t, "a cut falls on the nodes as they return", `{`+giantOnSixNodes+`,
		"site": {"cap_w": 34000, "nodes": 6, "accelerators_per_node": 4, "node_base_w": 500, "feeders": 2, "swing_w": 68000,
			"limits_from_s": 5, "grid": [{"window_s": 20, "swing_w": 8500}, {"window_s": 2, "swing_w": 6000}]},
		"events": [{"at_s": 60, "do": "set_network", "loss": 1, "for_s": 25}, {"at_s": 70, "do": "set_cap", "cap_w": 25500}]}`)
}
