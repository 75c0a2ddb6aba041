package scatter

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/rhythm"
	"splay/internal/power/wire"
)

const (
	step       = 20 * time.Millisecond
	floorSpeed = 0.34
	high, low  = 2500, 500
	floor      = 750
)

// trainer is a job, with an agent that knows its rhythm nearly and obeys nearly.
type trainer struct {
	id                       site.JobID
	feeder                   site.FeederID
	size                     uint32
	compute, exchange, pause float64
	every                    int
	jitter                   float64

	computing      bool
	left           float64
	count          int // compute phases since the last pause
	cycles, pauses int // ever
	model          rhythm.Model

	offset         rhythm.Offset
	begun, applied uint32
	withheld       float64 // seconds still to spend at the floor
}

// fleet runs trainers against a planner.
type fleet struct {
	*Planner
	rand     *rand.Rand
	trainers []*trainer
	now      site.Time
	lag      time.Duration
	level    bool // ballast keeps the measured draw flat
	deaf     bool // orders are lost
	deferred bool // the feeders give no job its turn
	transit  []wire.Report
	draws    []float64 // a mean for each 100 ms
	ordered  int
	delay    time.Duration
}

func newFleet() *fleet {
	return &fleet{Planner: New(), rand: rand.New(rand.NewPCG(1, 2)), now: site.Time(time.Hour), lag: 1500 * time.Millisecond}
}

func (f *fleet) between(low, high float64) float64 { return low + (high-low)*f.rand.Float64() }

// add starts jobs at random phases, with periods drawn from a range.
func (f *fleet) add(count int, size uint32, shortest, longest float64) []*trainer {
	for range count {
		period := f.between(shortest, longest)
		t := &trainer{id: site.JobID(len(f.trainers) + 1), size: size, compute: 0.7 * period, exchange: 0.3 * period, jitter: 0.005}
		f.place(t, f.rand.Float64())
		f.trainers = append(f.trainers, t)
		f.Track(t.id, rhythm.Offset{})
	}
	return f.trainers[len(f.trainers)-count:]
}

func (f *fleet) place(t *trainer, phase float64) {
	t.left = t.compute - phase*(t.compute+t.exchange)
	if t.computing = t.left > 0; !t.computing {
		t.left += t.exchange
	}
}

func (f *fleet) lock(trainers []*trainer, clusters int) {
	for i, t := range trainers {
		t.count = 0
		f.place(t, float64(i%clusters)/float64(clusters))
	}
}

// failOver replaces the planner, as a new leader does.
func (f *fleet) failOver() {
	f.Planner = New()
	for _, t := range f.trainers {
		f.Track(t.id, t.offset)
	}
}

func (f *fleet) unit() float64 {
	squares := 0.0
	for _, t := range f.trainers {
		squares += math.Pow(float64(t.size)*(high-low), 2)
	}
	return math.Sqrt(squares)
}

// run returns the swing over so many seconds, in units of U.
func (f *fleet) run(length float64) float64 {
	from := len(f.draws)
	for range int(length * 10) {
		energy := 0.0
		for range sampleInterval / step {
			for _, t := range f.trainers {
				energy += f.advance(t) * float64(t.size)
			}
			f.now = f.now.Add(step)
		}
		f.draws = append(f.draws, energy/sampleInterval.Seconds())
		if f.level {
			f.Draw(f.now, 0)
		} else {
			f.Draw(f.now, site.Watts(f.draws[len(f.draws)-1]))
		}
		f.communicate()
	}
	return (slices.Max(f.draws[from:]) - slices.Min(f.draws[from:])) / f.unit()
}

func (f *fleet) communicate() {
	for i := len(f.draws) % 10; i < len(f.trainers); i += 10 {
		t := f.trainers[i]
		f.transit = append(f.transit, wire.Report{Job: t.id, Size: t.size, At: f.now, Rhythm: t.model, Applied: t.applied, Deferred: f.deferred})
	}
	for len(f.transit) > 0 && f.transit[0].At.Add(f.lag) <= f.now {
		f.Report(f.now, f.trainers[f.transit[0].Job-1].feeder, &f.transit[0])
		f.transit = f.transit[1:]
	}
	if len(f.draws)%int(Interval/sampleInterval) != 0 {
		return
	}
	for _, o := range f.Plan(f.now) {
		f.ordered, f.delay = f.ordered+1, f.delay+o.Offset.Delay
		if !f.deaf {
			f.trainers[o.Job-1].offset = o.Offset
		}
	}
}

// cost is the mean delay ordered for a job, in seconds.
func (f *fleet) cost() float64 { return f.delay.Seconds() / float64(len(f.trainers)) }

// advance runs a trainer for a step, and returns one accelerator's energy.
func (f *fleet) advance(t *trainer) (energy float64) {
	for rest := step.Seconds(); rest > 1e-9; {
		draw, speed, span := float64(low), 1.0, rest
		if t.computing {
			draw = high
			if t.withheld > 1e-9 {
				draw, speed, span = floor, floorSpeed, min(rest, t.withheld)
			}
		}
		span = min(span, t.left/speed)
		if speed < 1 {
			t.withheld -= span
		}
		energy, rest, t.left = energy+draw*span, rest-span, t.left-span*speed
		if t.left < 1e-9 {
			f.flip(t, f.now.Add(step-seconds(rest)))
		}
	}
	return energy
}

func (f *fleet) flip(t *trainer, at site.Time) {
	stretch := math.Exp(t.jitter * f.rand.NormFloat64())
	if t.computing = !t.computing; !t.computing {
		t.left = t.exchange * stretch
		if t.count++; t.count == t.every {
			t.left, t.count, t.pauses = t.left+t.pause*stretch, 0, t.pauses+1
		}
		return
	}
	t.left = t.compute * stretch
	t.model = rhythm.Model{
		Known: true, Compute: seconds(t.compute * (1 + t.jitter/2*f.rand.NormFloat64())), Exchange: seconds(t.exchange),
		Start: at.Add(seconds(0.003 * f.rand.NormFloat64())), High: high, Low: low, Rest: low,
	}
	t.cycles++
	switch {
	case t.every > mostCycles && t.pauses == 1:
		t.model.Step, t.model.Pause = t.count, seconds(t.pause)
		t.model.Watched = seconds(float64(t.cycles+1)*(t.compute+t.exchange) + t.pause)
	case t.every > mostCycles && t.pauses == 0:
	case t.every > 0:
		t.model.Every, t.model.Step, t.model.Pause = t.every, t.count, seconds(t.pause)
	}
	if t.withheld <= 1e-9 {
		t.applied = t.begun
	}
	if t.offset.Seq > t.begun && at > t.offset.From && !f.deferred {
		// The agent thinks the floor a little faster than it is.
		t.begun, t.withheld = t.offset.Seq, t.offset.Delay.Seconds()/(1-floorSpeed-0.02)
	}
}
