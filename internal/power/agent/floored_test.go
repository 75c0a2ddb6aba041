package agent_test

import (
	"testing"
	"time"
)

func TestAFloorThatTheDriverSetsIsNoSwingOfTheJobs(t *testing.T) {
	for _, lasts := range []time.Duration{150 * time.Millisecond, time.Second} {
		r := newRig()
		r.run(4 * time.Second)
		r.guardless, r.floored = true, true
		r.agent.Floored(r.now)
		r.run(lasts)
		r.guardless, r.given = false, 3600
		r.run(50 * time.Millisecond)
		r.floored = false
		r.run(4 * time.Second)
		r.expect(t, 1800, 1500, 1500)
		for _, claim := range r.request.Demand.Claims {
			if claim.Swing != 0 {
				t.Errorf("after %v at the floor, a job that always computes has a swing of %v", lasts, claim.Swing)
			}
		}
	}
}
