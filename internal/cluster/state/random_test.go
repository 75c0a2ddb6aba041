package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// randomCommand is as often out of date or impossible as not.
func randomCommand(random *rand.Rand, s *State) Command {
	job := s.head.LastJob + 1 - site.JobID(random.IntN(min(int(s.head.LastJob)+1, 12)))
	node := s.head.LastNode - site.NodeID(random.IntN(min(int(s.head.LastNode), 8)))
	switch n := random.IntN(100); {
	case n < 12:
		return Command{Submit: &Submit{Key: fmt.Sprint(random.IntN(500)), Spec: Spec{
			User: fmt.Sprint(random.IntN(3)), Accelerators: 4 << random.IntN(2), Retries: random.IntN(2), TimeLimit: time.Minute,
		}}}
	case n < 55 && s.Job(job) != nil:
		start := Start{Job: job, Attempt: s.Job(job).AttemptNumber + 1}
		for i := range site.NodeID(s.Job(job).Accelerators / 4) {
			start.Placement = append(start.Placement, Piece{Node: node - i, Slots: 0xf << (4 * random.IntN(2))})
		}
		return Command{Starts: []Start{start}}
	case n < 80 && s.Node(node) != nil && len(s.Node(node).Assignment.Tasks) > 0:
		task := s.Node(node).Assignment.Tasks[0]
		status := wire.TaskStatus{Job: task.Job, Attempt: task.Attempt, State: wire.TaskState(1 + random.IntN(4)), ExitCode: random.Int32N(3)}
		return Command{Ends: []End{{Node: node, Status: status}, {Node: node, Status: status}}}
	}
	return []Command{
		{Cancel: &Cancel{Job: job}},
		{Overruns: []Overrun{{Job: job, Attempt: 1}}},
		{Offsets: []SetOffset{{Job: job, Seq: random.Uint32N(4), Delay: time.Second}}},
		{Energy: []Energy{{Job: job, Joules: 5}}},
		{Drain: &Drain{Node: node, Undo: random.IntN(4) > 0}},
		{SetCap: &SetCap{Watts: 40_000 + site.Watts(random.IntN(200_000))}},
		{Enrol: &NodeSpec{Name: fmt.Sprint("n", random.IntN(16)), Feeder: site.FeederID(node) % 3, Hardware: hardware}},
		{RemoveNode: &RemoveNode{Node: node - site.NodeID(random.IntN(12))}},
		{RevokeNode: &RevokeNode{Node: node - site.NodeID(random.IntN(40))}},
	}[random.IntN(9)]
}

// audit returns what is wrong between the jobs and the nodes.
func audit(s *State) error {
	tasks := map[site.JobID]int{}
	for node := range s.Nodes(0) {
		var taken site.Slots
		for _, task := range node.Assignment.Tasks {
			job := s.Job(task.Job)
			if taken&task.Slots != 0 || task.Attempt != job.AttemptNumber || task.Stop != (job.State == Stopping) {
				return fmt.Errorf("node %d has task %+v of job %+v", node.ID, task, job)
			}
			taken |= task.Slots
			tasks[task.Job]++
		}
	}
	for _, job := range s.jobs.Values() {
		if job.Tasks != tasks[job.ID] || job.State.Placed() != (job.Tasks > 0) || job.Failures < 0 {
			return fmt.Errorf("%d tasks are assigned for job %+v", tasks[job.ID], job)
		}
	}
	if s.total.Floors != s.Book().Floors() {
		return fmt.Errorf("the nodes' floors are %v, and the book's %v", s.total.Floors, s.Book().Floors())
	}
	return s.Book().Check()
}

func TestRandomCommandsKeepTheStateSoundAndReplay(t *testing.T) {
	finished := map[JobState]int{}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newRig(t, 8)
		var clone *State
		var snapshot []byte
		var logged int
		for step := range 1500 {
			c, before := randomCommand(random, r.State), r.Headroom()
			r.try(c)
			if err := audit(r.State); err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
			if c.Starts != nil && r.Headroom() < min(before, 0) {
				t.Fatalf("seed %d, step %d: a start went over budget", seed, step)
			}
			if step == 700 {
				clone, snapshot, logged = r.Clone(), r.Encode(), len(r.log)
			}
		}
		if !bytes.Equal(clone.Encode(), snapshot) {
			t.Fatalf("seed %d: later commands changed a clone", seed)
		}
		replica := must(Decode(snapshot))
		for _, data := range r.log[logged:] {
			replica.Apply(must(DecodeCommand(data)))
		}
		if !bytes.Equal(replica.Encode(), r.Encode()) || replica.total != r.total || replica.counts != r.counts ||
			!reflect.DeepEqual(replica.users.Values(), r.users.Values()) || !slices.Equal(replica.listed.Items(), r.listed.Items()) {
			t.Fatalf("seed %d: a replica that started from a snapshot differs", seed)
		}
		for _, state := range []JobState{Done, Failed, Cancelled} {
			finished[state] += r.Count(state)
		}
	}
	if min(finished[Done], finished[Failed], finished[Cancelled]) < 50 {
		t.Errorf("too few jobs finished for the test to mean much: %v", finished)
	}
}

func TestTheAuditCatchesADoubleBooking(t *testing.T) {
	r := newRig(t, 1)
	r.start(r.ok(submission(8)).Job, 1)
	node := r.Node(1)
	r.assign(node, slices.Repeat(node.Assignment.Tasks, 2))
	if audit(r.State) == nil {
		t.Error("the audit passed")
	}
}
