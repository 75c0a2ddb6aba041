package corridor

import (
	"math"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
)

// The worst draw for a bin is high wherever the bin weighs a sample upward, and low elsewhere.
func TestNoDrawWithinABoundPassesItsAmplitude(t *testing.T) {
	worst := 0.0
	for _, seconds := range []int{1, 2, 3, 4, 7, 10, 20} {
		n := 10 * seconds
		for bin := 1; bin < n/2; bin++ {
			hz := float64(bin) / float64(seconds)
			limit := Limit{time.Duration(seconds) * time.Second, hz, hz, 1e6}
			for phase := 0.0; phase < math.Pi; phase += math.Pi / 40 {
				weights, mean := make([]float64, n), 0.0
				for i := range weights {
					turn := 2 * math.Pi * float64(i) / float64(n)
					weights[i] = (1 - math.Cos(turn)) * math.Cos(float64(bin)*turn+phase)
					mean += weights[i] / float64(n)
				}
				draws := make([]float64, n)
				for i, weight := range weights {
					if weight > mean {
						draws[i] = float64(limit.Bound().Watts)
					}
				}
				got := limit.Measures(draws)[0] / float64(limit.Watts)
				if worst = max(worst, got); got > 1 {
					t.Fatalf("%s: a draw within the bound reaches %.3f of the limit", limit.Measure(), got)
				}
			}
		}
	}
	if worst < 0.99 {
		t.Errorf("no draw reaches more than %.3f of its limit, so the bounds are narrower than they need be", worst)
	}
}

func TestMeasures(t *testing.T) {
	draws := make([]float64, 300)
	for i := range draws {
		draws[i] = 5000 + 700*math.Sin(2*math.Pi*0.25*float64(i)/10)
	}
	for limit, want := range map[Limit]float64{
		{Window: 5 * time.Second}:                          1400,
		{Window: 20 * time.Second, FromHz: 0.2, ToHz: 0.5}: 700,
		{Window: 20 * time.Second, FromHz: 0.4, ToHz: 0.5}: 0,
	} {
		if got := slices.Max(limit.Measures(draws)); math.Abs(got-want) > 1e-6 {
			t.Errorf("the %s is %v, not %v", limit.Measure(), got, want)
		}
	}
}

func TestLimitsThatCannotBeSet(t *testing.T) {
	for name, limit := range map[string]Limit{
		"no window": {Watts: 1}, "a long window": {Window: time.Hour, Watts: 1}, "negative": {Window: time.Minute, Watts: -1},
		"a falling band": {time.Minute, 2, 1, 1}, "too quick": {time.Minute, 1, 6, 1}, "not a number": {time.Minute, math.NaN(), 1, 1},
		"between two bins": {2 * time.Second, 0.6, 0.9, 1}, "only the highest frequency": {time.Second, 5, 5, 1},
	} {
		if limit.Check() == nil {
			t.Errorf("%s: it may be set", name)
		}
	}
}

func TestWhenTheLeaderSaysGuaranteed(t *testing.T) {
	const now = site.Time(time.Hour)
	limits := []Limit{{Window: time.Minute, Watts: 1000}}
	sound := func(watts site.Watts) *Status { return &Status{Moved: []Bound{{time.Minute, watts}}} }
	for name, c := range map[string]struct {
		second *Status
		age    time.Duration
		step   site.Watts
		doubt  Doubt
	}{
		"all is well":                        {second: sound(500), step: 900},
		"the feeders add up to too much":     {second: sound(501), doubt: Overdrawn},
		"a feeder has no keeper":             {doubt: Unproven},
		"a feeder's word is old":             {second: sound(1), age: 4 * time.Second, doubt: Unproven},
		"a feeder has not heard of a limit":  {second: &Status{}, doubt: Unproven},
		"a feeder has a doubt":               {second: &Status{Moved: sound(1).Moved, Doubt: SoftBallast}, doubt: SoftBallast},
		"the meter contradicts both ledgers": {second: sound(500), step: 1001, doubt: Contradicted},
	} {
		w := Watch{Keeping: Sealed}
		w.Hear(0, now, sound(500))
		w.Hear(1, now.Add(-c.age), c.second)
		w.Measure(Sample{At: now.Add(-Interval), Nodes: 2, Draw: 5000})
		w.Measure(Sample{At: now, Nodes: 2, Draw: 5000 + c.step})
		got := w.View(now, []site.FeederID{0, 1}).Judge(limits)
		if got.Doubt != c.doubt || got.Guaranteed != (c.doubt == NoDoubt) || got.Margins[0].Measured != c.step {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
