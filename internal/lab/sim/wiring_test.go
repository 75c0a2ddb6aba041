package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
)

func wiredScenario(t *testing.T, site, events string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte(`{"duration_s": 90, "settle_s": 30,
		"site": {"cap_w": 400000, "nodes": 24, "accelerators_per_node": 8, "swing_w": 400000, ` + site + `},
		"jobs": [{"name": "all", "count": 24, "accelerators": 8, "period_s": [2, 3]}], "events": [` + events + `]}`))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func wiredWorld(t *testing.T, site string) *World {
	t.Helper()
	w, err := New(wiredScenario(t, site, ""), Options{})
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(30 * time.Second)
	return w
}

func capBreaches(run *record.Run) string { return strings.Join(run.Judge().Promises[0].Breaches, "; ") }

func runWired(t *testing.T, site, events string) *record.Run {
	t.Helper()
	run, err := Run(t.Context(), wiredScenario(t, site, events), Options{})
	if err != nil {
		t.Fatal(err)
	}
	if breaches := capBreaches(run); breaches != "" {
		t.Fatal(breaches)
	}
	return run
}

func goodputBetween(run *record.Run, fromS, toS int) (goodput float64) {
	for _, row := range run.Power[10*fromS : 10*toS] {
		goodput += row.Work / float64(run.Scenario.Accelerators()*(toS-fromS))
	}
	return goodput
}

func TestNeighboursShareARackThroughAFailover(t *testing.T) {
	t.Parallel()
	run := runWired(t, `"wiring": [{"name": "row", "nodes": 12, "hard_w": 120000}, {"name": "rack", "nodes": 4, "hard_w": 38400}]`,
		`{"at_s": 60, "do": "kill", "target": "leader", "for_s": 5}, {"at_s": 75, "do": "kill", "target": "controllers:2"}`)
	alone := goodputBetween(runWired(t, `"wiring": [{"name": "node", "nodes": 1, "hard_w": 9600}]`, ""), 30, 75)
	if goodput := goodputBetween(run, 30, 75); goodput < alone+0.005 {
		t.Errorf("goodput is %.4f, and %.4f with each node on its own slice", goodput, alone)
	}
	if goodput := goodputBetween(run, 80, 90); goodput < 0.86 {
		t.Errorf("goodput in the outage is %.4f", goodput)
	}
	shares := run.Column("rack_granted_share")
	if most := slices.Max(shares); most < 0.99 {
		t.Errorf("no rack came to more than %.4f of its limit", most)
	}
	shares[5] = 1.0001
	if breaches := capBreaches(run); !strings.Contains(breaches, "rack") {
		t.Errorf("a rack over its limit is judged %q", breaches)
	}
}

const fourSources = `"sources": {"count": 4, "hard_w": 75000, "overload": {"ratio": 1.4, "seconds": 10}`

func TestTheReserveIsUsedAndIsBackWithinTheOverload(t *testing.T) {
	t.Parallel()
	run := runWired(t, fourSources+`, "report_ms": 500}`, `{"at_s": 60, "do": "lose_source", "source": 0, "for_s": 12},
		{"at_s": 78, "do": "kill", "target": "controllers:2"}, {"at_s": 78, "do": "lose_source", "source": 2}`)
	sound, after := goodputBetween(run, 30, 60), goodputBetween(run, 62, 72)
	if sound < 0.96 || after < 0.88 || after > 0.95 {
		t.Errorf("goodput is %.4f with all sound, and %.4f after a loss", sound, after)
	}
	shares := run.Column("source_draw_share")
	if atOnce, soon := shares[600], slices.Max(shares[610:780]); atOnce < 1.1 || soon > 1 {
		t.Errorf("a source carried %.3f of its limit at the loss, and %.3f after a second", atOnce, soon)
	}
	shares[700] = 1.01
	if breaches := capBreaches(run); !strings.Contains(breaches, "source") {
		t.Errorf("a source that is still overloaded after 10 s is judged %q", breaches)
	}
}

func TestAHeldUpReportOpensNoReserve(t *testing.T) {
	t.Parallel()
	w := wiredWorld(t, fourSources+"}")
	var stamp controller.Stamp
	for _, call := range []func(*controller.Controller, mono.Time){
		func(c *controller.Controller, now mono.Time) { stamp = c.Stamp(now) },
		func(c *controller.Controller, now mono.Time) { c.NoteSound(now, w.scenario.Report(0), stamp, 0) },
	} {
		Call(w, 1, time.Second, func(c *controller.Controller, now mono.Time, _ func(bool)) { call(c, now) }, func(bool, bool) {})
		for range 60 {
			w.RunUntil(w.Now() + 100*time.Millisecond)
			if granted := w.Meter.Granted(); granted > 3*75_000 {
				t.Fatalf("%v is granted at %v", granted, w.Now())
			}
		}
	}
}

// The nodes confirm a lower limit, and can then reach only a controller that has yet to apply it.
func TestAHeldUpControllerRaisesNoCeiling(t *testing.T) {
	t.Parallel()
	w := wiredWorld(t, `"wiring": [{"name": "row", "nodes": 24, "hard_w": 300000}]`)
	primary := w.Controller(w.Leader()).State().Book().Feeders[0].Primary.ID
	behind := w.Members()[slices.IndexFunc(w.Members(), func(id site.ControllerID) bool { return id != primary && id != w.Leader() })]
	w.Hit(Busy, ControllerProcess(behind))
	w.Propose(state.Command{LowerLimits: []state.LimitCap{{Name: "row-0", Watts: 150_000}}}, func(state.Result) {})
	w.RunUntil(w.Now() + 4*time.Second)
	if limit, _ := w.Controller(w.Leader()).State().Limit("row-0"); limit.InForce != 150_000 {
		t.Fatalf("the limit is at %+v", limit)
	}
	w.Link = func(from, to Process, _ *rand.Rand) Fate {
		_, fromNode := from.Node()
		return Fate{Drop: fromNode && to != ControllerProcess(behind)}
	}
	for range 100 {
		w.RunUntil(w.Now() + 100*time.Millisecond)
		if granted := w.Meter.Granted(); granted > 150_000 {
			t.Fatalf("%v is granted at %v", granted, w.Now())
		}
	}
}
