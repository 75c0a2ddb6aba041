package sim

import (
	"testing"
	"time"

	"splay/internal/lab/record"
)

// stalledTwins are like jobs that resume in step after a stall. It takes the duration, more events, and the jobs' rhythm.
const stalledTwins = `{"duration_s": %d, "settle_s": 50,
	"site": {"cap_w": 640000, "nodes": 40, "accelerators_per_node": 8}, "events": [{"at_s": 60, "do": "stall", "for_s": 20}%s],
	"jobs": [{"name": "a", "count": 320, "accelerators": 1, %s}]}`

const hardlySlowed = `"duty": 0.7, "speed_curve": [[0, 0], [0.3, 0.7], [0.5, 0.9], [1, 1]]`

func TestLikeJobsThatALimitHardlySlowsKeepTheSwingAfterAStall(t *testing.T) {
	t.Parallel()
	if got := judged(t, stalledTwins, 115, "", `"period_s": 4, `+hardlySlowed); !got.Held() || got.RawSwingUnits >= 3 {
		t.Error(got.Promises)
	}
}

func TestJobsGoOnTakingTurnsAtTheirDelaysUnderANewAllocator(t *testing.T) {
	t.Parallel()
	got := judged(t, stalledTwins, 115, `, {"at_s": 94, "do": "kill", "target": "leader", "for_s": 6}`, `"period_s": 4, `+hardlySlowed)
	if !got.Held() || got.RawSwingUnits >= 3 {
		t.Error(got.Promises)
	}
}

func TestJobsThatTakeTurnsAtTheirDelaysAreSpreadInTheEnd(t *testing.T) {
	t.Parallel()
	run, err := Run(t.Context(), parse(t, stalledTwins, 150, "", `"period_s": 3, "duty": 0.7`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	if got := run.Judge(); !got.Held() || got.RawSwingUnits >= 3 {
		t.Error(got.Promises)
	}
	var burnt, drawn float64
	for _, row := range run.Power[130*time.Second/record.Interval:] {
		burnt, drawn = burnt+row.BallastW, drawn+row.DrawW
	}
	if burnt > 0.005*drawn {
		t.Errorf("ballast is still %.1f%% of the draw 50 s after the stall", 100*burnt/drawn)
	}
}
