package state

import (
	"reflect"
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// restored returns a rig on a restore of the state, which has been stored once.
func (r *rig) restored(now site.Time, luck uint64) *rig {
	s := must(Decode(r.Encode()))
	s.SkipAhead(now, luck)
	return &rig{TB: r.TB, State: must(Decode(s.Encode())), now: r.now}
}

// release ends both holds, and reserves nothing for the nodes that have not reported.
func (r *rig) release() {
	r.ok(Command{ConfirmCap: &ConfirmCap{Watts: r.Book().Cap, Force: true}})
	r.ok(Command{ReleaseQueue: &ReleaseQueue{}})
}

func (r *rig) checksIn(nodes ...site.NodeID) {
	for _, id := range nodes {
		r.ok(Command{Enrol: new(r.Node(id).NodeSpec), Settles: true})
	}
}

// startsOn proposes a job's next attempt, and reports whether it began.
func (r *rig) startsOn(id site.JobID, node site.NodeID) bool {
	r.ok(Command{Starts: []Start{{Job: id, Attempt: r.Job(id).NextAttempt(), Placement: []Piece{{Node: node, Slots: 0xff}}}}})
	return r.Job(id).State == Running
}

func TestTwoRestoresOfOneBackupShareNoName(t *testing.T) {
	r := newRig(t, 1)
	job := r.ok(submission(8)).Job
	r = r.restored(r.now, 1) // the backup is itself of a cluster that has just been restored
	const minute = 60e9
	for name, now := range map[string][2]site.Time{"a minute apart": {r.now + minute, r.now + 2*minute}, "by clocks that are years behind": {1, 1}} {
		first, second := r.restored(now[0], 1234), r.restored(now[1], 56789)
		if first.ok(submission(1)).Job == second.ok(submission(1)).Job || first.Era() == second.Era() || first.Job(job).NextAttempt() == second.Job(job).NextAttempt() {
			t.Errorf("two restores %s share a job's id, their era or an attempt", name)
		}
	}

	// A node takes no assignment that is older than one of its running tasks.
	first, second := r.restored(r.now+minute, 56789), r.restored(r.now+2*minute, 1234)
	first.release()
	first.checksIn(1)
	if !first.startsOn(job, 1) || second.Node(1).Assignment.Version < first.Node(1).Assignment.Tasks[0].Since {
		t.Errorf("the later restore's assignment is %+v, and the earlier's %+v", second.Node(1).Assignment, first.Node(1).Assignment)
	}
}

func TestNoJobOfABackupStartsUntilEveryNodeHasCheckedIn(t *testing.T) {
	r := newRig(t, 3)
	old := r.ok(submission(8)).Job
	r = r.restored(r.now, 1)
	r.release()
	late := r.ok(submission(8)).Job
	if r.ok(Command{Enrol: new(r.Node(1).NodeSpec)}); r.startsOn(late, 1) {
		t.Fatal("a node that may still run a forgotten task was given a job")
	}
	if r.checksIn(1, 2); !r.startsOn(late, 1) || r.startsOn(old, 2) {
		t.Fatalf("with one node left to check in, the new job is %v and the old one %v", r.Job(late).State, r.Job(old).State)
	}
	if r.ok(Command{RemoveNode: &RemoveNode{Node: 3}}); !r.startsOn(old, 2) || r.Job(old).AttemptNumber != 2001 {
		t.Errorf("with every node settled or removed, the old job is %v at attempt %d", r.Job(old).State, r.Job(old).AttemptNumber)
	}
}

func TestTheNodesOfAnAttemptAreKnownAcrossARestore(t *testing.T) {
	r := newRig(t, 3)
	job := r.ok(submission(8)).Job
	want := map[uint32][]site.NodeID{}
	run := func(node site.NodeID) {
		r.startsOn(job, node)
		want[r.Job(job).AttemptNumber] = []site.NodeID{node}
		r.end(job, node, wire.TaskLost, 0)
	}
	restore := func() {
		r = r.restored(r.now, 0)
		r.release()
		r.checksIn(1, 2, 3)
	}
	check := func() {
		t.Helper()
		for attempt := uint32(1); attempt < 5000; attempt++ {
			if got := r.Job(job).NodesOf(attempt); !reflect.DeepEqual(got, want[attempt]) {
				t.Errorf("attempt %d ran on %v, want %v", attempt, got, want[attempt])
			}
		}
	}
	run(1)
	restore()
	check()
	run(2)
	run(3)
	check()
	restore()
	delete(want, 1)
	run(1)
	check()
}

func TestANodeThatChangedItsModeAfterABackup(t *testing.T) {
	r := newRig(t, 2)
	job := r.ok(submission(8)).Job
	r.start(job, 1)
	r.ok(Command{SetCap: &SetCap{Watts: r.Book().Floors() + 1}})
	r = r.restored(r.now, 1)

	adopting := r.inMode(1, site.Adopt)
	r.refuses(adopting, Conflict, "still has jobs")
	adopting.Settles = true
	if r.ok(adopting); r.Node(1).Mode != site.Adopt || r.Job(job).State != Queued {
		t.Errorf("the node is in mode %v, and its former job is %v", r.Node(1).Mode, r.Job(job).State)
	}

	shadowed := r.inMode(2, site.Shadow)
	shadowed.Settles = true
	if result, _ := r.Apply(&shadowed); result.Refusal == nil {
		t.Fatal("the node's peak fits the cap")
	}
	r.refuses(Command{ConfirmCap: &ConfirmCap{Watts: r.Book().Cap}}, Conflict, "no room for its peak")
	r.ok(Command{SetCap: &SetCap{Watts: 100_000}})
	r.ok(shadowed)
	r.release()
}

func TestANodeThatWasRevokedBeforeABackupHoldsJobsUntilItCallsOrIsRemoved(t *testing.T) {
	r := newRig(t, 2)
	job := r.ok(submission(8)).Job
	r.ok(Command{RevokeNode: &RevokeNode{Node: 2}})
	r = r.restored(r.now, 1)
	r.release()
	if r.checksIn(1); r.startsOn(job, 1) {
		t.Fatal("the job has started, though the name may have passed to a machine that runs it")
	}
	revoked := r.Node(2)
	for _, word := range []Command{
		{Enrol: new(revoked.NodeSpec), Former: Former{Node: 2, Era: revoked.Era}, Settles: true},
		{RemoveNode: &RemoveNode{Node: 2}},
	} {
		trial := &rig{TB: t, State: r.Clone(), now: r.now}
		if trial.ok(word); !trial.startsOn(job, 1) {
			t.Error("the job waits for a node that can never check in")
		}
	}
}

func TestANodeThatWasRevokedBeforeItCheckedInHoldsJobsThroughAnotherRestore(t *testing.T) {
	r := newRig(t, 2)
	job := r.ok(submission(8)).Job
	r = r.restored(r.now, 1)
	r.ok(Command{RevokeNode: &RevokeNode{Node: 2}})
	r = r.restored(r.now, 2)
	r.release()
	if r.checksIn(1); r.startsOn(job, 1) {
		t.Error("the job starts, though the revoked node may be running it")
	}
}

func TestAJobThatARestoreLostIsNotSaidToHaveEnded(t *testing.T) {
	r := newRig(t, 1)
	kept := r.ok(submission(1)).Job
	r = r.restored(r.now, 1)
	later := r.ok(submission(1)).Job
	r = r.restored(r.now, 2)
	for id, lost := range map[site.JobID]bool{kept: false, kept + 1: true, later - 1: true, later: false, later + 1: true, r.ok(submission(1)).Job: false} {
		if r.State = must(Decode(r.Encode())); r.PassedOver(id) != lost {
			t.Errorf("job %d is passed over: %v", id, !lost)
		}
	}
	r.refuses(Command{Cancel: &Cancel{Job: kept + 1}}, NotFound, "restored")
}

func TestANodeThatIsRevokedBeforeItChecksInHoldsNoJob(t *testing.T) {
	r := newRig(t, 2)
	job := r.ok(submission(8)).Job
	r = r.restored(r.now, 1)
	r.ok(Command{RevokeNode: &RevokeNode{Node: 2}})
	r.release()
	r.checksIn(1)
	r.Apply(&Command{Enrol: new(r.Node(2).NodeSpec), Settles: true}) // it has no task, and says so
	if !r.startsOn(job, 1) {
		t.Error("the job waits for the node's removal")
	}
}
