package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
)

// curtailedFor is how long the curtailment of a clockSite lasts, and curtailedTo is its limit.
const curtailedFor, curtailedTo = 40 * time.Second, 20_000

// clockSite returns a site whose jobs want well over curtailedTo, 10 s after it has been curtailed. It also returns when that was ordered.
func clockSite(t *testing.T, controllers int) (*World, time.Duration) {
	t.Helper()
	return clockSiteWith(t, controllers, Options{})
}

func clockSiteWith(t *testing.T, controllers int, options Options) (*World, time.Duration) {
	t.Helper()
	parsed, err := scenario.Parse(fmt.Appendf(nil, `{
		"duration_s": 3600,
		"site": {"cap_w": 40000, "nodes": 2, "accelerators_per_node": 8, "controllers": %d},
		"jobs": [{"name": "busy", "count": 4, "accelerators": 4, "period_s": 2, "duty": 0.9}]
	}`, controllers))
	if err != nil {
		t.Fatal(err)
	}
	w, err := New(parsed, options)
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(5 * time.Second)
	ordered := w.Now()
	w.Propose(state.Command{Curtail: &state.Curtail{Key: "k", Intervals: []state.Interval{{Watts: curtailedTo, For: curtailedFor}}}}, func(state.Result) {})
	w.RunUntil(ordered + 10*time.Second)
	return w, ordered
}

// restartWith switches off all the controllers' machines for a while, and sets their wall clocks meanwhile.
func restartWith(w *World, outage time.Duration, steps ...time.Duration) {
	for i, step := range steps {
		id := site.ControllerID(i + 1)
		w.At(w.Now()+outage, w.Hit(scenario.PowerOff, ControllerProcess(id)))
		w.StepWallClock(id, step)
	}
}

func leaderState(w *World) *state.State { return w.Controller(w.Leader()).State() }

func TestACurtailmentLastsAsOrderedWhateverTheClocksSayAtARestart(t *testing.T) {
	const hours, years = 2 * time.Hour, 50 * 365 * 24 * time.Hour
	for _, steps := range [][]time.Duration{
		{hours}, {-hours}, {years}, {-years}, {time.Minute},
		{hours, 0}, {0, hours}, {-hours, 0},
		{hours, 0, 0}, {0, hours, 0}, {0, 0, hours}, {hours, -hours, 0}, {hours, hours, 0}, {hours, hours, hours}, {-hours, -hours, -hours},
	} {
		w, ordered := clockSite(t, len(steps))
		first := leaderState(w).Curtailments()[0].Ordered
		restartWith(w, time.Second, steps...)
		for w.Now() < ordered+curtailedFor-time.Second {
			w.RunUntil(w.Now() + 20*time.Millisecond)
			if granted := w.Meter.Granted(); granted > curtailedTo {
				t.Fatalf("with steps of %v, %v is granted %v after the order", steps, granted, w.Now()-ordered)
			}
		}
		w.RunUntil(ordered + curtailedFor + time.Second)
		status, _ := w.Status(w.Leader())
		if course := leaderState(w).Curtailments()[0].Course; course.Holds(status.Clocks.Site) {
			t.Errorf("with steps of %v, it holds for another %v", steps, course.Until.Sub(status.Clocks.Site))
		}
		if c := leaderState(w).Curtailments()[0]; c.Ordered != first && (c.FirstOrdered != first || c.Step == 0) {
			t.Errorf("with steps of %v, the history cannot tell that %+v is the order of %v", steps, c, first)
		}
		// The jobs were started in the past, so only what has been added since is compared.
		job := leaderState(w).Job(1)
		if ran := status.Clocks.Site.Sub(job.RunningFrom()) - w.Now(); ran < 0 || ran > time.Hour {
			t.Errorf("with steps of %v, a job is billed for %v more than the site has run", steps, ran)
		}
	}
}

func TestOneWrongClockDoesNotMoveTheSiteClockAndIsNamed(t *testing.T) {
	for wrong := range site.ControllerID(3) {
		w, _ := clockSite(t, 3)
		steps := make([]time.Duration, 3)
		steps[wrong] = 2 * time.Hour
		restartWith(w, time.Second, steps...)
		w.RunUntil(w.Now() + 5*time.Second)
		for _, id := range w.Members() {
			status, _ := w.Status(id)
			warning := w.Controller(id).ClockWarning(w.control.machine(id).clock.local(w.Now()))
			named := strings.HasPrefix(warning, fmt.Sprintf("controller %d's wall clock is 2h0m0s ahead of the site's clock: set", wrong+1))
			if off := status.Clocks.Site.Sub(w.SiteTime()); off.Abs() > time.Second || !named {
				t.Errorf("controller %d's site clock is %v out, and it says %q", id, off, warning)
			}
		}
	}
}

func TestASiteClockThatWasWrongIsMendedByARestart(t *testing.T) {
	for _, wrong := range []time.Duration{2 * time.Hour, -2 * time.Hour, 10 * 365 * 24 * time.Hour} {
		w, ordered := clockSite(t, 3)
		restartWith(w, time.Second, wrong, wrong, wrong)
		w.RunUntil(w.Now() + 8*time.Second)
		restartWith(w, time.Second, -wrong, -wrong, -wrong)
		w.RunUntil(w.Now() + 8*time.Second)
		status, _ := w.Status(w.Leader())
		left := leaderState(w).Curtailments()[0].Course.Until.Sub(status.Clocks.Site)
		off, want := status.Clocks.Site.Sub(w.SiteTime()), ordered+curtailedFor-w.Now()
		if off.Abs() > time.Second || (left-want).Abs() > time.Second {
			t.Errorf("after it was %v ahead, the site clock is %v out, and the curtailment has %v left of %v", wrong, off, left, want)
		}
	}
}

func TestALongOutageIsNotTakenForAStepOfTheClock(t *testing.T) {
	w, _ := clockSite(t, 1)
	restartWith(w, 3*time.Minute, 0)
	w.RunUntil(w.Now() + 3*time.Minute + 3*time.Second)
	status, _ := w.Status(1)
	if s := leaderState(w); s.ClockSteps().Count != 0 || s.Curtailments()[0].Course.Holds(status.Clocks.Site) {
		t.Errorf("the steps are %+v, and the curtailment is %+v", s.ClockSteps(), s.Curtailments()[0].Course)
	}
}

func TestOneClockAloneLiftsNoCurtailmentWhileNoNodeIsHeard(t *testing.T) {
	w, ordered := clockSite(t, 1)
	w.At(w.Now()+10*time.Second, w.Isolate(false, NodeProcess(0), NodeProcess(1)))
	restartWith(w, time.Second, 2*time.Hour)
	w.RunUntil(ordered + curtailedFor - time.Second)
	if granted := w.Meter.Granted(); granted > curtailedTo {
		t.Errorf("%v is granted", granted)
	}
	w.RunUntil(ordered + 2*curtailedFor)
	status, _ := w.Status(1)
	if course := leaderState(w).Curtailments()[0].Course; course.Holds(status.Clocks.Site) {
		t.Errorf("it holds for another %v", course.Until.Sub(status.Clocks.Site))
	}
}

func TestARestoreOnFastClocksLiftsNoCurtailment(t *testing.T) {
	const fast = 2 * time.Hour
	for _, steps := range [][]time.Duration{{0}, {fast}, {0, 0, 0}, {fast, fast, fast}} {
		w, ordered := clockSite(t, len(steps))
		backup := leaderState(w).Encode()
		restartWith(w, time.Second, steps...)
		restored, err := genesis.Restore(backup, w.SiteTime().Add(steps[0]), 0, 1)
		if err != nil {
			t.Fatal(err)
		}
		if err := w.Refound(2, restored); err != nil {
			t.Fatal(err)
		}
		w.RunUntil(w.Now() + 6*time.Second)
		status, _ := w.Status(w.Leader())
		s := leaderState(w)
		left, want := s.Curtailments()[0].Course.Until.Sub(status.Clocks.Site), ordered+curtailedFor-w.Now()
		if stepped := s.ClockSteps().Count > 0; (left-want).Abs() > time.Second || stepped != (steps[0] != 0) {
			t.Errorf("with steps of %v, the curtailment has %v left of %v, and the log has %+v", steps, left, want, s.ClockSteps())
		}
	}
}
