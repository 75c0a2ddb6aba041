package rhythm_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// anyKind returns the n-th of many rough jobs, each on cards of its own, under a limit that shows its exchange.
func anyKind(n int) []change {
	r := rand.New(rand.NewPCG(uint64(n), 7))
	between := func(low, high float64) float64 { return low + (high-low)*r.Float64() }
	across := func(low, high float64) float64 { return low * math.Pow(high/low, r.Float64()) }
	oneOf := func(choices ...int) int { return choices[r.IntN(len(choices))] }

	size, count, compute := oneOf(1, 1, 2, 2, 4, 8, 16), oneOf(1, 2, 4, 8), between(490, 700)
	exchange, each := compute*between(0.2, 0.8), 1/float64(count)
	return []change{
		rough, seed(n), probing, level(max(compute*between(0.65, 1.05), exchange*1.2) / 700), gang(max(size/8, 1)),
		func(s *setup) { s.cards = min(size, 8) },
		actual(fields{"sensor_lag_ms": between(30, 140), "sensor_hold_ms": oneOf(20, 100, 100), "raise_extra_ms": oneOf(0, 50, 150)}),
		job(fields{
			"period_s": across(0.5, 30), "duty": between(0.55, 0.9), "jitter": across(0.005, 0.06), "compute_w": compute, "exchange_w": exchange,
			"shape": slices.Repeat([][2]float64{{each / 4, between(0.6, 0.95)}, {each * 3 / 4, 1}}, count),
		}),
	}
}

// A rhythm may be that of the micro-batches, but never one of several cycles.
func TestJobsOfManyKindsAreKnown(t *testing.T) {
	const kinds, seconds = 60, 60
	var known, merged float64
	for n := range kinds {
		r := newRig(t, anyKind(n+1)...)
		r.run(max(3.5*r.drawn.PeriodS, 20))
		for range seconds {
			known += r.run(1).knownPart() / kinds / seconds
			if m := r.model(); m.Known && (m.Compute+m.Exchange).Seconds() > 1.9*r.drawn.PeriodS {
				merged += 1.0 / kinds / seconds
			}
		}
	}
	t.Logf("known %.3f of the time, and as several cycles %.3f", known, merged)
	if known < 0.95 || merged > 0.01 {
		t.Error("want 0.95 at least, and 0.01 at most")
	}
}

func TestALongQuietDoesNotMakeDipsOfShortExchanges(t *testing.T) {
	for n := range 4 {
		r := warm(t, rough, oneCard, seed(n), period(0.6), job(fields{"duty": 0.6}), level(1))
		r.until(false)
		r.plant.Stall("", r.now+5*time.Second)
		r.run(8)
		if got := r.run(20); got.knownPart() < 0.97 {
			t.Errorf("seed %d: %v", n, got)
		}
		near(t, "the period", (r.model().Compute + r.model().Exchange).Seconds(), 0.6, 0.06)
	}
}

// Just after an exchange its level looks best, and just after a low micro-batch that one does.
func TestASlowJobSettlesOnOneLevel(t *testing.T) {
	r := newRig(t, rough, level(0.72), period(27), job(fields{
		"duty": 0.86, "compute_w": 600, "exchange_w": 290, "shape": slices.Repeat([][2]float64{{0.125, 0.7}, {0.375, 1}}, 2),
	}))
	r.run(100)
	if got := r.run(100); got.knownPart() < 1 {
		t.Error(got)
	}
}

func TestAStartThatBallastHidesDoesNotLengthenTheExchange(t *testing.T) {
	r := warm(t, rough, steady, level(1), period(0.8), job(fields{"duty": 0.8, "jitter": 0.006, "shape": [][2]float64{{0.25, 0.7}, {0.75, 1}}}))
	r.least, r.hides = 560, true
	if got := r.run(10); got.knownPart() < 1 {
		t.Error(got)
	}
	near(t, "Exchange", r.model().Exchange.Seconds(), 0.16, 0.04)
}
