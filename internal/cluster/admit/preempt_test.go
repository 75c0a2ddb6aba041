package admit

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func (r *rig) preemptions() (count int) {
	for job := range r.state.Jobs(state.Queued, state.Running, state.Stopping, state.Done) {
		count += job.Preemptions
	}
	return count
}

func TestUrgentJobsStartWithinTheGracePeriodAndStopNoMoreThanTheyNeed(t *testing.T) {
	const grace = 90 * time.Second
	for name, c := range map[string]struct {
		shape                 state.Shape
		urgent, size, victims int
	}{
		"a node": {state.Even, 1, 8, 4}, "a gang": {state.Even, 1, 24, 12}, "part of a node": {state.Even, 1, 3, 2},
		"split": {state.Split, 1, 21, 11}, "five at once": {state.Even, 5, 8, 20},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 16, 8, 2)
			backlog := func() {
				for r.state.Count(state.Queued) < 20 {
					r.add(state.Spec{Accelerators: 2, Preemptible: true, Grace: grace}, 0)
				}
			}
			r.run(2*time.Minute, backlog)
			var last site.JobID
			for range c.urgent {
				last = r.add(state.Spec{User: "oncall", Accelerators: c.size, Priority: 1, Shape: c.shape}, 0)
			}
			r.await(last, grace+2*time.Second, backlog)
			if r.run(5*time.Minute, backlog); r.preemptions() != c.victims {
				t.Errorf("%d jobs were preempted, want %d", r.preemptions(), c.victims)
			}
		})
	}
}

func TestNothingIsPreemptedInVainOrWithoutLeave(t *testing.T) {
	r := newRig(t, 2, 8, 1)
	r.shape = state.Even
	r.add(state.Spec{Accelerators: 7, Preemptible: true}, 0)
	r.add(state.Spec{Accelerators: 1}, 0)
	r.tick()
	r.add(state.Spec{Accelerators: 8, Preemptible: true, Priority: 5}, 0)
	r.tick()
	urgent := r.submit("oncall", 5, 8, 0)
	if r.run(time.Minute, nil); r.started(urgent) || r.preemptions() != 0 {
		t.Errorf("%d jobs were preempted", r.preemptions())
	}
}

func TestTheLowestPriorityIsPreemptedFirstAndThenTheLatestStart(t *testing.T) {
	r := newRig(t, 3, 8, 1)
	for _, priority := range []int32{-1, -1, 0} {
		r.add(state.Spec{Accelerators: 8, Preemptible: true, Priority: priority}, 0)
		r.tick()
	}
	r.await(r.submit("oncall", 1, 8, time.Minute), 12*time.Second, nil)
	if job := r.state.Job(2); job.State != state.Queued || r.preemptions() != 1 {
		t.Errorf("job 2 is %v, after %d preemptions", job.State, r.preemptions())
	}
	if r.run(61*time.Second, nil); r.state.Job(2).AttemptNumber != 2 {
		t.Errorf("it has not run again: %s", r.why(2))
	}
}

func TestAnUrgentJobPreemptsForWatts(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	r.setCap(4*4800 + 16*400)
	r.add(state.Spec{Accelerators: 16, Preemptible: true}, 0)
	r.tick()
	r.await(r.submit("oncall", 1, 8, 0), 12*time.Second, nil)
}

func TestAnUrgentJobGoesAheadOfOneThatHasWaitedLongest(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	r.submit("resident", 0, 8, 0)
	r.add(state.Spec{Accelerators: 16, Preemptible: true}, 0)
	r.tick()
	old := r.submit("humble", -1, 32, 0)
	r.run(2*time.Minute, func() { r.topUp(3, "busy", of(8), time.Second) })
	if !r.front.senior || r.front.id != old {
		t.Fatalf("the front is %+v", r.front)
	}
	r.await(r.submit("oncall", 1, 24, 0), 12*time.Second, nil)
}

func TestRoomThatComesFreeForASecondUrgentJobIsKeptForIt(t *testing.T) {
	r := newRig(t, 2, 8, 1)
	r.shape = state.Even
	for _, grace := range []time.Duration{time.Second, time.Minute, time.Second, time.Minute} {
		r.add(state.Spec{Accelerators: 4, Preemptible: true, Grace: grace}, 0)
	}
	r.tick()
	r.submit("oncall", 1, 8, 0)
	if r.await(r.submit("oncall", 1, 8, 0), 62*time.Second, nil); r.preemptions() != 4 {
		t.Errorf("four jobs were preempted %d times", r.preemptions())
	}
}

// twoModels returns a site of two nodes of H100 and one of A100.
func twoModels(t *testing.T) *rig {
	r := newRig(t, 1, 1, 1)
	r.apply(state.Command{Drain: &state.Drain{Node: 1}})
	r.setCap(1e6)
	r.shape = state.Even
	for _, model := range []string{"H100", "H100", "A100"} {
		r.enrol(model, 8, 0)
	}
	return r
}

func TestALongGraceHoldsUpOnlyTheRoomThatIsClaimed(t *testing.T) {
	r := twoModels(t)
	for _, size := range []int{8, 6} {
		r.add(state.Spec{Accelerators: size, Model: "h100", Preemptible: true, Grace: 30 * time.Minute}, 0)
	}
	r.tick()
	urgent := state.Spec{User: "oncall", Accelerators: 8, Model: "h100", Priority: 1}
	r.add(urgent, 0)
	second := r.add(urgent, 0)
	r.run(2*time.Second, nil)
	endless := r.add(state.Spec{Accelerators: 2, Model: "h100"}, 0)
	r.await(r.add(state.Spec{Accelerators: 8, Model: "a100"}, 0), 2*time.Second, nil)
	r.await(r.add(state.Spec{Accelerators: 2, Model: "h100", TimeLimit: time.Minute}, time.Minute), 2*time.Second, nil)
	r.await(second, 30*time.Minute, nil)
	r.waits(endless, "queue:")
}

func TestAnUrgentJobPreemptsWhereTheJobsAheadOfItCannotRun(t *testing.T) {
	for _, model := range []string{"a100", ""} {
		r := twoModels(t)
		r.add(state.Spec{Accelerators: 8, Model: "h100"}, 0)
		victim := r.add(state.Spec{Accelerators: 8, Model: "a100", Preemptible: true}, 0)
		r.tick()
		r.add(state.Spec{Accelerators: 4, Model: "h100", Preemptible: true}, 0)
		r.tick()
		for range 2 * maxUrgent {
			r.add(state.Spec{Accelerators: 16, Model: "h100", Priority: 50}, 0)
		}
		r.tick()
		r.await(r.add(state.Spec{User: "oncall", Accelerators: 8, Model: model, Priority: 50}, 0), 13*time.Second, nil)
		if r.run(time.Minute, nil); r.state.Job(victim).State != state.Queued || r.preemptions() != 1 {
			t.Errorf("for the model %q, %d jobs were preempted, and the one on the A100 is %v", model, r.preemptions(), r.state.Job(victim).State)
		}
	}
}

func TestAnUrgentJobPreemptsBehindOneThatNeverFits(t *testing.T) {
	r := newRig(t, 2, 8, 1)
	r.submit("resident", 0, 8, 0)
	r.add(state.Spec{Accelerators: 8, Preemptible: true}, 0)
	r.tick()
	r.submit("big", 5, 16, 0)
	r.tick()
	if wait := r.await(r.submit("oncall", 5, 8, 0), mostStretch*firstPatience+time.Minute, nil); wait < firstPatience || r.preemptions() != 1 {
		t.Errorf("it started after %v and %d preemptions", wait, r.preemptions())
	}
}

func TestAJobThatBorrowsClaimedRoomCausesNoMorePreemption(t *testing.T) {
	for _, preemptible := range []bool{false, true} {
		r := newRig(t, 2, 8, 1)
		r.shape = state.Even
		for _, size := range []int{8, 6} {
			r.add(state.Spec{Accelerators: size, Preemptible: true, Grace: 5 * time.Minute}, 0)
			r.tick()
		}
		urgent := r.submit("oncall", 1, 8, 0)
		r.run(2*time.Second, nil)
		r.await(r.add(state.Spec{Accelerators: 2, TimeLimit: time.Minute, Preemptible: preemptible}, time.Minute), 2*time.Second, nil)
		if r.await(urgent, 5*time.Minute, nil); r.preemptions() != 1 {
			t.Errorf("with a borrower that is preemptible: %v, there were %d preemptions", preemptible, r.preemptions())
		}
	}
}

func TestAJobThatCountsOnAnothersVictimGoesBeforeALowerOneThatPreempts(t *testing.T) {
	for _, comesLast := range []bool{false, true} {
		r := newRig(t, 2, 8, 1)
		r.shape = state.Even
		r.add(state.Spec{Accelerators: 8, Priority: -9, Preemptible: true, Grace: time.Minute}, 0)
		r.tick()
		r.add(state.Spec{Accelerators: 4, Priority: -8, Preemptible: true, Grace: time.Minute}, 0)
		r.add(state.Spec{Accelerators: 4, Priority: -7, Preemptible: true, Grace: 10 * time.Second}, 0)
		r.tick()
		r.submit("oncall", 20, 8, 0)
		r.submit("oncall", 10, 2, 0)
		low := r.submit("oncall", 5, 2, 0)
		if comesLast {
			r.submit("oncall", 5, 2, 0) // it stops the last job that could be preempted
			r.run(2*time.Second, nil)
		}
		if r.await(r.submit("oncall", 10, 2, 0), 13*time.Second, nil); r.started(low) {
			t.Error("a job of a lower priority has started in room for two")
		}
		if r.await(low, time.Minute, nil); r.preemptions() != 3 {
			t.Errorf("three jobs were preempted %d times", r.preemptions())
		}
	}
}

func TestANewLeaderKeepsTheRoomThatVictimsHaveLeft(t *testing.T) {
	r := newRig(t, 2, 8, 1)
	r.shape = state.Even
	r.add(state.Spec{Accelerators: 8, Priority: -9, Preemptible: true, Grace: time.Minute}, 0)
	r.tick()
	r.add(state.Spec{Accelerators: 4, Priority: -8, Preemptible: true, Grace: 70 * time.Second}, 0)
	r.add(state.Spec{Accelerators: 4, Priority: -7, Preemptible: true, Grace: 2 * time.Second}, 0)
	r.tick()
	r.submit("oncall", 20, 8, 0)
	second := r.submit("oncall", 10, 8, 0)
	r.run(10*time.Second, nil)

	r.Admitter = New(r.state)
	r.TakeOver()
	for node := range r.state.Nodes(0) {
		r.SetAlive(node.ID, true)
	}
	if r.await(second, 65*time.Second, nil); r.preemptions() != 3 {
		t.Errorf("three jobs were preempted %d times", r.preemptions())
	}
}
