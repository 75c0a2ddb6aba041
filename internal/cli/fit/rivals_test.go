package fit

import (
	"reflect"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/plan"
	"splay/internal/lab/policy"
	"splay/internal/lab/scenario"
)

// neededW returns the least cap under which an equal cap keeps 95% of a site's speed.
func neededW(t *testing.T, s *scenario.Scenario) float64 {
	t.Helper()
	limit, err := plan.LimitFor(t.Context(), s, 0.05)
	if err != nil {
		t.Fatal(err)
	}
	return float64(policy.Cost(s, limit))
}

const (
	plainJobs = `"jobs": [{"name": "a", "count": 16, "accelerators": 4, "exchange_w": 175}]`
	twoKinds  = `"kinds": [{"name": "newer", "nodes": 4, "accelerator": {"peak_w": 1200}}],`
)

func smallSite(t *testing.T, fields string, curve scenario.Curve) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte(`{"duration_s": 120, "site": {"cap_w": 40000, "nodes": 16, "accelerators_per_node": 4},
		"accelerator": {"peak_w": 700, "floor_w": 234, "idle_w": 70}, ` + fields + `}`))
	if err != nil {
		t.Fatal(err)
	}
	s.Accelerator.SpeedCurve = curve
	return s
}

// expectARivalToReach checks that the range for an equal cap reaches the truth, and that the hopeful case alone would not.
func expectARivalToReach(t *testing.T, truth *scenario.Scenario, facts Facts, trials ...site.Watts) {
	t.Helper()
	facts.CapW, facts.BaseW, facts.FloorW, facts.Overshoot, facts.Slowdown = truth.Site.CapW, new(0.0), 234, new(0.0), 0.05
	free, _ := logged(t, truth, 100*time.Millisecond, 700)
	for _, limit := range trials {
		facts.Trials = append(facts.Trials, tried(t, truth, free, limit))
	}
	s, err := Fit(t.Context(), free, nil, facts)
	if err != nil {
		t.Fatal(err)
	}
	if alone, want, got := neededW(t, s.Hopeful), neededW(t, truth), neededW(t, s.Rivals[0]); alone < 1.01*want || got > 1.003*want || got < 0.95*want {
		t.Errorf("an equal cap needs %v W, and the plan says %v W, or %v W in the hopeful case alone", want, got, alone)
	}
}

func TestAnEqualCapIsNotChargedForUnevenCardsThatWereNeverSeen(t *testing.T) {
	// The large jobs keep no rhythm, so the trial does not time them.
	truth := smallSite(t, `"jobs": [{"name": "timed", "count": 1, "accelerators": 4, "exchange_w": 175},
		{"name": "large", "count": 3, "accelerators": 20, "jitter": 0.5, "exchange_w": 175}]`, hopeful.curve(nil))
	expectARivalToReach(t, truth, Facts{}, 400)
}

func TestAnEqualCapGivesEachKindItsOwnPart(t *testing.T) {
	truth := smallSite(t, twoKinds+plainJobs, hopeful.curve(nil))
	expectARivalToReach(t, truth, Facts{PeakW: 1200, LowerPeaksW: []float64{700}})
}

// This is why no range from logs alone can be narrow and true.
func TestSitesThatNeedVeryDifferentCapsWriteTheSameLogs(t *testing.T) {
	flat, steep := smallSite(t, plainJobs, memoryBound), smallSite(t, plainJobs, computeBound)
	ratio := neededW(t, steep) / neededW(t, flat)
	flat.Accelerator.FloorW, steep.Accelerator.FloorW = 700, 700 // a simulated card begins at its floor
	ofFlat, _ := logged(t, flat, 100*time.Millisecond, 700)
	ofSteep, _ := logged(t, steep, 100*time.Millisecond, 700)
	if ratio < 1.5 || !reflect.DeepEqual(ofFlat, ofSteep) {
		t.Errorf("their logs differ, or their caps by only %v", ratio)
	}
}

func TestATunedLimitMayUseTheBaseThatNodesDoNotDraw(t *testing.T) {
	tuned := func(usualW *float64) *plan.Option {
		facts := Facts{CapW: 30_000, BaseW: new(4000.0), UsualBaseW: usualW, Slowdown: 0.05}
		s, err := Fit(t.Context(), nil, drawing([]float64{170, 700}), facts)
		if err != nil {
			t.Fatal(err)
		}
		p, err := plan.Make(t.Context(), &plan.Question{Cases: []*scenario.Scenario{s.Cautious, s.Hopeful}, Slowdown: 0.05, Sample: 4, Workers: 2})
		if err != nil {
			t.Fatal(err)
		}
		return p.Option(plan.Tuned)
	}
	unknown, whole, part := tuned(nil), tuned(new(4000.0)), tuned(new(2500.0))
	if part.Most <= whole.Most || unknown.Most < part.Most || unknown.Fewest > whole.Fewest {
		t.Errorf("it fits %d to %d, but %d to %d with the whole base, and up to %d with a part", unknown.Fewest, unknown.Most, whole.Fewest, whole.Most, part.Most)
	}
}

func TestKindsThatAreNotStatedDoNotUnderstateAnEqualCap(t *testing.T) {
	truth := smallSite(t, twoKinds+plainJobs, hopeful.curve(nil))
	free, _ := logged(t, truth, 100*time.Millisecond, 700)
	s, err := Fit(t.Context(), free, nil, Facts{CapW: truth.Site.CapW, BaseW: new(0.0), FloorW: 234, Overshoot: new(0.0), Slowdown: 0.05})
	if err != nil {
		t.Fatal(err)
	}
	least, want := neededW(t, s.Hopeful), neededW(t, truth)
	for _, rival := range s.Rivals {
		least = min(least, neededW(t, rival))
	}
	if least > 1.003*want {
		t.Errorf("an equal cap needs %v W, and not %v W", want, least)
	}
}
