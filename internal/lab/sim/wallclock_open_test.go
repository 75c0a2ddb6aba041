package sim

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/test/openbug"
)

// restartUnheard restarts a site's only controller with a step of its wall clock, and lets it hear no node for a time.
func restartUnheard(w *World, how scenario.Action, outage, unheard, step time.Duration) {
	w.At(w.Now()+outage+unheard, w.Isolate(false, NodeProcess(0), NodeProcess(1)))
	w.At(w.Now()+outage, w.Hit(how, ControllerProcess(1)))
	w.StepWallClock(1, step)
	w.RunUntil(w.Now() + outage + unheard + 5*time.Second)
}

// skipsACurtailment reports whether one that is due in half an hour is over after a restart with a clock that is two hours fast.
func skipsACurtailment(t *testing.T, how scenario.Action, unheard time.Duration) bool {
	t.Helper()
	w, _ := clockSite(t, 1)
	later := state.Interval{Watts: curtailedTo, In: 30 * time.Minute, For: time.Hour}
	w.Propose(state.Command{Curtail: &state.Curtail{Key: "later", Intervals: []state.Interval{later}}}, func(state.Result) {})
	w.RunUntil(w.Now() + time.Second)
	restartUnheard(w, how, time.Second, unheard, 2*time.Hour)
	status, _ := w.Status(1)
	if !status.Clocks.Set {
		t.Fatal("the controller has not started the site's clock")
	}
	return leaderState(w).Curtailments()[1].Course.Over(status.Clocks.Site)
}

// holdsAgain reports whether a curtailment that ended in an outage of three minutes holds after it.
func holdsAgain(t *testing.T, unheard time.Duration) bool {
	t.Helper()
	w, _ := clockSite(t, 1)
	restartUnheard(w, scenario.PowerOff, 3*time.Minute, unheard, 0)
	status, _ := w.Status(1)
	if !status.Clocks.Set {
		t.Fatal("the controller has not started the site's clock")
	}
	return leaderState(w).Curtailments()[0].Course.Holds(status.Clocks.Site)
}

func TestALoneControllerWaitsForNodesThatAreLateToTellTheTime(t *testing.T) {
	for _, unheard := range []time.Duration{10 * time.Second, 25 * time.Second} {
		if skipsACurtailment(t, scenario.PowerOff, unheard) {
			t.Errorf("with the nodes %v late, a curtailment that was due in half an hour is over", unheard)
		}
		if holdsAgain(t, unheard) {
			t.Errorf("with the nodes %v late, a curtailment holds over two minutes after its end", unheard)
		}
	}
}

func TestOneFastClockSkipsNoCurtailmentThatIsStillToCome(t *testing.T) {
	for _, how := range []scenario.Action{scenario.Kill, scenario.PowerOff} {
		if skipsACurtailment(t, how, 35*time.Second) {
			t.Errorf("after a %s, a curtailment that was due in half an hour is over", how)
		}
	}
}

// restartFast orders a curtailment, a token and a job for half an hour hence. It then restarts the site's only controller with a clock
// that is two hours fast, and returns 40 s later. No node has called by then. If the nodes forget, their agents restart too.
func restartFast(t *testing.T, how scenario.Action, allocators int, forget bool) (w *World, due time.Duration, heal func()) {
	t.Helper()
	w, _ = clockSiteWith(t, 1, Options{Allocators: allocators})
	w.Propose(state.Command{Cancel: &state.Cancel{Job: 1}}, func(state.Result) {})
	w.RunUntil(w.Now() + curtailedFor)
	due = w.Now() + dueIn
	orderDates(w, "before", w.SiteTime())
	nodes := []Process{NodeProcess(0), NodeProcess(1)}
	heal = w.Isolate(false, nodes...)
	if forget {
		w.Hit(scenario.Kill, nodes...)()
	}
	w.At(w.Now()+time.Second, w.Hit(how, ControllerProcess(1)))
	w.StepWallClock(1, 2*time.Hour)
	w.RunUntil(w.Now() + 40*time.Second)
	return w, due, heal
}

const dueIn = 30 * time.Minute

// orderDates orders a curtailment, a token and a job, which begin, expire and may start half an hour from now.
func orderDates(w *World, name string, now site.Time) {
	for _, command := range []state.Command{
		{Curtail: &state.Curtail{Key: name, Intervals: []state.Interval{{Watts: curtailedTo, In: dueIn, For: time.Hour}}}},
		{IssueToken: &state.Token{ID: name, Role: "user", Name: name, Expires: now.Add(dueIn)}},
		{Submit: &state.Submit{Spec: state.Spec{User: "ada", Name: name, Accelerators: 1, Delay: dueIn}}},
	} {
		w.Propose(command, func(state.Result) {})
	}
	w.RunUntil(w.Now() + time.Second)
}

// misdated returns those of the orders of a name that are not due at a true time.
func misdated(w *World, name string, due time.Duration) []string {
	return misdatedBy(w, name, due, 2*time.Second)
}

func misdatedBy(w *World, name string, due, slack time.Duration) (wrong []string) {
	s := leaderState(w)
	dates := map[string]site.Time{"the curtailment": 0, "the job": 0, "the token": s.Token(name).Expires}
	for _, c := range s.Curtailments() {
		if c.Key == name {
			dates["the curtailment"] = c.Course.By
		}
	}
	for job := range s.Jobs(state.Queued) {
		if job.Name == name && job.AttemptNumber == 0 {
			dates["the job"] = job.EarliestStart()
		}
	}
	status, _ := w.Status(1)
	for what, date := range dates {
		if off := date.Sub(status.Clocks.Site) - (due - w.Now()); off.Abs() > slack {
			wrong = append(wrong, fmt.Sprintf("%s is %v out", what, off))
		}
	}
	return wrong
}

func TestTheBootClockKeepsALoneControllersDatesThoughNoNodeRemembers(t *testing.T) {
	w, due, _ := restartFast(t, scenario.Kill, 0, true)
	if wrong := misdated(w, "before", due); wrong != nil {
		t.Error(wrong)
	}
}

func TestALateNodeMovesOnlyTheDatesOfBeforeTheReboot(t *testing.T) {
	for allocators := range 2 {
		w, due, heal := restartFast(t, scenario.PowerOff, allocators, false)
		status, _ := w.Status(1)
		later := w.Now() + dueIn
		orderDates(w, "after", status.Clocks.Site)
		heal()
		// The nodes must have learnt of the step, or the next reboot would make it again.
		for range 2 {
			w.RunUntil(w.Now() + 10*time.Second)
			if wrong := append(misdated(w, "before", due), misdated(w, "after", later)...); wrong != nil {
				t.Fatalf("with %d allocators: %v", allocators, wrong)
			}
			restartWith(w, time.Second, 0)
		}
	}
}

func TestARebootWithAFastClockMovesNoDateThoughNoNodeRemembers(t *testing.T) {
	w, due, heal := restartFast(t, scenario.PowerOff, 0, true)
	heal()
	w.RunUntil(w.Now() + 10*time.Second)
	wrong := misdated(w, "before", due)
	openbug.Expect(t, "one clock is believed when nothing else knows the time", wrong != nil, "%v", wrong)
}

func TestACurtailmentThatEndedInAPowerCutStaysOver(t *testing.T) {
	openbug.Expect(t, "one right clock is doubted when no node is heard", holdsAgain(t, 35*time.Second), "a curtailment holds over two minutes after its end")
}

func TestAJobDoesNotBeginBeforeItsDateUnderAFastSiteClock(t *testing.T) {
	const fast = 2 * time.Hour
	w, _ := clockSite(t, 1)
	restartWith(w, time.Second, fast)
	w.RunUntil(w.Now() + 5*time.Second)
	w.StepWallClock(1, -fast) // as NTP does, once the controller has started
	w.Propose(state.Command{Cancel: &state.Cancel{Job: 1}}, func(state.Result) {})
	w.RunUntil(w.Now() + curtailedFor)
	w.Propose(state.Command{Submit: &state.Submit{Spec: state.Spec{User: "ada", Accelerators: 1, Begin: w.SiteTime().Add(time.Minute)}}}, func(state.Result) {})
	w.RunUntil(w.Now() + 59*time.Second)
	if leaderState(w).Job(5).AttemptNumber > 0 {
		t.Fatal("the job started before its date")
	}
	w.RunUntil(w.Now() + time.Minute)
	if leaderState(w).Job(5).AttemptNumber == 0 {
		t.Error("the job has not started a minute after its date")
	}
}

// The nodes remember the time, and one start fewer would let them correct it: see TestALateNodeMovesOnlyTheDatesOfBeforeTheReboot.
func TestALateNodeMovesTheDatesThoughTheControllerHasRestartedAgain(t *testing.T) {
	w, due, heal := restartFast(t, scenario.PowerOff, 0, false)
	w.At(w.Now()+time.Second, w.Hit(scenario.Kill, ControllerProcess(1)))
	w.RunUntil(w.Now() + 40*time.Second)
	heal()
	w.RunUntil(w.Now() + 10*time.Second)
	if wrong := misdated(w, "before", due); wrong != nil {
		t.Error(wrong)
	}
}

// Each order was given by another site clock than the other. The nodes call during the second start's wait, or after it.
func TestOrdersBetweenTwoStartsInDoubtKeepTheirDates(t *testing.T) {
	for name, c := range map[string]struct {
		mend  time.Duration
		calls time.Duration
	}{
		"still fast, and the nodes are prompt": {0, 2 * time.Second},
		"still fast, and the nodes are late":   {0, 40 * time.Second},
		"mended, and the nodes are prompt":     {-2 * time.Hour, 2 * time.Second},
		"mended, and the nodes are late":       {-2 * time.Hour, 40 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w, due, heal := restartFast(t, scenario.PowerOff, 0, false)
			status, _ := w.Status(1)
			later := w.Now() + dueIn
			orderDates(w, "between", status.Clocks.Site)
			w.At(w.Now()+time.Second, w.Hit(scenario.Kill, ControllerProcess(1)))
			w.StepWallClock(1, c.mend)
			w.RunUntil(w.Now() + c.calls)
			heal()
			w.RunUntil(w.Now() + time.Minute)
			if wrong := misdated(w, "before", due); wrong != nil {
				t.Error("before the reboot:", wrong)
			}
			// Nobody knows how the step is shared among the outages, which took under a minute.
			if wrong := misdatedBy(w, "between", later, time.Minute); wrong != nil {
				t.Error("between the starts:", wrong)
			}
			if doubt := leaderState(w).ClockDoubt(); doubt.From != 0 {
				t.Errorf("%+v is still in doubt", doubt)
			}
		})
	}
}

func TestADoubtIsDroppedOnceTheNodesAgree(t *testing.T) {
	w, _, heal := restartFast(t, scenario.PowerOff, 0, true)
	if leaderState(w).ClockDoubt().From == 0 {
		t.Fatal("no doubt is stored")
	}
	heal()
	w.RunUntil(w.Now() + time.Minute)
	if doubt := leaderState(w).ClockDoubt(); doubt.From != 0 {
		t.Errorf("%+v is still in doubt", doubt)
	}
}
