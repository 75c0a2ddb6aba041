package admit

import (
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

// halfHeld returns a site of 8 nodes, half of which four jobs hold for length, with a job behind them that needs 5 nodes.
func halfHeld(t *testing.T, shape state.Shape, length time.Duration) (r *rig, large site.JobID) {
	r = newRig(t, 8, 8, 1)
	r.shape = shape
	for range 4 {
		r.submit("resident", 0, 8, length)
	}
	r.tick()
	large = r.submit("big", 1, 40, 0)
	r.tick()
	return r, large
}

func TestRoomIsNotKeptForEverForAJobThatNeverFits(t *testing.T) {
	r := newRig(t, 16, 8, 1)
	r.submit("resident", 0, 64, 0)
	r.tick()
	large := r.submit("big", 1, 72, 0)
	r.run(time.Minute, nil)
	r.waits(large, "accelerators: it needs 72 accelerators, and 64 are free")
	small := r.submit("small", 0, 8, time.Second)
	r.waits(small, "priority: job 2")
	r.await(small, 2*time.Second, nil)
	used := r.run(time.Hour, func() { r.topUp(20, "small", of(4), 20*time.Second) })
	if rest := 2*used - 1; rest < 0.6 {
		t.Errorf("the free half of the site was %.0f%% used", 100*rest)
	}
}

func TestRoomThatCannotMatterIsLentAtOnceAndCostsNoTime(t *testing.T) {
	r := newRig(t, 16, 8, 1)
	r.submit("resident", 0, 64, 5*time.Minute)
	r.tick()
	large := r.submit("big", 1, 72, 0)
	r.run(5*time.Second, func() { r.topUp(20, "small", of(4), 1000*time.Hour) })
	if held := r.state.User("small").Accelerators; held != 56 {
		t.Errorf("%d accelerators were lent, and 56 are spare once the resident job ends", held)
	}
	r.await(large, 295*time.Second, nil)
}

func TestAJobThatNeverFitsDoesNotStopTheQueue(t *testing.T) {
	for name, c := range map[string]struct {
		shape   state.Shape
		user    string
		length  time.Duration
		disturb func(*rig)
	}{
		"split":               {state.Split, "small", 30 * time.Second, nil},
		"even":                {state.Even, "small", 30 * time.Second, nil},
		"its own user's jobs": {state.Even, "big", 30 * time.Second, nil},
		"endless jobs":        {state.Even, "small", 1000 * time.Hour, nil},
		"a second such job": {state.Even, "small", 30 * time.Second, func(r *rig) {
			r.topUp(1, "other", of(64), time.Hour)
		}},
		"urgent jobs that take the front in turn": {state.Even, "small", 30 * time.Second, func(r *rig) {
			if r.now%site.Time(3*time.Minute) == 0 {
				r.submit("oncall", 2, 8, 10*time.Second)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r, large := halfHeld(t, c.shape, 0)
			stream := func() {
				if r.topUp(20, c.user, of(4), c.length); c.disturb != nil {
					c.disturb(r)
				}
			}
			r.run(2*firstPatience, stream)
			if rest := 2*r.run(20*time.Minute, stream) - 1; rest < 0.9 {
				t.Errorf("the free half of the site was %.0f%% used: %s", 100*rest, r.why(large))
			}
		})
	}
}

func TestATimeLimitOfAMonthDoesNotStopTheQueueForAMonth(t *testing.T) {
	r := newRig(t, 8, 8, 1)
	for range 4 {
		r.add(state.Spec{Accelerators: 8, TimeLimit: 30 * 24 * time.Hour}, 0)
	}
	r.tick()
	r.submit("big", 1, 64, 0)
	r.await(r.submit("small", 0, 8, 0), 2*firstPatience, nil)
}

func TestWattsAreNotKeptForEverEither(t *testing.T) {
	r := newRig(t, 8, 8, 1)
	r.setCap(8*4800 + 48*400)
	for range 4 {
		r.submit("resident", 0, 8, 0)
	}
	r.tick()
	large := r.submit("big", 1, 24, 0)
	r.await(r.submit("small", 0, 8, 0), 2*firstPatience, nil)
	r.waits(large, "power:")
}

func TestTheReasonSaysWhenOthersWillPass(t *testing.T) {
	r, large := halfHeld(t, state.Even, 0)
	for _, want := range []string{"within 4m0s, other jobs begin to pass it", "other jobs are passing it"} {
		if r.run(6*time.Minute, nil); !strings.HasSuffix(r.why(large), want) {
			t.Errorf("the reason is %q, want it to end with %q", r.why(large), want)
		}
	}
}

// Borrowers that end rarely look like ones that never will, so the room may be lent again. But not for ever.
func TestAJobWhoseRoomWasLentStartsOnceTheBorrowersHaveEnded(t *testing.T) {
	for _, c := range []struct{ length, late time.Duration }{{30 * time.Second, 45 * time.Second}, {2 * time.Hour, 6 * time.Hour}} {
		r, large := halfHeld(t, state.Even, time.Hour)
		r.apply(state.Command{Cancel: &state.Cancel{Job: large}})
		large = r.submit("big", 1, 64, 0)
		stream := func() { r.topUp(5, "small", of(8), c.length) }
		if r.run(time.Hour-time.Second, stream); r.state.User("small").Accelerators == 0 {
			t.Fatal("nothing is on loan")
		}
		t.Log(r.await(large, c.late+2*time.Second, stream))
	}
}

func TestUntilItStallsTheRoomIsLentOnlyToJobsThatGiveItBack(t *testing.T) {
	r, large := halfHeld(t, state.Split, 0)
	endless, yielding := r.submit("small", 0, 8, 0), r.add(state.Spec{User: "small", Accelerators: 8, Preemptible: true}, 0)
	r.await(yielding, 2*time.Second, nil)
	r.limits = true
	brief := r.submit("small", 0, 8, 45*time.Second)
	if wait := r.await(brief, 11*time.Minute, nil); wait < 9*time.Minute {
		t.Errorf("a job that may take a minute passed one that had waited only %v", wait)
	}
	r.waits(endless, "priority: job 5")
	r.run(10*time.Minute, nil)
	used := r.run(time.Hour, func() { r.topUp(20, "small", of(4), time.Minute) })
	if rest := 2*used - 1; rest < 0.9 {
		t.Errorf("the free half of the site was %.0f%% used", 100*rest)
	}
	r.waits(large, "accelerators: it needs 40 accelerators")
	if blocked := r.Blocked(r.now); blocked < time.Hour {
		t.Errorf("the queue is said to be blocked for %v", blocked)
	}
}

// Many short jobs on a few accelerators are no sign that more will come free.
func TestAQuickCornerOfTheSiteIsNotLentToEndlessJobs(t *testing.T) {
	r := newRig(t, 2, 8, 1)
	r.submit("resident", 0, 8, 0)
	r.run(5*time.Minute, func() { r.topUp(8, "quick", of(1), 5*time.Second) })
	large := r.submit("big", 0, 8, 0)
	r.tick()
	r.await(large, 10*time.Second, func() { r.topUp(8, "endless", of(1), 1000*time.Hour) })
}

// halfHeldByOne returns a full site on which one job holds half, and small ones end once a minute. A job for half of it waits.
func halfHeldByOne(t *testing.T, length time.Duration, priority int32) (r *rig, large site.JobID, stream func()) {
	t.Helper()
	r = newRig(t, 2, 8, 1)
	r.submit("resident", 0, 8, length)
	for i := range 8 {
		r.submit("small", 0, 1, time.Duration(i+1)*time.Minute)
	}
	r.tick()
	return r, r.submit("big", priority, 8, 0), func() {
		if r.state.User("small").Queued == 0 {
			r.submit("small", 0, 1, 8*time.Minute)
		}
	}
}

func TestNothingIdlesForANewJobThatTheEndOfItsLikeWillStart(t *testing.T) {
	r, large, stream := halfHeldByOne(t, 4*time.Minute, 0)
	if used := r.run(4*time.Minute-time.Second, stream); used < 0.99 {
		t.Errorf("the site was %.1f%% used", 100*used)
	}
	r.waits(large, "accelerators: it needs 8 accelerators, and 0 are free; it has room when one job as large as itself ends")
	r.await(large, 2*time.Second, stream)
}

func TestAJobWhoseLikeNeverEndsWaitsOnlyFiveMinutesMore(t *testing.T) {
	for priority, limit := range []time.Duration{13 * time.Minute, 8 * time.Minute} { // and an urgent one no more
		r, large, stream := halfHeldByOne(t, 0, int32(priority))
		r.await(large, limit+2*time.Second, stream)
	}
}

func TestTheRoomOfAGangThatIsEndingIsKeptForItsLike(t *testing.T) {
	r := newRig(t, 2, 8, 1)
	gang := r.submit("resident", 0, 16, 0)
	r.tick()
	large := r.submit("big", 0, 16, 0)
	r.tick()
	r.submit("small", 0, 1, 0)
	for _, piece := range r.state.Job(gang).Placement {
		r.run(5*time.Second, nil)
		r.apply(state.Command{Ends: []state.End{{Node: piece.Node, Status: wire.TaskStatus{Job: gang, Attempt: 1, State: wire.TaskDone}}}})
	}
	r.await(large, time.Second, nil)
}
