package agent

import (
	"math"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// vacancy follows whether the node may lend its gap, which package lease describes.
type vacancy struct {
	occupied func() bool // as in Config
	worked   mono.Time   // when the node last had any work; 0 if it has had none
	// hasFloor says that the node may start a job. working says that it may draw more than an
	// idle one, because it has had its floor since it last lent as one.
	hasFloor, working bool
	// presumed says that working rests only on Config.Busy, which a task that never started also sets.
	presumed bool
}

// followVacancy tells the holder whether the node needs its floor, and notes whether it has that.
func (a *Agent) followVacancy(now mono.Time) {
	v, gap := &a.vacancy, a.hw.Gap()
	if gap == 0 {
		v.hasFloor, v.working = true, true
		return
	}
	if len(a.assigned.Tasks)+len(a.tasks) > 0 || a.running == 0 && v.worked != 0 || v.occupied != nil && v.occupied() {
		v.worked = now
	}
	idle := a.running != 0 && (v.worked == 0 || now.Sub(v.worked) >= site.IdleAfter)
	sound := a.status.Bad|a.sensors.disobedient == 0 && !a.status.Absent
	hasFloor := a.holder.HasFloor(now)
	// A sealed node's least draws must be there at once. Any other burns only on a floor that its server has chosen to give it.
	burns := a.sealed() || a.burner.shows(1<<a.hw.Accelerators-1) || hasFloor && a.offer.Least > 0
	var spare site.Watts
	v.working = v.working || hasFloor
	v.presumed = v.presumed && !hasFloor
	switch {
	case !sound || burns:
	case idle:
		spare, v.working = gap, false
	case v.working:
		spare = min(a.coveredByRating(), gap)
	}
	a.holder.Spare(spare, v.working)
	v.hasFloor = hasFloor && spare == 0
}

// idlesOnLentFloor reports whether the node has lent some of its floor, and has no task to show that it did so as a working node.
// A task that is to stop shows nothing, since it is taken with or without the floor: see [Agent.admitted].
func (a *Agent) idlesOnLentFloor(now mono.Time) bool {
	for i := range a.tasks {
		if !a.tasks[i].Stop {
			return false
		}
	}
	return a.holder.Entitlement(now).Fallback.At(now) < 0
}

// mayBurn reports whether a node that is not sealed has the floor for any ballast. [Agent.awaitsFloor] decides that for one that is.
func (a *Agent) mayBurn(now mono.Time) bool {
	if a.vacancy.presumed {
		return a.vacancy.working && !a.idlesOnLentFloor(now)
	}
	return a.vacancy.working
}

// coveredByRating returns how much of its floor a node with light jobs can lend, because its rating covers its limits without that.
// Its bucket would otherwise stay full, and all that it does not draw of its floor would be lost.
//
// No limit goes under the floor, so such a node cannot answer an emptying bucket by drawing less. It takes its floor back
// instead, which needs a whole pledge if no server answers. So it counts only on the credit that would be left
// if it drew all that the rating's ratio allows for that long.
func (a *Agent) coveredByRating() site.Watts {
	b, hw, ratio := &a.bucket, &a.hw, float64(a.demand.Cover.Ratio)
	settled := len(a.tasks) > 0 && a.running == a.assigned.Version && len(a.seal.waiting) == 0
	// The bucket has yet to follow a rating that came with the latest answer.
	if !settled || ratio == 0 || a.bucketSizeJ() != b.sizeJ || ratio > a.holder.Surge().Ratio-1 {
		return 0
	}
	cost := a.demand.Cost(hw, func(i int) site.Watts { return a.demand.Claims[i].ComputeLimit(&a.offer, hw) })
	cost = max(cost, a.charged(), a.ordered())
	floor, delay := float64(hw.NodeFloor()), a.bucketDelay()
	leftJ := b.full*b.sizeJ - a.reserveJ() - ratio*floor*(lease.LongestPledge+delay).Seconds()
	relief := min((floor+float64(cost))*ratio/(1+ratio)-2, leftJ/(math.E*delay.Seconds()))
	return max(site.Watts(relief)-cost, 0)
}

func newVacancy(now mono.Time, config *Config) vacancy {
	v := vacancy{occupied: config.Occupied, working: config.Busy, presumed: config.Busy}
	if config.Busy {
		v.worked = now
	}
	return v
}
