package sim

import (
	"os"
	"testing"
)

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

// These jobs' starts are dated too roughly for stand-ins to cover them.
func TestAStallOnCardsThatAreSlowToRaiseKeepsTheSwing(t *testing.T) {
	stillBreaksOnSomeSeed(t, "a stall's onset is quicker than ballast", seeded(`{"duration_s": 105, "settle_s": 42, `+twentyNodes+`,
		"accelerator": {"actuation_ms": 150, "sensor_lag_ms": 100, "sensor_noise": 0.02}, "actual": {`+slowRaises+`},
		"jobs": [{"name": "a", "count": 160, "accelerators": 1, "period_s": [1, 1.8], "jitter": 0.03, "shape": [[0.25, 0.7], [0.75, 1]]}],
		"events": [{"at_s": 70, "do": "stall", "for_s": 6}]}`))
}

func TestASweepThatResumesBesideQuickJobsKeepsTheSwing(t *testing.T) {
	site, err := os.ReadFile("testdata/resuming-sweep.json")
	if err != nil {
		t.Fatal(err)
	}
	stillBreaksOnSomeSeed(t, "a sweep that resumes in step passes the band", seeded(string(site)))
}
