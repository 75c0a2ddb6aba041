package sim

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/test/openbug"
)

// restartUnheard restarts a site's only controller with a step of its wall clock, and lets it hear no node for a time.
func restartUnheard(w *World, outage, unheard, step time.Duration) {
	w.At(w.Now()+outage+unheard, w.Isolate(false, NodeProcess(0), NodeProcess(1)))
	w.At(w.Now()+outage, w.Hit(scenario.Kill, ControllerProcess(1)))
	w.StepWallClock(1, step)
	w.RunUntil(w.Now() + outage + unheard + 5*time.Second)
}

// skipsACurtailment reports whether one that is due in half an hour is over after a restart with a clock that is two hours fast.
func skipsACurtailment(t *testing.T, unheard time.Duration) bool {
	t.Helper()
	w, _ := clockSite(t, 1)
	later := state.Interval{Watts: curtailedTo, In: 30 * time.Minute, For: time.Hour}
	w.Propose(state.Command{Curtail: &state.Curtail{Key: "later", Intervals: []state.Interval{later}}}, func(state.Result) {})
	w.RunUntil(w.Now() + time.Second)
	restartUnheard(w, time.Second, unheard, 2*time.Hour)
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
	restartUnheard(w, 3*time.Minute, unheard, 0)
	status, _ := w.Status(1)
	if !status.Clocks.Set {
		t.Fatal("the controller has not started the site's clock")
	}
	return leaderState(w).Curtailments()[0].Course.Holds(status.Clocks.Site)
}

func TestALoneControllerWaitsForNodesThatAreLateToTellTheTime(t *testing.T) {
	for _, unheard := range []time.Duration{10 * time.Second, 25 * time.Second} {
		if skipsACurtailment(t, unheard) {
			t.Errorf("with the nodes %v late, a curtailment that was due in half an hour is over", unheard)
		}
		if holdsAgain(t, unheard) {
			t.Errorf("with the nodes %v late, a curtailment holds over two minutes after its end", unheard)
		}
	}
}

func TestOneFastClockSkipsNoCurtailmentThatIsStillToCome(t *testing.T) {
	openbug.Expect(t, "one clock is believed when no node is heard", skipsACurtailment(t, 35*time.Second), "a curtailment that was due in half an hour is over")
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
