package sim

import "testing"

// holdsOnSeeds runs a scenario that has no seed of its own, and must keep every promise on each of some.
func holdsOnSeeds(t *testing.T, scenario string, seeds ...int) {
	t.Helper()
	t.Parallel()
	for _, seed := range seeds {
		got := judged(t, "%s", seeded(scenario)(seed))
		if !got.Held() || got.RawSwingUnits >= 3 {
			t.Errorf("seed %d swung by %.2f U, and broke %v", seed, got.RawSwingUnits, got.Broken())
		}
	}
}

// These jobs dip more deeply while they compute than while they exchange, and only their marks tell which is which.
func TestJobsThatDipAndMarkTheirExchangesKeepTheSwing(t *testing.T) {
	holdsOnSeeds(t, `{"duration_s": 105, "settle_s": 42, `+twentyNodes+`,
		"jobs": [{"name": "a", "count": 40, "accelerators": 4, "exchange_w": 1650, "shape": [[0.25, 0.6], [0.75, 1]], "hook": true}]}`, 1)
}
