package up

import (
	"math"
	"slices"
	"testing"
	"time"

	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
	"splay/internal/power/scatter"
)

func TestTheFleetShowsALockAndScattersItInHalfAMinute(t *testing.T) {
	for _, thrown := range []time.Duration{20 * time.Second, 41 * time.Second} {
		s, err := scenario.Parse(fleet)
		if err != nil {
			t.Fatal(err)
		}
		w, err := sim.New(s, sim.Options{})
		if err != nil {
			t.Fatal(err)
		}
		w.RunUntil(thrown)
		w.Plant.Lock("", 1)
		lockedAt := secondsLocked(w)
		if len(lockedAt) < 3 || slices.Max(lockedAt) >= 30 {
			t.Errorf("thrown into step at %v, the fleet showed as locked %v seconds later", thrown, lockedAt)
		}
	}
}

func TestThreeClustersShowAsALock(t *testing.T) {
	s, err := scenario.Parse(fleet)
	if err != nil {
		t.Fatal(err)
	}
	w, err := sim.New(s, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(40 * time.Second)
	w.Plant.Lock("", 3)
	if lockedAt := secondsLocked(w); len(lockedAt) < 3 || slices.Max(lockedAt) >= 30 {
		t.Errorf("the fleet showed as locked %v seconds later", lockedAt)
	}
}

// secondsLocked runs a world for 40 s, and returns the seconds at which some cohort showed as locked.
func secondsLocked(w *sim.World) (lockedAt []int) {
	for second := 1; second <= 40; second++ {
		w.RunUntil(w.Now() + time.Second)
		news, _ := w.Controller(w.Leader()).SiteNews()
		if slices.ContainsFunc(news.Coherence.Cohorts, func(c scatter.Cohort) bool { return c.Locked }) {
			lockedAt = append(lockedAt, second)
		}
	}
	return lockedAt
}

func TestBallastHoldsTheDrawUpDuringAStallAndIsBilledToNoJob(t *testing.T) {
	s, err := scenario.Parse(fleet)
	if err != nil {
		t.Fatal(err)
	}
	s.DurationS = 150
	s.Events = []scenario.Event{{AtS: 100, Do: scenario.Stall, ForS: 20}}
	w, err := sim.New(s, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	billed := func() (joules int64) {
		leader := w.Controller(w.Leader())
		for i := range w.Jobs {
			joules += leader.State().Job(w.JobID(i)).Joules + leader.JobNews(w.JobID(i)).Joules
		}
		return joules
	}
	w.RunUntil(107 * time.Second)
	before := billed()
	w.RunUntil(119 * time.Second)
	billedW := float64(billed()-before) / 12
	stalled, _ := w.Controller(w.Leader()).SiteNews()
	w.RunUntil(s.Duration())
	news, _ := w.Controller(w.Leader()).SiteNews()
	run, err := w.Finish()
	if err != nil {
		t.Fatal(err)
	}
	var burnt, burningW float64
	for i, row := range run.Power {
		if burnt += row.BallastW / 10; i >= 1070 && i < 1190 {
			burningW += row.BallastW / 120
		}
	}
	var restingW float64
	for _, group := range s.Groups {
		restingW += float64(group.Count*group.Accelerators) * group.ExchangeW
	}
	t.Logf("swing %v of %v; ballast %.0f J, reported %.0f J; in the stall %.0f W burnt, %.0f W billed, %.0f W at rest",
		stalled.Swing, stalled.SwingBudget, burnt, news.BallastJoules, burningW, billedW, restingW)
	if stalled.Swing > stalled.SwingBudget || news.Swing > news.SwingBudget {
		t.Errorf("the swing is %v of %v at the end of the stall, and %v of %v after it", stalled.Swing, stalled.SwingBudget, news.Swing, news.SwingBudget)
	}
	if math.Abs(news.BallastJoules/burnt-1) > 0.1 {
		t.Errorf("%.0f J of ballast were reported, and %.0f J burnt", news.BallastJoules, burnt)
	}
	if burningW < restingW/4 || math.Abs(billedW-restingW) > 0.1*burningW {
		t.Errorf("beside %.0f W of ballast, jobs that rest at %.0f W were billed %.0f W", burningW, restingW, billedW)
	}
}
