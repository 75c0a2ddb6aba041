package sense_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/lab/plant"
	"splay/internal/lab/scenario"
	"splay/internal/power/sense"
	"splay/internal/power/wire"
)

const (
	cards = 8
	all   = site.Slots(1<<cards - 1)
	tick  = 5 * time.Millisecond
)

// rough is the "actual" section of cards like real ones.
const rough = `"overshoot": 0.02, "sensor_lag_ms": 50, "sensor_hold_ms": 100, "flag_late_ms": 100,
	"write_ms": [2, 10], "actuation_ms": [20, 90], "settle_ms": 60, "raise_extra_ms": 100`

// node is one node of a gang, which reads its cards and weights their limits.
type node struct {
	*plant.Node
	hw      *site.Hardware
	learned *sense.Node
	task    sense.Task
	limits  sense.Limits
	next    mono.Time
	// distort, if set, changes what the sensors show.
	distort func(slot int, r device.Reading) device.Reading

	samples []sense.Sample
	writes  int
}

func (n *node) Read(slot int) device.Reading {
	if n.distort != nil {
		return n.distort(slot, n.Node.Read(slot))
	}
	return n.Node.Read(slot)
}

// rig runs one job on the plant.
type rig struct {
	t     *testing.T
	plant *plant.Plant
	gang  []*node
	now   time.Duration
	limit site.Watts
	even  bool // limits follow the weights
	gap   time.Duration
}

func newRig(t *testing.T, seed, nodes int, actual string) *rig {
	t.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, `{"duration_s": 1e4, "seed": %d, "site": {"cap_w": 1e9, "nodes": %d, "accelerators_per_node": %d},
		"accelerator": {"peak_w": 700, "floor_w": 229, "idle_w": 70, "actuation_ms": 230, "overshoot": 0.05, "sensor_lag_ms": 100, "sensor_noise": 0.02,
			"speed_curve": [[0, 0], [1, 1]]},
		"actual": {%s},
		"jobs": [{"name": "j", "count": 1, "accelerators": %d, "period_s": 4, "duty": 0.75, "jitter": 0, "exchange_w": 175,
			"shape": [[0.1, 0.6], [0.4, 1], [0.1, 0.6], [0.4, 1]]}]}`, seed, nodes, cards, actual, nodes*cards))
	if err != nil {
		t.Fatal(err)
	}
	hw, job := s.Hardware(), &s.Jobs()[0]
	r := &rig{t: t, limit: 520, gap: 100 * time.Millisecond}
	r.plant = plant.New(plant.Config{Scenario: s, Lookup: func(site.JobID) *scenario.Job { return job }, Flow: func(*plant.Flow) {}})
	for i := range nodes {
		n := &node{Node: r.plant.Node(i), hw: &hw, learned: sense.NewNode(&hw), limits: sense.Limits{Job: hw.Floor, Cards: make([]site.Watts, cards), Quiet: 190}}
		n.Run([]wire.Task{{Job: 1, Attempt: 1, Slots: all, Rank: uint32(i), Nodes: uint32(nodes)}})
		r.gang = append(r.gang, n)
	}
	return r
}

// run returns the work done in so many seconds, in seconds at full speed.
func (r *rig) run(seconds float64) float64 {
	before := r.plant.Outcomes()[0].WorkS
	for range int(seconds / tick.Seconds()) {
		r.now += tick
		r.plant.Advance(r.now)
		for _, n := range r.gang {
			r.step(mono.Time(time.Hour).Add(r.now), n)
		}
	}
	return r.plant.Outcomes()[0].WorkS - before
}

func (r *rig) step(now mono.Time, n *node) {
	if n.limits.Job != r.limit {
		n.limits.Job, n.limits.Ordered, n.limits.Replaced = r.limit, now, max(n.limits.Replaced, n.limits.Job)
	}
	for slot, was := range n.limits.Cards {
		limit := r.limit
		if r.even {
			limit = site.Watts(float64(limit) * n.task.Weight(all, slot))
		}
		if limit != was {
			if n.limits.Cards[slot], n.writes = limit, n.writes+1; n.SetLimit(slot, limit) != nil {
				r.t.Fatalf("a limit of %v was refused", limit)
			}
		}
	}
	if now >= n.next {
		if sample, fresh := n.task.Read(now, n.learned, n, all, n.limits); fresh {
			n.samples = append(n.samples, sample)
		}
		n.limits.Replaced = 0
		n.next = n.task.NextRead(now.Add(r.gap), n.learned)
	}
}

// alternate moves the limit up and down for so many seconds.
func (r *rig) alternate(seconds float64, low, high site.Watts) {
	const each = 1.7
	for range int(seconds / each / 2) {
		r.limit = low
		r.run(each)
		r.limit = high
		r.run(each)
	}
}

func near(t *testing.T, what string, got, want, within float64) {
	t.Helper()
	if !(math.Abs(got-want) <= within) {
		t.Errorf("%s is %.4g, want %.4g ± %.2g", what, got, want, within)
	}
}
