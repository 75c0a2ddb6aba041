package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
	"splay/test/digests"
)

var hardware = site.Hardware{Accelerators: 8, Peak: 2000, Floor: 600, Idle: 300}

// rig is a State with nodes of 8 on two feeders, under 1,500 W an accelerator.
type rig struct {
	testing.TB
	*State
	now site.Time
	log [][]byte
}

func newRig(t testing.TB, nodes int) *rig {
	r := &rig{TB: t, State: New(DefaultLeast), now: 1e18}
	digests.NoteAtEnd(t, "state", func() any { return r.State })
	r.ok(Command{SetCap: &SetCap{Watts: site.Watts(nodes) * 12_000}})
	for i := range nodes {
		r.ok(Command{Enrol: &NodeSpec{Name: fmt.Sprint("n", i+1), Feeder: site.FeederID(i % 2), Hardware: hardware}})
	}
	return r
}

// format2Rig is a rig of two nodes, whose attempts are placed before format 3.
func format2Rig(t testing.TB) *rig {
	r := newRig(t, 2)
	r.SetVersion(V2)
	return r
}

// try applies a command as it would come out of the log.
func (r *rig) try(c Command) Result {
	r.now = r.now.Add(time.Second)
	c.At = r.now
	r.log = append(r.log, c.Encode())
	result, _ := r.Apply(must(DecodeCommand(c.Encode())))
	digests.Note("results", &c, result.Refusal, result.Job, result.Node, result.Duplicate)
	return result
}

func (r *rig) ok(c Command) Result {
	r.Helper()
	result := r.try(c)
	if result.Refusal != nil {
		r.Fatalf("refused: %v", result.Refusal)
	}
	return result
}

func (r *rig) refuses(c Command, code Code, words string) {
	r.Helper()
	if got := r.try(c).Refusal; got == nil || got.Code != code || !strings.Contains(got.Reason, words) {
		r.Errorf("got %#v, want code %d and %q", got, code, words)
	}
}

func submission(size int) Command {
	return Command{Submit: &Submit{Spec: Spec{User: "ada", Accelerators: size}}}
}

// start proposes a job's next attempt on whole nodes.
func (r *rig) start(id site.JobID, nodes ...site.NodeID) {
	start := Start{Job: id, Attempt: r.Job(id).AttemptNumber + 1}
	for _, node := range nodes {
		start.Placement = append(start.Placement, Piece{Node: node, Slots: 0xff})
	}
	r.ok(Command{Starts: []Start{start}, Phased: r.Version() >= V3})
}

func (r *rig) end(id site.JobID, node site.NodeID, how wire.TaskState, code int32) {
	r.ok(Command{Ends: []End{{Node: node, Status: wire.TaskStatus{Job: id, Attempt: r.Job(id).AttemptNumber, State: how, ExitCode: code}}}})
}

func (r *rig) want(id site.JobID, state JobState, reason string) {
	r.Helper()
	if job := r.Job(id); job.State != state || !strings.Contains(job.Reason, reason) {
		r.Fatalf("job %d is %v (%q), want %v (%q)", id, job.State, job.Reason, state, reason)
	}
}

func TestAGangFailsTogetherAndIsRetriedOnlyOnceAllHaveEnded(t *testing.T) {
	r := newRig(t, 4)
	c := submission(16)
	c.Submit.Spec.Retries = 1
	id := r.ok(c).Job
	for _, fate := range []JobState{Queued, Failed} {
		r.start(id, 1, 2)
		r.end(id, 1, wire.TaskFailed, 7)
		r.start(id, 3, 4)
		r.want(id, Stopping, "code 7 on node n1")
		if !r.Node(2).Assignment.Tasks[0].Stop || len(r.Node(3).Assignment.Tasks) != 0 {
			t.Fatal("the other task must be stopped, and no second attempt begun")
		}
		r.end(id, 2, wire.TaskFailed, 9)
		r.want(id, fate, "code 7")
	}
	if job := r.Job(id); job.ExitCode != 7 || job.AttemptNumber != 2 || job.Ended == 0 || r.Total().Used != 0 {
		t.Errorf("%+v", job)
	}
}

func TestADeadNodeCostsNoRetryEvenIfItsPeersFailFirst(t *testing.T) {
	r := newRig(t, 4)
	id := r.ok(submission(16)).Job
	r.start(id, 1, 2)
	r.end(id, 1, wire.TaskFailed, 1)
	r.ok(Command{RemoveNode: &RemoveNode{Node: 2}})
	r.want(id, Queued, "lost its task on node n2")
	if floors := r.Book().Floors(); floors != 3*hardware.NodeFloor() {
		t.Errorf("the floors are %v after a node is removed", floors)
	}
	for range MaxRepeatedLosses {
		r.want(id, Queued, "lost")
		r.start(id, 1, 3)
		r.end(id, 3, wire.TaskLost, 0)
		r.end(id, 1, wire.TaskStopped, 0)
	}
	r.want(id, Failed, "lost its task on node n3")
}

func TestANodeThatCannotStartATaskIsDrainedAndCostsNoRetry(t *testing.T) {
	r := newRig(t, 2)
	id := r.ok(submission(8)).Job
	r.start(id, 1)
	r.end(id, 1, wire.TaskUnfit, 0)
	r.want(id, Queued, "node n1 could not start its task")
	if node := r.Node(1); node.Open() || !strings.Contains(node.Reason, "could not start job 1") || r.Total().Used != 0 {
		t.Errorf("the node is %+v", node)
	}
	r.start(id, 2)
	r.want(id, Running, "")
}

func TestALateReportDoesNotEndTheNextAttempt(t *testing.T) {
	r := newRig(t, 1)
	id := r.ok(submission(8)).Job
	r.start(id, 1)
	late := Command{Ends: []End{{Node: 1, Status: wire.TaskStatus{Job: id, Attempt: 1, State: wire.TaskLost}}}}
	r.ok(late)
	r.start(id, 1)
	r.ok(late)
	r.want(id, Running, "")
}

func TestCancelling(t *testing.T) {
	r := newRig(t, 2)
	queued, retried, done := r.ok(submission(8)).Job, r.ok(submission(16)).Job, r.ok(submission(8)).Job
	cancel := func(id site.JobID) Command { return Command{By: "ada", Cancel: &Cancel{Job: id}} }
	r.ok(cancel(queued))
	r.start(queued, 1)
	r.want(queued, Cancelled, "by ada")
	if !r.ok(cancel(queued)).Duplicate {
		t.Error("a second cancellation is a duplicate")
	}

	r.start(retried, 1, 2)
	r.end(retried, 1, wire.TaskLost, 0)
	r.ok(cancel(retried))
	r.end(retried, 2, wire.TaskStopped, 0)
	r.want(retried, Cancelled, "by ada")

	r.start(done, 1)
	r.end(done, 1, wire.TaskDone, 0)
	r.refuses(cancel(done), Conflict, "done")
	r.refuses(cancel(99), NotFound, "no job 99")
}

func TestTheApplierChecksEveryStartAgain(t *testing.T) {
	for name, c := range map[string]struct {
		before Command
		nodes  []site.NodeID
	}{
		"taken":             {Command{Starts: []Start{{Job: 1, Attempt: 1, Placement: []Piece{{Node: 2, Slots: 1}}}}}, []site.NodeID{1, 2}},
		"drained":           {Command{Drain: &Drain{Node: 2}}, []site.NodeID{1, 2}},
		"revoked":           {Command{RevokeNode: &RevokeNode{Node: 2}}, []site.NodeID{1, 2}},
		"removed":           {Command{RemoveNode: &RemoveNode{Node: 2}}, []site.NodeID{1, 2}},
		"cap cut meanwhile": {Command{SetCap: &SetCap{Watts: 4*4800 + 16*400 - 1}}, []site.NodeID{1, 2}},
		"feeder cap":        {Command{SetCap: &SetCap{Watts: 2*4800 + 8*400 - 1, Feeder: new(site.FeederID(1))}}, []site.NodeID{1, 2}},
		"node twice":        {Command{}, []site.NodeID{1, 1}},
		"too few":           {Command{}, []site.NodeID{1}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 4)
			r.ok(submission(1))
			id := r.ok(submission(16)).Job
			r.ok(c.before)
			r.start(id, c.nodes...)
			r.want(id, Queued, "")
		})
	}
}

func TestANodeTakesNoWorkUntilItsFloorIsReserved(t *testing.T) {
	r := newRig(t, 1)
	recount := func(epoch lease.Epoch, share site.Watts) {
		for step := lease.Open; step <= lease.Done; step++ {
			r.ok(Command{Recounts: []lease.Change{{Step: step, Epoch: epoch, Share: share}}})
		}
	}
	recount(1, 12_000-4800)
	late := r.ok(Command{Enrol: &NodeSpec{Name: "late", Hardware: site.Hardware{Accelerators: 8, Peak: 400, Floor: 200}}}).Node
	id := r.ok(submission(8)).Job
	r.start(id, late)
	r.want(id, Queued, "")
	recount(2, 12_000-4800-1600)
	r.start(id, late)
	r.want(id, Running, "")
}

func TestRefusals(t *testing.T) {
	r := newRig(t, 2)
	spec := func(edit func(*Spec)) Command {
		c := submission(1)
		edit(&c.Submit.Spec)
		return c
	}
	r.refuses(submission(0), Invalid, "accelerators")
	r.refuses(submission(17), NeverFits, "the site has 16")
	r.refuses(spec(func(s *Spec) { s.User = "" }), Invalid, "user")
	r.refuses(spec(func(s *Spec) { s.Name = "\x1b[2J" }), Invalid, "name")
	r.refuses(spec(func(s *Spec) { s.Priority = 1001 }), Invalid, "priority")
	r.refuses(spec(func(s *Spec) { s.Command = []string{"a", "\xff"} }), Invalid, "word 2")
	r.refuses(spec(func(s *Spec) { s.Env = map[string]string{"A=B": ""} }), Invalid, `env: "A=B"`)
	r.refuses(spec(func(s *Spec) { s.Dir = strings.Repeat("/", MaxSpecBytes+1) }), Invalid, "the limit is")
	r.refuses(Command{SetCap: &SetCap{Watts: 9599}}, NeverFits, "floors")
	r.refuses(Command{Enrol: &NodeSpec{Name: "n1", Hardware: hardware, Proof: "other"}}, Conflict, "another machine")
	r.refuses(Command{Enrol: &NodeSpec{Name: "bare"}}, Invalid, "accelerators")
	r.ok(Command{SetCap: &SetCap{Watts: 9600 + 4*400}})
	r.refuses(submission(5), NeverFits, "can power 4")
	r.refuses(Command{Enrol: &NodeSpec{Name: "n3", Hardware: hardware}}, NeverFits, "floors")

	large := spec(func(s *Spec) { s.Dir = strings.Repeat("/", MaxSpecBytes) })
	for range MaxActiveBytes / MaxSpecBytes {
		r.Apply(&large)
	}
	r.refuses(large, Full, "the queue is full")
}

func TestRepeatsChangeNothing(t *testing.T) {
	r := newRig(t, 2)
	keyed := func(user string, size int) Command {
		return Command{Submit: &Submit{Key: "k", Spec: Spec{User: user, Accelerators: size}}}
	}
	id := r.ok(keyed("ada", 1)).Job
	if again := r.ok(keyed("ada", 1)); again.Job != id || !again.Duplicate || r.ok(keyed("bob", 1)).Job == id {
		t.Error("a key must name one job for each user")
	}
	r.refuses(keyed("ada", 2), Conflict, "different job")

	cut := Command{By: "ops", SetCap: &SetCap{Watts: 20_000, Key: "k"}}
	r.ok(cut)
	r.ok(Command{By: "ops", SetCap: &SetCap{Watts: 18_000}})
	if !r.ok(cut).Duplicate || r.Book().Cap != 18_000 {
		t.Error("a retried order undid a later one")
	}
	if last := r.CapChanges()[2]; last.By != "ops" || last.Old != 20_000 || last.New != 18_000 {
		t.Errorf("the record says %+v", last)
	}

	numbered := submission(1)
	for _, seq := range []uint64{2, 2, 1} {
		numbered.Origin = Origin{Run: 7, Seq: seq}
		r.ok(numbered)
	}
	if r.Count(Queued) != 3 {
		t.Errorf("%d jobs are queued, want 3", r.Count(Queued))
	}
}

func TestFinishedJobsAreTrimmedAndThenForgotten(t *testing.T) {
	r := newRig(t, 1)
	old := r.ok(submission(1)).Job
	for i := range KeepRecords + KeepOutcomes + 1 {
		result, _ := r.Apply(&Command{Submit: &Submit{Key: fmt.Sprint(i), Spec: Spec{User: "ada", Accelerators: 1, Dir: "/d"}}})
		r.Apply(&Command{Cancel: &Cancel{Job: result.Job}})
	}
	r.want(old, Queued, "")
	if !r.Forgotten(2) || r.JobByKey("ada", "0") != nil || r.keys.Len() != KeepRecords+KeepOutcomes || r.Forgotten(1e9) {
		t.Error("the first to finish, and it alone, should be forgotten")
	}
	r.want(3, Cancelled, "cancelled")
	if last, next := r.Job(2+KeepOutcomes), r.Job(3+KeepOutcomes); !last.Trimmed || last.Dir != "" || next.Trimmed || next.Dir != "/d" {
		t.Errorf("trimming should end between %+v and %+v", last, next)
	}
	if again := r.ok(Command{Submit: &Submit{Key: "1", Spec: Spec{User: "ada", Accelerators: 1, Dir: "/d"}}}); again.Job != 3 {
		t.Errorf("a trimmed job's key gave job %d", again.Job)
	}
}

func TestPaging(t *testing.T) {
	r := newRig(t, 1)
	for i := range 12 {
		id := r.ok(Command{Submit: &Submit{Spec: Spec{User: []string{"ada", "bob"}[i%2], Accelerators: 1}}}).Job
		if i%3 == 0 {
			r.ok(Command{Cancel: &Cancel{Job: id}})
		}
	}
	for _, c := range []struct {
		Query
		want []site.JobID
	}{
		{Query{}, []site.JobID{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}},
		{Query{User: "bob", Newest: true}, []site.JobID{12, 10, 8, 6, 4, 2}},
		{Query{User: "ada", States: []JobState{Cancelled, Running}}, []site.JobID{1, 7}},
		{Query{User: "eve"}, nil},
	} {
		var got []site.JobID
		c.Limit = 5
		for page := r.List(c.Query); len(page) > 0; page = r.List(c.Query) {
			for _, job := range page {
				got, c.After = append(got, job.ID), job.ID
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%+v gave %v, want %v", c.Query, got, c.want)
		}
	}
}

func TestALingeringJobStopsAtItsTurnOrWithItsFirstTask(t *testing.T) {
	for name, turn := range map[string]func(*rig, site.JobID){
		"its turn":    func(r *rig, id site.JobID) { r.ok(Command{Stops: []site.JobID{id, 99}}) },
		"a task ends": func(r *rig, id site.JobID) { r.end(id, 1, wire.TaskFailed, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			id := r.ok(submission(16)).Job
			r.start(id, 1, 2)
			told := func() bool { return r.Node(2).Assignment.Tasks[0].Stop }
			r.ok(Command{By: "ada", Cancel: &Cancel{Job: id, Linger: true}})
			r.want(id, Stopping, "by ada")
			if told() {
				t.Fatal("told to stop before its turn")
			}
			if turn(r, id); !told() || r.Job(id).Lingering {
				t.Fatal("not told to stop")
			}
			r.end(id, 1, wire.TaskStopped, 0)
			r.end(id, 2, wire.TaskStopped, 0)
			r.want(id, Cancelled, "by ada")
		})
	}
}
