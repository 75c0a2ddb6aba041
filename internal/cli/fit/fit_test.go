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

func fitted(t *testing.T, quick, slow *analyze.Workload, trials ...*Trial) *Site {
	t.Helper()
	s, err := Fit(t.Context(), quick, slow, Facts{CapW: 1e6, ActuationMS: 50, Slowdown: 0.05, Trials: trials})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// holds reports whether the true speed under a limit is between those of the two cases, and those are within a width.
func holds(t *testing.T, s *Site, truth *scenario.Scenario, limit site.Watts, width float64) bool {
	t.Helper()
	var speeds []float64
	for _, s := range []*scenario.Scenario{s.Cautious, truth, s.Hopeful} {
		speeds = append(speeds, speedUnder(t, s, limit))
	}
	t.Logf("under %v the speeds are %.3f", limit, speeds)
	return slices.IsSorted(speeds) && speeds[2]-speeds[0] < width
}

// guesses reports whether the guess has about the true speed under a limit.
func guesses(t *testing.T, s *Site, truth *scenario.Scenario, limit site.Watts) bool {
	t.Helper()
	return math.Abs(speedUnder(t, s.Guess, limit)-speedUnder(t, truth, limit)) < 0.025
}

func speedUnder(t *testing.T, s *scenario.Scenario, limit site.Watts) float64 {
	t.Helper()
	speed, err := plan.SpeedUnder(t.Context(), s, limit)
	if err != nil {
		t.Fatal(err)
	}
	return speed
}

func TestQuickLogsGiveTheSiteBack(t *testing.T) {
	truth := trueSite(t, defaultCurve)
	quick, _ := logged(t, truth, 100*time.Millisecond, 700)
	s := fitted(t, quick, nil)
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
	if !holds(t, s, truth, 500, 0.2) || !guesses(t, s, truth, 500) {
		t.Error("the range misses the truth")
	}
}

func TestSlowLogsGiveLevelsAndNoRhythm(t *testing.T) {
	truth := trueSite(t, usual.curve(nil))
	for i := range truth.Groups {
		// These beat with the logger, in a perfect cycle of about 12 readings.
		truth.Groups[i].PeriodS, truth.Groups[i].Jitter = scenario.Range{Low: 3.04, High: 3.06}, 0
	}
	quick, slow := logged(t, truth, 15*time.Second, 700)
	if quick != nil || slices.ContainsFunc(slow.Jobs, func(job analyze.Profile) bool { return job.Rhythm != nil }) {
		t.Error("a rhythm was invented")
	}
	s := fitted(t, nil, slow)
	if !s.NoSwing || !holds(t, s, truth, 500, 0.2) || !guesses(t, s, truth, 500) || !strings.Contains(strings.Join(s.Assumed, " "), "no rhythm") {
		t.Errorf("%+v", s)
	}

	quick, _ = logged(t, truth, 100*time.Millisecond, 700)
	for _, g := range fitted(t, quick, slow).Cautious.Groups {
		if g.PeriodS.Low > 3.05 || g.PeriodS.High < 3.05 {
			t.Fatalf("with quick logs too, the period is %v", g.PeriodS)
		}
	}
}

func tried(t *testing.T, truth *scenario.Scenario, free *analyze.Workload, limit site.Watts) *Trial {
	t.Helper()
	limited, _ := logged(t, truth, 100*time.Millisecond, limit)
	trial, err := NewTrial(limit, free, limited)
	if err != nil {
		t.Fatal(err)
	}
	return trial
}

// bent returns a curve of another family than the one that is fitted.
func bent(power float64) (curve scenario.Curve) {
	for i := range 11 {
		ratio := float64(i) / 10
		curve = append(curve, [2]float64{ratio, 1 - math.Pow(1-ratio, power)})
	}
	return curve
}

func TestTheRangeHoldsAnyCurveAndATrialNarrowsIt(t *testing.T) {
	for _, curve := range []scenario.Curve{computeBound, memoryBound, bent(1.2), bent(2), bent(3.5)} {
		truth := trueSite(t, curve)
		free, _ := logged(t, truth, 100*time.Millisecond, 700)
		for _, limit := range []site.Watts{450, 600} {
			if _, err := NewTrial(limit, free, free); err == nil {
				t.Errorf("logs with no limit passed for a trial under %v", limit)
			}
		}
		if !holds(t, fitted(t, free, nil), truth, 520, 0.2) || !holds(t, fitted(t, free, nil, tried(t, truth, free, 450)), truth, 520, 0.04) {
			t.Errorf("the range misses the curve %v, or is too wide", curve)
		}
		measured := &Trial{Limit: 500, Speed: speedUnder(t, truth, 500)}
		if !holds(t, fitted(t, free, nil, measured), truth, 520, 0.04) {
			t.Errorf("a measured mean misses the curve %v", curve)
		}
	}
}

func TestATrialSaysNothingOfJobsThatItsLimitNeverReached(t *testing.T) {
	truth := trueSite(t, memoryBound)
	truth.Groups[1].SpeedCurve = computeBound
	free, _ := logged(t, truth, 100*time.Millisecond, 700)
	gentle, deep := tried(t, truth, free, 450), tried(t, truth, free, 330)
	once, twice := fitted(t, free, nil, gentle), fitted(t, free, nil, gentle, deep)
	if !holds(t, once, truth, 320, 0.2) || holds(t, once, truth, 320, 0.04) || !holds(t, twice, truth, 320, 0.04) {
		t.Error("the range should hold after either trial, and be narrow only after the second")
	}
	for _, g := range twice.Hopeful.Groups {
		if light := g.ComputeW < 500; light != (g.SpeedCurve.Speed(0.8) < 0.9) {
			t.Errorf("a job of %.0f W has the curve %v", g.ComputeW, g.SpeedCurve)
		}
	}
}

func TestATrialOfOtherJobsIsRefused(t *testing.T) {
	truth := trueSite(t, memoryBound)
	free, _ := logged(t, truth, 100*time.Millisecond, 700)
	truth.Seed++
	limited, _ := logged(t, truth, 100*time.Millisecond, 500)
	if _, err := NewTrial(500, free, limited); err == nil || !strings.Contains(err.Error(), "changed jobs") {
		t.Errorf("got %v", err)
	}
}

// drawing returns a workload with a node for each list of levels.
func drawing(nodes ...[]float64) *analyze.Workload {
	w := &analyze.Workload{PerNode: 4}
	for _, levels := range nodes {
		w.Jobs = append(w.Jobs, analyze.Profile{GPUs: 4, Levels: levels})
	}
	return w
}

func TestThePeakIsGuessedOnlyFromBusyCards(t *testing.T) {
	for want, levels := range map[string][]float64{"700 <nil>": {170, 712}, "500 <nil>": {120, 480}, "may all be idle": {70, 71}, "not a sum": {4000, 5500}} {
		if got := fmt.Sprint(guessPeak(drawing(levels))); !strings.Contains(got, want) {
			t.Errorf("%v: got %s, want %s", levels, got, want)
		}
	}
}

func TestALargeJobWithTwinsMayBeManySmallOnes(t *testing.T) {
	w := &analyze.Workload{PerNode: 4}
	for _, period := range []float64{3, 3.001, 3.002, 3.003, 4} {
		rhythm := &analyze.Rhythm{Period: period, Duty: 0.5, Jitter: 0.03, Compute: []float64{700}, Exchange: 170}
		w.Jobs = append(w.Jobs, analyze.Profile{GPUs: 40, Levels: []float64{170, 700}, Rhythm: rhythm})
	}
	s := fitted(t, w, nil)
	if cautious, hopeful := len(s.Cautious.Jobs()), len(s.Hopeful.Jobs()); cautious != 5 || hopeful != 41 {
		t.Errorf("there are %d jobs in the cautious case, and %d in the hopeful one", cautious, hopeful)
	}
	w.Jobs[4].Rhythm.Jitter = 0.003
	if hopeful := len(fitted(t, w, nil).Hopeful.Jobs()); hopeful != 50 {
		t.Errorf("beside a job that is too steady to drift, there are %d in the hopeful case", hopeful)
	}
}

func TestALightJobWithARhythmIsNotIdle(t *testing.T) {
	w := drawing([]float64{70, 130}, []float64{70, 130})
	w.Jobs[0].Rhythm = &analyze.Rhythm{Period: 3}
	if jobs := working(w, 700); len(jobs) != 1 {
		t.Errorf("%+v", jobs)
	}
}

func TestIdleCardsDrawWhatTheyWereSeenTo(t *testing.T) {
	if got := fitted(t, nil, drawing([]float64{170, 700}, []float64{130, 134})).Cautious.Accelerator.IdleW; got != 132 {
		t.Errorf("they draw %v W", got)
	}
}

func TestJobsThatWereInStepStaySo(t *testing.T) {
	truth := trueSite(t, defaultCurve)
	truth.Groups[0].PeriodS, truth.Groups[0].Duty = scenario.Range{Low: 2, High: 2}, scenario.Range{Low: 0.7, High: 0.7}
	truth.Groups[0].Jitter, truth.Groups[0].Start = 0, 1
	quick, _ := logged(t, truth, 100*time.Millisecond, 700)
	s := fitted(t, quick, nil)
	for _, g := range slices.Concat(s.Cautious.Groups, s.Hopeful.Groups) {
		if heavy := g.ComputeW > 600; heavy != (g.Start == 1) {
			t.Errorf("%+v", g)
		}
	}
	isGiant := func(g scenario.Group) bool { return g.Accelerators == 128 }
	if !slices.ContainsFunc(s.Cautious.Groups, isGiant) || slices.ContainsFunc(s.Hopeful.Groups, isGiant) {
		t.Error("they should be one job in the cautious case alone")
	}
}

func TestATrialTimesCyclesThatAreTooShortToTellApart(t *testing.T) {
	truth := trueSite(t, bent(2))
	truth.Groups[0].PeriodS = scenario.Range{Low: 0.42, High: 0.55}
	free, _ := logged(t, truth, 100*time.Millisecond, 700)
	if holds(t, fitted(t, free, nil), truth, 520, 0.1) || !holds(t, fitted(t, free, nil, tried(t, truth, free, 500)), truth, 520, 0.04) {
		t.Error("the range should be wide without the trial, and with it narrow and true")
	}
}
