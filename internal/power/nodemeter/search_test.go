package nodemeter

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
)

var seeds = flag.Uint64("seeds", 300, "how many seeds each search tries")

const (
	step  = 10 * time.Millisecond
	start = mono.Time(time.Hour)
)

// A trial is one node with a bucket that is charged and refunded as an agent's is, beside a true
// bucket that is charged the true draw. Its grants follow the draw loosely, so both fill and empty.
type trial struct {
	random *rand.Rand
	hw     site.Hardware
	spec   device.MeterSpec
	audit  *Audit
	sizeJ  float64

	// The cards draw highW for the part duty of each period, and else lowW.
	period      time.Duration
	duty        float64
	highW, lowW float64
	baseW       float64
	restless    bool    // the base jumps about
	slackW      float64 // by which the grant passes the charge
	steered     bool    // the test sets that

	// How the meter really behaves.
	gain           float64
	every, lag     time.Duration
	phase, takes   time.Duration
	slides         bool
	repeats        bool    // it shows a steady draw as one figure, with no noise
	lost           float64 // the part of the polls that get no answer
	lie            func(watts float64) float64
	latest, coming device.MeterReading

	now             time.Duration
	cardsW, trueJ   []float64 // by step
	levelJ, truthJ  float64
	refundedJ, owed float64
	worstJ          float64 // the most by which levelJ has passed truthJ
}

func pick[T any](random *rand.Rand, of ...T) T { return of[random.IntN(len(of))] }

// newTrial returns a node of eight 700 W cards whose meter is as late and as low as it is stated to be.
func newTrial(seed uint64) *trial {
	random := rand.New(rand.NewPCG(seed, 1))
	return &trial{
		random: random, sizeJ: 15e3,
		hw:     site.Hardware{Accelerators: 8, Base: 3000, Peak: 700, Floor: 200, Idle: 70, SensorLag: 100 * time.Millisecond},
		spec:   device.MeterSpec{Every: time.Second, Lag: 500 * time.Millisecond, Error: 0.03},
		period: time.Duration(50+random.IntN(950)) * step, duty: 0.5 + 0.4*random.Float64(), highW: 5500, lowW: 600, baseW: 2300,
		gain: 0.97, every: time.Second, lag: 500 * time.Millisecond, phase: time.Duration(random.IntN(100)) * step,
	}
}

// vary draws all else that a meter and a node may do within what is stated of them.
func (t *trial) vary() {
	const ms = time.Millisecond
	r := t.random
	t.spec = device.MeterSpec{Every: pick(r, 200*ms, 1000*ms, 1000*ms, 3000*ms), Lag: pick(r, 0, 500*ms, 2000*ms), Error: pick(r, 0, 0.03, 0.1)}
	t.gain, t.lag = 1-t.spec.Error*pick(r, 1, 1, 1, -1.0), t.spec.Lag/pick[time.Duration](r, 1, 1, 2, 1e9)
	t.every = time.Duration(float64(t.spec.Every) * pick(r, 1, 1, 0.99, 1.01))
	t.takes, t.lost, t.slides = t.spec.Every/pick[time.Duration](r, 1e9, 10, 3), pick(r, 0, 0, 0.3), r.IntN(6) == 0
	t.sizeJ, t.restless, t.baseW = pick(r, 6e3, 15e3, 40e3), r.IntN(2) == 0, pick(r, 1200, 2300, 2800.0)
	t.repeats = r.IntN(3) == 0
	// A period that is a multiple of the meter's makes the same error in every cycle.
	t.period = pick(r, t.period, t.period, 2*t.spec.Every, 5*t.spec.Every, 40*time.Second)
}

func (t *trial) String() string {
	return fmt.Sprintf("%+v, really every %v, %v late, gain %v, sliding %t; polls take %v and %v are lost; period %v",
		t.spec, t.every, t.lag, t.gain, t.slides, t.takes, t.lost, t.period)
}

// drawnBy returns the true energy until an instant.
func (t *trial) drawnBy(at time.Duration) float64 {
	at = max(at, 0)
	i := int(at / step)
	next := min(i+1, len(t.trueJ)-1)
	return t.trueJ[i] + (t.trueJ[next]-t.trueJ[i])*float64(at%step)/float64(step)
}

func (t *trial) shown() float64 {
	end := t.now - t.lag
	if !t.slides {
		end = (end - t.phase).Truncate(t.every) + t.phase
	}
	end = min(end, t.now)
	watts := math.Round(t.gain * (t.drawnBy(end) - t.drawnBy(end-t.every)) / t.every.Seconds())
	if !t.repeats {
		watts += float64(end / t.every % 2)
	}
	if t.lie != nil {
		return t.lie(watts)
	}
	return watts
}

func (t *trial) poll() {
	now := start.Add(t.now)
	if now < t.coming.Answered {
		return
	}
	if t.coming.Watts != -1 {
		t.latest = t.coming
	}
	if now.Sub(t.coming.Asked) >= t.spec.PollEvery() {
		t.coming = device.MeterReading{Watts: t.shown(), Asked: now, Answered: now.Add(t.takes)}
		if t.random.Float64() < t.lost {
			t.coming.Watts = -1
		}
	}
}

// draw advances the true draw by a step.
func (t *trial) draw() {
	cardsW := t.lowW
	if float64(t.now%t.period) < t.duty*float64(t.period) {
		cardsW = t.highW
	}
	if t.restless && t.random.IntN(800) == 0 {
		t.baseW = pick(t.random, 700, 2000, 3000.0)
	}
	t.cardsW = append(t.cardsW, cardsW)
	t.trueJ = append(t.trueJ, t.trueJ[len(t.trueJ)-1]+(cardsW+t.baseW)*step.Seconds())
	t.now += step
}

// lead is for how long the node has been drawing when its agent starts.
const lead = 10 * time.Second

func (t *trial) run(d time.Duration) {
	if t.audit == nil {
		for t.trueJ = []float64{0}; t.now < lead; {
			t.draw()
		}
		t.audit = New(start.Add(t.now), device.Meter{MeterSpec: t.spec, Latest: func(mono.Time) device.MeterReading { return t.latest }}, &t.hw)
	}
	for end := t.now + d; t.now < end; {
		t.draw()
		t.poll()
		if !t.steered && t.random.IntN(1000) == 0 {
			t.slackW = pick(t.random, -5000, -1500, -500, -200, 2000.0)
		}
		// Both buckets are as far behind as the cards' sensors, which the agent's credit allows for.
		read := t.now - t.hw.SensorLag
		chargedJ, drawnJ := (float64(t.hw.Base)+t.cardsW[read/step-1])*step.Seconds(), t.drawnBy(read)-t.drawnBy(read-step)
		debtJ := min(-t.slackW, t.levelJ/1.5) * step.Seconds()
		t.truthJ = min(t.truthJ+chargedJ-debtJ-drawnJ, t.sizeJ)
		t.levelJ -= debtJ

		now := start.Add(t.now)
		t.audit.Use(now, Energy{chargedJ, chargedJ, debtJ})
		t.audit.Look(now, t.sizeJ-t.levelJ)
		refundJ := t.audit.Refund(t.levelJ, t.sizeJ)
		t.levelJ = min(t.levelJ+refundJ, t.sizeJ)
		t.refundedJ, t.owed, t.worstJ = t.refundedJ+refundJ, t.owed+chargedJ-drawnJ, max(t.worstJ, t.levelJ-t.truthJ)
	}
}

func (t *trial) report() Report { return t.audit.Report(start.Add(t.now)) }

func frozenAt(watts float64) func(float64) float64 { return func(float64) float64 { return watts } }

func TestNoBucketIsFullerThanTheTrueDrawWouldLeaveIt(t *testing.T) {
	refunded := 0
	for seed := range *seeds {
		trial := newTrial(seed)
		trial.vary()
		for range 6 {
			trial.lie = nil
			trial.run(time.Duration(trial.random.IntN(6000)) * step)
			trial.lie = frozenAt(trial.shown())
			trial.run(time.Duration(trial.random.IntN(500)) * step)
		}
		if trial.worstJ > 1 {
			t.Fatalf("seed %d: the bucket was %.0f J too full, with %v", seed, trial.worstJ, trial)
		}
		if trial.refundedJ > trial.sizeJ {
			refunded++
		}
	}
	if 6*refunded < int(*seeds) { // Most of these meters are too slow or too wrong to prove anything.
		t.Errorf("only %d trials were refunded a whole bucket", refunded)
	}
}

// busy returns a trial whose meter has been earning for a minute and a half. Its draw is never steady for a whole window.
func busy(seed uint64) *trial {
	trial := newTrial(seed)
	trial.period = time.Duration(110+seed%80) * step
	trial.duty = 0.5
	trial.run(90 * time.Second)
	return trial
}

func TestASoundMeterGivesBackNearlyAllThatItCanProve(t *testing.T) {
	for seed := range uint64(20) {
		trial := newTrial(seed)
		trial.period, trial.duty, trial.slides, trial.sizeJ = time.Duration(113+3*seed)*step, 0.5, seed%2 == 0, 1e6
		trial.run(2 * time.Minute)
		refundedJ, owed := trial.refundedJ, trial.owed
		trial.run(2 * time.Minute)
		if part := (trial.refundedJ - refundedJ) / (trial.owed - owed); part < 0.9 {
			t.Errorf("seed %d: %.2f of the overcharge was refunded, with %v", seed, part, trial)
		}
		if r := trial.report(); r.State != Sound || r.Unused-r.Doubt < 600 || r.Unused-r.Doubt > 750 {
			t.Errorf("seed %d: the report is %+v, and 700 W are unused", seed, r)
		}
	}
}

func TestAMeterThatBreaksItsWordIsNamedAndEarnsNothing(t *testing.T) {
	const reserveJ = 860 // as the agent keeps
	for name, c := range map[string]struct {
		breakIt func(*trial)
		want    []State
	}{
		"silent":    {func(t *trial) { t.lost = 1 }, []State{Late}},
		"slow":      {func(t *trial) { t.takes = 700 * time.Millisecond }, []State{Late}},
		"frozen":    {func(t *trial) { t.lie = frozenAt(t.shown()) }, []State{Frozen}},
		"at 0":      {func(t *trial) { t.lie = frozenAt(0) }, []State{TooLow}},
		"no number": {func(t *trial) { t.lie = frozenAt(math.NaN()) }, []State{TooLow}},
		"sinking": {func(t *trial) {
			t.gain = 0.55 // Its first false readings are possible ones.
			t.run(3 * time.Second)
			t.gain = 0
		}, []State{TooLow}},
		"all ones": {func(t *trial) { t.lie = frozenAt(math.MaxUint32) }, []State{TooHigh}},
		"steadily high": {func(t *trial) {
			t.lie = frozenAt(1.5 * float64(t.audit.hw.NodePeak()))
			t.run(2 * time.Minute)
		}, []State{TooHigh}},
		"of one cord":  {func(t *trial) { t.gain = 0.25 }, []State{TooLow}},
		"over base_w":  {func(t *trial) { t.gain = 2 }, []State{TooHigh}},
		"random":       {func(t *trial) { t.lie = func(float64) float64 { return 9000 * t.random.Float64() } }, []State{TooLow, TooHigh}},
		"5 s too late": {func(t *trial) { t.lag, t.period = 5500*time.Millisecond, 9*time.Second }, []State{TooLow, TooHigh}},
	} {
		for seed := range *seeds / 10 {
			trial := busy(seed)
			c.breakIt(trial)
			trial.run(20 * time.Second)
			refundedJ := trial.refundedJ
			trial.run(90 * time.Second)
			r := trial.report()
			if r.State != c.want[0] && r.State != c.want[len(c.want)-1] || r.Unused > 20 || trial.refundedJ > refundedJ || trial.worstJ > reserveJ {
				t.Errorf("a meter that is %s, seed %d: %+v, %.0f J refunded since, and the bucket was %.0f J too full",
					name, seed, r, trial.refundedJ-refundedJ, trial.worstJ)
				break
			}
		}
	}
}

func TestAMeterThatIsMendedEarnsAgain(t *testing.T) {
	trial := busy(1)
	trial.lie = frozenAt(0)
	trial.run(5 * time.Second)
	trial.lie = nil
	refundedJ := trial.refundedJ
	trial.run(3 * time.Minute)
	if r := trial.report(); r.State != Sound || trial.refundedJ == refundedJ {
		t.Errorf("the report is %+v, and %.0f J were refunded", r, trial.refundedJ-refundedJ)
	}
}

// The base is low while the bucket is full, and rises just as the node begins to borrow. The search seldom finds that.
func TestNothingIsRefundedForATimeWhenTheBucketWasFull(t *testing.T) {
	for seed := range uint64(10) {
		trial := newTrial(seed)
		trial.spec, trial.sizeJ, trial.steered = device.MeterSpec{Every: 10 * time.Second}, 1e5, true
		trial.every, trial.lag, trial.gain = trial.spec.Every, 0, 1
		trial.baseW, trial.slackW = 700, 2000
		trial.run(200*time.Second + time.Duration(seed)*time.Second)
		trial.baseW, trial.slackW = 3000, -50e3
		trial.run(time.Minute)
		if trial.worstJ > 1 {
			t.Errorf("seed %d: the bucket was %.0f J too full", seed, trial.worstJ)
		}
	}
}
