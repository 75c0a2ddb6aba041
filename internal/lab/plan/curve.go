package plan

import (
	"cmp"
	"slices"
	"sort"

	"gonum.org/v1/gonum/interp"
)

// Point is the jobs' mean speed on a site of some size.
type Point struct {
	Accelerators int     `json:"accelerators"`
	Speed        float64 `json:"speed"`
}

// Curve is points of distinct sizes, in rising order.
type Curve []Point

func (c Curve) with(p Point) Curve {
	c = append(c, p)
	slices.SortFunc(c, func(a, b Point) int { return cmp.Compare(a.Accelerators, b.Accelerators) })
	return c
}

// smooth returns the speed at any size, by a spline that never overshoots its points. It needs two of them.
func (c Curve) smooth() func(accelerators int) float64 {
	var sizes, speeds []float64
	for _, p := range c {
		sizes, speeds = append(sizes, float64(p.Accelerators)), append(speeds, p.Speed)
	}
	var spline interp.FritschButland
	_ = spline.Fit(sizes, speeds) // it is documented always to return nil
	return func(accelerators int) float64 { return spline.Predict(float64(accelerators)) }
}

// crossing returns the largest size on the curve that keeps a speed, or 0, and an estimate of where that speed is lost.
func (c Curve) crossing(speed float64) (fits int, estimate float64) {
	last := len(c) - 1
	for last >= 0 && c[last].Speed < speed {
		last--
	}
	if last < 0 {
		return 0, 0
	}
	fits = c[last].Accelerators
	if last == len(c)-1 {
		return fits, float64(fits)
	}
	at := c.smooth()
	more := sort.Search(c[last+1].Accelerators-fits, func(more int) bool { return at(fits+more) < speed })
	return fits, float64(fits + more)
}

// mostWork returns the size at which size × speed is highest, or 0 if that is still rising at the end of the curve.
func (c Curve) mostWork() int {
	if len(c) < 2 {
		return 0
	}
	const steps = 200
	at, first, last := c.smooth(), c[0].Accelerators, c[len(c)-1].Accelerators
	best := first
	for step := range steps + 1 {
		size := first + (last-first)*step/steps
		if float64(size)*at(size) > float64(best)*at(best) {
			best = size
		}
	}
	if best == last {
		return 0
	}
	return best
}
