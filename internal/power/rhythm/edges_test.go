package rhythm_test

import (
	"math"
	"testing"
	"time"

	"splay/internal/power/sense"
)

// lost returns what following the edges costs a job, beside a steady limit.
func lost(t *testing.T, got *tally, changes ...change) float64 {
	t.Helper()
	return 1 - got.speed()/warm(t, append([]change{steady}, changes...)...).run(got.seconds()).speed()
}

func TestEdgesArePredictedNearlyAsWellAsJitterAllows(t *testing.T) {
	gentle := job(fields{"exchange_w": 490})
	for name, changes := range map[string][]change{
		"usual":                    {},
		"gang":                     {gang(3)},
		"hook":                     {hooked},
		"tight cap":                {level(0.6)},
		"limit never bites":        {level(2)},
		"half a second":            {period(0.5)},
		"half a minute":            {period(30)},
		"jittery":                  {job(fields{"jitter": 0.05})},
		"one noisy card":           {oneCard, accelerator(fields{"sensor_noise": 0.05})},
		"every second pause":       {pause(2, 1, 300)},
		"gentle gang":              {job(fields{"exchange_w": 1500}), level(0.95), gang(2)},
		"mean of 100 ms":           {accelerator(fields{"sensor_average_ms": 100})},
		"slow path":                {slowPath},
		"cycle within a mean":      {slowPath, period(1)},
		"slow path with a hook":    {slowPath, level(2), hooked},
		"rough":                    {rough},
		"rough, limit never bites": {rough, level(2)},
		"rough, one card":          {rough, oneCard},
		"rough gang":               {rough, gang(4)},
		"rough, worst flag":        {rough, worstFlag},
		"rough, half a second":     {rough, period(0.5)},
		"rough, 40 s":              {rough, period(40)},
		"rough gang, one second":   {rough, period(1), gang(2), seed(2)},
		"rough, long dips":         {rough, batches(8), period(20)},
		"rough, dips under rest":   {rough, gentle, level(0.85)},
		"the same in a gang":       {rough, gentle, level(0.85), gang(3)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := warm(t, changes...)
			got := r.run(max(20*r.drawn.PeriodS, 40))
			t.Log(got)
			reading := 0.01 + r.first().cards.Refresh().Seconds()/2
			ahead := r.hw.Actuation.Seconds() // a short exchange is predicted from the edge before it
			quiet, compute := r.drawn.PeriodS*(1-r.drawn.Duty), r.drawn.PeriodS*r.drawn.Duty/got.speed()
			start, end := 1.5*r.group.Jitter*(quiet+ahead+1)+reading, 1.5*r.group.Jitter*compute+reading
			if got.knownPart() < 1 || got.start.rms() > start || got.end.rms() > end {
				t.Errorf("want always known, starts within %.0f ms and ends within %.0f ms", start*1e3, end*1e3)
			}
			for _, edge := range []errors{got.start, got.end} {
				if ratio := edge.claim() / edge.rms(); ratio < 0.6 || edge.claim() > 2.2*edge.rms()+reading {
					t.Errorf("the error claimed is %.1f times the true one", ratio)
				}
			}
			near(t, "the period", (r.model().Compute+r.model().Exchange).Seconds()/r.drawn.PeriodS, 1.1, 0.13)
			if loss := lost(t, got, changes...); loss > 0.004 || got.readRate() > 17+8/r.drawn.PeriodS {
				t.Errorf("want under 0.4%% of the work lost, on few reads; lost %.4f", loss)
			}
		})
	}
}

func TestAwkwardJobsAreKnownSoonAndStayKnown(t *testing.T) {
	gentle := job(fields{"exchange_w": 490})
	for name, changes := range map[string][]change{
		"gentle":            {gentle, level(0.84)},
		"gentle gang":       {gentle, level(0.85), gang(3)},
		"gentle and uneven": {gentle, level(0.9), period(8), job(fields{"jitter": 0.07})},
		"gentle, one card":  {gentle, level(0.86), oneCard},
		"dips like rests":   {batches(4), job(fields{"exchange_w": 420}), level(0.9)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const seeds = 8
			var early, late, exchange float64
			for n := range seeds {
				r := newRig(t, append([]change{rough, seed(n + 1)}, changes...)...)
				early += r.run(10*r.drawn.PeriodS).knownPart() / seeds
				late += r.run(15*r.drawn.PeriodS).knownPart() / seeds
				exchange += r.model().Exchange.Seconds() / r.drawn.PeriodS / seeds
			}
			t.Logf("known %.3f, %.3f; exchange %.3f", early, late, exchange)
			if early < 0.45 || late < 0.99 || exchange < 0.33 {
				t.Error("want it known for nearly half of the first ten cycles and all the rest, with the whole exchange")
			}
		})
	}
}

// With the limit only a tenth over the exchange, single readings cross the threshold by chance.
func TestNoiseNearTheThresholdSeldomLosesTheRhythm(t *testing.T) {
	const seeds = 8
	known := 0.0
	for n := range seeds {
		r := newRig(t, rough, job(fields{"exchange_w": 490}), seed(n+1), probing)
		r.run(60)
		known += r.run(150).knownPart() / seeds
	}
	if known < 0.84 {
		t.Errorf("known %.2f of the time", known)
	}
}

func TestAnExchangeThatIsRougherThanTheNoiseIsStillOne(t *testing.T) {
	r := newRig(t, job(fields{"exchange_w": 1000}), steady)
	r.ripple = 0.02
	r.run(60)
	if got := r.run(100); got.knownPart() < 1 || got.start.rms() > 0.04 {
		t.Error(got)
	}
}

func TestAGangThatAnotherNodeHoldsAtTheFloorIsStillComputing(t *testing.T) {
	r := warm(t, gang(2), job(fields{"exchange_w": 565}))
	r.until(true)
	r.gang[1].shift = -1
	if r.run(2); !r.first().forecast.Started {
		t.Error("it is thought to be exchanging")
	}
}

func TestWhatAFrozenAgentMissedIsNoPause(t *testing.T) {
	r := warm(t)
	r.until(false)
	r.run(0.5)
	r.asleep = true
	r.run(8.3)
	r.asleep = false
	if r.run(10); !r.model().Known || r.model().Pause != 0 {
		t.Errorf("the model is %+v", r.model())
	}
}

func TestKnownAfterAboutTwoCycles(t *testing.T) {
	for n := range 10 {
		r := newRig(t, seed(n))
		for r.cycles < 3 {
			r.run(0.1)
		}
		if r.run(0.3); !r.model().Known {
			t.Errorf("seed %d: unknown after two whole cycles from the floor", n)
		}
	}
}

func TestAnUnexpectedPauseHoldsNoWattsAndIsForgiven(t *testing.T) {
	r := warm(t)
	r.until(false)
	r.plant.Stall("", r.now+20*time.Second)
	if held := r.run(19).waste() * 19; held > 0.6 || r.model().High < 1700 {
		t.Errorf("held watts for %.2f s of quiet, and remembers a draw of %v", held, r.model().High)
	}
	if got := r.run(20); got.knownPart() < 1 {
		t.Errorf("afterwards: %v", got)
	}
}

func TestABurstInAnExchangeIsNoComputePhase(t *testing.T) {
	r := warm(t, period(20))
	for range 4 {
		r.until(false)
		r.run(2)
		r.burst = 900
		r.run(0.4)
		r.burst = 0
		if got := r.run(12); got.knownPart() < 1 || math.Abs(got.start.bias()) > 0.3 {
			t.Fatal(got)
		}
	}
	near(t, "Exchange", r.model().Exchange.Seconds(), 6, 0.1)
}

func TestAJobThrownOutOfStrideIsFoundAgain(t *testing.T) {
	for _, after := range []float64{0.5, 1.5, 2.5, 3.5} {
		r := warm(t)
		r.run(after)
		r.plant.Lock("", 1)
		r.run(4.5)
		if got := r.run(20); got.knownPart() < 1 || got.end.rms() > 0.06 || got.start.rms() > 0.03 {
			t.Errorf("thrown after %g s, from the next cycle: %v", after, got)
		}
	}
}

func TestANewRhythmIsLearned(t *testing.T) {
	r := warm(t)
	r.drawn.PeriodS, r.drawn.Duty, r.group.ExchangeW = 2.5, 0.5, 900
	r.run(30)
	if got := r.run(30); got.knownPart() < 1 || got.speed() < 0.975 {
		t.Errorf("after a change of rhythm: %v", got)
	}
	near(t, "Exchange", r.model().Exchange.Seconds(), 1.25, 0.03)
}

func TestNoRhythmIsUnknown(t *testing.T) {
	for name, change := range map[string]func(*rig){
		"computes for ever": func(r *rig) { r.drawn.PeriodS = 1e6 },
		"erratic":           func(r *rig) { r.group.Jitter = 0.7 },
		"always limited":    func(r *rig) { r.group.ExchangeW = 1950 },
	} {
		t.Run(name, func(t *testing.T) {
			r := warm(t)
			r.until(false)
			change(r)
			r.run(40)
			if got := r.run(200); got.knownPart() > 0.1 || got.speed() < 0.965 {
				t.Errorf("want unknown, and no slower than under a steady limit: %v", got)
			}
		})
	}
}

func TestASlowSensorWithoutTheFlagKeepsTimeButHandsNothingBack(t *testing.T) {
	for name, change := range map[string]change{"it never bites": level(2), "it lies": worstFlag} {
		r := warm(t, slowPath, change)
		got, m := r.run(30), r.model()
		near(t, name+": the period", (m.Compute + m.Exchange).Seconds(), 3.04, 0.08)
		if got.knownPart() > 0 || !r.first().forecast.Rough {
			t.Errorf("%s: want rough edges and a steady limit: %v", name, got)
		}
	}
}

// With DDP the exchange runs inside backward(), so a mark made after that comes
// when the exchange is over.
func TestMisplacedMarksDoNoHarm(t *testing.T) {
	late := func(exchange, compute time.Duration) change {
		return func(s *setup) {
			s.marks = func(starts bool) time.Duration {
				if starts {
					return compute
				}
				return exchange
			}
		}
	}
	for name, changes := range map[string][]change{
		"after the exchange":      {late(1150*time.Millisecond, 0)},
		"in the next compute":     {late(1500*time.Millisecond, time.Second)},
		"rough":                   {rough, late(1500*time.Millisecond, time.Second)},
		"slow path":               {slowPath, late(1500*time.Millisecond, time.Second)},
		"slow path, no flag":      {slowPath, level(2), late(1500*time.Millisecond, 1500*time.Millisecond)},
		"slow and long":           {slowPath, level(2), period(10), late(2900*time.Millisecond, 0)},
		"a job that hardly rests": {job(fields{"exchange_w": 1950}), late(1500*time.Millisecond, 1500*time.Millisecond)},
	} {
		t.Run(name, func(t *testing.T) {
			marked, unmarked := warm(t, changes...), warm(t, append(changes, func(s *setup) { s.marks = nil })...)
			got, plain := marked.run(100), unmarked.run(100)
			if want := unmarked.model(); want.Known {
				near(t, "Exchange", marked.model().Exchange.Seconds(), want.Exchange.Seconds(), 0.45)
			}
			if marked.hw.SensorAverage == 0 && unmarked.model().Known {
				near(t, "Rest", float64(marked.model().Rest), float64(unmarked.model().Rest), 5)
			}
			if got.speed() < plain.speed()-0.002 || got.waste() > plain.waste()+0.02 {
				t.Errorf("with the marks: %v\nwithout them: %v", got, plain)
			}
		})
	}
}

func TestMarksShowARhythmThatTheLimitHides(t *testing.T) {
	r := warm(t, job(fields{"exchange_w": 1950}), hooked)
	r.run(200)
	near(t, "Exchange", r.model().Exchange.Seconds(), 1.24, 0.03)
}

func TestTheHotPathAllocatesNothing(t *testing.T) {
	r := warm(t, rough)
	n, now := r.first(), r.time()
	if allocations := testing.AllocsPerRun(100, func() {
		now = now.Add(100 * time.Millisecond)
		n.Estimator.Limit(now, 500, false)
		n.task.Read(now, n.cards, n.Node, r.slots(), n.limits)
		n.Take(now, sense.Sample{Watts: 500})
		n.Forecast(now, 500)
	}); allocations > 0 {
		t.Errorf("%g allocations", allocations)
	}
}
