package level

import "time"

// flowSlots is how many steps of replan ahead the reserve looks.
const flowSlots = 10

// holding is what the jobs' limits cost above the floors. Watts are held from when a
// raise is written until a lowering is sure to have acted.
type holding struct {
	// local and striped are for each kind of job, with the resting ones at their least.
	local, striped gauge
	// lent is what more the resting jobs could hold.
	lent gauge
	// flow is what will be asked for, less what will be handed back, in each step.
	flow [flowSlots]float64

	excess       float64 // what is held for accelerators that disobey their limits
	relief       float64 // by how much the grants may fall short of the limits
	modestRelief float64 // what that would be under a rating of ModestRatio
}

// add adds one task, and returns what its limits will cost under the previous offer.
func (h *holding) add(b *bid) float64 {
	g, early := &h.local, time.Duration(0)
	if b.striped {
		g, early = &h.striped, wideEarly
	}
	// Each step has its part of the watts between the two limits.
	steps, watt := float64(b.steps()), float64(b.Accelerators)*(1+b.hw.Overshoot)*float64(1+b.Skew)
	held, stepWatts := 0.0, watt*float64(b.limit-b.lent)/steps
	for k := range b.steps() {
		step := b.step(k)
		held += Span{step.From - early, step.Until + b.linger}.part(b.holding) / steps
		if slot := (step.From - b.age) / replan; step.From > 0 && slot < flowSlots {
			h.flow[max(slot, 0)] += stepWatts
		}
		if slot := (step.Until+b.linger-b.age)/replan + 1; slot > 0 && slot < flowSlots {
			h.flow[slot] -= stepWatts
		}
	}
	slope, rest, top := watt*float64(b.hw.Peak)*b.gain(), b.level(min(max(b.Rest, b.resting), b.top())), b.level(b.top())
	g.add(slope, b.level(0), rest)
	g.add(slope*held, rest, top)
	h.lent.add(slope*(1-held), rest, top)
	return watt * mix(float64(b.lent-b.hw.Floor), float64(b.limit-b.hw.Floor), held)
}

// reserve returns what the pool must keep for the jobs that are about to compute.
func (h *holding) reserve() float64 {
	reserve, ahead := 0.0, 0.0
	for _, flow := range h.flow {
		ahead += flow
		reserve = max(reserve, ahead)
	}
	return reserve
}
