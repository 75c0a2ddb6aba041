package rhythm_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/lab/plant"
	"splay/internal/lab/scenario"
	"splay/internal/power/rhythm"
	"splay/internal/power/sense"
	"splay/internal/power/wire"
)

const (
	tick       = 2 * time.Millisecond
	remembered = 256 // ticks of forecasts
)

// fields are those of one section of a scenario.
type fields = map[string]any

// setup is the truth that a rig hides from its nodes, and how they behave.
type setup struct {
	accelerator, actual, job fields
	nodes, cards             int
	seed                     int

	level  float64 // the limit while computing, as a part of peak
	wobble float64 // of each node's level, every 100 ms
	steady bool    // limits do not follow the edges
	probes bool
	// marks, if set, says how long after each true edge the job marks it.
	marks func(compute bool) time.Duration
}

type change = func(*setup)

func job(f fields) change         { return func(s *setup) { maps.Copy(s.job, f) } }
func accelerator(f fields) change { return func(s *setup) { maps.Copy(s.accelerator, f) } }
func actual(f fields) change      { return func(s *setup) { maps.Copy(s.actual, f) } }
func level(part float64) change   { return func(s *setup) { s.level = part } }
func gang(nodes int) change       { return func(s *setup) { s.nodes = nodes } }
func oneCard(s *setup)            { s.cards = 1 }
func seed(n int) change           { return func(s *setup) { s.seed = n } }
func steady(s *setup)             { s.steady = true }
func probing(s *setup)            { s.probes = true }
func hooked(s *setup)             { s.marks = func(bool) time.Duration { return 0 } }

func period(seconds float64) change { return job(fields{"period_s": seconds}) }

func pause(every int, seconds, watts float64) change {
	return job(fields{"long_pause": fields{"every": every, "seconds": seconds, "draw_w": watts}})
}

// batches makes the compute phase so many micro-batches, each with a dip to 60% of its draw.
func batches(count int) change {
	each := 1 / float64(count)
	return job(fields{"shape": slices.Repeat([][2]float64{{each / 4, 0.6}, {each * 3 / 4, 1}}, count)})
}

// worstFlag is late, misses nearly half, and often lies.
var worstFlag = actual(fields{"flag_late_ms": 300, "flag_missed": 0.45, "flag_false": 0.05})

var microBatches = [][2]float64{
	{0.1, 0.6}, {0.069, 0.85}, {0.138, 1}, {0.018, 0.55}, {0.069, 0.85}, {0.138, 1},
	{0.018, 0.55}, {0.069, 0.85}, {0.138, 1}, {0.018, 0.55}, {0.075, 0.85}, {0.15, 1},
}

// rough is cards with held and biased sensors, a flag that lies and uneven writes, and a job of micro-batches.
func rough(s *setup) {
	s.level, s.wobble = 0.78, 0
	accelerator(fields{"peak_w": 700, "floor_w": 229, "idle_w": 70, "actuation_ms": 230, "overshoot": 0.05, "sensor_lag_ms": 100, "sensor_noise": 0.02})(s)
	actual(fields{
		"overshoot": 0.02, "sensor_lag_ms": 50, "sensor_hold_ms": 100, "sensor_bias": 0.03, "flag_late_ms": 100, "flag_missed": 0.2, "flag_false": 0.01,
		"write_ms": []int{2, 10}, "actuation_ms": []int{20, 90}, "settle_ms": 60, "raise_extra_ms": 100, "card_spread": 0.05,
	})(s)
	job(fields{"jitter": 0.03, "exchange_w": 175, "shape": microBatches})(s)
}

// slowPath is a sensor that is late, noisy and a second's mean, on a slow device.
func slowPath(s *setup) {
	job(fields{"period_s": 3, "jitter": 0.005})(s)
	accelerator(fields{"actuation_ms": 120, "sensor_lag_ms": 300, "sensor_average_ms": 1000, "overshoot": 0.02, "sensor_noise": 0.03})(s)
}

// node is one node of the gang: what it learns, and the least agent that uses it.
type node struct {
	*rhythm.Estimator
	*plant.Node
	cards    *sense.Node
	task     sense.Task
	next     mono.Time
	wobble   float64
	shift    float64 // of its level from the others'
	level    site.Watts
	limits   sense.Limits
	forecast rhythm.Forecast
}

// tally is what a rig has measured since it was last reset.
type tally struct {
	ticks, known, reads int
	work                float64
	wasted              int // ticks of quiet under a raised limit
	start, end          errors
}

type errors struct{ n, sum, squares, claimed float64 }

func (e *errors) add(miss, claimed time.Duration) {
	e.n++
	e.sum += miss.Seconds()
	e.squares += miss.Seconds() * miss.Seconds()
	e.claimed += claimed.Seconds() * claimed.Seconds()
}

func (e *errors) bias() float64   { return e.sum / e.n }
func (e *errors) spread() float64 { return math.Sqrt(e.squares/e.n - e.bias()*e.bias()) }
func (e *errors) rms() float64    { return math.Sqrt(e.squares / e.n) }
func (e *errors) claim() float64  { return math.Sqrt(e.claimed / e.n) }

func (e *errors) String() string {
	return fmt.Sprintf("%+4.0f ± %3.0f ms (claimed %3.0f)", e.bias()*1e3, e.spread()*1e3, e.claim()*1e3)
}

func (t *tally) seconds() float64   { return float64(t.ticks) * tick.Seconds() }
func (t *tally) knownPart() float64 { return float64(t.known) / float64(t.ticks) }
func (t *tally) waste() float64     { return float64(t.wasted) / float64(t.ticks) }
func (t *tally) readRate() float64  { return float64(t.reads) / t.seconds() }
func (t *tally) speed() float64     { return t.work / t.seconds() }

func (t *tally) String() string {
	return fmt.Sprintf("known %.2f, start %v, end %v, speed %.4f, waste %.3f, %.0f reads/s",
		t.knownPart(), &t.start, &t.end, t.speed(), t.waste(), t.readRate())
}

// rig runs one job on the plant against its nodes' estimators.
type rig struct {
	setup
	tally
	t      *testing.T
	hw     site.Hardware
	plant  *plant.Plant
	group  *scenario.Group
	drawn  *scenario.Job
	gang   []*node
	random *rand.Rand

	now       time.Duration
	computing bool
	cycles    int
	started   time.Duration
	heard     []rhythm.Forecast // the first node's, by tick
	pending   []mark
	asleep    bool    // the agents read nothing
	ripple    float64 // the relative deviation of the exchange's draw
	withhold  bool
	burst     float64 // watts that the samples show on top of the draw
	least     float64
	hides     bool // a draw under least passes for the exchange's
}

type mark struct {
	at      time.Duration
	compute bool
}

func newRig(t *testing.T, changes ...change) *rig {
	t.Helper()
	r := &rig{t: t, computing: true, setup: setup{
		accelerator: fields{}, actual: fields{}, nodes: 1, cards: 8, seed: 1, level: 0.875, wobble: 0.012,
		job: fields{"name": "j", "count": 1, "period_s": 4, "duty": 0.7, "hook": true},
	}}
	for _, change := range changes {
		change(&r.setup)
	}
	r.job["accelerators"] = r.nodes * r.cards
	text, _ := json.Marshal(fields{
		"duration_s": 1e4, "seed": r.seed, "site": fields{"cap_w": 1e9, "nodes": r.nodes, "accelerators_per_node": r.cards},
		"accelerator": r.accelerator, "actual": r.actual, "jobs": []fields{r.job},
	})
	s, err := scenario.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	r.hw, r.drawn, r.group, r.random = s.Hardware(), &s.Jobs()[0], &s.Groups[0], s.Rand("rig", 0)
	r.plant = plant.New(plant.Config{Scenario: s, Lookup: func(site.JobID) *scenario.Job { return r.drawn }, Flow: func(*plant.Flow) {}, Edge: r.edge})
	for i := range r.nodes {
		n := &node{Estimator: rhythm.New(r.time(), &r.hw, r.nodes), Node: r.plant.Node(i), cards: sense.NewNode(&r.hw), level: r.hw.Floor}
		n.limits = sense.Limits{Job: r.hw.Floor, Cards: make([]site.Watts, r.cards)}
		for slot := range n.limits.Cards {
			n.limits.Cards[slot] = r.hw.Floor
		}
		n.Run([]wire.Task{{Job: 1, Attempt: 1, Slots: r.slots(), Rank: uint32(i), Nodes: uint32(r.nodes)}})
		r.gang = append(r.gang, n)
	}
	return r
}

// warm returns a rig that has run for long enough to know its job.
func warm(t *testing.T, changes ...change) *rig {
	t.Helper()
	r := newRig(t, changes...)
	seconds := max(40, 8*r.drawn.PeriodS)
	if pause := r.group.LongPause; pause != nil {
		seconds += 2.5 * (float64(pause.Every)*r.drawn.PeriodS + pause.Seconds)
	}
	r.run(seconds)
	return r
}

func (r *rig) slots() site.Slots   { return 1<<r.cards - 1 }
func (r *rig) time() mono.Time     { return mono.Time(time.Hour).Add(r.now) }
func (r *rig) first() *node        { return r.gang[0] }
func (r *rig) model() rhythm.Model { return r.first().Model(&site.Clock{}) }

func (r *rig) limit(part float64) site.Watts {
	return min(max(site.Watts(part*float64(r.hw.Peak)), r.hw.Floor), r.hw.Peak)
}

// run measures so many seconds.
func (r *rig) run(seconds float64) *tally {
	r.tally = tally{work: -r.plant.Outcomes()[0].WorkS}
	for range int(seconds / tick.Seconds()) {
		r.now += tick
		r.plant.Advance(r.now)
		for ; len(r.pending) > 0 && r.pending[0].at <= r.now; r.pending = r.pending[1:] {
			for _, n := range r.gang {
				n.Edge(r.time(), r.pending[0].compute)
			}
		}
		for _, n := range r.gang {
			r.sense(n)
			r.act(n)
		}
		first := r.first()
		r.ticks, r.heard = r.ticks+1, append(r.heard[max(len(r.heard)-remembered, 0):], first.forecast)
		if first.forecast.Known {
			r.known++
		}
		if !r.computing && first.limits.Job > first.forecast.Rest {
			r.wasted++
		}
	}
	r.work += r.plant.Outcomes()[0].WorkS
	got := r.tally
	return &got
}

// until runs until the job is computing, or quiet.
func (r *rig) until(computing bool) {
	for r.computing == computing {
		r.run(0.01)
	}
	for r.computing != computing {
		r.run(0.01)
	}
}

func (r *rig) sense(n *node) {
	now := r.time()
	if now < n.next || r.asleep {
		return
	}
	n.limits.Quiet = n.Quiet()
	if sample, fresh := n.task.Read(now, n.cards, n.Node, r.slots(), n.limits); fresh {
		n.Keep(site.JobID(r.seed), site.Time(now))
		sample.Watts, sample.Least = sample.Watts+r.burst, r.least
		if !r.computing && sample.Watts < 1.1*r.group.ExchangeW {
			sample.Watts *= 1 + r.ripple*r.random.NormFloat64()
		}
		if r.hides && sample.Watts < r.least {
			sample.Watts = r.group.ExchangeW
		}
		n.Take(now, sample)
	}
	if n.next = n.task.NextRead(n.Next(), n.cards); n == r.first() {
		r.reads++
	}
}

func (r *rig) act(n *node) {
	now := r.time()
	if r.now%(100*time.Millisecond) == 0 { // the level ramps up from the floor at first
		n.wobble = 0.7*n.wobble + r.wobble*r.random.NormFloat64()
		floor, part := float64(r.hw.Floor)/float64(r.hw.Peak), r.level*(1+n.wobble)+n.shift
		if r.probes {
			part += n.forecast.Probe
		}
		n.level = r.limit(floor + (part-floor)*min(r.now.Seconds()/8, 1))
	}
	f := n.Forecast(now, n.level)
	up, down := n.cards.Delays()
	limit := min(n.level, f.Need)
	if r.nodes > 1 {
		limit = min(n.level, f.Need*108/100)
	}
	start, startError := f.Start, f.StartError
	if f.Started {
		start, startError = f.Next, f.NextError
	}
	worth := f.Next.Sub(f.End) > r.hw.Actuation
	if f.Known && !r.steady && worth && (!f.Started || now.Add(down) > f.End.Add(2*f.EndError)) && now.Add(up) < start.Add(-2*startError) {
		limit = min(f.Rest, limit)
	}
	if r.withhold {
		limit = r.hw.Floor
	}
	if n.forecast = f; limit != n.limits.Job || r.withhold {
		acts := up
		if limit < n.limits.Job {
			acts = down
		}
		n.Estimator.Limit(now.Add(acts), limit, r.withhold)
	}
	if limit != n.limits.Job {
		n.limits.Job, n.limits.Ordered = limit, now
	}
	for slot, was := range n.limits.Cards {
		own := min(max(site.Watts(float64(limit)*n.task.Weight(r.slots(), slot)), r.hw.Floor), r.hw.Peak)
		if own != was && (n.limits.Ordered == now || r.now%(100*time.Millisecond) == 0) {
			if n.limits.Cards[slot] = own; n.SetLimit(slot, own) != nil {
				r.t.Fatalf("a limit of %v was refused", own)
			}
		}
	}
}

// edge judges the forecast on which the agent had to act for a true edge.
func (r *rig) edge(at time.Duration, node int, _ site.JobID, compute bool) time.Duration {
	if node != 0 {
		return 0
	}
	if r.computing = compute; compute {
		r.started, r.cycles = at, r.cycles+1
	}
	if r.marks != nil {
		r.pending = append(r.pending, mark{at + r.marks(compute), compute})
	}
	ago := len(r.heard) - int((r.hw.Actuation+30*time.Millisecond)/tick)
	if ago < 0 {
		return 0
	}
	switch f, truth := r.heard[ago], mono.Time(time.Hour).Add(at+r.unknowable(compute)); {
	case !f.Known:
	case !compute:
		r.end.add(f.End.Sub(truth), f.EndError)
	case f.Started:
		r.start.add(f.Next.Sub(truth), f.NextError)
	default:
		r.start.add(f.Start.Sub(truth), f.StartError)
	}
	return 0
}

// unknowable returns how long after a true edge the forecast is to put it. A node cannot tell
// its sensors' lag from its writes' delay, so it dates edges and writes by one lag, whose error
// cancels. And compute starts, for a forecast, when the job wants more than its exchange draws.
func (r *rig) unknowable(compute bool) (offset time.Duration) {
	if lag, differs := r.actual["sensor_lag_ms"].(int); differs {
		offset = time.Duration(lag)*time.Millisecond - r.first().cards.Lag()
	}
	for _, batch := range r.group.Shape {
		if !compute || batch[1]*r.group.ComputeW > r.group.ExchangeW {
			break
		}
		offset += scenario.Seconds(batch[0] * r.drawn.PeriodS * r.drawn.Duty)
	}
	return offset
}

func near(t *testing.T, what string, got, want, within float64) {
	t.Helper()
	if !(math.Abs(got-want) <= within) {
		t.Errorf("%s is %.4g, want %.4g ± %.2g", what, got, want, within)
	}
}
