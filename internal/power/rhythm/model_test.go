package rhythm_test

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/rhythm"
	"splay/internal/power/sense"
)

func TestModel(t *testing.T) {
	r := warm(t, period(2), pause(3, 1.5, 300))
	for r.until(false); r.model().Step != 2; {
		r.until(false)
	}
	r.until(true)
	r.run(0.2)
	m := r.model()
	near(t, "Compute", m.Compute.Seconds(), 1.4/0.969, 0.02)
	near(t, "Exchange", m.Exchange.Seconds(), 0.6, 0.01)
	near(t, "Pause", m.Pause.Seconds(), 1.5, 0.04)
	near(t, "Start", m.Start.Sub(site.Time(r.time())).Seconds(), (r.started - r.now).Seconds(), 0.01)
	near(t, "High", float64(m.High), 1780, 80)
	near(t, "Rest", float64(m.Rest), 500, 10)
	near(t, "Low", float64(m.Low), 305, 10)
	near(t, "Duty", r.first().forecast.Duty, 1.445/(1.445+0.6+0.5), 0.01)
	if m.Every != 3 || m.Step != 0 {
		t.Errorf("step %d of %d just after a pause, want 0 of 3", m.Step, m.Every)
	}
}

func TestTheSwingIsThatOfComputeAndExchangeWhateverTheMicroBatches(t *testing.T) {
	for name, c := range map[string]struct {
		exchange float64
		change   change
	}{
		"deep":               {175, steady},
		"dips under it":      {490, steady},
		"long dips under it": {540, batches(4)},
		"eight dips":         {300, batches(8)},
		"a gang":             {490, gang(4)},
	} {
		r := warm(t, rough, level(2), job(fields{"exchange_w": c.exchange}), c.change)
		r.run(60)
		near(t, name+": High", float64(r.model().High), 690, 20)
		near(t, name+": Low", float64(r.model().Low), c.exchange, 0.03*c.exchange)
	}
}

func TestTheIdleTimeInASlowSensorsFirstMeanIsNoExchange(t *testing.T) {
	r := newRig(t, slowPath, job(fields{"start": "locked"}))
	r.run(10)
	if low := r.model().Low; low < 480 {
		t.Errorf("Low is %v, and the exchange draws 500 W", low)
	}
}

func TestBallastInASlowSensorsMeanDoesNotShrinkTheSwing(t *testing.T) {
	r := warm(t, slowPath, level(2))
	before := r.model().Low
	r.group.ExchangeW, r.least = 1400, 1400
	r.run(30)
	near(t, "Low", float64(r.model().Low), float64(before), 1)
}

func TestRareCheckpointsOfAGentleJobAreCounted(t *testing.T) {
	r := warm(t, period(1), job(fields{"exchange_w": 1600, "start": "locked"}), level(0.95), pause(40, 10, 400))
	if m := r.model(); m.Every != 40 {
		t.Errorf("a pause every %d cycles, want 40", m.Every)
	}
	near(t, "Rest", float64(r.model().Rest), 1600, 20)
	near(t, "Low", float64(r.model().Low), 400, 10)
}

func TestACheckpointThatComesFirstIsNotKeptAsTheExchange(t *testing.T) {
	r := newRig(t, period(6), job(fields{"exchange_w": 1500}), level(0.95), pause(60, 30, 400))
	r.drawn.Cycle = 58
	r.run(115)
	near(t, "Rest", float64(r.model().Rest), 1500, 20)
}

func TestBallastAboveTheComputePhaseIsNotTheJobs(t *testing.T) {
	r := warm(t, period(1), job(fields{"duty": 0.9, "compute_w": 1400}), steady)
	r.until(true)
	r.burst, r.least = 150, 1550
	r.run(0.5)
	near(t, "High under ballast", float64(r.model().High), 1400, 20)
}

func TestNeedCoversTheHighestMicroBatchAndFollowsTheJob(t *testing.T) {
	for name, changes := range map[string][]change{
		"one node":    {},
		"worst flag":  {worstFlag},
		"no flag":     {actual(fields{"flag_missed": 1})},
		"low sensors": {actual(fields{"sensor_offset": -0.05})},
	} {
		t.Run(name, func(t *testing.T) {
			r := warm(t, append([]change{rough, steady, level(0.99), job(fields{"compute_w": 480})}, changes...)...)
			if got := r.run(60); got.speed() < 0.99 {
				t.Errorf("slowed to %.4f", got.speed())
			}
			near(t, "Need", float64(r.first().forecast.Need), 525, 40)
			r.group.ComputeW = 700
			r.run(60)
			near(t, "Need once it bites", float64(r.first().forecast.Need), 700, 0)
		})
	}
}

func TestAnotherNodesLowerLimitIsNotTakenForTheNeed(t *testing.T) {
	r := newRig(t, rough, steady, gang(2), level(0.8))
	r.gang[1].shift = -0.08
	r.run(60)
	near(t, "Need", float64(r.first().forecast.Need), 700, 0)
}

func TestALowLimitDoesNotLowerTheNeed(t *testing.T) {
	r := warm(t, rough, steady, level(0.99), job(fields{"compute_w": 560}))
	r.level = 0.6
	r.run(40)
	near(t, "Need", float64(r.first().forecast.Need), 595, 30)
}

func TestMeanDrawAllowsForMicroBatches(t *testing.T) {
	for _, part := range []float64{0.7, 0.95} {
		r := warm(t, rough, steady, level(part), actual(fields{"card_spread": 0, "sensor_bias": 0}))
		r.run(60)
		want := 0.0
		for _, batch := range microBatches {
			want += batch[0] * 700 * min(batch[1], part*1.02)
		}
		near(t, "MeanDraw", r.first().MeanDraw(r.limit(part)), want, 10)
	}
}

func TestReadingsOverTheLimitDoNotRaiseWhatItAllows(t *testing.T) {
	r := warm(t, steady, level(0.6))
	r.until(true)
	r.burst = 80
	r.run(2)
	r.burst = 400
	r.run(1)
	near(t, "MeanDraw", r.first().MeanDraw(1200), 1200, 20)
}

func TestALongDelayDoesNotShrinkTheSwing(t *testing.T) {
	r := warm(t, period(1))
	r.withhold = true
	r.run(20)
	near(t, "High", float64(r.model().High), 1780, 80)
}

func TestABriefMeanShowsTheExchangeAndNotItsRamp(t *testing.T) {
	for n := range 8 {
		r := warm(t, seed(n), period(1.5), accelerator(fields{"sensor_average_ms": 100, "sensor_noise": 0.02}))
		near(t, "Rest", float64(r.model().Rest), 500, 8)
	}
}

func TestAGangsWobbleIsNotTakenForItsExchange(t *testing.T) {
	changes := []change{gang(4), func(s *setup) { s.wobble = 0.06 }}
	got := warm(t, changes...).run(150)
	if got.knownPart() < 0.99 || lost(t, got, changes...) > 0.01 {
		t.Errorf("want known throughout and little lost: %v", got)
	}
}

func TestADeliberateDelayIsLeftOutOfTheModel(t *testing.T) {
	for name, exchange := range map[string]float64{"an exchange under the floor": 500, "one over it": 1000} {
		r := warm(t, job(fields{"exchange_w": exchange}))
		before := r.model()
		r.until(true)
		r.withhold = true
		got := r.run(3)
		r.withhold = false
		r.until(true)
		near(t, name+": Compute", r.model().Compute.Seconds(), before.Compute.Seconds(), 0.06)
		near(t, name+": the speed at the floor", r.first().Speed(r.hw.Floor), 0.34, 0.03)
		if got.knownPart() < 1 {
			t.Errorf("%s: lost the rhythm at the floor: %v", name, got)
		}
	}
}

func TestTheIdleTimeBeforeAJobWorksIsNoExchange(t *testing.T) {
	hw := site.Hardware{Peak: 2000, Floor: 600, Idle: 300, SensorNoise: 0.01}
	e, now := rhythm.New(0, &hw, 1), mono.Time(0)
	e.Limit(now, hw.Peak, false)
	for _, watts := range []float64{300, 1900} {
		for range 40 {
			now = now.Add(50 * time.Millisecond)
			e.Take(now, sense.Sample{Watts: watts, Noise: hw.SensorNoise})
		}
	}
	if m := e.Model(&site.Clock{}); m.Low < 1800 {
		t.Errorf("a job that has only computed swings from %v to %v", m.Low, m.High)
	}
}

// Such a job is often taken at first to rest in its dips, and its exchanges for pauses.
func TestDipsThatWereFirstTakenForTheExchangeDoNotWidenTheSwing(t *testing.T) {
	for n := range 12 {
		r := warm(t, rough, level(0.9), batches(8), seed(n), job(fields{"period_s": 3 + float64(n)/4, "duty": 0.88, "compute_w": 630, "exchange_w": 445}))
		r.run(90)
		near(t, fmt.Sprint("Low with seed ", n), float64(r.model().Low), 445, 20)
	}
}

func TestTheSwingGoesByAShallowLowOnlyIfThatMayBeTheExchange(t *testing.T) {
	for name, c := range map[string]struct {
		shape    [][2]float64
		exchange float64
	}{
		"a dip that opens the compute phase": {[][2]float64{{0.3, 0.5}, {0.7, 1}}, 1650},
		"a dip in its middle":                {[][2]float64{{0.3, 1}, {0.3, 0.5}, {0.4, 1}}, 1650},
		"a forward pass":                     {[][2]float64{{0.35, 0.8}, {0.65, 1}}, 500},
		"two of them":                        {[][2]float64{{0.2, 0.8}, {0.3, 1}, {0.2, 0.8}, {0.3, 1}}, 500},
	} {
		r := warm(t, level(1), steady, job(fields{"period_s": 4, "duty": 0.75, "exchange_w": c.exchange, "shape": c.shape}))
		r.run(30)
		m := r.model()
		near(t, "Low with "+name, float64(m.Low), c.exchange, 60)
		if m.Rest < m.Low {
			t.Errorf("with %s, Rest is %v and Low is %v, which the planner would not believe", name, m.Rest, m.Low)
		}
	}
}
