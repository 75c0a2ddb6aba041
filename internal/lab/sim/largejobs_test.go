package sim

import (
	"fmt"
	"testing"
)

// keepsThreeU runs scenarios in which no promise may break, and the swing has no allowance.
func keepsThreeU(t *testing.T, scenarios map[string]string) {
	t.Helper()
	t.Parallel()
	for name, scenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if got := judged(t, "%s", scenario); !got.Held() || got.RawSwingUnits >= 3 || got.WindowsJudged == 0 {
				t.Errorf("swung by %.2f U: %v", got.RawSwingUnits, got.Promises)
			}
		})
	}
}

func TestALargeJobThatStartsBesideSmallOnesKeepsTheSwing(t *testing.T) {
	beside := func(small string, size, feeders int) string {
		return fmt.Sprintf(`{"duration_s": 110, "settle_s": 42, "site": {"cap_w": 320000, "nodes": 20, "accelerators_per_node": 8, "feeders": %d},
			"jobs": [{"name": "a", "count": 32, "accelerators": 2, %s},
				{"name": "big", "count": 1, "accelerators": %d, "compute_w": 1700, "exchange_w": 1300, "period_s": 12, "submit_s": 45}]}`, feeders, small, size)
	}
	keepsThreeU(t, map[string]string{
		"as gentle":         beside(`"compute_w": 1700, "exchange_w": 1300`, 32, 1),
		"that swing widely": beside(`"exchange_w": 500`, 32, 1),
		"on two feeders":    beside(`"exchange_w": 500`, 64, 2),
	})
}

func TestALargeGentleJobReachesFullSpeedBesideSmallOnes(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"duration_s": 420, "settle_s": 42, `+twentyNodes+`,
		"jobs": [{"name": "a", "count": 32, "accelerators": 2, "compute_w": 1700, "exchange_w": 1300},
			{"name": "big", "count": 1, "accelerators": 32, "compute_w": 1700, "exchange_w": 1300, "period_s": 12, "submit_s": 45}]}`)
	// The jobs have 0.6 of the site.
	if !got.Held() || got.RawSwingUnits >= 3 || got.LateGoodput < 0.595 {
		t.Errorf("swung by %.2f U, and the goodput came to %.3f", got.RawSwingUnits, got.LateGoodput)
	}
}

func TestTheLargestJobsThatEndTogetherKeepTheSwing(t *testing.T) {
	ending := func(seed int, big string, small int) string {
		return fmt.Sprintf(`{"seed": %d, "duration_s": 130, "settle_s": 42, %s,
			"jobs": [{"name": "big", %s}, {"name": "a", "count": %d, "accelerators": 2, "exchange_w": 1200},
				{"name": "waits", "count": 1, "accelerators": 128, "submit_s": 10}]}`, seed, twentyNodes, big, small)
	}
	keepsThreeU(t, map[string]string{
		"three":               ending(1, `"count": 3, "accelerators": 32, "exchange_w": 1500, "work_s": 60.1`, 32),
		"two of them at once": ending(3, `"count": 3, "accelerators": 32, "exchange_w": 1500, "work_s": 61.7`, 32),
		"one, a minute after": ending(3, `"count": 1, "accelerators": 64, "exchange_w": 1200, "work_s": 61.7`, 48),
	})
}

// endingApart is a site on which U falls sevenfold within two seconds, while a job waits that cannot start.
func endingApart(seed int, events string) string {
	return fmt.Sprintf(`{"seed": %d, "duration_s": 140, "settle_s": 45,
		"site": {"cap_w": 260000, "nodes": 16, "accelerators_per_node": 8},
		"jobs": [{"name": "big", "count": 3, "accelerators": 32, "period_s": 4, "exchange_w": 1200, "work_s": [70, 72]},
			{"name": "a", "count": 16, "accelerators": 2, "period_s": 3, "exchange_w": 1200},
			{"name": "waits", "count": 1, "accelerators": 128, "submit_s": 5}], "events": [%s]}`, seed, events)
}

func TestLargeJobsThatEndASecondApartKeepTheSwing(t *testing.T) {
	keepsThreeU(t, map[string]string{"evenly": endingApart(2, ""), "one later": endingApart(4, ""), "two at once": endingApart(5, "")})
}

// No job waits. The large job's accelerators have a least draw for its last exchange, and keep it for a moment after its end.
func TestBallastThatOutlivesTheLargestJobIsRemembered(t *testing.T) {
	ending := func(seed int, work float64) string {
		return fmt.Sprintf(`{"seed": %d, "duration_s": 145, "settle_s": 60, "site": {"cap_w": 900000, "nodes": 45, "accelerators_per_node": 8},
			"accelerator": {"actuation_ms": 150, "sensor_lag_ms": 100},
			"jobs": [{"name": "sweep", "count": 130, "accelerators": 2, "period_s": 17, "duty": 0.6, "exchange_w": 1000, "hook": true, "start": "locked"},
				{"name": "big", "count": 1, "accelerators": 64, "period_s": 12, "duty": 0.7, "exchange_w": 800, "work_s": %g}]}`, seed, work)
	}
	keepsThreeU(t, map[string]string{
		"as its exchange begins": ending(1, 68.7), "another": ending(2, 69.4),
		"while the sweep rests": ending(3, 68.7), "as the sweep's rest begins": ending(5, 62), "with a brief dip": ending(8, 62),
	})
}

// endingAlone is a site on which one large job ends beside two small ones, while a job waits that cannot start.
func endingAlone(seed int) string {
	return fmt.Sprintf(`{"seed": %d, "duration_s": 125, "settle_s": 45, "site": {"cap_w": 148500, "nodes": 9, "accelerators_per_node": 8},
		"accelerator": {"actuation_ms": 150, "sensor_lag_ms": 100},
		"jobs": [{"name": "big", "count": 1, "accelerators": 64, "period_s": 4, "duty": 0.85, "exchange_w": 1300, "work_s": 53.7},
			{"name": "a", "count": 2, "accelerators": 2, "period_s": 3, "exchange_w": 1200},
			{"name": "waits", "count": 1, "accelerators": 72, "submit_s": 5}]}`, seed)
}

func TestBallastBesideAFewJobsComesDownByTheBudget(t *testing.T) {
	sweep := func(seed int) string {
		return fmt.Sprintf(`{"seed": %d, "duration_s": 150, "settle_s": 45, "site": {"cap_w": 82500, "nodes": 5, "accelerators_per_node": 8},
			"jobs": [{"name": "sweep", "count": 8, "accelerators": 4, "period_s": 3, "duty": 0.7, "work_s": [45, 60]},
				{"name": "a", "count": 2, "accelerators": 2, "period_s": 3, "exchange_w": 1200},
				{"name": "waits", "count": 1, "accelerators": 40, "submit_s": 5}]}`, seed)
	}
	keepsThreeU(t, map[string]string{"a sweep ends": sweep(11), "another": sweep(14), "one large job ends": endingAlone(11)})
}
