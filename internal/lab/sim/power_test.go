package sim

import "testing"

// Each site is small enough for a test, and each bar is well over what a static
// cap scores there, which is given beside it.
func TestPowerControlBeatsAStaticCapAndKeepsThePromises(t *testing.T) {
	const site = `"site": {"cap_w": 720000, "nodes": 60, "accelerators_per_node": 8, "feeders": 2}`
	for name, c := range map[string]struct {
		file           string
		goodput, swing float64 // the least, and the most in U
	}{
		"unlike jobs": {`"duration_s": 100, "settle_s": 40, ` + site + `,
			"jobs": [{"name": "a", "count": 120, "accelerators": 4}]`, 0.972, 1.2}, // static: 0.949
		"gangs across feeders": {`"duration_s": 100, "settle_s": 40, ` + site + `,
			"jobs": [{"name": "a", "count": 88, "accelerators": 4}, {"name": "b", "count": 2, "accelerators": 64}]`, 0.966, 1.2}, // 0.949
		"an exchange above the floor": {`"duration_s": 100, "settle_s": 40, ` + site + `,
			"jobs": [{"name": "a", "count": 30, "accelerators": 16, "exchange_w": 750}]`, 0.962, 1.5}, // 0.949
		"twins in step, seen late": {`"duration_s": 110, "settle_s": 50, "network": {"telemetry_lag_ms": 1500}, ` + site + `,
			"jobs": [{"name": "a", "count": 120, "accelerators": 4, "period_s": 3, "duty": 0.7, "start": "locked"}]`, 0.972, 1.2}, // 0.950
		"a change of allocator": {`"duration_s": 110, "settle_s": 40, ` + site + `,
			"jobs": [{"name": "a", "count": 120, "accelerators": 4}],
			"events": [{"at_s": 50, "do": "kill", "target": "leader", "for_s": 5}, {"at_s": 65, "do": "kill", "target": "follower", "for_s": 5}]`, 0.971, 1.5}, // 0.949
		"a faint swing and slow sensors": {`"duration_s": 300, "settle_s": 60, "site": {"cap_w": 960000, "nodes": 60, "accelerators_per_node": 8},
			"accelerator": {"sensor_average_ms": 1000},
			"jobs": [{"name": "a", "count": 120, "accelerators": 4, "exchange_w": 1700}]`, 0.99, 2.2}, // 1, with no bound on the swing
		"a cap that never binds": {`"duration_s": 100, "settle_s": 40, "site": {"cap_w": 960000, "nodes": 60, "accelerators_per_node": 8},
			"jobs": [{"name": "a", "count": 120, "accelerators": 4}]`, 0.99, 2.5}, // 1, with no bound on the swing
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run, err := Run(t.Context(), parse(t, "{%s}", c.file), Options{})
			if err != nil {
				t.Fatal(err)
			}
			got := run.Judge()
			t.Logf("goodput %.4f, swing %.2f U", got.Goodput, got.SwingUnits)
			if !got.Held() || got.WindowsJudged == 0 || got.Goodput < c.goodput || got.SwingUnits > c.swing {
				t.Errorf("want goodput of %v and a swing under %v U; broke %v", c.goodput, c.swing, got.Broken())
			}
		})
	}
}

func TestAnEmptySiteFillsWithinTheSwingPromise(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"duration_s": 500, "site": {"cap_w": 480000, "nodes": 30, "accelerators_per_node": 8},
		"jobs": [{"name": "a", "count": 60, "accelerators": 4, "submit_s": [0, 1]}]}`)
	if !got.Held() || got.Jobs["running"] != 60 || got.LateGoodput < 0.9 {
		t.Errorf("broke %v; jobs %v; goodput at the end %.3f", got.Broken(), got.Jobs, got.LateGoodput)
	}
}

func TestASweepThatEndsTogetherIsNotReplacedInStep(t *testing.T) {
	const sweep = `"count": 200, "accelerators": 4, "period_s": 3, "duty": 0.7, "jitter": 0.005`
	run, err := Run(t.Context(), parse(t, `{"duration_s": 150, "settle_s": 40, "site": {"cap_w": 1200000, "nodes": 100, "accelerators_per_node": 8},
		"jobs": [{"name": "a", %[1]s, "work_s": 70}, {"name": "b", %[1]s, "submit_s": [0, 20]}]}`, sweep), Options{})
	if err != nil {
		t.Fatal(err)
	}
	if got := run.Judge(); !got.Held() || got.Jobs["done"] != 200 || got.Jobs["running"] < 100 {
		t.Errorf("broke %v at %.2f U; jobs %v", got.Broken(), got.SwingUnits, got.Jobs)
	}
}
