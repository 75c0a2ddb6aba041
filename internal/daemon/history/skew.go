package history

import "splay/internal/base/site"

// A sum of nodes' readings is not of one instant, since each node sends its own up to a tenth of a second before the
// sum is taken. Watts that have just moved from one node to another then count on both. That error is about as large
// as the draw's own moves in such a time, and it passes as soon as the node that fell has been heard again.
//
// So for the first skewLasts of a run of readings that are over their bound, the excess counts only as far as it is
// beyond the largest step that the series took in the skewMemory before. For example, under a bound of 30 kW:
//
//	29.9  28.5  30.1  30.7  27.1   the steps of 1.6 kW can explain the 0.7 kW, so it is unproven
//	29.9  29.9  29.9  30.7  29.9   nothing was moving, so it is an excursion
const (
	skewLasts  = 3 * second / 10
	skewMemory = second / 2
	// mostSkew is the largest part of a bound that is put down to this. A fleet in step moves by far more, and really does.
	mostSkew = 0.05
)

// motion is how a series has lately moved.
type motion struct {
	// step is the largest recent change between two readings, and stepAt is when it came.
	step   site.Watts
	stepAt millis
	// overSince is the time of the first of the latest readings that are all over their bound, or 0.
	overSince millis
}

// skew takes a series' next reading, and returns by how many watts it may be over the draw of any one instant.
func (s *series) skew(r reading) float64 {
	m, f := &s.motion, r.figure()
	if r.at-m.stepAt > skewMemory {
		m.step = 0
	}
	switch {
	case !f.over():
		m.overSince = 0
	case m.overSince == 0:
		m.overSince = r.at
	}
	var watts float64
	if f.over() && r.nodes > 1 && r.at-m.overSince < skewLasts {
		// The steps that noise alone makes are no sign that any watts have moved.
		watts = min(max(float64(m.step)-mostNoise*r.noise, 0), mostSkew*float64(f.bound))
	}
	step := max(r.value-s.latest.value, s.latest.value-r.value)
	if r.span > 0 && r.nodes == s.latest.nodes && step >= m.step {
		m.step, m.stepAt = step, r.at
	}
	return watts
}
