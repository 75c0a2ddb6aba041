package plant

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
	"splay/internal/power/wire"
)

const ms = time.Millisecond

// bench is a plant of two nodes of two accelerators, with exact sensors, and one
// job of 2 s of compute and 1 s of exchange.
type bench struct {
	*Plant
	draw, work float64 // the latest rates
	joules     float64
	flow       Flow // the latest
	writes     int
	metered    time.Duration
}

func scenarioWith(t *testing.T, accelerator, group string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, `{"duration_s": 100, "site": {"cap_w": 1e5, "nodes": 2, "accelerators_per_node": 2, "node_base_w": 100},
		"accelerator": {"sensor_noise": 0 %s},
		"jobs": [{"name": "g", "count": 1, "accelerators": 3, "period_s": 3, "duty": 0.6666666666666666, "jitter": 0, "start": "locked" %s}]}`, accelerator, group))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func newBench(config Config) *bench {
	b, job := &bench{}, &config.Scenario.Jobs()[0]
	config.Lookup = func(site.JobID) *scenario.Job { return job }
	config.Flow = func(flow *Flow) {
		b.joules += b.draw * (flow.At - b.metered).Seconds()
		b.metered, b.draw, b.work, b.flow = flow.At, flow.DrawW, flow.Work, *flow
		b.writes += flow.Writes
	}
	b.Plant = New(config)
	return b
}

// member is the job's task on a node: both accelerators of node 0, and one of node 1.
func member(node int, attempt uint32) []wire.Task {
	return []wire.Task{{Job: 1, Attempt: attempt, Slots: 3 >> node, Rank: uint32(node), Nodes: 2}}
}

// start runs the job from time 0, with these limits from 50 ms on.
func start(t *testing.T, accelerator, group string, limits ...site.Watts) *bench {
	t.Helper()
	b := newBench(Config{Scenario: scenarioWith(t, accelerator, group)})
	b.Node(0).Run(member(0, 1))
	b.Node(1).Run(member(1, 1))
	b.limit(t, limits...)
	return b
}

func (b *bench) limit(t *testing.T, limits ...site.Watts) {
	t.Helper()
	for i, limit := range limits {
		if err := b.Node(i/2).SetLimit(i%2, limit); err != nil {
			t.Fatal(err)
		}
	}
}

// expect checks the job's draw and speed at an instant.
func (b *bench) expect(t *testing.T, at time.Duration, watts, speed float64) {
	t.Helper()
	const rest = 2*100 + 300 // the bases, and the accelerator with no job
	b.Advance(at)
	near(t, fmt.Sprint("draw at ", at), b.draw-rest, watts)
	near(t, fmt.Sprint("speed at ", at), b.work/3, speed)
}

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > 1e-6*max(1, math.Abs(want)) {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

func TestAGangMovesAtItsSlowestAcceleratorsSpeed(t *testing.T) {
	b := start(t, "", "", 2000, 1500, 1100)
	b.expect(t, 49*ms, 3*600, 0.34)
	b.expect(t, 51*ms, 3*1100, 0.775)
	edge := scenario.Seconds(0.05 + (2-0.05*0.34)/0.775)
	b.expect(t, edge-time.Microsecond, 3*1100, 0.775)
	b.expect(t, edge+time.Microsecond, 3*500, 1)
	b.expect(t, edge+1001*ms, 3*1100, 0.775)
	near(t, "progress", b.Outcomes()[0].WorkS, 3+0.001*0.775)
}

func TestFasterAcceleratorsDrawNoLessThanInAnExchange(t *testing.T) {
	b := start(t, "", `, "exchange_w": 1000`, 2000, 800, 600)
	b.expect(t, 100*ms, 1000+800+600, 0.34)
}

func TestOnAFlatCurveOthersDrawOnlyWhatTheSpeedNeeds(t *testing.T) {
	b := start(t, `, "speed_curve": [[0, 0], [0.4, 0.8], [0.7, 0.8], [1, 1]]`, "", 2000, 1300, 1000)
	b.expect(t, 100*ms, 800+1300+1000, 0.8)
}

func TestADeviceOvershootsItsLimit(t *testing.T) {
	b := start(t, `, "overshoot": 0.2`, "", 1000, 1000, 1000)
	b.expect(t, 100*ms, 3*1200, 0.84)
}

func TestEveryNthExchangeIsLonger(t *testing.T) {
	b := start(t, `, "actuation_ms": 0`, `, "long_pause": {"every": 2, "seconds": 1.5, "draw_w": 350}`, 2000, 2000, 2000)
	for _, step := range [][2]float64{{2.5, 500}, {3.5, 2000}, {5.5, 500}, {6.1, 350}, {7.4, 350}, {7.6, 2000}, {10.6, 2000}} {
		b.expect(t, scenario.Seconds(step[0]), 3*step[1], 1)
	}
}

func TestSensorsAreLateAndAveraged(t *testing.T) {
	b := start(t, `, "sensor_lag_ms": 200, "sensor_average_ms": 100`, "", 2000, 2000, 1000)
	for _, step := range []struct {
		at      time.Duration
		watts   float64
		limit   site.Watts
		limited [2]bool // by node
	}{
		{40 * ms, 300, 600, [2]bool{}},
		{240 * ms, 0.6*300 + 0.4*600, 2000, [2]bool{true, true}},
		{275 * ms, 0.25*300 + 0.5*600 + 0.25*1000, 2000, [2]bool{false, true}},
	} {
		b.Advance(step.at)
		reading, other := b.Node(0).Read(1), b.Node(1).Read(0)
		near(t, fmt.Sprint("reading at ", step.at), reading.Watts, step.watts)
		if limit := site.Watts(b.Node(0).LimitInEffect(1)); limit != step.limit || [2]bool{reading.Limited, other.Limited} != step.limited {
			t.Errorf("at %v: limit %v, limited %v and %v", step.at, limit, reading.Limited, other.Limited)
		}
	}
}

func TestSensorsAgreeWithTheMeterUnderRandomLimits(t *testing.T) {
	const span = 700 * ms
	b := start(t, `, "sensor_lag_ms": 0, "sensor_average_ms": 700`, `, "exchange_w": 900`)
	random, read := rand.New(rand.NewPCG(1, 2)), 0.0
	for now := 7 * ms; now <= 100*span; now += 7 * ms {
		b.Advance(now)
		_ = b.Node(random.IntN(2)).SetLimit(random.IntN(2), 600+200*site.Watts(random.IntN(8)))
		for i := 0; i < 4 && now%span == 0; i++ {
			read += (b.Node(i/2).Read(i%2).Watts + 50) * span.Seconds()
		}
	}
	near(t, "energy by the sensors", read, b.joules+b.draw*(100*span-b.metered).Seconds())
	if steps := len(b.Node(0).history.moments); steps > 400 {
		t.Errorf("the history has grown to %d steps", steps)
	}
}

func TestNoiseAndJitterHaveTheirSpread(t *testing.T) {
	s := scenarioWith(t, "", "")
	s.Accelerator.SensorNoise = 0.05
	node := newBench(Config{Scenario: s}).Node(0)
	for name, draw := range map[string]func(uint64) float64{
		"noise":  func(uint64) float64 { return (node.Read(0).Watts/300 - 1) / 0.05 },
		"jitter": func(n uint64) float64 { return normal(7, n) },
	} {
		var sum, squares, products, last float64
		const count = 40_000
		for n := range uint64(count) {
			x := draw(n)
			sum, squares, products, last = sum+x, squares+x*x, products+x*last, x
		}
		if max(math.Abs(sum), math.Abs(squares-count), math.Abs(products)) > 0.025*count {
			t.Errorf("%s: mean %v, variance %v, correlation %v", name, sum/count, squares/count, products/count)
		}
	}
}

func TestAHookedJobWaitsForItsSlowestAgent(t *testing.T) {
	var edges []string
	b := newBench(Config{
		Scenario: scenarioWith(t, `, "actuation_ms": 0`, `, "hook": true`),
		Edge: func(at time.Duration, node int, _ site.JobID, compute bool) time.Duration {
			if node == 0 {
				edges = append(edges, fmt.Sprint(at.Round(ms), compute))
			}
			return time.Duration(node+1) * 100 * ms
		},
	})
	b.limit(t, 2000, 2000, 2000)
	b.Node(0).Run(member(0, 1))
	b.Node(1).Run(member(1, 1))
	b.expect(t, 190*ms, 3*500, 0)
	b.expect(t, 210*ms, 3*2000, 1)
	b.expect(t, 3300*ms, 3*500, 0)
	if want := []string{"0s true", "2.2s false", "3.2s true"}; !slices.Equal(edges, want) {
		t.Errorf("edges are %q, want %q", edges, want)
	}
}

func states(b *bench) (states [2]wire.TaskState) {
	for node := range states {
		for _, status := range b.Node(node).Ended(nil) {
			states[node] = status.State
		}
	}
	return states
}

func TestAGangStartsTogetherEndsTogetherAndNeverRestarts(t *testing.T) {
	b := newBench(Config{Scenario: scenarioWith(t, "", `, "work_s": 2.5`)})
	b.limit(t, 2000, 2000, 2000)
	b.Node(0).Run(member(0, 1))
	b.expect(t, time.Second, 3*300, 0)
	b.Node(1).Run(member(1, 1))
	b.expect(t, 3499*ms, 3*500, 1)
	b.expect(t, 3501*ms, 3*300, 0)
	for node := range 2 {
		b.Node(node).Run(nil)
		b.Node(node).Run(member(node, 1))
	}
	b.expect(t, 4*time.Second, 3*300, 0)
	if o := b.Outcomes()[0]; !o.Done || o.Doubled || o.Started != time.Second || o.Nodes != 2 || states(b) != [2]wire.TaskState{wire.TaskDone, wire.TaskDone} {
		t.Errorf("%+v, %v", o, states(b))
	}
}

func TestAPowerCutLosesTheGangAndKeepsItsProgress(t *testing.T) {
	b := start(t, `, "actuation_ms": 0`, "", 2000, 2000, 2000)
	b.Advance(time.Second)
	b.Node(0).SetPower(false)
	b.expect(t, 2*time.Second, 300-100, 0)
	if got := states(b); got != [2]wire.TaskState{wire.TaskLost, wire.TaskLost} {
		t.Errorf("tasks are %v", got)
	}
	b.Node(0).SetPower(true)
	b.Node(0).Run(member(0, 2))
	b.Node(1).Run(member(1, 2))
	b.expect(t, 3*time.Second, 3*600, 0.34)
	b.Node(0).ResetLimits()
	b.expect(t, 3001*ms, 3*2000, 1)
	if o := b.Outcomes()[0]; o.Doubled || math.Abs(o.WorkS-1.341) > 1e-6 {
		t.Errorf("%+v", o)
	}
}

func TestAJobThatRunsTwiceIsNoticed(t *testing.T) {
	b := start(t, "", "")
	b.Node(1).Run(append(member(1, 1), wire.Task{Job: 1, Attempt: 2, Slots: 2, Nodes: 1}))
	if b.Advance(time.Second); !b.Outcomes()[0].Doubled {
		t.Error("two attempts ran at once, unnoticed")
	}
}

func TestLockThrowsAJobToTheStartOfCompute(t *testing.T) {
	b := start(t, `, "actuation_ms": 0`, "", 2000, 2000, 2000)
	b.expect(t, 2500*ms, 3*500, 1)
	b.Lock("other", 1)
	b.expect(t, 2600*ms, 3*500, 1)
	b.Lock("g", 1)
	b.expect(t, 4100*ms, 3*2000, 1)
	for beat := range b.Beats {
		near(t, "phase", beat.Phase, 0.5)
	}
}

func TestShardsKeepAGangTogether(t *testing.T) {
	s := scenarioWith(t, "", "")
	s.Groups[0].Jitter = 0.05
	var news [2][]News
	whole, shards := newBench(Config{Scenario: s}), [2]*bench{}
	for i := range shards {
		shards[i] = newBench(Config{Scenario: s, First: i, Count: 1, Forward: func(n News) { news[1-i] = append(news[1-i], n) }})
		shards[i].Node(i).Run(member(i, 1))
		whole.Node(i).Run(member(i, 1))
	}
	random, apart := rand.New(rand.NewPCG(1, 2)), 0
	const steps = 60_000
	for now := ms; now <= steps*ms; now += ms {
		for i, shard := range shards {
			shard.Advance(now)
			for _, n := range news[i] {
				shard.Hear(n)
			}
			news[i] = nil
		}
		if whole.Advance(now); random.IntN(200) == 0 {
			node, limit := random.IntN(2), 1000+site.Watts(random.IntN(1000))
			for a := range 2 {
				_, _ = whole.Node(node).SetLimit(a, limit), shards[node].Node(node).SetLimit(a, limit)
			}
		}
		if (shards[0].work == 2) != (shards[1].work == 1) {
			apart++
		}
	}
	if apart > steps/200 {
		t.Errorf("the copies were in different phases for %d ms", apart)
	}
	for _, shard := range shards {
		if got, want := shard.Outcomes()[0].WorkS, whole.Outcomes()[0].WorkS; math.Abs(got-want) > 0.002*want {
			t.Errorf("a shard's progress is %v, and one plant's %v", got, want)
		}
	}
}

func TestAnEndSaysHowLongAgoItWas(t *testing.T) {
	b := newBench(Config{Scenario: scenarioWith(t, ``, ``)})
	b.Node(0).Run(member(0, 1))
	b.Advance(time.Second)
	b.Node(0).SetPower(false)
	b.Advance(time.Minute)
	if ended := b.Node(0).Dated(b.Node(0).Ended(nil)); len(ended) != 1 || ended[0].Ago != 59*time.Second {
		t.Errorf("got %+v, want an end 59 s ago", ended)
	}
}
