package level

// The range of levels that mean anything, once the claims' bonuses are added.
const (
	lowest  = -0.5
	highest = 1.7
)

const (
	knots    = 111
	knotStep = (highest - lowest) / (knots - 1)
)

// A gauge gathers a feeder's watts as a function of its level. That is a sum of ramps,
// a few for each claim, and adding one costs the same however many there are.
type gauge struct {
	base  float64
	bends [knots + 1]float64 // the change of slope at each knot
}

// add adds slope watts for each unit of level between from and to.
func (g *gauge) add(slope, from, to float64) {
	if slope <= 0 || to <= from {
		return
	}
	if from < lowest || to > highest {
		g.base += slope * (min(to, lowest) - min(from, lowest))
		from, to = clamp(from, lowest, highest), clamp(to, lowest, highest)
	}
	g.bend(from, slope)
	g.bend(to, -slope)
}

// bend shares a change of slope between the two nearest knots, which keeps the
// sum exact at every knot.
func (g *gauge) bend(level, change float64) {
	at := (level - lowest) * (1 / knotStep)
	knot := int(at)
	upper := change * (at - float64(knot))
	g.bends[knot] += change - upper
	g.bends[knot+1] += upper
}

// A curve is watts at each knot. It never falls, and is straight between knots.
type curve [knots]float64

// total returns the sum of some gauges.
func total(gauges ...*gauge) (c curve) {
	for _, g := range gauges {
		watts, slope := g.base, 0.0
		for knot := range c {
			c[knot] += watts
			slope += g.bends[knot]
			watts += slope * knotStep
		}
	}
	return c
}

// watts returns the curve's value at a level.
func (c *curve) watts(level float64) float64 {
	at := (clamp(level, lowest, highest) - lowest) / knotStep
	knot := min(int(at), knots-2)
	return mix(c[knot], c[knot+1], at-float64(knot))
}

// fill returns the highest level at which the curve stays within watts.
func (c *curve) fill(watts float64) float64 { return highestWithin(watts, c.watts) }

// highestWithin returns the highest level at which a function that never falls stays within watts.
func highestWithin(watts float64, of func(level float64) float64) float64 {
	const rounding = 1e-3
	low, high := lowest, lowest+128*knotStep // so that halving lands on knots
	under, over := of(low), of(high)
	switch {
	case over <= watts+rounding:
		return highest
	case under > watts+rounding:
		return lowest
	}
	for high-low > knotStep/12 {
		if middle := (low + high) / 2; of(middle) > watts+rounding {
			high = middle
		} else {
			low = middle
		}
	}
	under, over = of(low), of(high)
	return mix(low, high, max(watts-under, 0)/(over-under))
}

// mix goes from a to b as part goes from 0 to 1.
func mix(a, b, part float64) float64 { return a + (b-a)*part }

func clamp(x, low, high float64) float64 { return min(max(x, low), high) }

// weight returns how far a value with a time constant moves toward its input in so many seconds.
func weight(elapsed, constant float64) float64 { return elapsed / max(constant, elapsed) }
