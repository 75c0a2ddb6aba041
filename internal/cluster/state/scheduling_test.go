package state

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func (r *rig) add(spec Spec) site.JobID {
	r.Helper()
	spec.User, spec.Shape = "ada", max(spec.Shape, Even)
	return r.ok(Command{Submit: &Submit{Spec: spec}}).Job
}

func TestOnlyAJobThatAllowsItIsPreemptedAndOnlyForAHigherPriority(t *testing.T) {
	r := newRig(t, 4)
	firm, yielding := r.add(Spec{Accelerators: 8}), r.add(Spec{Accelerators: 16, Preemptible: true})
	peer, urgent := r.add(Spec{Accelerators: 8}), r.add(Spec{Accelerators: 8, Priority: 1})
	r.start(firm, 1)
	r.start(yielding, 2, 3)
	r.ok(Command{Preemptions: []Preemption{{Job: firm, Attempt: 1, For: urgent}, {Job: yielding, Attempt: 1, For: peer}, {Job: yielding, Attempt: 2, For: urgent}}})
	r.want(firm, Running, "")
	r.want(yielding, Running, "")
	r.ok(Command{Preemptions: []Preemption{{Job: yielding, Attempt: 1, For: urgent}}})
	r.end(yielding, 2, wire.TaskFailed, 143)
	r.want(yielding, Stopping, "preempted for job 4")
	r.end(yielding, 3, wire.TaskStopped, 0)
	if r.want(yielding, Queued, "preempted"); r.Job(yielding).Failures+r.Job(yielding).Losses != 0 {
		t.Errorf("being preempted has cost it an attempt: %+v", r.Job(yielding))
	}
}

func TestAJobThatFinishesBeforeItIsStoppedIsNotRunAgain(t *testing.T) {
	for _, order := range []Command{
		{Preemptions: []Preemption{{Job: 1, Attempt: 1, For: 2}}},
		{Abandons: []Abandon{{Job: 1, Attempt: 1, Node: 2}}},
	} {
		r := newRig(t, 2)
		r.start(r.add(Spec{Accelerators: 16, Preemptible: true}), 1, 2)
		r.add(Spec{Accelerators: 8, Priority: 1})
		r.ok(order)
		r.end(1, 1, wire.TaskDone, 0)
		r.want(1, Stopping, "")
		r.end(1, 2, wire.TaskDone, 0)
		r.want(1, Done, "")
	}
}

func TestAFailureStandsThoughTheAttemptIsAbandonedAfterIt(t *testing.T) {
	r := newRig(t, 2)
	r.start(r.add(Spec{Accelerators: 16}), 1, 2)
	r.end(1, 1, wire.TaskFailed, 7)
	r.ok(Command{Abandons: []Abandon{{Job: 1, Attempt: 1, Node: 2}}})
	r.end(1, 2, wire.TaskDone, 0)
	r.want(1, Failed, "code 7")
}

func TestTheApplierChecksShapesAndQuotasAgain(t *testing.T) {
	r := newRig(t, 4)
	id := r.add(Spec{Accelerators: 12})
	start := func(slots ...site.Slots) {
		c := Start{Job: id, Attempt: 1}
		for i, s := range slots {
			c.Placement = append(c.Placement, Piece{Node: site.NodeID(i + 1), Slots: s})
		}
		r.ok(Command{Starts: []Start{c}})
	}
	start(0xff, 0x0f)
	r.want(id, Queued, "")
	r.ok(Command{SetQuota: &SetQuota{Quota: Quota{Accelerators: new(11)}}})
	start(0x3f, 0x3f)
	r.want(id, Queued, "")
	r.refuses(submission(12), NeverFits, `user "ada" may hold 11`)
	r.ok(Command{SetQuota: &SetQuota{User: "ada", Quota: Quota{Accelerators: new(NoQuota)}}})
	r.State = must(Decode(r.Encode()))
	start(0x3f, 0x3f)
	r.want(id, Running, "")
	r.refuses(Command{Submit: &Submit{Spec: Spec{User: "ada", Accelerators: 16, Shape: Even, Nodes: 1}}}, NeverFits, "4 with 8 × 2000W")
}

func TestAnArrayIsQueuedWholeAndOnce(t *testing.T) {
	r := newRig(t, 1)
	array := func(indexes ...uint32) Command {
		return Command{Submit: &Submit{Spec: Spec{User: "ada", Accelerators: 1}, Key: "k", Array: indexes}}
	}
	r.refuses(array(1, 1), Invalid, "must rise")
	r.refuses(array(make([]uint32, MaxArray+1)...), Invalid, "limit is 5000")
	if first, again := r.ok(array(2, 5, 9)), r.ok(array(2, 5, 9)); first.Job != 1 || again.Job != 1 || !again.Duplicate || r.Count(Queued) != 3 {
		t.Errorf("%+v, and then %+v, with %d queued", first, again, r.Count(Queued))
	}
	r.refuses(array(2, 5), Conflict, "different job")
	if last := r.Job(3); last.Array != 1 || last.Index != 9 {
		t.Errorf("%+v", last)
	}
	for _, newest := range []bool{false, true} {
		got := r.List(Query{From: 2, To: 2, Newest: newest, Limit: 9})
		if !slices.Equal(got, []*Job{r.Job(2)}) {
			t.Errorf("the range 2-2 holds %v", got)
		}
	}
}

func TestAKeyFromBeforeShapesStillNamesItsJob(t *testing.T) {
	r := newRig(t, 1)
	spec := Spec{User: "ada", Accelerators: 1, Priority: 3}
	r.ok(Command{Submit: &Submit{Spec: spec, Key: "k"}})
	spec.Shape, spec.PowerPriority = Even, new(int32)
	if again := r.ok(Command{Submit: &Submit{Spec: spec, Key: "k"}}); !again.Duplicate {
		t.Errorf("%+v", again)
	}
}

func TestANodeThatCannotStartTasksIsTriedAgainUnlessAnOperatorHasDrainedIt(t *testing.T) {
	r := newRig(t, 1)
	id := r.add(Spec{Accelerators: 8})
	for round := range 2 * MaxLosses {
		r.start(id, 1)
		r.end(id, 1, wire.TaskUnfit, 0)
		if r.ok(Command{Returns: []site.NodeID{1}}); !r.Node(1).Drained || r.Node(1).Aside.For != min(firstAside<<round, longestAside) {
			t.Fatalf("in round %d the node is %+v", round, r.Node(1))
		}
		r.now = r.Node(1).Aside.Until
		r.ok(Command{Returns: []site.NodeID{1}})
	}
	r.start(id, 1)
	r.end(id, 1, wire.TaskUnfit, 0)
	r.want(id, Queued, "could not start")
	r.ok(Command{Drain: &Drain{Node: 1, Reason: "mine"}})
	r.now = r.now.Add(time.Hour)
	if r.ok(Command{Returns: []site.NodeID{1}}); !r.Node(1).Drained {
		t.Error("an operator's drain was undone")
	}
}
