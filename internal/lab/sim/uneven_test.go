package sim

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/cluster/state"
)

// TestUnevenCeilings prints what a protected job gets, and costs, when it starts and ends in a full rack under a narrow corridor.
func TestUnevenCeilings(t *testing.T) {
	for seed := range 12 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			budget := 4000 + 4000*(seed%2)
			others := `"count": 7`
			if seed >= 6 {
				others = `"count": 6}, {"name": "second", "count": 1, "accelerators": 4, "protected": true, "submit_s": 400, "work_s": 30`
			}
			w := begin(t, 0, `{"seed": %d, "duration_s": 560, "settle_s": 70,
				"site": {"cap_w": 64000, "nodes": 8, "accelerators_per_node": 4, "swing_w": %d, "swing_seal": "on",
					"wiring": [{"name": "rack", "nodes": 4, "hard_w": %d}]},
				"jobs": [{"name": "serving", "count": 1, "accelerators": 4, "protected": true, "submit_s": 300, "work_s": 170},
					{"name": "other", "accelerators": 4, %s}]}`, seed+1, budget, 21000+500*(seed%6), others)
			speed := w.speedOfFirst(450*time.Second, 470*time.Second)
			got := finish(t, w).Judge()
			fmt.Printf("seed %d, budget %d: speed %.3f goodput %.3f slowest %.3f swing %.2f ballast %.3f %v\n",
				seed, budget, speed, got.Goodput, got.SlowestJob, got.SwingW/float64(budget), got.BallastShare, got.Broken())
		})
	}
}

// The rack's floors are 9.6 kW, and its protected job has 5.6 kW more.
func TestUnevenCeilingsUnderOrders(t *testing.T) {
	for name, order := range map[string]state.Command{
		"lowered":  {LowerLimits: []state.LimitCap{{Name: "rack0", Watts: 13000}}},
		"unsealed": {SetSwing: &state.SetSwing{Sealing: new(state.SealNever)}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := begin(t, 40, `{"duration_s": 60, "site": {"cap_w": 32000, "nodes": 4, "accelerators_per_node": 4, "swing_w": 32000, "swing_seal": "on",
				"wiring": [{"name": "rack", "nodes": 4, "hard_w": 21000}]},
				"jobs": [{"name": "serving", "count": 1, "accelerators": 4, "protected": true}, {"name": "other", "count": 3, "accelerators": 4}]}`)
			if name == "lowered" {
				order.LowerLimits[0].Name = w.Controller(w.Leader()).State().Wiring().Limits[0].Name
			}
			w.Propose(order, func(r state.Result) { t.Log(r.Refusal) })
			w.RunUntil(55 * time.Second)
			fmt.Println("order", name, w.Controller(w.Leader()).State().Contract().Sealed, w.Meter.Granted(), finish(t, w).Judge().Broken())
		})
	}
}
