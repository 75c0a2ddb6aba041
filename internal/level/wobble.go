package level

import "math"

// wobble is the spread of a feeder's measured draw around its trend.
type wobble struct {
	seconds     float64
	once, twice float64 // the draw, smoothed
	variance    float64
	// calm is the lowest standard deviation of late, which leaves out locks and stalls.
	calm float64
}

func (w *wobble) add(elapsed float64, s *survey) {
	w.seconds += elapsed
	gain := weight(elapsed, min(w.seconds/4, wobbleMemoryS))
	w.once += (s.measured - w.once) * gain
	w.twice += (w.once - w.twice) * gain
	off := min(math.Abs(s.measured-w.trend()), s.chance())
	w.variance += (off*off - w.variance) * gain / 2
	sigma := min(math.Sqrt(w.variance), s.chance()/3)
	if w.calm += (sigma - w.calm) * weight(elapsed, calmMemoryS); w.calm > sigma || s.returning() {
		w.calm = sigma
	}
}

// trend is smoothed twice and carried forward, so that a ramp does not count as wobble.
func (w *wobble) trend() float64 { return 2*w.once - w.twice }

// shared returns what a feeder's deviation adds to the site's, for a feeder that has a
// part of the site's jobs. A deviation that chance explains adds to the others' in
// quadrature, as far as it comes from the share of the jobs that is the feeder's own.
func (w *wobble) shared(deviation, part, share float64) float64 {
	return deviation * (1 - share*(1-w.common(deviation))*(1-math.Sqrt(part)))
}

// common returns how far a deviation is taken to be the whole site's, from 0 to 1.
// One of four standard deviations or more is wholly so.
func (w *wobble) common(deviation float64) float64 {
	size := deviation / max(4*w.calm, 1)
	return min(size*size, 1)
}
