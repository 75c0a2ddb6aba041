package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/agent"
)

func init() { flag.IntVar(&agent.ProbedAtOnce, "probed", 2, "how many of a node's cards a cut loads at once") }

// TestProbedCuts prints how long three cuts take. The last comes while every job has stalled.
func TestProbedCuts(t *testing.T) {
	for name, parts := range map[string][2]string{
		"ideal":   {"", ""},
		"average": {`, "sensor_average_ms": 1000`, ""},
		"deaf":    {"", `, {"at_s": 39, "do": "deafen_card", "target": "nodes:12"}`},
	} {
		w := begin(t, 0, `{"duration_s": 56, "settle_s": 18, "site": {"cap_w": 64000, "nodes": 12, "accelerators_per_node": 8, "swing_w": 64000, "swing_seal": "off"},
			"accelerator": {"peak_w": 700, "floor_w": 200, "idle_w": 70, "actuation_ms": 200 %s},
			"jobs": [{"name": "a", "count": 12, "accelerators": 8, "period_s": [1, 10], "compute_w": 680, "exchange_w": 150}],
			"events": [{"at_s": 20, "do": "set_cap", "cap_w": 56000}, {"at_s": 30, "do": "set_cap", "cap_w": 48000},
				{"at_s": 39.5, "do": "stall", "for_s": 8}, {"at_s": 40, "do": "set_cap", "cap_w": 20400} %s]}`, parts[0], parts[1])
		var took []time.Duration
		for i, want := range []site.Watts{56000, 48000, 20400} {
			began := time.Duration(20+10*i) * time.Second
			w.RunUntil(began)
			for w.Controller(w.Leader()).State().Book().Kept() != want && w.Now() < began+10*time.Second {
				w.RunUntil(w.Now() + 50*time.Millisecond)
			}
			took = append(took, w.Now()-began)
		}
		got := finish(t, w).Judge()
		fmt.Printf("%d at once, %s: %v goodput %.4f slowest %.3f swing %.0f ballast %.4f over %.1f s %v\n",
			agent.ProbedAtOnce, name, took, got.Goodput, got.SlowestJob, got.SwingWithFaultsW, got.BallastShare, got.SecondsOverCap, got.Broken())
	}
}
