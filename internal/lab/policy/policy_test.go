package policy

import (
	"fmt"
	"math"
	"testing"
	"time"

	"splay/internal/lab/record"
	"splay/internal/lab/rig"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

func load(t *testing.T, name string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func run(t *testing.T, policy string, s *scenario.Scenario) *record.Run {
	t.Helper()
	run, err := Run(t.Context(), policy, s, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return run
}

// The figures come from a model that shares no code with the plant.
func TestBaselinesAgreeWithAnIndependentModel(t *testing.T) {
	for _, c := range []struct {
		scenario, policy string
		goodput, within  float64
		held             bool
	}{
		{"halvard", "static", 0.948, 0.003, true},
		{"halvard-tight", "static", 0.879, 0.004, true},
		{"halvard", "uncapped", 1, 1e-9, false},
		{"halvard", "averaged", 0.981, 0.002, false},
		{"rough", "static", 0.905, 0.004, true},
		{"rough", "uncapped", 0.997, 0.004, false},
	} {
		s := load(t, c.scenario)
		s.DurationS = 90
		if got := run(t, c.policy, s).Judge(); math.Abs(got.Goodput-c.goodput) > c.within || got.Held() != c.held {
			t.Errorf("%s on %s: goodput %.4f, broke %v", c.policy, c.scenario, got.Goodput, got.Broken())
		}
	}
}

// order returns an order parameter at 329 s.
func order(run *record.Run, column string) float64 { return run.Column(column)[3290] }

func TestALateThrottleLocksJobsAndTheLockOutlivesTheLag(t *testing.T) {
	s := load(t, "twins-lag") // half a cycle late from 90 s to 330 s
	s.DurationS = 460
	got := run(t, "reactive", s)
	before, during, after := got.Swing(30*time.Second, 90*time.Second), got.Swing(270*time.Second, 330*time.Second), got.Swing(430*time.Second, 460*time.Second)
	if before > 1.9e6 || during < 15e6 || order(got, "r1") < 0.95 || after < 10e6 {
		t.Errorf("swing is %.0f W before the lag, %.0f W in it (R1 %.2f), and %.0f W 100 s after it", before, during, order(got, "r1"), after)
	}
}

func TestALateThrottleLocksAHarmonicThatR1DoesNotShow(t *testing.T) {
	s := load(t, "twins-lag")
	s.DurationS, s.Events, s.Network.TelemetryLagMS = 330, nil, 700 // about a quarter of a cycle
	got := run(t, "reactive", s)
	if swing, r1, r2 := got.Swing(270*time.Second, 330*time.Second), order(got, "r1"), order(got, "r2"); swing < 10e6 || r1 > 0.1 || r2 < 0.8 {
		t.Errorf("swing %.0f W, R1 %.2f, R2 %.2f", swing, r1, r2)
	}
}

func TestEveryBaselineRunsAQueueThroughFaults(t *testing.T) {
	s, err := scenario.Parse([]byte(`{"duration_s": 200, "settle_s": 60,
		"site": {"cap_w": 110000, "nodes": 8, "accelerators_per_node": 8, "node_base_w": 500, "feeders": 2, "feeder_cap_w": 50000},
		"accelerator": {"overshoot": 0.03, "actuation_ms": 250},
		"jobs": [{"name": "old", "count": 4, "accelerators": 12}, {"name": "new", "count": 30, "accelerators": 6, "submit_s": [0, 50], "work_s": 10},
			{"name": "huge", "count": 1, "accelerators": 65, "submit_s": 1}],
		"events": [{"at_s": 20, "do": "power_off", "target": "feeder:0", "for_s": 5}, {"at_s": 30, "do": "set_cap", "cap_w": 70000, "for_s": 20},
			{"at_s": 40, "do": "isolate", "target": "nodes:2", "for_s": 5}, {"at_s": 100, "do": "cancel", "group": "old"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	for name := range rules {
		got := run(t, name, s).Judge()
		if got.Jobs[record.Done] != 30 || got.Jobs[record.Cancelled] != 4 || got.Jobs[record.Refused] != 1 || name == "static" && !got.Held() {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

// mixed has two kinds of accelerator, rough cards, and a cap that uncapped jobs pass.
const mixed = `{"duration_s": 100, "settle_s": 30,
	"site": {"cap_w": 138000, "nodes": 16, "accelerators_per_node": 8, "feeders": 2 %s},
	"actual": {"write_ms": [10, 20], "actuation_ms": 20, "card_spread": 0.05}, "accelerator": {"actuation_ms": 200},
	"kinds": [{"nodes": 6, "node_base_w": 500, "accelerator": {"peak_w": 700, "floor_w": 150, "idle_w": 70, "overshoot": 0.05}}],
	"jobs": [{"name": "a", "count": 21, "accelerators": 6}]}`

func parseMixed(t *testing.T, site string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, mixed, site))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestStaticSharesTheCapBetweenKinds(t *testing.T) {
	got := run(t, "static", parseMixed(t, "")).Judge()
	if !got.Held() || got.HighestGrantsShare < 0.998 || got.Goodput-got.SlowestJob > 0.05 {
		t.Errorf("%+v", got)
	}
}

func TestFixedFindsTheHighestLimitThatKeepsTheDrawWithinBounds(t *testing.T) {
	goodput := run(t, "static", parseMixed(t, "")).Judge().Goodput
	for _, site := range []string{"", `, "surge": {"ratio": 1.25, "seconds": 10}`} {
		s := parseMixed(t, site)
		best := run(t, "fixed", s).Judge()
		higher, err := RunAt(t.Context(), s, best.FixedLimitW+1, rig.Options{})
		if err != nil {
			t.Fatal(err)
		}
		if !best.Held() || higher.Judge().Held() || best.Goodput <= goodput || (best.SecondsOverCap > 0) != (site != "") {
			t.Errorf("with %q: %+v; a watt more breaks %v; the last had a goodput of %.4f", site, best, higher.Judge().Broken(), goodput)
		}
		goodput = best.Goodput
	}
}

func TestSlowWritesDoNotPileUp(t *testing.T) {
	s := parseMixed(t, "") // most nodes take longer than a period to write a limit
	d := newDriver(s, func() rule { return func(v *view) float64 { return float64(1000 + v.now/period%100) } }, rig.Options{})
	if _, err := d.run(t.Context(), "restless"); err != nil {
		t.Fatal(err)
	}
	if behind := d.Plant.Node(0).WritesDone() - s.Duration(); behind > 8*20*time.Millisecond || behind < -2*period {
		t.Errorf("a node's last write returns %v after the run", behind)
	}
}

func TestAFeedbackPolicySpendsTheBaseThatTheNodesMetersShowUnused(t *testing.T) {
	s, err := scenario.Parse([]byte(`{"duration_s": 150, "site": {"cap_w": 230e3, "nodes": 40, "accelerators_per_node": 8, "node_base_w": 3000},
		"accelerator": {"peak_w": 700, "floor_w": 200, "idle_w": 70}, "actual": {"base_w": 2500},
		"jobs": [{"name": "a", "count": 40, "accelerators": 8, "duty": 1}]}`))
	if err != nil {
		t.Fatal(err)
	}
	const aim, unused = 0.96 * 230e3, 40 * 500
	for meter, want := range map[*scenario.NodeMeter]float64{nil: aim - unused, {EveryMS: 1000, LagMS: 500, Error: 0.01}: aim} {
		s.Site.NodeMeter = meter
		if got := run(t, "averaged", s).Power[1490].DrawW; math.Abs(got-want) > 1000 {
			t.Errorf("with the meter %+v the site draws %.0f W, want %.0f", meter, got, want)
		}
	}
}
