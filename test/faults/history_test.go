package faults

import (
	"cmp"
	"math"
	"time"

	"github.com/anishathalye/porcupine"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/rhythm"
)

// never is when an operation of unknown outcome returns.
const never time.Duration = math.MaxInt64

type verb int

const (
	nothing verb = iota
	read
	submit
	cancel
	offset
)

// operation is one request about one job, and if it is done, the job as it left it.
type operation struct {
	verb verb
	done bool
	saw  progress
}

// stage orders the states within one attempt. Queued ends it, until the next.
type stage int

const (
	running stage = iota + 1
	stopping
	queued
	finished
)

// progress is what a client can see of a job. The zero value is no job.
type progress struct {
	id        site.JobID
	attempt   uint32
	stage     stage
	state     state.JobState
	offset    rhythm.Offset
	cancelled bool
}

func (j *job) find(s *state.State) *state.Job {
	if j.Running {
		return s.Job(j.id)
	}
	first := s.JobByKey(j.Group.User, j.submit.Key)
	if first == nil {
		return nil
	}
	return s.Job(first.ID + site.JobID(j.index))
}

func (j *job) in(s *state.State) progress {
	stored := j.find(s)
	if stored == nil {
		return progress{}
	}
	stages := map[state.JobState]stage{state.Running: running, state.Stopping: stopping, state.Queued: queued}
	return progress{
		id: stored.ID, attempt: stored.AttemptNumber, stage: cmp.Or(stages[stored.State], finished), state: stored.State,
		offset: stored.Offset, cancelled: stored.State == state.Cancelled || stored.Next == state.Cancelled,
	}
}

// note adds to a job's history, and returns the place.
func (j *job) note(began, ended time.Duration, op operation) int {
	j.history = append(j.history, porcupine.Operation{Input: op, Call: int64(began), Return: int64(ended)})
	return len(j.history) - 1
}

// follows reports whether the controllers, left to themselves, can take a job from p to q.
func (q progress) follows(p progress) bool {
	switch {
	case p.id != 0 && q.id != p.id, p.cancelled && !q.cancelled:
		return false
	case p.stage == finished:
		return q == p
	case q.attempt != p.attempt:
		return q.attempt > p.attempt && !p.cancelled
	}
	return q.stage >= p.stage && (q.offset.Seq > p.offset.Seq || q.offset == p.offset)
}

// jobState is the last sight of a job, and what the clients have asked for.
type jobState struct {
	seen                 progress
	submitted, cancelled bool
}

// jobModel lets a job exist only once submitted and be cancelled only on request,
// requires both once they are acknowledged, and never lets a job or its offset go back.
var jobModel = porcupine.Model{
	Init: func() any { return jobState{} },
	Step: func(before, input, _ any) (bool, any) {
		s, op := before.(jobState), input.(operation)
		s.submitted, s.cancelled = s.submitted || op.verb == submit, s.cancelled || op.verb == cancel
		if !op.done {
			return true, s
		}
		ok := op.saw.follows(s.seen) && (s.submitted || op.saw.id == 0) && (s.cancelled || !op.saw.cancelled) &&
			(op.verb != submit || op.saw.id != 0) && (op.verb != cancel || op.saw.cancelled)
		s.seen = op.saw
		return ok, s
	},
}

// grantModel is a register that the node writes and the clients read.
var grantModel = porcupine.Model{
	Init: func() any { return site.Watts(0) },
	Step: func(held, written, read any) (bool, any) {
		if written != nil {
			return true, written
		}
		return held == read, held
	},
}

func (t *trial) checkHistories() {
	for _, j := range t.clients.jobs {
		var history []porcupine.Operation
		for _, op := range j.history {
			// These constrain nothing, and each would double the checker's search.
			if in := op.Input.(operation); in.done || in.verb == submit || in.verb == cancel {
				history = append(history, op)
			}
		}
		if !porcupine.CheckOperations(jobModel, history) {
			for _, op := range history {
				t.say("%v to %v: %+v", time.Duration(op.Call), time.Duration(op.Return), op.Input)
			}
			t.failf("the history of %s is not linearizable", j.Name)
		}
	}
	for node, history := range t.clients.grants {
		for _, c := range t.meter.changes[node] {
			if c.at < stormUntil+patience {
				history = append(history, porcupine.Operation{Input: c.watts, Call: int64(c.at), Return: int64(c.at)})
			}
		}
		if !porcupine.CheckOperations(grantModel, history) {
			for _, op := range history {
				t.say("%v to %v: held %v, read %v", time.Duration(op.Call), time.Duration(op.Return), op.Input, op.Output)
			}
			t.failf("node %d was read to hold a grant that it did not hold during the read", node)
		}
	}
}
