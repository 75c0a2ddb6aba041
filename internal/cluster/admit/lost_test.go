package admit

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

// reportAll has a node report each of its tasks so, with a running time of a second.
func (r *rig) reportAll(id site.NodeID, how wire.TaskState) {
	for _, task := range r.state.Node(id).Assignment.Tasks {
		r.apply(state.Command{Ends: []state.End{{Node: id, Status: wire.TaskStatus{Job: task.Job, Attempt: task.Attempt, State: how, Ran: time.Second}}}})
	}
}

func (r *rig) nodeOf(id site.JobID) site.NodeID { return r.state.Job(id).Placement[0].Node }

func TestALostJobPrefersAnotherNode(t *testing.T) {
	for _, how := range []wire.TaskState{wire.TaskLost, wire.TaskUnstarted} {
		r := newRig(t, 2, 8, 1)
		id := r.submit("u", 0, 8, 0)
		r.run(5*time.Second, nil)
		bad := r.nodeOf(id)
		r.reportAll(bad, how)
		if r.tick(); r.state.Job(id).State != state.Running || r.nodeOf(id) == bad {
			t.Errorf("after report %d from node %d the job is %+v", how, bad, r.state.Job(id))
		}
	}
}

func TestAJobThatIsLostTwiceKeepsItsNodeFromALaterJob(t *testing.T) {
	r := newRig(t, 2, 8, 1)
	id := r.submit("u", 10, 8, 0)
	r.submit("u", 10, 8, 0)
	r.tick()
	later := r.submit("v", 0, 8, 0)
	for range 2 {
		r.run(time.Second, nil)
		r.reportAll(r.nodeOf(id), wire.TaskLost)
		if r.tick(); r.state.Job(id).State != state.Running || r.state.Job(later).State != state.Queued {
			t.Fatalf("it is %v, and the later job %v", r.state.Job(id).State, r.state.Job(later).State)
		}
	}
}

func TestOneRestartAndOneUsersFailuresSetNoNodeAside(t *testing.T) {
	r := newRig(t, 3, 8, 1)
	id := r.submit("u", 0, 8, 0)
	r.submit("u", 0, 8, 0)
	r.run(time.Second, nil)
	restarted := r.nodeOf(id)
	r.reportAll(restarted, wire.TaskLost)
	for range suspectAfter - 1 {
		r.run(time.Second, nil)
		broken := r.submit("v", 0, 8, 0)
		if r.run(time.Second, nil); r.nodeOf(broken) != restarted {
			t.Fatalf("the job went to node %d", r.nodeOf(broken))
		}
		r.reportAll(restarted, wire.TaskFailed)
	}
	if r.run(time.Second, nil); r.Aside() > 0 {
		t.Error("the node is set aside")
	}
}

func TestAJobOutlastsANodeThatKeepsLosingItOnAFullSite(t *testing.T) {
	r := newRig(t, 2, 8, 1)
	id := r.submit("u", 0, 8, 0)
	r.submit("u", 0, 8, 0)
	r.tick()
	bad := r.nodeOf(id)
	r.run(10*time.Minute, func() { r.reportAll(bad, wire.TaskLost) })
	if job := r.state.Job(id); job.State == state.Failed || job.Losses <= state.MaxLosses {
		t.Errorf("after %d losses it is %v: %s", job.Losses, job.State, job.Reason)
	}
}

func TestALostJobRunsOnItsOnlyNode(t *testing.T) {
	r := newRig(t, 1, 8, 1)
	id := r.submit("u", 0, 8, 0)
	for range state.MaxLosses {
		r.tick()
		r.reportAll(1, wire.TaskLost)
	}
	if r.tick(); r.state.Job(id).State != state.Running || r.Aside() > 0 {
		t.Errorf("it is %+v", r.state.Job(id))
	}
}

func TestANodeThatRestartsUnderEveryJobIsSetAside(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	aside := false
	for range 10 {
		for r.state.User("u").Queued < 5 {
			r.submit("u", 0, 8, 0)
		}
		// A node takes longer to boot than a quick failure does.
		r.run(2*state.QuickFailure, func() { aside = aside || r.state.Node(4).Drained })
		for id := range site.NodeID(3) {
			r.reportAll(id+1, wire.TaskDone)
		}
		r.reportAll(4, wire.TaskLost)
	}
	if !aside || r.state.Count(state.Failed) > 0 {
		t.Errorf("set aside: %v, and %d jobs have failed", aside, r.state.Count(state.Failed))
	}
}

func TestARestartOfEveryNodeSetsNoneAsideAndDelaysNoJob(t *testing.T) {
	r := newRig(t, 6, 8, 1)
	for i := range 48 {
		r.submit([]string{"u", "v"}[i%2], 0, 1, 0)
	}
	r.run(time.Second, nil)
	for id := range site.NodeID(6) {
		r.reportAll(id+1, wire.TaskLost)
	}
	if r.run(time.Second, nil); r.Aside() > 0 || r.state.Count(state.Running) != 48 {
		t.Errorf("%d nodes are set aside, and %d jobs run", r.Aside(), r.state.Count(state.Running))
	}
}
