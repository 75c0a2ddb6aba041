package sim

import "testing"

// The job has its turns to show its swing in its node's first minute, and the cap leaves it nothing to show it with.
func TestALoneJobIsNotLeftAtItsFloorAfterItsProbe(t *testing.T) {
	t.Parallel()
	run, err := Run(t.Context(), parse(t, `{"duration_s": 70, "settle_s": 35, "site": {"cap_w": 6000, "nodes": 1, "accelerators_per_node": 8, "node_base_w": 2500},
		"accelerator": {"peak_w": 700, "floor_w": 229, "idle_w": 70, "overshoot": 0.05, "actuation_ms": 250}, "actual": {"write_ms": 30, "actuation_ms": 0},
		"jobs": [{"name": "a", "count": 1, "accelerators": 8, "compute_w": 650, "exchange_w": 650}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	low := 0
	for _, row := range run.Settled() {
		if row.DrawW < 5500 {
			low++
		}
	}
	if low > 10 {
		t.Errorf("the draw was far under the cap for %d tenths of a second", low)
	}
}
