package level

import "math"

// A target is the mean draw that a feeder aims at. It is the lower of two heights.
// One shaves the peaks off the jobs' wobble, as far as that is nearly free. The
// other keeps the draw under the cap where the limits alone do not.
type target struct {
	seconds float64 // for which it has been fed

	// height is the first, as a part of the running accelerators' peak. mean and
	// deviation are of the draw that it shaves, in the same unit.
	height, mean, deviation float64
}

// shave takes what the jobs would draw with no target, and returns the first height
// in watts. That settles where the mean of what it cuts off is
//
//	min(agility × shavingCost, shavingDepth × deviation)
//
// It rises quickly and sinks slowly, so it does not follow a passing fall.
func (t *target) shave(elapsed, unshaved, agility float64, s *survey) float64 {
	if s.running == 0 {
		*t = target{}
		return s.fixed
	}
	part := (unshaved - s.fixed) / s.running
	t.seconds += elapsed
	w := weight(elapsed, min(t.seconds, shavingMemoryS))
	t.mean += (part - t.mean) * w
	t.deviation += (math.Abs(part-t.mean) - t.deviation) * w
	cut := min(agility*shavingCost, shavingDepth*t.deviation)
	t.height = min(t.height+(max(part-t.height, 0)-cut)*w, t.mean+2*t.deviation/max(agility, 0.1))
	if agility == 0 {
		t.height = max(t.height, part)
	}
	return s.fixed + s.running*t.height
}

// underCap returns the second height, for a feeder that has a
// part of the site's jobs. The feeders wobble independently, so the site's deviation
// is σ/√part, and this feeder leaves its part of the margin: z × σ × √part. A lock
// wobbles by more than σ, which is what the rating is for.
func underCap(r *round, w *wobble) float64 {
	sigma := w.calm * math.Sqrt(r.part)
	return r.limit - r.unleased - r.unsure - max(leastDeviations*sigma, min(mostDeviations*sigma, cheapMargin*r.limit))
}
