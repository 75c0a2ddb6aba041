package state

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func TestASecondFailedCheckBeginsANodesTimeAsideAgain(t *testing.T) {
	r := newRig(t, 1)
	r.ok(Command{Asides: []SetAside{{Node: 1, Reason: "first"}}})
	r.now = r.now.Add(firstAside - 3*time.Second)
	r.ok(Command{Asides: []SetAside{{Node: 1, Reason: "second"}}})
	if node := r.Node(1); node.Aside.Until != r.now.Add(firstAside) || node.Reason != "second" {
		t.Errorf("the node is %+v", node)
	}
}

func TestAJobThatFailsEveryPrologIsHeldAndLeavesMostNodesOpen(t *testing.T) {
	r := newRig(t, MaxPrologFailures)
	fail := func(id site.JobID, node site.NodeID) {
		r.start(id, node)
		r.ok(Command{Progress: &Progress{Node: node, Job: id, Attempt: r.Job(id).AttemptNumber, PrologFault: "no"}})
		r.end(id, node, wire.TaskUnfit, 0)
		r.want(id, Queued, "could not start")
		r.State = must(Decode(r.Encode()))
	}
	id := r.add(Spec{Accelerators: 8})
	for node := site.NodeID(1); node <= MaxPrologFailures; node++ {
		fail(id, node)
		if r.Node(node).Drained != (node <= 2) || r.Job(id).Withheld() != (node == MaxPrologFailures) {
			t.Fatalf("the node is %+v, and the job %+v", r.Node(node), r.Job(id))
		}
	}
	r.ok(Command{By: "ada", Hold: &Hold{First: id, Last: id, Release: true}})
	fail(id, 3)
	if r.Job(id).Withheld() {
		t.Error("it is held again at once")
	}
	fail(r.ok(Command{Submit: &Submit{Spec: Spec{User: "bob", Accelerators: 8}}}).Job, 3)
	if !r.Node(3).Drained {
		t.Error("a node that fails a second user stays open")
	}
}
