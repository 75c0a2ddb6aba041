package fit

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cli/analyze"
	"splay/internal/cli/smilog"
	"splay/internal/lab/plan"
	"splay/internal/lab/plant"
	"splay/internal/lab/policy"
	"splay/internal/lab/scenario"
)

// trueSite has 24 jobs, of which two in three span two nodes, and a sixth of its nodes are idle.
func trueSite(t *testing.T, curve scenario.Curve) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte(`{"duration_s": 120, "site": {"cap_w": 1e6, "nodes": 48, "accelerators_per_node": 4, "node_base_w": 1400},
		"accelerator": {"peak_w": 700, "floor_w": 234, "idle_w": 70},
		"jobs": [{"name": "heavy", "count": 16, "accelerators": 8, "period_s": [3, 6], "exchange_w": 175, "shape": [[0.25, 0.8], [0.75, 1]]},
			{"name": "light", "count": 8, "accelerators": 4, "period_s": [3, 6], "compute_w": 400, "exchange_w": 200}]}`))
	if err != nil {
		t.Fatal(err)
	}
	s.Accelerator.SpeedCurve = curve
	return s
}

// logged returns the workload of a recording, which is quick or slow.
func logged(t *testing.T, from *scenario.Scenario, every time.Duration, limit site.Watts) (quick, slow *analyze.Workload) {
	t.Helper()
	s := *from
	s.DurationS = max(s.DurationS, 60*every.Seconds())
	gpus := make([]smilog.GPU, s.Accelerators())
	for i := range gpus {
		gpus[i].Name, gpus[i].Node = fmt.Sprint(i), fmt.Sprint("n", i/4)
	}
	err := policy.Observe(t.Context(), &s, limit, func(now time.Duration, p *plant.Plant) {
		for i := 0; now >= time.Second && now%every == 0 && i < len(gpus); i++ {
			gpus[i].Samples = append(gpus[i].Samples, smilog.Sample{At: now, Watts: p.Node(i / 4).Read(i % 4).Watts})
		}
	})
	if err == nil {
		quick, slow, err = analyze.Describe([]analyze.Source{{Name: "site", Log: &smilog.Log{GPUs: gpus, Joined: true}}})
	}
	if err != nil {
		t.Fatal(err)
	}
	return quick, slow
}

func fitted(t *testing.T, quick, slow *analyze.Workload, trial *Trial) *Site {
	t.Helper()
	s, err := Fit(t.Context(), quick, slow, Facts{CapW: 1e6, ActuationMS: 50, Trial: trial})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// holds reports whether the true speed under a limit is between those of the two cases.
func holds(t *testing.T, s *Site, truth *scenario.Scenario, limit site.Watts) bool {
	t.Helper()
	var speeds []float64
	for _, s := range []*scenario.Scenario{s.Cautious, truth, s.Hopeful} {
		speed, err := plan.SpeedUnder(t.Context(), s, limit)
		if err != nil {
			t.Fatal(err)
		}
		speeds = append(speeds, speed)
	}
	t.Logf("under %v the speeds are %.3f", limit, speeds)
	return slices.IsSorted(speeds) && speeds[2]-speeds[0] < 0.04
}

func TestQuickLogsGiveTheSiteBack(t *testing.T) {
	truth := trueSite(t, curveAt(0))
	quick, _ := logged(t, truth, 100*time.Millisecond, 700)
	s := fitted(t, quick, nil, nil)
	if got := s.Hopeful; len(got.Groups) != 24 || got.Site.Nodes != 48 || got.Accelerator.PeakW != 700 || s.NoSwing {
		t.Errorf("%d jobs on %+v of %+v", len(got.Groups), got.Site, got.Accelerator)
	}
	for _, g := range s.Hopeful.Groups {
		if !slices.ContainsFunc(truth.Jobs(), func(j scenario.Job) bool {
			return math.Abs((g.PeriodS.Low+g.PeriodS.High)/2/j.PeriodS-1) < 0.01 && math.Abs(g.Duty.Low-j.Duty) < 0.02 &&
				math.Abs(g.ComputeW-j.Group.ComputeW) < 10 && math.Abs(g.ExchangeW-j.Group.ExchangeW) < 10 && g.Accelerators == j.Group.Accelerators
		}) {
			t.Errorf("no job is like %+v", g)
		}
	}
	if !holds(t, s, truth, 500) {
		t.Error("the range misses the truth")
	}
}

func TestSlowLogsGiveLevelsAndNoRhythm(t *testing.T) {
	truth := trueSite(t, curveAt(0.1))
	for i := range truth.Groups {
		// These beat with the logger, in a perfect cycle of about 12 readings.
		truth.Groups[i].PeriodS, truth.Groups[i].Jitter = scenario.Range{Low: 3.04, High: 3.06}, 0
	}
	quick, slow := logged(t, truth, 15*time.Second, 700)
	if quick != nil || slices.ContainsFunc(slow.Jobs, func(job analyze.Profile) bool { return job.Rhythm != nil }) {
		t.Error("a rhythm was invented")
	}
	s := fitted(t, nil, slow, nil)
	if !s.NoSwing || !holds(t, s, truth, 500) || !strings.Contains(strings.Join(s.Assumed, " "), "no rhythm") {
		t.Errorf("%+v", s)
	}

	quick, _ = logged(t, truth, 100*time.Millisecond, 700)
	for _, g := range fitted(t, quick, slow, nil).Cautious.Groups {
		if g.PeriodS.Low > 3.05 || g.PeriodS.High < 3.05 {
			t.Fatalf("with quick logs too, the period is %v", g.PeriodS)
		}
	}
}

func TestATrialFindsCurvesThatTheRangeLeavesOut(t *testing.T) {
	for _, curve := range []scenario.Curve{computeBound, curveAt(-0.7)} {
		truth := trueSite(t, curve)
		free, _ := logged(t, truth, 100*time.Millisecond, 700)
		limited, _ := logged(t, truth, 100*time.Millisecond, 450)
		if _, err := NewTrial(450, free, free); err == nil {
			t.Error("logs with no limit passed for a trial")
		}
		trial, err := NewTrial(450, free, limited)
		if err != nil {
			t.Fatal(err)
		}
		if holds(t, fitted(t, free, nil, nil), truth, 520) || !holds(t, fitted(t, free, nil, trial), truth, 520) {
			t.Errorf("the range should hold the curve %v only after the trial", curve)
		}
	}
}

func TestJobsThatWereInStepStaySo(t *testing.T) {
	truth := trueSite(t, curveAt(0))
	truth.Groups[0].PeriodS, truth.Groups[0].Duty = scenario.Range{Low: 2, High: 2}, scenario.Range{Low: 0.7, High: 0.7}
	truth.Groups[0].Jitter, truth.Groups[0].Start = 0, 1
	quick, _ := logged(t, truth, 100*time.Millisecond, 700)
	for _, g := range fitted(t, quick, nil, nil).Cautious.Groups {
		if heavy := g.ComputeW > 600; heavy != (g.Start == 1) {
			t.Errorf("%+v", g)
		}
	}
}
