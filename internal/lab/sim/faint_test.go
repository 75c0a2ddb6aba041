package sim

import (
	"testing"

	"splay/test/openbug"
)

// TestPowerControlBeatsAStaticCapAndKeepsThePromises holds this site to the same bar, on the first seed alone.
func TestAFaintSwingIsLevelledUnderSlowSensorsOnEverySeed(t *testing.T) {
	t.Parallel()
	const bar = 2.2 // in U
	var widest float64
	for seed := 3; seed <= 12 && widest <= bar; seed++ {
		run, err := Run(t.Context(), parse(t, `{"seed": %d, "duration_s": 300, "settle_s": 60,
			"site": {"cap_w": 960000, "nodes": 60, "accelerators_per_node": 8}, "accelerator": {"sensor_average_ms": 1000},
			"jobs": [{"name": "a", "count": 120, "accelerators": 4, "exchange_w": 1700}]}`, seed), Options{})
		if err != nil {
			t.Fatal(err)
		}
		widest = max(widest, run.Judge().SwingUnits)
	}
	openbug.Expect(t, "a faint swing is hardly levelled under slow sensors", widest > bar, "it swings by %.2f U", widest)
}
