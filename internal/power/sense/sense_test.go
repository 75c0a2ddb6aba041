package sense_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/sense"
)

func TestASampleIsALevelThatWasDrawn(t *testing.T) {
	r := newRig(t, 1, 1, rough+`, "sensor_bias": 0.04`)
	r.run(10)
	n := r.gang[0]
	n.samples = nil
	r.run(60)
	for _, s := range n.samples {
		if off := func(level float64) bool { return math.Abs(s.Watts/level-1) > 0.08 }; off(175) && off(420) && off(530) {
			t.Fatalf("a sample of %.0f W", s.Watts)
		}
	}
	if len(n.samples) < 590 {
		t.Errorf("%d samples in a minute", len(n.samples))
	}
}

func TestHowTheCardsBehaveIsLearned(t *testing.T) {
	for name, c := range map[string]struct {
		actual                            string
		up, down, refresh, missed, untrue float64
	}{
		"as configured": {``, 0.23, 0.23, 0, 0, 0},
		// With the lag, a raise shows when the last of eight cards is half way, and a lowering when the first is.
		"rough": {rough + `, "flag_missed": 0.45, "flag_false": 0.05, "card_spread": 0.05`, 0.2, 0.02, 0.1, 0.45, 0.05},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, 1, c.actual)
			r.gap = 45 * time.Millisecond
			r.alternate(90, 300, 380)
			n := r.gang[0].learned
			up, down := n.Delays()
			missed, untrue := n.FlagErrors()
			near(t, "the delay up", up.Seconds(), c.up, 0.035)
			near(t, "the delay down", down.Seconds(), c.down, 0.035)
			near(t, "the refresh", n.Refresh().Seconds(), c.refresh, 0.005)
			near(t, "the share of missed flags", missed, c.missed, 0.1)
			near(t, "the share of false flags", untrue, c.untrue, 0.02)
			if samples := r.gang[0].samples; samples[len(samples)-1].CleanFlag != (c.missed == 0) {
				t.Error("the flag is misjudged")
			}
		})
	}
}

func TestOnlyCardsPastTheirBoundsAreDisobedient(t *testing.T) {
	for name, c := range map[string]struct {
		actual string
		want   bool
	}{
		"at every bound":      {`"overshoot": 0.05, "sensor_bias": 0.04, "sensor_lag_ms": 140, "sensor_hold_ms": 100, "actuation_ms": 230`, false},
		"overshoot of 14%":    {`"overshoot": 0.14`, true},
		"overshoot of 40%":    {`"overshoot": 0.4`, true},
		"actuation of 500 ms": {`"actuation_ms": 500`, true},
		"writes of 400 ms":    {`"write_ms": 50, "actuation_ms": 50`, false}, // the first card slows the others
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, 1, c.actual)
			n, ever := r.gang[0].learned, site.Slots(0)
			for range 30 {
				r.alternate(4, 300, 400)
				ever |= n.Disobedient
			}
			if (ever != 0) != c.want || c.want && n.Disobedient == 0 {
				t.Errorf("cards %b have been blamed, and %b are now", ever, n.Disobedient)
			}
			if n.Release(0); n.Disobedient != 0 || n.Excess != 0 {
				t.Errorf("with no task, cards %b are blamed and %v is charged", n.Disobedient, n.Excess)
			}
		})
	}
}

func TestALimitThatCameAndWentBetweenReadsIsAllowedFor(t *testing.T) {
	r := newRig(t, 1, 1, "")
	r.limit = 300
	for range 100 {
		r.run(0.905)
		r.limit = 400
		r.run(0.06)
		r.limit = 300
	}
	if blamed := r.gang[0].learned.Disobedient; blamed != 0 {
		t.Errorf("cards %b are blamed", blamed)
	}
}

func TestBrokenSensorsCountAtTheirLimitsAndRepeatsAreBelieved(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	constant := func(watts float64) func(float64) float64 { return func(float64) float64 { return watts } }
	for name, c := range map[string]struct {
		distort func(watts float64) float64
		bad     bool
	}{
		"frozen":    {constant(180), true},
		"failed":    {constant(math.NaN()), true},
		"blank":     {constant(0), true},
		"no value":  {constant(math.MaxUint32), true},
		"random":    {func(float64) float64 { return 1400 * random.Float64() }, true},
		"quantised": {func(watts float64) float64 { return 10 * math.Round(watts/10) }, false},
		"one failure in fifty": {func(watts float64) float64 {
			if random.IntN(50) == 0 {
				return math.NaN()
			}
			return watts
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, 1, rough)
			n := r.gang[0]
			n.distort = func(_ int, reading device.Reading) device.Reading {
				return device.Reading{Watts: c.distort(reading.Watts), Limited: reading.Limited}
			}
			r.run(3)
			var bad, watts float64
			for range 100 {
				r.run(0.4)
				bad, watts = bad+float64(n.learned.Bad.Count())/cards/100, watts+n.task.Watts/100
			}
			if c.bad && (bad < 0.9 || watts < 530) || !c.bad && (bad > 0.03 || watts > 450) {
				t.Errorf("%.0f%% of the cards were disbelieved, and the task counted at %.0f W", 100*bad, watts)
			}
			n.distort = nil
			if r.run(3); n.learned.Bad != 0 || n.task.Blind {
				t.Errorf("once mended, cards %b are still disbelieved", n.learned.Bad)
			}
		})
	}
}

// Speed is in proportion to the limit here, so a gain in work is one in watts.
func TestWeightsEvenOutAGang(t *testing.T) {
	const flag = `, "flag_missed": 0.2, "flag_false": 0.01`
	for name, c := range map[string]struct {
		nodes  int
		actual string
		gain   float64
	}{
		"one node":        {1, flag + `, "card_spread": 0.05, "sensor_bias": 0.03`, 0.016},
		"four nodes":      {4, flag + `, "card_spread": 0.05, "sensor_bias": 0.03`, 0.016},
		"sixteen nodes":   {16, flag + `, "card_spread": 0.05, "sensor_bias": 0.03`, 0.014},
		"worst flag":      {2, `, "flag_missed": 0.45, "flag_false": 0.05, "card_spread": 0.05, "sensor_bias": 0.03`, 0.016},
		"bias of a tenth": {2, flag + `, "card_spread": 0.05, "sensor_bias": 0.1`, 0.014},
		"bias alone":      {4, flag + `, "sensor_bias": 0.04`, -0.002},
		"mostly bias":     {4, flag + `, "card_spread": 0.01, "sensor_bias": 0.04`, -0.002},
		"like cards":      {4, flag, -0.002},
		"no flag":         {2, `, "flag_missed": 1, "card_spread": 0.05, "sensor_bias": 0.03`, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const seeds = 4
			var gain, writes float64
			for seed := range seeds {
				plain, even := newRig(t, seed+1, c.nodes, rough+c.actual), newRig(t, seed+1, c.nodes, rough+c.actual)
				even.even = true
				plain.run(60)
				even.run(60)
				gain += (even.run(120)/plain.run(120) - 1) / seeds
				writes += float64(even.gang[0].writes) / cards / seeds
			}
			t.Logf("%+.2f%% of work for %.0f writes a card", 100*gain, writes)
			if gain < c.gain || writes > 15 {
				t.Errorf("want a gain of %.1f%%, for at most 15", 100*c.gain)
			}
		})
	}
}

// The readings of a card that has just changed hands still show the last task, or ballast, under its limit.
func TestATaskIsNotBlamedForWhatItsCardsDrewBeforeIt(t *testing.T) {
	for _, actual := range []string{"", rough} {
		r := newRig(t, 1, 1, actual)
		n := r.gang[0]
		for turn := range 100 {
			r.limit = 700
			r.run(0.93)
			n.learned.Release(0)
			n.task, n.limits.Job, r.limit = sense.Task{}, 229, 229
			for range 10 {
				if r.run(0.1); n.learned.Disobedient != 0 || n.learned.Excess != 0 {
					t.Fatalf("task %d: cards %b are blamed, and %v is charged", turn, n.learned.Disobedient, n.learned.Excess)
				}
			}
		}
	}
}

func TestACardIsBlamedForALongOrRepeatedOffenceOnly(t *testing.T) {
	for name, c := range map[string]struct {
		// So many times, card 0 rests and then draws a multiple of its limit.
		times         int
		factor, lasts float64
		want          bool
	}{
		"one limit that acts late":       {1, 1.5, 0.4, false},
		"two":                            {2, 1.5, 0.4, true},
		"one that lasts":                 {1, 1.5, 1.3, true},
		"a V100's burst after each rest": {20, 1.31, 0.1, false},
	} {
		r := newRig(t, 1, 1, "")
		n, random, factor := r.gang[0], rand.New(rand.NewPCG(1, 1)), 1.0
		r.limit = 300
		n.distort = func(slot int, reading device.Reading) device.Reading {
			if slot == 0 {
				reading.Watts = 300*factor + random.Float64()
			}
			return reading
		}
		r.run(2)
		for range c.times {
			for _, step := range [][2]float64{{0.5, 0.5}, {c.factor, c.lasts}, {1, 1.5}} {
				factor = step[0]
				r.run(step[1])
			}
		}
		if blamed := n.learned.Disobedient; (blamed == 1) != c.want || blamed > 1 {
			t.Errorf("%s: cards %b are blamed", name, blamed)
		}
	}
}

func TestOnlyACardThatKeepsPassingItsOwnLimitIsOverdrawing(t *testing.T) {
	for name, c := range map[string]struct {
		times               int
		lasts               float64
		reset, blamed, want bool
	}{
		"two limits that act late":         {times: 2, lasts: 0.4, blamed: true},
		"every compute phase":              {times: 5, lasts: 2, blamed: true, want: true},
		"limits that somebody else raises": {times: 30, lasts: 0.5, reset: true},
	} {
		r := newRig(t, 1, 1, "")
		n, random, factor := r.gang[0], rand.New(rand.NewPCG(1, 1)), 1.0
		r.limit = 300
		n.distort = func(_ int, reading device.Reading) device.Reading {
			reading.Watts = 300*factor + random.Float64()
			return reading
		}
		r.run(2)
		for range c.times {
			factor = 2
			if r.run(c.lasts - 0.2); c.reset {
				n.learned.Excuse(mono.Time(time.Hour).Add(r.now), all)
			}
			r.run(0.2)
			factor = 1
			r.run(3)
		}
		if got := n.learned; (got.Disobedient != 0) != c.blamed || (got.Overdrawing != 0) != c.want {
			t.Errorf("%s: cards %b are blamed, and %b are overdrawing", name, got.Disobedient, got.Overdrawing)
		}
	}
}

func TestACardThatIgnoresItsLimitCostsWhatItHasDrawnUntilItsTaskEnds(t *testing.T) {
	r := newRig(t, 1, 1, "")
	n, random, watts := r.gang[0], rand.New(rand.NewPCG(1, 1)), 300.0
	r.limit = 300
	n.distort = func(_ int, reading device.Reading) device.Reading {
		reading.Watts = watts + random.Float64()
		return reading
	}
	cost := func() float64 { return float64(n.learned.Unbound(1)) }
	r.run(3)
	near(t, "the cost of a sound card", cost(), 0, 0)
	watts = 450
	r.run(6)
	watts = 150
	r.run(90)
	near(t, "the cost of a deaf card at rest", cost(), 450-float64(n.hw.Cost(n.hw.Floor)), 1)
	n.learned.Release(0)
	near(t, "its cost with no task", cost(), 0, 0)
}
