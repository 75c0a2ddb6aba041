package analyze

import (
	"math"
	"strings"
	"testing"

	"splay/internal/lab/scenario"
)

func TestAScenarioFillsTheSiteWithTheLoggedJobs(t *testing.T) {
	gang, quick, idle := pulses(5, 0.7, 0, 650, 150), pulses(2, 0.6, 0, 500, 200), pulses(1, 1, 0, 70, 70)
	r, _ := analyzed(t, record("a", 1, gang, gang, gang, gang), record("b", 2, quick, quick, pulses(1, 1, 0, 400, 400), idle))
	made, assumed, err := r.Scenario(Plan{CapW: 200_000, Nodes: 100, PeakW: 700})
	if err != nil {
		t.Fatal(err)
	}
	text, _ := made.JSON()
	s, err := scenario.Parse(text)
	if err != nil || s.Busy() != 400 || len(s.Groups) != 3 || !strings.Contains(strings.Join(assumed, "; "), "the 1 idle") {
		t.Fatalf("%v, assuming %q:\n%s", err, assumed, text)
	}
	near := func(got, want float64) bool { return math.Abs(got/want-1) < 0.05 }
	for i, want := range []struct{ gpus, period, duty, high, low float64 }{{4, 5, 0.7, 650, 150}, {2, 2, 0.6, 500, 200}, {1, 0, 0, 400, 400}} {
		g := s.Groups[i]
		if float64(g.Accelerators) != want.gpus || !near(float64(g.Count), 400.0/7) || !near(g.ComputeW, want.high) || !near(g.ExchangeW, want.low) ||
			want.period > 0 && (!near(g.Duty.Low, want.duty) || !near((g.PeriodS.Low+g.PeriodS.High)/2, want.period)) {
			t.Errorf("got %+v, want %+v", g, want)
		}
	}

	for plan, want := range map[Plan]string{
		{CapW: 200_000, Nodes: 1}: "7 GPUs at work", {CapW: 100}: "floors", {CapW: 200_000, PeakW: 300}: "--peak", {CapW: 200_000, PeakW: 5000, Nodes: -1}: "nodes",
		{CapW: 200_000, PerNode: -4}: "accelerators_per_node",
	} {
		if _, _, err := r.Scenario(plan); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want %q", plan, err, want)
		}
	}
}
