package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
	"splay/test/openbug"
)

// speedOfFirst returns the speed of the scenario's first job between two instants.
func (w *World) speedOfFirst(from, until time.Duration) float64 {
	w.RunUntil(from)
	before := w.Plant.Outcomes()[0].WorkS
	w.RunUntil(until)
	return (w.Plant.Outcomes()[0].WorkS - before) / (until - from).Seconds()
}

// The rack has room for one node at its peak of 16 kW beside another at its floor of 4.8 kW.
func TestAProtectedJobGetsTheRoomInItsRack(t *testing.T) {
	t.Parallel()
	for _, protected := range []bool{false, true} {
		run := finish(t, begin(t, 0, `{"duration_s": 40, "settle_s": 39,
			"site": {"cap_w": 64000, "nodes": 2, "accelerators_per_node": 8, "swing_w": 64000, "wiring": [{"name": "rack", "nodes": 2, "hard_w": 22000}]},
			"jobs": [{"name": "serving", "count": 1, "accelerators": 8, "period_s": 3, "duty": 0.8, "protected": %t}]}`, protected))
		keeps(t, run.Judge(), "cap", "lease", "jobs")
		if speed := 2 * goodputBetween(run, 20, 40); speed < 0.985 { // the job has half of the accelerators
			t.Errorf("protected %v: it runs at %.3f", protected, speed)
		}
	}
}

// A rack's four nodes have peaks of 64 kW, and are full of jobs. On some seeds a row or the site's cap binds too.
func TestAProtectedJobIsSlowedLastBeneathAnyLimits(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		size, rack := 2<<random.IntN(4), 50000+random.IntN(6000)
		w := begin(t, 0, `{"seed": %d, "duration_s": 40, "settle_s": 39,
			"site": {"cap_w": %d, "nodes": 8, "accelerators_per_node": 8, "swing_w": 200000, "swing_seal": "off",
				"wiring": [{"name": "row", "nodes": 8, "hard_w": %d}, {"name": "rack", "nodes": 4, "hard_w": %d}]},
			"jobs": [{"name": "serving", "count": 1, "accelerators": %d, "protected": true}, {"name": "other", "count": %d, "accelerators": 2, "duty": 0.9}]}`,
			seed, 84000+random.IntN(40000), 84000+random.IntN(20000), rack, size, 32-size/2)
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			if speed := w.speedOfFirst(20*time.Second, 39*time.Second); speed < 0.985 {
				t.Errorf("a job of %d accelerators runs at %.3f", size, speed)
			}
			if why := w.Controller(w.Leader()).JobNews(w.JobID(0)).Why; strings.Contains(why, "slowed by") {
				t.Errorf("it says %q", why)
			}
			keeps(t, finish(t, w).Judge(), "cap", "lease", "jobs")
		})
	}
}

// curtailedSource orders one of two sources down to 160 kW at 30 s. It returns its draw in each tenth
// of a second, as a part of that. The jobs would put up to 192 kW on each.
func curtailedSource(t *testing.T, reports, events string, ramp time.Duration) (parts []float64) {
	t.Helper()
	const hard, ordered = 300_000, 160_000
	w, err := New(wiredScenario(t, `"sources": {"count": 2, "hard_w": 300000, "overload": {"ratio": 1.4, "seconds": 10}`+reports+`}`, events), Options{})
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(30 * time.Second)
	order := &state.Curtail{Scope: curtail.Scope{Limit: "source0"}, Ramp: ramp, Intervals: []state.Interval{{Watts: ordered, In: ramp}}}
	w.Propose(state.Command{Curtail: order}, func(state.Result) {})
	for _, share := range finish(t, w).Column("source_draw_share") {
		parts = append(parts, share*hard/ordered)
	}
	return parts
}

// It cannot hold together with the next test: see journal/a-curtailed-source.md.
func TestACurtailedSourceCarriesWhatWasOrdered(t *testing.T) {
	t.Parallel()
	carried := slices.Max(curtailedSource(t, "", "", 0)[600:])
	if carried > 1 {
		t.Fatalf("it carries %.3f of the order", carried)
	}
	openbug.Expect(t, "a curtailment of a source keeps a reserve", carried < 0.9, "it carries at most %.3f of the order", carried)
}

func TestACurtailedSourceIsNotOverloadedByALoss(t *testing.T) {
	t.Parallel()
	const loss = `{"at_s": 70, "do": "lose_source", "source": 1}`
	for _, events := range []string{"", loss, `{"at_s": 69.8, "do": "kill", "target": "controllers:2"}, ` + loss} {
		if carried := slices.Max(curtailedSource(t, `, "report_ms": 500`, events, 0)[600:]); carried > 1 {
			t.Errorf("after %q it carries %.3f of the order", events, carried)
		}
	}
}

func TestACurtailedSourceComesDownAlongItsRamp(t *testing.T) {
	t.Parallel()
	parts := curtailedSource(t, `, "report_ms": 500`, "", 50*time.Second)
	highestIn := func(second int) float64 { return slices.Max(parts[10*second : 10*second+20]) }
	before, early, after := highestIn(28), highestIn(33), highestIn(80)
	if fallen := (before - early) / (before - after); after > 1 || fallen > 0.3 {
		t.Errorf("it went from %.2f of the order to %.2f in 3 s, and to %.2f in the end", before, early, after)
	}
}

func TestACurtailedSourceHoldsThroughALossIfTheControllersDieInItsRamp(t *testing.T) {
	t.Parallel()
	const events = `{"at_s": 36, "do": "kill", "target": "controllers:3"}, {"at_s": 70, "do": "lose_source", "source": 1}`
	if carried := slices.Max(curtailedSource(t, "", events, 30*time.Second)[600:]); carried > 1 {
		t.Errorf("it carries %.3f of the order", carried)
	}
}
