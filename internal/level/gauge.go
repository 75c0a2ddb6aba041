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

// A gauge is a feeder's watts as a function of its level: a sum of ramps, one
// for each claim, so rising and piecewise linear. Adding a ramp costs the same
// however many there are, and so does finding the level for given watts.
type gauge struct {
	base  float64
	bends [knots + 1]float64 // change of slope at each knot
}

// add adds slope watts for each unit of level between from and to.
func (g *gauge) add(slope, from, to float64) {
	if slope > 0 && to > from {
		g.base += slope * (min(to, lowest) - min(from, lowest))
		g.bend(from, slope)
		g.bend(to, -slope)
	}
}

// bend shares a change of slope between the two nearest knots, which keeps the
// sum exact at every knot.
func (g *gauge) bend(level, change float64) {
	at := (min(max(level, lowest), highest) - lowest) / knotStep
	knot := int(at)
	upper := change * (at - float64(knot))
	g.bends[knot] += change - upper
	g.bends[knot+1] += upper
}

// plus returns g + weight × h.
func (g *gauge) plus(weight float64, h *gauge) gauge {
	sum := gauge{base: g.base + weight*h.base}
	for knot := range sum.bends {
		sum.bends[knot] = g.bends[knot] + weight*h.bends[knot]
	}
	return sum
}

// watts returns the gauge's value at a level.
func (g *gauge) watts(level float64) float64 {
	total := g.base
	for knot := 0; knot < knots && lowest+float64(knot)*knotStep < level; knot++ {
		total += g.bends[knot] * (level - lowest - float64(knot)*knotStep)
	}
	return total
}

// fill returns the highest level at which the gauge stays within watts.
func (g *gauge) fill(watts float64) float64 {
	const rounding = 1e-3
	total, slope := g.base, 0.0
	if total > watts+rounding {
		return lowest
	}
	for knot := range knots - 1 {
		slope += g.bends[knot]
		if next := total + slope*knotStep; next > watts+rounding {
			return lowest + float64(knot)*knotStep + max(watts-total, 0)/slope
		}
		total += slope * knotStep
	}
	return highest
}
