package state

import (
	"testing"

	"splay/internal/power/wire"
)

func TestAUserCannotReleaseAJobThatAnOperatorSubmittedHeld(t *testing.T) {
	r := newRig(t, 1)
	held := &Submit{Spec: Spec{User: "ada", Accelerators: 1, Hold: true}}
	theirs, own := r.ok(Command{By: "root", Submit: held}).Job, r.ok(Command{By: "ada", Submit: held}).Job
	r.refuses(Command{By: "ada", Hold: &Hold{First: theirs, Last: theirs, Release: true}}, Forbidden, "an operator has held")
	r.ok(Command{By: "ada", Hold: &Hold{First: own, Last: own, Release: true}})
}

func TestAnArrayIsAwaitedThoughItsFirstJobIsForgotten(t *testing.T) {
	for _, after := range []Dependency{{First: 1, On: AllEnded}, {First: 1, Last: 3, On: AllEnded}} {
		r := newRig(t, 1)
		r.ok(Command{Submit: &Submit{Spec: Spec{User: "ada", Accelerators: 8}, Array: []uint32{0, 1, 2}}})
		r.start(3, 1)
		r.ok(Command{Cancels: []Cancel{{Job: 1}, {Job: 2}}})
		forgotten, _ := r.jobs.Delete(1) // as it is once many later jobs have ended
		r.indexJob(forgotten, -1)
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
