package state

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func TestAUserCannotReleaseAJobThatAnOperatorSubmittedHeld(t *testing.T) {
	r := newRig(t, 1)
	held := &Submit{Spec: Spec{User: "ada", Accelerators: 1, Hold: true}}
	theirs, own := r.ok(Command{By: "root", Submit: held}).Job, r.ok(Command{By: "ada", Submit: held}).Job
	r.refuses(Command{By: "ada", Hold: &Hold{First: theirs, Last: theirs, Release: true}}, Forbidden, "an operator has held")
	r.ok(Command{By: "ada", Hold: &Hold{First: own, Last: own, Release: true}})
}

// forgetJob does to a finished job what the ends of many later ones would.
func (r *rig) forgetJob(id site.JobID) {
	job, _ := r.jobs.Delete(id)
	r.indexJob(job, -1)
}

func TestAForgottenJobAfterAnArrayIsNoPartOfIt(t *testing.T) {
	r := newRig(t, 1)
	r.ok(Command{Submit: &Submit{Spec: Spec{User: "ada", Accelerators: 8}, Array: []uint32{0, 1}}})
	r.ok(Command{Cancel: &Cancel{Job: r.add(Spec{Accelerators: 1})}})
	r.forgetJob(3)
	r.add(Spec{Accelerators: 1, After: []Dependency{{First: 1, On: AllDone}}})
	rescue := r.add(Spec{Accelerators: 1, After: []Dependency{{First: 1, Last: 2, On: AnyUndone}}})
	r.start(1, 1)
	r.end(1, 1, wire.TaskDone, 0)
	r.start(2, 1)
	r.end(2, 1, wire.TaskFailed, 1)
	if job := r.Job(rescue); job.State != Queued || job.Withheld() {
		t.Errorf("the job is %+v", job)
	}
}

func TestAnArrayIsAwaitedThoughItsFirstJobIsForgotten(t *testing.T) {
	for _, after := range []Dependency{{First: 1, On: AllEnded}, {First: 1, Last: 3, On: AllEnded}} {
		r := newRig(t, 1)
		r.ok(Command{Submit: &Submit{Spec: Spec{User: "ada", Accelerators: 8}, Array: []uint32{0, 1, 2}}})
		r.start(3, 1)
		r.ok(Command{Cancels: []Cancel{{Job: 1}, {Job: 2}}})
		r.forgetJob(1)
		id := r.add(Spec{Accelerators: 1, After: []Dependency{after}})
		if !r.Job(id).Withheld() {
			t.Errorf("%+v waits for nothing", after)
		}
		r.end(3, 1, wire.TaskDone, 0)
		if r.Job(id).Withheld() {
			t.Errorf("%+v still waits", after)
		}
	}
}
