package roofline

import (
	"fmt"
	"math"
	"testing"

	"splay/internal/lab/policy"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

// On these ten cards speed is in proportion to watts, from a floor of 200 W to 1,000 W.
const plainSite = `{"duration_s": 100, "site": {"nodes": 1, "accelerators_per_node": 10, %s},
	"accelerator": {"peak_w": 1000, "floor_w": 200, "idle_w": 100, "speed_curve": [[0, 0], [1, 1]]}, "jobs": [%s], "events": [%s]}`

// jobs returns a group whose jobs compute at 1,000 W for half of their time, and draw 100 W in the rest.
func jobs(name string, count int, more string) string {
	return fmt.Sprintf(`{"name": %q, "count": %d, "accelerators": 1, "period_s": 2, "duty": 0.5, "exchange_w": 100 %s}`, name, count, more)
}

// At full speed a job draws 550 W on average, and its limits allow 600 W. Its joules for a second of work
// are the same at any speed, so that the speed is the watts that it gets as a part of those.
func TestBoundsOfSitesThatCanBeWorkedOutByHand(t *testing.T) {
	for _, c := range []struct {
		name, site, jobs, events string
		physical, granted        float64
	}{
		{"a slack cap", `"cap_w": 6000`, jobs("a", 10, ""), "", 1, 1},
		{"a tight cap", `"cap_w": 3300`, jobs("a", 10, ""), "", 330.0 / 550, 330.0 / 600},
		{"a feeder's cap", `"cap_w": 6000, "feeder_cap_w": 3300`, jobs("a", 10, ""), "", 330.0 / 550, 330.0 / 600},
		{"a base draw", `"cap_w": 4300, "node_base_w": 1000`, jobs("a", 10, ""), "", 330.0 / 550, 330.0 / 600},
		{"idle cards", `"cap_w": 2700`, jobs("a", 5, ""), "", 0.5 * 440 / 550, 0.5 * 340 / 600},
		{"a cut", `"cap_w": 6000`, jobs("a", 10, ""), `{"at_s": 20, "for_s": 50, "do": "set_cap", "cap_w": 3300}`, 0.8, 0.775},
		{"a cancellation", `"cap_w": 6000`, jobs("a", 5, "") + "," + jobs("b", 5, ""), `{"at_s": 20, "do": "cancel", "group": "b"}`, 0.6, 0.6},
		{"a stall", `"cap_w": 6000`, jobs("a", 10, ""), `{"at_s": 20, "for_s": 11, "do": "stall"}`, 0.9, 0.9},
		{"a queue", `"cap_w": 6000`, jobs("a", 25, `, "submit_s": 10, "work_s": 20`), "", 0.5, 0.5},
		{
			// The frugal jobs cost 300 W, or 350 W in grants, and keep their full speed.
			"jobs of unequal worth", `"cap_w": 3700`, jobs("a", 5, "") + "," + jobs("frugal", 5, `, "compute_w": 500`), "",
			0.5 + 0.5*440/550, 0.5 + 0.5*390/600,
		},
	} {
		s, err := scenario.Parse(fmt.Appendf(nil, plainSite, c.site, c.jobs, c.events))
		if err != nil {
			t.Fatal(c.name, err)
		}
		if got := Of(s); math.Abs(got.Physical-c.physical) > 1e-6 || math.Abs(got.Granted-c.granted) > 1e-6 || got.Roofline != got.Granted {
			t.Errorf("%s: got %+v, want %.4f and %.4f", c.name, got, c.physical, c.granted)
		}
	}
}

func load(t *testing.T, name string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// The figures come from a model that shares no code with this one.
func TestTheRooflineAgreesWithAnIndependentModel(t *testing.T) {
	for name, want := range map[string]float64{
		"halvard": 0.985, "halvard-surge": 0.989, "halvard-tight": 0.935, "halvard-slack": 1, "rough": 0.976, "rough-surge": 0.995, "cold-start": 0.989,
	} {
		if got := Of(load(t, name)); math.Abs(got.Roofline-want) > 0.001 {
			t.Errorf("%s: got %+v, want %v", name, got, want)
		}
	}
}

// The policy "fixed" holds the true draw within the cap, and "static" holds the limits within it.
func TestNoRunThatKeepsTheCapPassesItsBound(t *testing.T) {
	for _, name := range []string{"small", "uneven/two-kinds"} {
		s := load(t, name)
		s.Site.Surge, s.DurationS = nil, s.SettleS+60
		bounds := Of(s)
		for name, bound := range map[string]float64{"fixed": bounds.Physical, "static": bounds.Granted} {
			run, err := policy.Run(t.Context(), name, s, sim.Options{})
			if err != nil {
				t.Fatal(err)
			}
			if got := run.Judge().Goodput; got > bound+0.001 {
				t.Errorf("%s: %s has %.4f, over the bound of %.4f", s.Name, name, got, bound)
			}
		}
	}
}

func TestOnlyThePhysicalBoundGainsByATrueBase(t *testing.T) {
	s, err := scenario.Parse(fmt.Appendf(nil, plainSite, `"cap_w": 3570, "node_base_w": 1500`, jobs("a", 5, ""), ""))
	if err != nil {
		t.Fatal(err)
	}
	stated := Of(s)
	// With half of the cards busy the base is 600 W and a tenth of the cards' draw, which leaves them 2,700 W.
	s.Actual.BaseW, s.Actual.Loss = &scenario.Range{Low: 400, High: 800}, 0.1
	if got := Of(s); math.Abs(got.Physical-0.5*440/550) > 1e-4 || got.Granted != stated.Granted {
		t.Errorf("got %+v, and %+v with the stated base", got, stated)
	}
}
