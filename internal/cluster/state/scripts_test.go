package state

import (
	"reflect"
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
	const nodes = 6
	r := newRig(t, nodes)
	fail := func(id site.JobID, node site.NodeID) {
		r.start(id, node)
		r.ok(Command{Progress: &Progress{Node: node, Job: id, Attempt: r.Job(id).AttemptNumber, PrologFault: "no"}})
		r.end(id, node, wire.TaskUnfit, 0)
		r.want(id, Queued, "could not start")
		if r.Job(id).PrologFailures%MaxPrologFailures <= nodes {
			r.State = must(Decode(r.Encode()))
		}
	}
	id := r.add(Spec{Accelerators: 8})
	for attempt := 1; attempt <= MaxPrologFailures; attempt++ {
		node := site.NodeID(min(attempt, nodes))
		fail(id, node)
		if r.Node(node).Drained != (node <= 2) || r.Job(id).Withheld() != (attempt == MaxPrologFailures) {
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

func TestOneUserHasTheLastOpenNodeSetAsideOnlyOnce(t *testing.T) {
	r := newRig(t, 1)
	for _, aside := range []bool{true, false, false} {
		id := r.add(Spec{Accelerators: 8})
		r.start(id, 1)
		r.ok(Command{Progress: &Progress{Node: 1, Job: id, Attempt: 1, EpilogFault: "no"}})
		r.end(id, 1, wire.TaskDone, 0)
		if r.Node(1).Drained != aside {
			t.Fatalf("after job %d the node is %+v", id, r.Node(1))
		}
		r.now = r.now.Add(firstAside)
		r.ok(Command{Returns: []site.NodeID{1}})
	}
}

func TestABarDoublesUntilASecondUserHasTheNodeSetAside(t *testing.T) {
	r := newRig(t, 2)
	fail := func(user string, node site.NodeID) {
		id := r.ok(Command{Submit: &Submit{Spec: Spec{User: user, Accelerators: 8}}}).Job
		r.start(id, node)
		r.ok(Command{Progress: &Progress{Node: node, Job: id, Attempt: 1, EpilogFault: "no"}})
		r.end(id, node, wire.TaskDone, 0)
		r.State = must(Decode(r.Encode()))
	}
	fail("eve", 1)
	for _, span := range []time.Duration{firstAside, 2 * firstAside, 4 * firstAside} {
		r.now = r.now.Add(span)
		r.ok(Command{Returns: []site.NodeID{2}})
		fail("eve", 2)
		if node := r.Node(2); node.Drained || node.Aside.Bar.User != "eve" || node.DueBack(r.now.Add(span/2)) || !node.DueBack(r.now.Add(span)) {
			t.Fatalf("the node is %+v, and not barred for %v", node, span)
		}
	}
	fail("bob", 2)
	if node := r.Node(2); !node.Drained || !reflect.ValueOf(node.Aside.Bar).IsZero() {
		t.Errorf("the node is %+v", node)
	}
}

func TestANodeThatIsSetAsideForOneUserLeavesEvents(t *testing.T) {
	r := newRig(t, 2)
	failure := func(node site.NodeID) Command {
		id := r.ok(Command{Submit: &Submit{Spec: Spec{User: "eve", Accelerators: 8}}}).Job
		r.start(id, node)
		return Command{Progress: &Progress{Node: node, Job: id, Attempt: 1, EpilogFault: "no"}}
	}
	first, second := failure(1), failure(2)
	r.ok(first)
	r.leaves(second, "splay set node n2 aside (for user eve alone: no)")
	r.leaves(Command{Drain: &Drain{Node: 2, Undo: true}}, "splay resumed node n2")
}
