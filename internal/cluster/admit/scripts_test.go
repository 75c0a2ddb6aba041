package admit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

// scriptedRig has nodes of 8 accelerators, each with these scripts.
func scriptedRig(t *testing.T, nodes int, scripts state.Scripts) *rig {
	r := newRig(t, nodes, 8, 1)
	r.shape = state.Even
	for id := range site.NodeID(nodes) {
		spec := r.state.Node(id + 1).NodeSpec
		spec.Scripts = scripts
		r.apply(state.Command{Enrol: &spec})
	}
	return r
}

func TestBackfillAllowsForTheProlog(t *testing.T) {
	r := scriptedRig(t, 1, state.Scripts{Prolog: time.Minute})
	r.limits = true
	r.await(r.submit("u", 0, 4, 2*time.Minute), time.Second, nil)
	r.submit("u", 0, 8, 0)
	long, short := r.submit("u", 0, 2, 90*time.Second), r.submit("u", 0, 2, 20*time.Second)
	r.run(10*time.Second, nil)
	if r.started(long) || !r.started(short) {
		t.Errorf("the long job has started: %v; the short one: %v", r.started(long), r.started(short))
	}
}

func TestASlowEpilogHasNoSecondJobPreempted(t *testing.T) {
	r := scriptedRig(t, 3, state.Scripts{Epilog: 5 * time.Minute})
	for range 3 {
		r.await(r.add(state.Spec{Accelerators: 8, Preemptible: true}, 0), time.Second, nil)
	}
	r.submit("urgent", 5, 8, 0)
	victims := 0
	r.planned = func(p Plan) { victims += len(p.Preemptions) }
	r.run(5*time.Minute, func() { clear(r.endings) })
	if victims != 1 {
		t.Errorf("%d jobs are preempted", victims)
	}
}

func TestSlowScriptsHideNoBadNode(t *testing.T) {
	r := scriptedRig(t, 3, state.Scripts{Prolog: time.Minute, Epilog: time.Minute})
	for _, user := range []string{"ada", "bob", "ada"} {
		id := r.add(state.Spec{User: user, Accelerators: 1, NodeList: "n0"}, 0)
		r.run(2*time.Minute, nil)
		status := wire.TaskStatus{Job: id, Attempt: 1, State: wire.TaskFailed, ExitCode: 1, Lasted: time.Second, Ago: 55 * time.Second}
		r.apply(state.Command{Ends: []state.End{{Node: 1, Status: status}}})
	}
	r.tick()
	if !r.state.Node(1).Drained {
		t.Error("the node is open")
	}
}

func TestAJobBacksOffFromItsSecondFailedProlog(t *testing.T) {
	r := scriptedRig(t, 3, state.Scripts{Prolog: time.Minute})
	id := r.submit("u", 0, 8, 0)
	for attempt := range uint32(2) {
		r.tick()
		r.apply(state.Command{Progress: &state.Progress{Node: r.nodeOf(id), Job: id, Attempt: attempt + 1, PrologFault: "no"}})
		r.reportAll(r.nodeOf(id), wire.TaskUnfit)
	}
	r.run(time.Second, nil)
	if why := r.why(id); !strings.Contains(why, "back-off: a prolog has failed for it 2 times") {
		t.Errorf("its reason is %q", why)
	}
	r.run(firstPrologBackoff+time.Second, nil)
	if job := r.state.Job(id); job.AttemptNumber != 3 {
		t.Errorf("the job is %+v", job)
	}
}

func TestBackfillGoesByHowLongPrologsTake(t *testing.T) {
	for prolog, fits := range map[time.Duration]bool{time.Millisecond: true, 25 * time.Second: false} {
		r := scriptedRig(t, 1, state.Scripts{Prolog: 5 * time.Minute})
		r.limits = true
		first := r.submit("u", 0, 4, 2*time.Minute)
		r.await(first, time.Second, nil)
		r.apply(state.Command{Claim: &state.Claim{Node: 1, Job: first, Attempt: 1, Nonce: 1}})
		r.run(prolog, nil)
		r.apply(state.Command{Progress: &state.Progress{Node: 1, Job: first, Attempt: 1, Held: prolog}})
		r.submit("u", 0, 8, 0)
		small := r.submit("u", 0, 2, 90*time.Second)
		r.run(10*time.Second, nil)
		if r.started(small) != fits {
			t.Errorf("after a prolog of %v, the small job has started: %v", prolog, !fits)
		}
	}
}

func TestAJobStartsSoonAfterEveryPrologHasFailedForAnHour(t *testing.T) {
	r := scriptedRig(t, 3, state.Scripts{Prolog: time.Minute})
	id := r.submit("u", 0, 8, 0)
	r.run(time.Hour, func() {
		if job := r.state.Job(id); job.State == state.Running {
			r.apply(state.Command{Progress: &state.Progress{Node: r.nodeOf(id), Job: id, Attempt: job.AttemptNumber, PrologFault: "no"}})
			r.reportAll(r.nodeOf(id), wire.TaskUnfit)
		}
	})
	r.run(time.Minute+time.Second, nil)
	if r.state.Job(id).State != state.Running {
		t.Errorf("its reason is %q", r.why(id))
	}
}

func TestAUserWhoseJobsFailEveryEpilogWaitsAndOthersDoNot(t *testing.T) {
	r := scriptedRig(t, 3, state.Scripts{Epilog: time.Minute})
	gang := r.submit("eve", 0, 24, 0)
	r.await(gang, time.Second, nil)
	hers, his := r.submit("eve", 5, 8, 0), r.submit("bob", 0, 8, 0)
	for node := site.NodeID(1); node <= 3; node++ {
		r.apply(state.Command{Progress: &state.Progress{Node: node, Job: gang, Attempt: 1, EpilogFault: "no"}})
		r.reportAll(node, wire.TaskDone)
	}
	r.run(time.Second, nil)
	if !r.started(his) || !strings.Contains(r.why(hers), "keep failing for its user's jobs") {
		t.Errorf("bob's job has started: %v, and eve's has the reason %q", r.started(his), r.why(hers))
	}
	r.await(hers, r.state.Node(3).Aside.For, nil)
}

func TestAUserKeepsTheSoundNodesBesideTwoThatFailTheirPrologs(t *testing.T) {
	r := scriptedRig(t, 5, state.Scripts{Prolog: time.Minute})
	for range 30 {
		r.submit("u", 0, 8, time.Second)
	}
	r.run(20*time.Second, func() {
		for _, job := range slices.Collect(r.state.Jobs(state.Running)) {
			if node := r.nodeOf(job.ID); node <= 2 {
				r.apply(state.Command{Progress: &state.Progress{Node: node, Job: job.ID, Attempt: job.AttemptNumber, PrologFault: "no"}})
				r.reportAll(node, wire.TaskUnfit)
			}
		}
	})
	if done := r.state.Count(state.Done); done != 30 {
		t.Errorf("%d jobs are done", done)
	}
}

func TestNoJobFailsWhileEveryEpilogDoesForTwoMinutes(t *testing.T) {
	r := scriptedRig(t, 6, state.Scripts{Epilog: time.Minute})
	for range 20 {
		r.submit("u", 0, 2, 0)
	}
	r.run(130*time.Second, func() {
		for _, job := range slices.Collect(r.state.Jobs(state.Running)) {
			r.apply(state.Command{Progress: &state.Progress{Node: r.nodeOf(job.ID), Job: job.ID, Attempt: job.AttemptNumber, EpilogFault: "no"}})
		}
		for node := site.NodeID(1); node <= 6; node++ {
			r.reportAll(node, wire.TaskLost)
		}
	})
	if failed := r.state.Count(state.Failed); failed > 0 {
		t.Errorf("%d jobs have failed", failed)
	}
}

// failPrologs fails that of every job which has been placed, but for one.
func (r *rig) failPrologs(sound site.JobID) {
	r.failPrologsIf(func(job *state.Job) bool { return job.ID != sound })
}

func (r *rig) failPrologsIf(fails func(*state.Job) bool) {
	for _, job := range slices.Collect(r.state.Jobs(state.Running)) {
		if !fails(job) {
			continue
		}
		for _, piece := range job.Placement {
			r.apply(state.Command{Progress: &state.Progress{Node: piece.Node, Job: job.ID, Attempt: job.AttemptNumber, PrologFault: "no"}})
			r.apply(state.Command{Ends: []state.End{{Node: piece.Node, Status: wire.TaskStatus{Job: job.ID, Attempt: job.AttemptNumber, State: wire.TaskUnfit}}}})
		}
	}
}

func TestUsersWhoseJobsFailEveryPrologLeaveNodesToOthers(t *testing.T) {
	r := scriptedRig(t, 6, state.Scripts{Prolog: time.Minute})
	for range 10 {
		for _, user := range []string{"eve", "mal", "syb"} {
			r.submit(user, 0, 8, 0)
		}
	}
	r.run(5*time.Second, func() { r.failPrologs(0) })
	if r.Aside() != 6 {
		t.Errorf("%d nodes count as set aside", r.Aside())
	}
	r.await(r.submit("bob", 0, 8, 0), time.Second, nil)
}

func TestJobsThatFailTheirPrologsDoNotHoldBackTheirUsersSoundOne(t *testing.T) {
	r := scriptedRig(t, 3, state.Scripts{Prolog: time.Minute})
	for range 100 {
		r.submit("u", 0, 8, 0)
	}
	sound := r.submit("u", 0, 8, 0)
	r.run(2*time.Hour, func() { r.failPrologs(sound) })
	if !r.started(sound) {
		t.Errorf("its reason is %q", r.why(sound))
	}
}

func TestASoundJobPassesThoseThatFailTheirPrologsWhateverItsSizeAndPriority(t *testing.T) {
	for name, c := range map[string]struct{ busy, failing, sound int }{
		"a wide one": {0, 8, 16}, "behind gangs": {0, 24, 24}, "on a busy site": {3, 8, 8}, "small ones": {1, 4, 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := scriptedRig(t, 3+c.busy, state.Scripts{Prolog: time.Minute})
			for range c.busy {
				r.await(r.submit("bob", 0, 8, 0), time.Second, nil)
			}
			for range 20 {
				r.submit("u", 5, c.failing, 0)
			}
			sound := r.submit("u", 0, c.sound, 0)
			t.Log(r.await(sound, 12*time.Hour, func() {
				r.failPrologsIf(func(job *state.Job) bool { return job.Priority == 5 })
			}))
		})
	}
}

func TestAJobThatBadNodesPrologsHaveFailedKeepsItsTurnForTheSoundNodes(t *testing.T) {
	r := scriptedRig(t, 5, state.Scripts{Prolog: time.Minute})
	bad := func() { r.failPrologsIf(func(job *state.Job) bool { return r.nodeOf(job.ID) <= 2 }) }
	for range 100 {
		r.submit("u", 0, 8, 30*time.Minute)
	}
	r.run(10*time.Second, bad)
	urgent := r.submit("u", 5, 8, 0)
	r.run(30*time.Minute, bad)
	if job := r.state.Job(urgent); job.State != state.Running || job.AttemptNumber < 3 {
		t.Errorf("it is %v after %d attempts", job.State, job.AttemptNumber)
	}
}

// failEpilog fails a job's task and its epilog, if it is running.
func (r *rig) failEpilog(id site.JobID) {
	if job := r.state.Job(id); job.State == state.Running {
		r.apply(state.Command{Progress: &state.Progress{Node: r.nodeOf(id), Job: id, Attempt: job.AttemptNumber, EpilogFault: "no"}})
		r.reportAll(r.nodeOf(id), wire.TaskLost)
	}
}

func TestNoJobFailsWhileEveryEpilogDoesForAnHour(t *testing.T) {
	r := scriptedRig(t, 8, state.Scripts{Epilog: time.Minute})
	id := r.submit("u", 0, 2, 0)
	r.run(time.Hour, func() { r.failEpilog(id) })
	r.run(longestEpilogBackoff, nil)
	if job := r.state.Job(id); job.State != state.Running {
		t.Errorf("it is %v after %d attempts", job.State, job.AttemptNumber)
	}
}

func TestAJobThatAlwaysFailsWithItsEpilogIsHeld(t *testing.T) {
	r := scriptedRig(t, 8, state.Scripts{Epilog: time.Minute})
	id := r.submit("u", 0, 2, 0)
	r.run(4*time.Hour, func() { r.failEpilog(id) })
	if why := r.why(id); !strings.Contains(why, "held: it and an epilog have both failed 21 times") {
		t.Fatalf("its reason is %q", why)
	}
	r.apply(state.Command{By: "u", Hold: &state.Hold{First: id, Last: id, Release: true}})
	r.tick()
	r.reportAll(r.nodeOf(id), wire.TaskLost)
	r.tick()
	if job := r.state.Job(id); job.State != state.Running || job.AttemptNumber != state.MaxEpilogLosses+2 {
		t.Errorf("after its release and a plain loss, it is %v in attempt %d", job.State, job.AttemptNumber)
	}
}
