package ramp

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
)

func TestANewLeaderKeepsJobsBackOnlyWhereADescentMayHaveBeen(t *testing.T) {
	now := site.Time(time.Hour)
	for _, running := range []bool{false, true} {
		g := New()
		if running {
			g.Started(1, Job{ID: 1, Accelerators: 8, Hardware: &site.Hardware{Idle: 300, Floor: 600, Peak: 2000}})
		}
		g.Inherit(now, now, []level.Steering{{LastBudget: 100_000}})
		if waits := g.awaitsBallast(now.Add(time.Second), 10_000); waits == running {
			t.Errorf("a job runs: %t; the next one waits: %t", running, waits)
		}
	}
}
