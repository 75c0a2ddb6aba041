package admit

import (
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
