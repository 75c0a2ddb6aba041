package level

import "math"

// onset is how far the draw would fall in a stall of every job, before a later offer could
// answer. With s a job's swing and f its Claim.StandInFall, a cushion G leaves
// standInFall − G × cushioned of that, and burns G × burnt.
type onset struct {
	fall        float64 // Σ s × Claim.Fall
	standInFall float64 // Σ s f
	cushioned   float64 // Σ s f²
	burnt       float64 // Σ s f × Claim.Resting
}

func (o *onset) add(b *bid, swing float64) {
	f := float64(b.StandInFall)
	o.fall += swing * float64(b.Fall)
	o.standInFall += swing * f
	if b.hw.Burns() {
		o.cushioned += swing * f * f
		o.burnt += swing * f * float64(b.Resting)
	}
}

const (
	// standInSink is how far readiness.standIn may fall in a second.
	standInSink = 0.05
	// Stand-ins cease to be enough as what they leave of the onset goes from coveredOnset to uncoveredOnset of the budget.
	// That is far under the band's room, since the level falls too as a stall begins, and acts sooner than ballast does.
	coveredOnset, uncoveredOnset = 0.33, 0.41
	// A standing fill then takes it down to filledOnset, but is no higher than mostStanding.
	filledOnset, mostStanding = 0.17, 0.7
)

// standingFill returns the fill that a feeder keeps at all times, because its jobs could stall faster than it can answer.
// It narrows their rise as they resume as well as their fall, so the level need not drop at the first alarm.
func (r *round) standingFill() float64 {
	fall := r.draw.onset.standInFall / max(r.width, 1)
	if r.Limit > 0 || fall <= coveredOnset {
		return 0
	}
	uncovered := min((fall-coveredOnset)/(uncoveredOnset-coveredOnset), 1)
	return uncovered * min(1-filledOnset/fall, mostStanding) * r.draw.part(r.draw.burnable)
}

// readiness is what a feeder does ahead of a stall that may never come.
type readiness struct {
	standIn, cushion float64 // as in Offer
	fill             float64 // as round.standingFill, smoothed
	// fall is the onset that is left, and short is the mean by which that would pass the bottom.
	fall, short float64
}

// move goes toward the cheapest readiness that keeps the onset within room. Standing in
// is free while the jobs are on time, so it comes first. A cushion burns all the time. Half
// of one would not keep the promise, so there is none if enough would burn more than spend.
func (y *readiness) move(r *round, room, spend float64) {
	o := &r.draw.onset
	// Paused jobs are no part of the onset, so it shrinks as a stall begins, which is no time to be less ready.
	least := 0.0
	if r.draw.manyQuick() {
		least = max(y.standIn-standInSink*r.elapsed, 0)
	}
	y.standIn = clamp((o.fall-room+standInMargin*r.width)/max(o.fall-o.standInFall, 1), least, 1)
	// The stall may find the draw in a dip. Unless the operator asks for readiness, the cushion
	// leaves that to chance, and counts on some of the band's margin too, unless it is cheap not to.
	dip, spare := r.chance()/6*math.Sqrt(r.width/max(r.budget, 1)), (1-r.use)*r.width/2
	if r.Ready {
		spare = -2 * dip
	}
	enough := func(room float64) float64 { return max(o.standInFall-room, 0) / max(o.cushioned, 1) }
	cushion := enough(room + spare)
	afforded := clamp((1-cushion*o.burnt/spend)/cushionFade, 0, 1)
	if afforded < 1 {
		cushion *= afforded
	} else {
		cushion = max(cushion, min(enough(room-dip), spareCost*spend/max(o.burnt, 1)))
	}
	y.cushion += (min(cushion, mostCushions) - y.cushion) * weight(r.elapsed, wobbleMemoryS)
	if cushion == 0 && y.cushion < fillStep {
		y.cushion = 0
	}
	y.fall = max(mix(o.fall, o.standInFall, y.standIn)-y.cushion*o.cushioned, 0)
	y.fill += (r.standingFill() - y.fill) * r.trending()
	y.short += ((1-y.fill)*y.fall + dip - room - y.short) * r.trending()
}
