package state

import (
	"testing"

	"splay/internal/base/site"
)

// forgetting returns a restored rig with a queued job, and the command that lists a node which is newer than its backup.
func forgetting(t *testing.T) (*rig, site.JobID, Command) {
	r := newRig(t, 1)
	job := r.ok(submission(8)).Job
	r = r.restored(r.now, 1)
	r.checksIn(1)
	return r, job, Command{Enrol: &NodeSpec{Name: "later", Hardware: r.Node(1).Hardware}, Former: Former{Node: 2}}
}

func TestAForgottenNodeHasItsFloorReservedAndHoldsTheBackupsJobs(t *testing.T) {
	r, job, list := forgetting(t)
	floor := r.Book().Floors()
	r.ok(Command{SetCap: &SetCap{Watts: 100_000}})
	r.release()
	id := r.ok(list).Node
	r.State = must(Decode(r.Encode()))
	if again := r.ok(list); again.Node != id || r.Book().Floors() != 2*floor || !r.Forgot(2, 0) {
		t.Errorf("a repeat gave %+v, and the floors are %v", again, r.Book().Floors())
	}
	if r.startsOn(job, 1) {
		t.Fatal("the job starts, though the forgotten node may be running it")
	}
	list.Settles = true
	if r.ok(list); r.startsOn(job, id) || !r.startsOn(job, 1) {
		t.Error("once the forgotten node runs nothing, the job should start, and on the other node")
	}

	spec := *list.Enrol
	spec.Proof = "new"
	if r.ok(Command{Enrol: &spec}).Node != id || r.Book().Floors() != 2*floor || !r.Node(id).Open() {
		t.Errorf("after it enrolled again the node is %+v, and the floors are %v", r.Node(id), r.Book().Floors())
	}
	r.ok(Command{RemoveNode: &RemoveNode{Node: id}})
	r.refuses(list, NotFound, "no forgotten")
}

func TestAForgottenNodeNeedsRoomAndAFreeName(t *testing.T) {
	r, _, list := forgetting(t)
	r.refuses(Command{Enrol: new(r.Node(1).NodeSpec), Former: list.Former}, Conflict, "another node")
	r.ok(Command{SetCap: &SetCap{Watts: r.Book().Floors() + 1}})
	r.refuses(list, NeverFits, "floors")
}

func TestAForgottenNodeWithFailedAcceleratorsHasItsPeakReserved(t *testing.T) {
	r, _, list := forgetting(t)
	list.Enrol.OutOfService = 0b1111
	floor, peak := r.Book().Floors(), list.Enrol.Hardware.NodePeak()
	r.ok(Command{SetCap: &SetCap{Watts: floor + peak - 1}})
	r.refuses(list, NeverFits, "out of service")
	r.ok(Command{SetCap: &SetCap{Watts: floor + peak}})
	r.ok(list)
	if r.State = must(Decode(r.Encode())); r.Book().Floors() != floor+peak || r.FailedWatts() != 0 {
		t.Errorf("%v are reserved, and %v more are kept for the accelerators", r.Book().Floors(), r.FailedWatts())
	}
	if r.ok(Command{Enrol: list.Enrol}); r.Book().Floors() != 2*floor || r.FailedWatts() == 0 {
		t.Errorf("once it has enrolled again %v are reserved, and %v more are kept", r.Book().Floors(), r.FailedWatts())
	}
}
