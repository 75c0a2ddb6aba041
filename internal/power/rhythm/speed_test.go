package rhythm_test

import (
	"math"
	"testing"

	"splay/internal/base/site"
)

// curves are speed against limit ÷ natural draw, for jobs bound by different things.
var curves = map[string][][2]float64{
	"memory":  {{0, 0}, {0.3, 0.6}, {0.5, 0.92}, {0.6, 0.97}, {0.7, 0.99}, {1, 1}},
	"mixed":   {{0, 0}, {0.3, 0.34}, {0.5, 0.71}, {0.6, 0.84}, {0.7, 0.91}, {0.8, 0.95}, {1, 1}},
	"compute": {{0, 0}, {0.3, 0.25}, {0.5, 0.58}, {0.6, 0.69}, {0.7, 0.78}, {0.8, 0.86}, {1, 1}},
	"a knee":  {{0, 0}, {0.33, 0.35}, {0.42, 0.51}, {0.5, 0.75}, {0.67, 0.96}, {1, 1}},
}

// trueSpeed is the speed of a compute phase of microBatches under a part of peak.
func trueSpeed(curve [][2]float64, part float64) float64 {
	seconds := 0.0
	for _, batch := range microBatches {
		x, i := min(part/batch[1], 1), 1
		for curve[i][0] < x {
			i++
		}
		a, b := curve[i-1], curve[i]
		seconds += batch[0] / (a[1] + (x-a[0])/(b[0]-a[0])*(b[1]-a[1]))
	}
	return 1 / seconds
}

// price is the speed that a whole peak of watts is worth.
const price = 0.38

// best returns the part of peak at which speed − price × limit is greatest.
func best(speed func(part float64) float64) (best float64) {
	best = 1
	for part := 0.33; part < 1; part += 0.01 {
		if speed(part)-price*part > speed(best)-price*best {
			best = part
		}
	}
	return best
}

// regret returns what a job loses, after two minutes of choosing its limit by its
// learned curve, beside one that knows the true curve. It is the mean of some seeds.
func regret(t *testing.T, curve [][2]float64, changes ...change) (mean float64) {
	t.Helper()
	const seeds = 6
	truth := func(part float64) float64 { return trueSpeed(curve, part) }
	for n := range seeds {
		r := newRig(t, append([]change{rough, steady, seed(n + 1), gang(1 + n%2), period(6), level(0.72), job(fields{"speed_curve": curve})}, changes...)...)
		r.run(10)
		for range 55 {
			r.run(2)
			r.level += (best(func(part float64) float64 { return r.first().Speed(r.limit(part)) }) - r.level) / 4
		}
		ideal := best(truth)
		mean += (truth(ideal) - truth(r.level) - price*(ideal-r.level)) / seeds
	}
	return mean
}

func TestALimitChosenByTheLearnedCurveIsNearlyTheBest(t *testing.T) {
	var with, without float64
	for name, curve := range curves {
		probed, plain := regret(t, curve, probing), regret(t, curve)
		t.Logf("%s: loses %.2f%% with probes, and %.2f%% without", name, 100*probed, 100*plain)
		most := 0.006
		if name == "a knee" || name == "compute" { // these lie furthest from the prior
			most = 0.008
		}
		if with, without = with+probed, without+plain; probed > most {
			t.Errorf("%s: want at most %.1f%%", name, 100*most)
		}
	}
	if with > 0.8*without {
		t.Error("the probes gain too little to be worth having")
	}
}

func TestTheCurveIsConcaveAndASteadyLimitDoesNotBendIt(t *testing.T) {
	r := warm(t, rough, steady, gang(2), period(1))
	n := r.first()
	before := n.Speed(400)
	r.run(300)
	near(t, "the speed at 400 W", n.Speed(400), before, 0.01)
	for limit := r.hw.Floor; limit+20 <= r.hw.Peak; limit += 10 {
		low, middle, high := n.Speed(limit), n.Speed(limit+10), n.Speed(limit+20)
		if middle < low || low+high > 2*middle+1e-9 {
			t.Fatalf("from %v the speeds are %.4f, %.4f and %.4f", limit, low, middle, high)
		}
	}
}

func TestTheCurveIsLearnedAtTheLimitThatHoldsTheGang(t *testing.T) {
	r := newRig(t, rough, steady, gang(2), period(2), level(0.85), probing, job(fields{"speed_curve": curves["mixed"]}))
	r.gang[1].shift = -0.3
	r.run(100)
	// The first member cannot know what the job would do with more, but it knows what a watt is worth there.
	truth := trueSpeed(curves["mixed"], 0.5) / trueSpeed(curves["mixed"], 0.6)
	got := r.first().Speed(350) / r.first().Speed(420)
	near(t, "the speed at 350 W against that at 420 W", got, truth, 0.03)
	if got > truth+0.01 {
		t.Errorf("that is %.4f and not %.4f, so the curve is flat, as if it were learnt at the member's own limit", got, truth)
	}
}

func TestPhasesThatTheSensorCannotResolveTeachNoCurve(t *testing.T) {
	for n := range 6 {
		r := newRig(t, rough, steady, seed(n), oneCard, period(0.5), job(fields{"duty": 0.85}), func(s *setup) { s.wobble = 0.05 })
		prior := r.first().Speed(400)
		r.run(120)
		near(t, "the speed at 400 W", r.first().Speed(400), prior, 0.05)
	}
}

func TestAGangProbesTogetherAndThenStops(t *testing.T) {
	r := newRig(t, rough, steady, gang(3), period(8), probing)
	var probed, apart, sum float64
	for range 300 {
		r.run(0.5)
		probe := r.first().forecast.Probe
		probed, sum = probed+math.Abs(probe), sum+probe
		if probe*r.gang[2].forecast.Probe < 0 {
			apart++
		}
	}
	if probed == 0 || math.Abs(sum) > probed/2 || apart > 1 || r.first().forecast.Probe != 0 {
		t.Errorf("probed by %.1f in all, %.1f net, %g times against each other, and still by %g", probed, sum, apart, r.first().forecast.Probe)
	}
}

func TestAJobThatHasAllItNeedsIsNotProbed(t *testing.T) {
	r := newRig(t, rough, steady, level(2), probing)
	r.run(25)
	for range 20 {
		if r.run(5); r.first().forecast.Probe != 0 {
			t.Fatalf("probed at %v", r.now)
		}
	}
	near(t, "the speed at peak", r.first().Speed(site.Watts(700)), 1, 0)
}

func TestAGlimpseAtThePeakShowsTheAppetite(t *testing.T) {
	r := newRig(t, rough, steady, level(0.55), period(1), job(fields{"compute_w": 520}))
	r.run(20)
	if got := r.first().Appetite(); got < 530 {
		t.Errorf("a job that has only been seen at its limit is taken to need %v", got)
	}
	r.level = 1
	r.run(4)
	r.level = 0.55
	r.run(100)
	near(t, "the appetite", float64(r.first().Appetite()), 520, 25)
}

func TestALimitThatHidesTheExchangeUndoesNothingThatWasLearnt(t *testing.T) {
	r := newRig(t, rough, steady, level(0.85), period(2), probing, job(fields{"exchange_w": 450, "shape": [][2]float64{{1, 1}}}))
	r.run(60)
	before := r.first().Speed(500)
	r.level, r.wobble, r.probes = 0.58, 0.04, false
	r.run(240)
	near(t, "the exchange's draw", float64(r.first().forecast.RestDraw), 450, 20)
	near(t, "the speed at 500 W", r.first().Speed(500), before, 0.02)
}
