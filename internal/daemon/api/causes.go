package api

import (
	"fmt"
	"math"
	"slices"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/level"
	"splay/internal/power/telemetry"
)

var boundMessages = map[telemetry.Bound]pb.Bound{
	telemetry.Unbound: pb.Bound_BOUND_NONE, telemetry.ByCap: pb.Bound_BOUND_CAP, telemetry.ByFeederCap: pb.Bound_BOUND_FEEDER_CAP,
	telemetry.ByPeaks: pb.Bound_BOUND_PEAKS, telemetry.BySwing: pb.Bound_BOUND_SWING_BUDGET,
	telemetry.ByCurtailment: pb.Bound_BOUND_CURTAILMENT, telemetry.ByRestore: pb.Bound_BOUND_RESTORE,
}

var burnings = map[level.Burning]struct {
	name   pb.Burning
	reason string
}{
	level.NotBurning:     {pb.Burning_BURNING_NONE, ""},
	level.ForReadiness:   {pb.Burning_BURNING_READINESS, "to be ready in case every job stalls at once"},
	level.ForJobsInStep:  {pb.Burning_BURNING_JOBS_IN_STEP, "because many jobs rest at the same time, or a large one does"},
	level.ForStalledJobs: {pb.Burning_BURNING_STALLED_JOBS, "because many jobs have stalled, or paused together"},
	level.ForEndedJobs:   {pb.Burning_BURNING_ENDED_JOBS, "because jobs have ended or stopped, and the draw may fall only by the swing budget in a minute"},
}

// explain says what holds the power down and why ballast burns, for the site and for the feeders that are heard.
func (n news) explain(replicated *state.State, response *pb.GetSiteResponse) {
	t, held := response.GetTelemetry(), n.HeldDown
	if t == nil {
		return
	}
	for _, f := range response.GetFeeders() {
		if f.AgeS != nil && int(f.GetId()) < len(held.Feeders) {
			f.Bound = boundMessages[held.Feeders[f.GetId()].Bound]
		}
	}
	t.Bound = boundMessages[held.Most.Bound]
	switch {
	case held.Most.Bound == telemetry.ByRestore:
		t.BoundReason = "nodes stay at their floors " + held.Most.Purpose()
	case held.Most.Bound == telemetry.Unbound && n.jobsWithoutLeases(replicated):
		t.Bound = pb.Bound_BOUND_ALLOCATIONS
		t.BoundReason = "jobs on silent nodes have only those nodes' allocations, and no other job is limited by a cap"
	case held.Of == 0:
		t.BoundReason = "no job is running on a node that has a lease"
	case held.Most.Bound == telemetry.Unbound:
		t.BoundReason = "jobs get the power that they can use"
	case held.On < held.Of:
		t.BoundReason = fmt.Sprintf("jobs on %d of %d feeders are limited %s", held.On, held.Of, held.Most.Purpose())
	default:
		t.BoundReason = "jobs are limited " + held.Most.Purpose()
	}
	t.RatingGain, t.SwingCost = n.Forgone()
	// No rating applies to a curtailment, or to a cap that is under the floors.
	floored := response.GetCapW() > 0 && response.GetCapW() < response.GetFloorsW()
	if response.GetSurge() != nil || floored || held.Most.Bound == telemetry.ByCurtailment {
		t.RatingGain = 0
	}
	t.SwingFillS, t.SwingDrainS = math.Round(n.Outlook.Fill.Seconds()), math.Round(n.Outlook.Drain.Seconds())
	t.SwingDrainJ, t.SwingSuggestedW = math.Round(n.Outlook.DrainJoules), float64(n.Outlook.Suggested)
	n.blameWiring(response)
	if held.Stalled > 0 {
		t.BoundReason += fmt.Sprintf("; jobs that have stalled or are idle: %d of %d", held.Stalled, response.GetRunningJobs()+response.GetStoppingJobs())
	}
	burning := burnings[n.Burning()]
	t.Burning, t.BurningReason, t.StallSwingW = burning.name, burning.reason, float64(n.StallSwing())
}

// jobsWithoutLeases reports whether some job is on a silent node whose allocation may be under its peak.
func (n news) jobsWithoutLeases(replicated *state.State) bool {
	return slices.ContainsFunc(n.down, func(id site.NodeID) bool {
		node := replicated.Node(id)
		return node != nil && len(node.Assignment.Tasks) > 0 && replicated.Unleased(node) < node.Hardware.NodePeak()
	})
}
