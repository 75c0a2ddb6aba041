package rhythm

import (
	"math"
	"math/rand/v2"
)

// A curve is a quadratic B-spline in x = limit ÷ peak, with control point i at
// x = (i − ½) × knotGap. It is smooth, and concave wherever its control points are.
type curve [knots]float64

const (
	knots   = 12
	knotGap = 1.0 / (knots - 2)
)

// basis returns the first of the three control points that bear on x, and their weights.
func basis(x float64) (first int, a, b, c float64) {
	at := min(max(x, 0), 1) / knotGap
	first = min(int(at), knots-3)
	u := at - float64(first)
	a, c = (1-u)*(1-u)/2, u*u/2
	return first, a, 1 - a - c, c
}

func (s *curve) at(x float64) float64 {
	i, a, b, c := basis(x)
	return a*s[i] + b*s[i+1] + c*s[i+2]
}

// effort is the seconds spent computing at each control point. It stays valid as
// the curve is learned: for any curve s, ∫ s(x(t)) dt = effort · s.
type effort [knots]float64

func (e *effort) add(x, seconds float64) {
	i, a, b, c := basis(x)
	e[i], e[i+1], e[i+2] = e[i]+a*seconds, e[i+1]+b*seconds, e[i+2]+c*seconds
}

func (e *effort) dot(s *curve) (sum float64) {
	for i, seconds := range e {
		sum += seconds * s[i]
	}
	return sum
}

// meanLimit returns the mean of x over the effort's time.
func (e *effort) meanLimit() float64 {
	var sum, seconds float64
	for i, s := range e {
		sum, seconds = sum+s*(float64(i)-0.5)*knotGap, seconds+s
	}
	return sum / seconds
}

// candidate is one speed curve that a job might have.
type candidate struct {
	speed   curve
	natural float64 // the x from which it is flat
}

const candidateCount = 192

// candidates are the prior. Each is, with u = (x − static) / (natural − static):
//
//	speed = (1 − linear) × (1 − (1 − u)^power) + linear × u
//
// Static power buys no speed. A high power is a job that is bound by memory, and
// a low one a job that is bound by its clock.
var candidates = func() (all [candidateCount]candidate) {
	random := rand.New(rand.NewPCG(1, 1))
	for k := range all {
		c := &all[k]
		c.natural = min(0.5+1.2*random.Float64(), 1+0.1*random.Float64())
		static := 0.22 * math.Sqrt(random.Float64()) * min(c.natural, 1)
		power := 1.2 * math.Pow(5/1.2, (float64(k)+0.5)/candidateCount)
		linear := 0.4 * random.Float64() * random.Float64()
		for i := range c.speed {
			x := (float64(i) - 0.5) * knotGap
			u := min(max((x-static)/(c.natural-static), 0), 1)
			c.speed[i] = max((1-linear)*(1-math.Pow(1-u, power))+linear*u, x/3, 0.01)
		}
	}
	return all
}()
