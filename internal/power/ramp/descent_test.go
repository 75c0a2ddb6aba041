package ramp

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
)

var oneCard = Job{ID: 2, Accelerators: 1, Hardware: &site.Hardware{Idle: 300, Floor: 600, Peak: 2000}}

// A queue that counted for nothing would wait for the whole descent, and not take the ballast's place.
func TestAGovernorThatHasSeenNoStartCountsItsQueue(t *testing.T) {
	g := New()
	g.SetWaiting(50)
	g.Fits(site.Time(time.Hour), oneCard)
	if got := g.Waiting(); got != 100_000 {
		t.Errorf("50 accelerators of 2 kW count for %v", got)
	}
}

func TestANewLeaderKeepsJobsBackOnlyWhereADescentMayHaveBeen(t *testing.T) {
	now := site.Time(time.Hour)
	for _, running := range []bool{false, true} {
		g := New()
		if running {
			g.Started(1, Job{ID: 1, Accelerators: 8, Hardware: &site.Hardware{Idle: 300, Floor: 600, Peak: 2000}})
		}
		g.Inherit(now, now, []level.Steering{{LastBudget: 100_000}})
		if waits := g.awaitsBallast(now.Add(time.Second), oneCard, 10_000); waits == running {
			t.Errorf("a job runs: %t; the next one waits: %t", running, waits)
		}
	}
}
