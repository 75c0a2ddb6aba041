package admit

import (
	"cmp"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func TestBorrowersOfTwoSortsDoNotStarveAnUrgentJob(t *testing.T) {
	r := newRig(t, 1, 8, 1)
	r.shape = state.Even
	r.submit("resident", 0, 1, 5*time.Minute)
	r.tick()
	urgent := r.submit("oncall", 100, 8, 0)
	r.add(state.Spec{User: "endless", Accelerators: 1, Preemptible: true}, 0)
	sweep := func() {
		for r.state.User("sweep").Queued < 8 {
			r.add(state.Spec{User: "sweep", Accelerators: 1, TimeLimit: 10 * time.Second, Grace: time.Second}, r.about(5*time.Second))
		}
	}
	if r.run(5*time.Minute, sweep); r.state.User("sweep").Running == 0 || r.state.User("endless").Running == 0 {
		t.Fatal("the room is not on loan to both")
	}
	if r.await(urgent, 10*time.Second+state.DefaultGrace+2*time.Second, sweep); r.preemptions() != 1 {
		t.Errorf("%d jobs were preempted", r.preemptions())
	}
}

func TestRoomIsNotLentPastTheTimeAtWhichPreemptingWouldDo(t *testing.T) {
	r := newRig(t, 1, 8, 1)
	r.add(state.Spec{Accelerators: 2, TimeLimit: time.Minute}, time.Minute)
	r.add(state.Spec{Accelerators: 2, TimeLimit: 10 * time.Hour, Preemptible: true}, 0)
	r.tick()
	urgent := r.submit("oncall", 1, 8, 0)
	r.add(state.Spec{Accelerators: 2, TimeLimit: time.Hour}, 0)
	r.run(2*time.Second, nil)
	r.waits(urgent, "accelerators: it needs 8 accelerators, and 4 are free; by the running jobs' time limits it can preempt")
	r.await(urgent, time.Minute+state.DefaultGrace, nil)
}

func TestPreemptibleJobsDoNotCostTheOldestJobItsTurn(t *testing.T) {
	for name, scavenger := range map[string]state.Spec{
		"on another model":       {Accelerators: 1, Model: "a100", Priority: -10},
		"in everybody's way":     {Accelerators: 1, Model: "h100", Priority: -10},
		"of its own priority":    {Accelerators: 1, Model: "h100"},
		"whole nodes":            {Accelerators: 8, Model: "h100"},
		"with short time limits": {Accelerators: 2, Model: "h100", TimeLimit: 5 * time.Second, Grace: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			r := twoModels(t)
			scavenger.User, scavenger.Preemptible = "scavenger", true
			streams := func() {
				for r.state.User("scavenger").Queued < 4 {
					r.add(scavenger, cmp.Or(scavenger.TimeLimit, 20*time.Second))
				}
				for r.state.User("busy").Queued < 4 {
					r.add(state.Spec{User: "busy", Accelerators: 6, Model: "h100", Priority: 10}, r.about(3*time.Second))
				}
			}
			r.add(scavenger, 0)
			r.run(5*time.Second, streams)
			r.await(r.add(state.Spec{User: "humble", Accelerators: 8, Model: "h100"}, 0), 3*seniority, streams)
		})
	}
}

func TestAnUrgentJobMakesItsOwnRoomBesideTheRoomOfTheOldest(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	r.submit("resident", 0, 8, 0)
	r.add(state.Spec{Accelerators: 16, Preemptible: true}, 0)
	r.tick()
	old := r.submit("humble", -1, 32, 0)
	if r.run(2*time.Minute, func() { r.topUp(3, "busy", of(8), time.Second) }); !r.front.senior || r.front.id != old {
		t.Fatalf("the front is %+v", r.front)
	}
	r.await(r.submit("oncall", 1, 8, 0), 12*time.Second, nil)
}

func TestAJobOnASilentNodeIsNotPreemptedForItsWatts(t *testing.T) {
	for _, silentFirst := range []bool{true, false} {
		r := newRig(t, 3, 8, 1)
		r.shape = state.Even
		r.setCap(3*4800 + 16*400)
		var jobs []site.JobID
		for range 2 {
			jobs = append(jobs, r.add(state.Spec{Accelerators: 8, Preemptible: true, Grace: time.Minute}, 0))
			r.tick()
		}
		later := r.state.Job(jobs[1]).Placement[0].Node
		r.SetAlive(later, !silentFirst)
		urgent := r.submit("oncall", 1, 8, 0)
		r.run(2*time.Second, nil)
		r.SetAlive(later, false)
		for at, attempts := range r.endings { // a silent node reports no end
			if attempts[0].Job == jobs[1] {
				delete(r.endings, at)
			}
		}
		if r.await(urgent, time.Minute+3*time.Second, nil); silentFirst && r.preemptions() != 1 {
			t.Errorf("%d jobs were preempted", r.preemptions())
		}
	}
}

func TestWattsAreKeptOnlyOnFeedersThatTheFrontJobCouldUse(t *testing.T) {
	r := emptyRig(t)
	r.enrolPeak("large", 1000, 0)
	r.enrolPeak("small", 400, 1)
	r.leaveFeeder(1, 400)
	r.add(state.Spec{Accelerators: 4, Model: "large"}, 0)
	r.tick()
	r.add(state.Spec{User: "big", Accelerators: 8, Model: "large", Priority: 1}, 0)
	r.await(r.add(state.Spec{Accelerators: 2, Model: "small"}, 0), 2*time.Second, nil)
}

func TestADrainedSuspectLeavesItsPlaceAsideToAnother(t *testing.T) {
	r := newRig(t, 3, 8, 1)
	bad := site.NodeID(1)
	r.fails = func(_ *state.Job, id site.NodeID) bool { return id == bad }
	runOn := func(id site.NodeID, users ...string) {
		for node := range site.NodeID(3) {
			if open := node+1 == id; open != r.state.Node(node+1).Open() {
				r.apply(state.Command{Drain: &state.Drain{Node: node + 1, Undo: open}})
			}
		}
		for _, user := range users {
			r.submit(user, 0, 8, time.Second)
			r.run(2*time.Second, nil)
		}
	}
	runOn(1, "alice", "alice", "alice")
	runOn(2, "alice")
	bad = 3
	if runOn(3, "alice", "bob", "alice"); r.state.Node(3).Aside.Until == 0 {
		t.Error("the third node has failed three jobs of two users, and is not set aside")
	}
}

func TestAVictimIsNotBackfilledIntoWattsThatItWasPreemptedFor(t *testing.T) {
	r := twoModels(t)
	r.setCap(r.state.Total().Floors + 21*400)
	r.add(state.Spec{Accelerators: 12, Model: "h100", TimeLimit: time.Hour}, 0)
	r.add(state.Spec{Accelerators: 2, Model: "a100", Preemptible: true, Grace: time.Minute}, 0)
	quick := r.add(state.Spec{Accelerators: 2, Model: "a100", Preemptible: true, Grace: time.Second, TimeLimit: 10 * time.Minute}, 0)
	r.tick()
	r.add(state.Spec{User: "big", Accelerators: 8, Model: "h100", Priority: 3}, 0)
	r.await(r.add(state.Spec{User: "oncall", Accelerators: 1, Model: "a100", Priority: 2}, 0), time.Minute+3*time.Second, nil)
	if times := r.state.Job(quick).Preemptions; times != 1 {
		t.Errorf("a job was preempted %d times", times)
	}
}

func TestOnlyStartsSinceAJobWasQueuedCountTowardItsTurn(t *testing.T) {
	for name, preemptible := range map[string]bool{"after preemptible jobs": true, "after an oldest job that is cancelled": false} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, 8, 1)
			cancelled := r.add(state.Spec{Accelerators: 8, Preemptible: preemptible}, 0)
			for range passedBy {
				r.await(r.add(state.Spec{User: "busy", Accelerators: 8, Priority: 10, Preemptible: preemptible}, time.Second), 2*time.Second, nil)
			}
			r.apply(state.Command{Cancel: &state.Cancel{Job: cancelled}})
			r.await(r.add(state.Spec{User: "busy", Accelerators: 8, Priority: 10, Preemptible: true}, 2*seniority), 2*time.Second, nil)
			low, ahead := r.submit("humble", 0, 8, 0), 0
			r.planned = func(p Plan) { ahead += len(p.Starts) }
			r.await(low, 3*seniority, func() {
				for r.state.User("busy").Queued < 3 {
					r.submit("busy", 10, 8, time.Second)
				}
			})
			if ahead--; ahead != passedBy {
				t.Errorf("it started after %d jobs of its size and a higher priority", ahead)
			}
		})
	}
}
