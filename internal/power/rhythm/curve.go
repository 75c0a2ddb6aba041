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

// A basis is the first of the three control points that bear on an x, and their weights.
type basis struct {
	first   int
	a, b, c float64
}

func basisAt(x float64) basis {
	var at float64
	if x > 1 {
		at = 1 / knotGap
	} else if x > 0 {
		at = x / knotGap
	}
	first := min(int(at), knots-3)
	u := at - float64(first)
	a, c := (1-u)*(1-u)/2, u*u/2
	return basis{first, a, 1 - a - c, c}
}

func (s *curve) on(p basis) float64 { return p.a*s[p.first] + p.b*s[p.first+1] + p.c*s[p.first+2] }

func (s *curve) at(x float64) float64 { return s.on(basisAt(x)) }

// effort is the seconds spent computing at each control point. It stays valid as
// the curve is learned: for any curve s, ∫ s(x(t)) dt = effort · s.
type effort [knots]float64

func (e *effort) add(x, seconds float64) {
	p := basisAt(x)
	e[p.first] += p.a * seconds
	e[p.first+1] += p.b * seconds
	e[p.first+2] += p.c * seconds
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
		_, spot := math.Modf(float64(k) * math.Phi) // so that every appetite has all powers
		c.natural = 0.5 + 0.58*math.Pow(spot, 0.75)
		static := mostStatic * random.Float64() * min(c.natural, 1)
		power := leastPower * math.Pow(mostPower/leastPower, (float64(k)+0.5)/candidateCount)
		linear := mostLinear * random.Float64() * random.Float64()
		for i := range c.speed {
			x := (float64(i) - 0.5) * knotGap
			u := min(max((x-static)/(c.natural-static), 0), 1)
			c.speed[i] = max((1-linear)*(1-math.Pow(1-u, power))+linear*u, x/3, 0.01)
		}
	}
	return all
}()
