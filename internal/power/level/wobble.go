package level

import "math"

// wobble is the movement of a feeder's measured draw about its trend.
type wobble struct {
	seconds     float64
	draw        float64 // smoothed over staggerS
	once, twice float64 // the draw, smoothed for the trend
	// reach is the largest recent deviation from the trend.
	// settled is the same, but rises slowly: a sudden deviation may be the whole site's, which only the leader can tell.
	reach, settled float64
}

func (w *wobble) add(r *round) {
	w.seconds += r.elapsed
	w.draw += (r.measured - w.draw) * weight(r.elapsed, min(w.seconds, staggerS))
	gain := weight(r.elapsed, min(w.seconds/4, wobbleMemoryS))
	w.once += (r.measured - w.once) * gain
	w.twice += (w.once - w.twice) * gain
	w.reach = Reach(w.reach, w.deviation(), r.elapsed)
	w.settled = min(mix(w.settled, w.reach, r.trending()), w.reach)
}

// trend is smoothed twice and carried forward, so that a ramp does not count as wobble.
func (w *wobble) trend() float64 { return 2*w.once - w.twice }

func (w *wobble) deviation() float64 { return w.draw - w.trend() }

// Reach returns the largest recent deviation, given the last such figure and a
// deviation that came so many seconds after it.
func Reach(last, deviation, elapsed float64) float64 {
	return max(last*(1-weight(elapsed, surpriseMemoryS)), math.Abs(deviation))
}
