package agent_test

import (
	"testing"
	"time"

	"splay/internal/power/wire"
)

// expectNoSwing runs the rig on at its ordered limits, and checks that its jobs are still known to be steady.
func (r *rig) expectNoSwing(t *testing.T) {
	t.Helper()
	r.guardless, r.leaseFor, r.given = false, 400*time.Millisecond, r.given+1800
	r.run(50 * time.Millisecond)
	r.floored = false
	r.run(4 * time.Second)
	for _, claim := range r.request.Demand.Claims {
		if claim.Swing != 0 {
			t.Errorf("a job that always computes has a swing of %v", claim.Swing)
		}
	}
}

func TestAFloorThatTheDriverSetsIsNoSwingOfTheJobs(t *testing.T) {
	for _, lasts := range []time.Duration{150 * time.Millisecond, time.Second} {
		r := newRig()
		r.run(4 * time.Second)
		r.guardless, r.floored = true, true
		r.agent.Floored(r.now)
		r.run(lasts)
		r.expectNoSwing(t)
		r.expect(t, 1800, 1500, 1500)
	}
}

func TestATasksEndIsNoFloorForTheOthers(t *testing.T) {
	r := newRig()
	r.run(time.Second)
	r.ended = []wire.TaskStatus{{Job: 2, Attempt: 1, State: wire.TaskDone}}
	for range 150 { // in which nobody answers
		r.now = r.now.Add(time.Millisecond)
		r.agent.Tick(r.now)
	}
	if r.order.Limits[1] != 600 || r.agent.TakesItselfForFloored() {
		t.Errorf("the limits are %v, and both jobs count as floored: %t", r.order.Limits, r.agent.TakesItselfForFloored())
	}
}

func TestTheFloorAtALeasesEndIsNoSwingOfTheJobs(t *testing.T) {
	r := newRig()
	r.run(4 * time.Second)
	r.leaseFor = 0
	r.run(r.order.Expiry.Sub(r.now) - 70*time.Millisecond) // the guard begins early, and these cards are quick
	r.floored = true
	r.run(time.Second)
	r.expectNoSwing(t)
}
