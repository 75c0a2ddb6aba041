package faults

import (
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/power/lease"
)

// TestStandingSearch has the nodes of sealed sites stand, among all that the other searches have. Its trials take turns to have named
// limits and protected jobs, curtailments, jobs with witnesses, idle nodes that lend their floors, and upgrades.
func TestStandingSearch(t *testing.T) {
	mustHappen := []string{"nodes that began to stand", "heartbeats", "standing nodes that took a lease", "standing nodes that lapsed", "caps lowered", "recounts"}
	searchSome(t, (*seeds+11)/12, mustHappen, standing)
}

// standing makes a trial one of that search.
func standing(t *trial) {
	t.rated, t.sealed, t.standFrom = true, true, 1
	switch t.seed % 7 {
	case 0, 1:
		raised(t)
	case 2:
		t.curtailing = true
	case 3:
		t.clients.vouched, t.gentle = true, false
	case 4:
		t.vacant = true
	case 5:
		t.startOld()
	}
}

// checkStanding takes a node's next entitlement. One that stands has no lease, has lent nothing, and may draw its allocation and no more.
func (t *trial) checkStanding(at time.Duration, node int, e lease.Entitlement) {
	now, was := mono.Time(at), t.meter.held[node].Entitlement
	stands, stood := now < e.Stands, now < was.Stands
	switch {
	case stands && !stood:
		t.tally["nodes that began to stand"]++
	case stands && e.Stands > was.Stands:
		t.tally["heartbeats"]++
	case stood && now < e.Expiry:
		t.tally["standing nodes that took a lease"]++
	}
	if !stands {
		return
	}
	// The node's clock may be slow, and the instants have been rounded.
	if e.Expiry > now.Add(time.Microsecond) || e.Stands.Sub(now) > lease.StandsFor+lease.StandsFor/200 {
		t.failf("node %d stands until %v, and has a lease until %v", node, time.Duration(e.Stands), time.Duration(e.Expiry))
	}
	if soon := now.Add(time.Microsecond); e.At(soon) != e.Allocation {
		t.failf("node %d stands and may draw %v, with an allocation of %v", node, e.At(soon), e.Allocation)
	}
}

// An order once told the guard of a lower allocation while its limits still needed the higher.
func TestAnEasedAllocationFallsOnlyWithItsLimits(t *testing.T) {
	trial := newTrial(1025)
	trial.rated, trial.sealed, trial.curtailing, trial.standFrom = true, true, true, 1
	if err := trial.run(); err != nil {
		t.Error(err)
	}
}

// The corridor orders ballast for a task that waits for the node's floor. The task is then told to stop, and so is taken.
func TestAnIdleNodeThatHasLentItsFloorDrawsAsAnIdleOneAsItsSiteStarts(t *testing.T) {
	trial := newTrial(242)
	trial.rated, trial.sealed, trial.vacant, trial.standFrom = true, true, true, 1
	if err := trial.run(); err != nil {
		t.Error(err)
	}
}
