package level

import "math"

// A target is the mean draw that a feeder aims at. It is the lower of two heights.
// One is the cap, where the limits alone do not keep the draw under it. The other shaves
// the peaks off the jobs' wobble, as far as that is nearly free.
type target struct {
	level   float64 // that aims at it
	shaving bool    // whether the wobble is narrow enough for that
	seconds float64 // for which the shaving has been fed

	// height is that of the shaving, as a part of the running accelerators' peak. mean
	// and deviation are of the draw that it shaves, in the same unit.
	height, mean, deviation float64
}

// aim returns the draw target, and moves the level that aims at it. The grants
// cover limits at the level covered outright, and at afforded with the rating's help.
func (t *target) aim(r *round, o *outlook, last envelope, w window, covered, afforded float64) float64 {
	draw := func(level float64) float64 { return o.draw(envelope{level, last.fill}, 0) }
	// The rating is there for the wobble, so the cap needs no margin. Limits that the grants cover cannot pass it.
	watts := max(r.limit-r.unleased-r.unsure, draw(covered))
	// Shaving needs quick writes, and would cost a striped job the deepest of all its feeders' cuts.
	agility := r.agility() * r.localSquares / max(r.squares, 1)
	if r.Free {
		agility = 0
	}
	shaved := t.shave(r, min(draw(afforded), watts), agility)
	// A wide wobble would cost too much to flatten, and the band is enough for it. But speed hardly
	// falls over the top of the range, so a wider one is worth shaving where the cap leaves the jobs there.
	// That takes many more requests, so it is done only while every node has its lease and the loop is quick.
	widest := widestShaved
	if afforded > slackLevel && r.unleased == 0 && r.mean(r.lead+r.sensing) < slackLag {
		widest = widestSlackShaved
	}
	if t.shaving {
		widest *= 1.5
	}
	if t.shaving = agility > 0 && t.deviation < widest; t.shaving {
		watts = min(max(shaved, w.middle), watts)
	}
	// The aim stays near the level while something else holds that down.
	was := draw(min(t.level, last.level+0.1))
	t.level = max(highestWithin(mix(was, watts, r.follow), draw), min(covered, highestWithin(watts, draw)))
	return watts
}

// shave takes what the jobs would draw with no shaving, and returns its height
// in watts. That settles where the mean of what it cuts off is
//
//	min(agility × shavingCost, shavingDepth × deviation)
//
// It rises quickly and sinks slowly, so it does not follow a passing fall.
func (t *target) shave(r *round, unshaved, agility float64) float64 {
	if r.running == 0 {
		*t = target{level: t.level}
		return r.fixed
	}
	part := (unshaved - r.fixed) / r.running
	t.seconds += r.elapsed
	w := weight(r.elapsed, min(t.seconds, shavingMemoryS))
	t.mean += (part - t.mean) * w
	t.deviation += (math.Abs(part-t.mean) - t.deviation) * w
	cut := min(agility*shavingCost, shavingDepth*t.deviation)
	t.height = min(t.height+(max(part-t.height, 0)-cut)*w, t.mean+2*t.deviation/max(agility, 0.1))
	if agility == 0 {
		t.height = max(t.height, part)
	}
	return r.fixed + r.running*t.height
}
