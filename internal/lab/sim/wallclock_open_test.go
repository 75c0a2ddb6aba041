package sim

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/test/openbug"
)

// restartUnheard restarts a site's only controller with a step of its wall clock, and lets it hear no node for 10 s.
func restartUnheard(w *World, outage, step time.Duration) {
	w.At(w.Now()+outage+10*time.Second, w.Isolate(false, NodeProcess(0), NodeProcess(1)))
	w.At(w.Now()+outage, w.Hit(scenario.Kill, ControllerProcess(1)))
	w.StepWallClock(1, step)
	w.RunUntil(w.Now() + outage + 15*time.Second)
}

func TestOneFastClockSkipsNoCurtailmentThatIsStillToCome(t *testing.T) {
	w, _ := clockSite(t, 1)
	later := state.Interval{Watts: curtailedTo, In: 30 * time.Minute, For: time.Hour}
	w.Propose(state.Command{Curtail: &state.Curtail{Key: "later", Intervals: []state.Interval{later}}}, func(state.Result) {})
	w.RunUntil(w.Now() + time.Second)
	restartUnheard(w, time.Second, 2*time.Hour)
	status, _ := w.Status(1)
	over := leaderState(w).Curtailments()[1].Course.Over(status.Clocks.Site)
	openbug.Expect(t, "one clock is believed when no node is heard", over, "a curtailment that was due in half an hour is over")
}

func TestACurtailmentThatEndedInAPowerCutStaysOver(t *testing.T) {
	w, _ := clockSite(t, 1)
	restartUnheard(w, 3*time.Minute, 0)
	status, _ := w.Status(1)
	holds := leaderState(w).Curtailments()[0].Course.Holds(status.Clocks.Site)
	openbug.Expect(t, "one right clock is doubted when no node is heard", holds, "a curtailment holds over two minutes after its end")
}

func TestAJobDoesNotBeginBeforeItsDateUnderAFastSiteClock(t *testing.T) {
	const fast = 2 * time.Hour
	w, _ := clockSite(t, 1)
	restartWith(w, time.Second, fast)
	w.RunUntil(w.Now() + 5*time.Second)
	w.StepWallClock(1, -fast) // as NTP does, once the controller has started
	w.Propose(state.Command{Submit: &state.Submit{Spec: state.Spec{User: "ada", Accelerators: 1, Begin: w.SiteTime().Add(time.Hour)}}}, func(state.Result) {})
	w.RunUntil(w.Now() + time.Second)
	status, _ := w.Status(1)
	due := leaderState(w).Job(5).EarliestStart() <= status.Clocks.Site
	openbug.Expect(t, "a begin date goes by a wrong site clock", due, "a job may start an hour before its date")
}
