package scatter

import (
	"math"
	"math/cmplx"
)

const (
	// bins is the resolution at which a period is summed up.
	bins = 4 * WheelBins
	// meterInterval is the time, in seconds, over which the swing's meter averages.
	meterInterval = 0.1
)

// shape describes the summed draw of a cohort over one period.
type shape struct {
	ripple   float64 // highest minus lowest
	variance float64
	dip      float64 // mean minus lowest
}

// shapeAfter returns the ring's shape, now or once each wave has fallen back by its delay.
//
// Every harmonic is in it, each with the weight that the pulses give it, so a
// lock cannot hide in one that nobody thought to watch.
func (r *ring) shapeAfter(period float64, delayed bool) shape {
	var steps [bins + 1]float64
	step := func(at, size float64) {
		at = turn(at) * bins
		i := int(at)
		steps[i] += size * (float64(i+1) - at)
		steps[i+1] += size * (at - float64(i))
	}
	for _, w := range r.waves {
		start, perSecond := -w.phase, 1/w.period
		if delayed {
			start += w.delay
		}
		for range w.pulses {
			step(start, w.swing)
			step(start+w.pulse*perSecond, -w.swing)
			start += w.cycle * perSecond
		}
	}
	steps[0] += steps[bins]
	draw := steps[:bins]
	for i := 1; i < bins; i++ {
		draw[i] += draw[i-1]
	}

	width := min(max(int(meterInterval/period*bins), 1), bins/4)
	lowest, highest := math.Inf(1), math.Inf(-1)
	var window, sum, squares float64
	for _, watts := range draw[:width] {
		window += watts
	}
	for i := range bins {
		mean := window / float64(width)
		lowest, highest = min(lowest, mean), max(highest, mean)
		sum, squares = sum+mean, squares+mean*mean
		window += draw[(i+width)%bins] - draw[i]
	}
	return shape{ripple: highest - lowest, dip: sum/bins - lowest, variance: max(squares/bins-sum*sum/(bins*bins), 0)}
}

// coherence returns the order parameters and the phase wheel.
func (c *cohort) coherence() (order [Harmonics]float64, wheel [WheelBins]float64) {
	var sums [Harmonics]complex128
	for _, w := range c.waves {
		part := w.swing / c.swing
		wheel[int(w.phase*WheelBins)] += part
		rotation, term := cmplx.Rect(1, 2*math.Pi*w.phase), complex(part, 0)
		for m := range sums {
			term *= rotation
			sums[m] += term
		}
	}
	for m, sum := range sums {
		order[m] = cmplx.Abs(sum)
	}
	return order, wheel
}
