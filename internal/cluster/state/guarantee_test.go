package state

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/guarantee"
)

func guaranteeOf(project string, accelerators int) Command {
	return Command{SetProject: &SetProject{Name: project, Everyone: new(true), Guarantee: &SetGuarantee{Accelerators: &accelerators}}}
}

// queueIn submits a job of one node.
func (r *rig) queueIn(project string, priority int32, preemptible bool) site.JobID {
	return r.ok(Command{Submit: &Submit{Spec: Spec{User: "ada", Project: project, Accelerators: 8, Priority: priority, Preemptible: preemptible}}}).Job
}

func (r *rig) preempts(urgent, victim site.JobID) bool {
	r.ok(Command{Preemptions: []Preemption{{Job: victim, Attempt: r.Job(victim).AttemptNumber, For: urgent}}})
	return r.Job(victim).Preempted
}

func TestTheApplierKeepsEachGuaranteeWhateverIsProposed(t *testing.T) {
	r := newRig(t, 4)
	r.ok(guaranteeOf("llm", 8))
	r.ok(guaranteeOf("vision", 16))
	for node, project := range []string{"llm", "llm", ""} {
		r.start(r.queueIn(project, 0, project != ""), site.NodeID(node+1))
	}
	urgent, owner := r.queueIn("", 9, false), r.queueIn("vision", -9, false)
	if r.start(urgent, 4); r.Job(urgent).State != Queued {
		t.Error("a job that cannot be preempted has started on what is guaranteed to others")
	}
	if !r.preempts(owner, 2) {
		t.Error("a project could not reclaim from a borrower of a higher priority")
	}
	if r.preempts(owner, 1) || r.preempts(urgent, 1) {
		t.Error("a job within its guarantee was preempted for another project's")
	}
}

func TestARestoreKeepsTheGuaranteesAndThePrivacy(t *testing.T) {
	r := newRig(t, 2)
	r.ok(Command{SetPrivacy: &SetPrivacy{On: true}})
	r.ok(guaranteeOf("llm", 8))
	r.start(r.queueIn("", 0, true), 1)
	r.start(r.queueIn("", 0, true), 2)
	owner, before := r.queueIn("llm", 0, false), r.Account("llm")
	r.State = must(Decode(r.Encode()))
	r.SkipAhead(r.now, 1)
	if r.Account("llm") != before || r.Account("").Borrowed() != 16 || !r.Private() {
		t.Errorf("it has %+v and %+v", r.Account("llm"), r.Account(""))
	}
	if r.preempts(owner, 2) {
		t.Error("a job was preempted while the queue was held")
	}
}

func TestAdoptedJobsAndTheirNodesCountTowardNoGuarantee(t *testing.T) {
	r := newRig(t, 2)
	r.ok(r.inMode(2, site.Adopt))
	r.refuses(guaranteeOf("llm", 9), Conflict, "8 at most")
	r.ok(guaranteeOf("llm", 8))
	work := found("a", 0xff, 1)
	work.Project = "llm"
	r.declare(2, false, work)
	if use := r.Ledger().UseOf("llm"); r.Job(1).Project != "llm" || use != (guarantee.Use{}) {
		t.Errorf("the project has %+v", use)
	}
	own := r.queueIn("llm", 0, false)
	if r.start(own, 1); r.Job(own).State != Running {
		t.Error("its own job has not started")
	}
}
