package api

import (
	"fmt"

	pb "splay/api/splayv1"
	"splay/internal/cluster/state"
	"splay/internal/power/level"
	"splay/internal/power/telemetry"
)

var bounds = map[telemetry.Bound]pb.Bound{
	telemetry.Unbound: pb.Bound_BOUND_NONE, telemetry.ByCap: pb.Bound_BOUND_CAP, telemetry.ByFeederCap: pb.Bound_BOUND_FEEDER_CAP,
	telemetry.ByPeaks: pb.Bound_BOUND_PEAKS, telemetry.BySwing: pb.Bound_BOUND_SWING_BUDGET,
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
	t, pages := response.GetTelemetry(), replicated.Book().Feeders
	if t == nil {
		return
	}
	for _, f := range response.GetFeeders() {
		if f.AgeS != nil {
			f.Bound = bounds[n.Feeders[f.GetId()].Bound(&pages[f.GetId()])]
		}
	}
	bound, on, of := n.Bound(pages)
	switch t.Bound = bounds[bound]; {
	case of == 0:
		t.BoundReason = "no job is running on a node that has a lease"
	case bound == telemetry.Unbound:
		t.BoundReason = "jobs get the power that they can use"
	case on < of:
		t.BoundReason = fmt.Sprintf("jobs on %d of %d feeders are limited %s", on, of, bound.Purpose())
	default:
		t.BoundReason = "jobs are limited " + bound.Purpose()
	}
	t.RatingGain, t.SwingCost = n.Forgone()
	if response.GetSurge() != nil {
		t.RatingGain = 0
	}
	n.blameWiring(response)
	burning := burnings[n.Burning()]
	t.Burning, t.BurningReason, t.StallSwingW = burning.name, burning.reason, float64(n.StallSwing())
}
