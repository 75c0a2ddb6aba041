package state

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// Facts are the dated order, notices and ends of an attempt. Hearing of an end only adds to them, and hearing
// of it twice adds nothing. [Job.decide] alone says what they come to.
type Facts struct {
	// Told is when the tasks were told to stop, or 0. Order is why, or 0 if that was for the end of one of them.
	Told  site.Time `cbor:"1,keyasint" clock:"moves"`
	Order Cause     `cbor:"2,keyasint,omitempty"`
	// Ends has one end of each kind that has been heard of, in the order of the kinds. So a wide gang costs no more than a narrow one.
	Ends []TaskEnd `cbor:"3,keyasint,omitempty"`
}

// EndKind sorts the ends of tasks. One end may be of several kinds.
type EndKind uint8

// The kinds. Of each the earliest end is kept, but for endUnready, of which the latest is.
const (
	endFailed      EndKind = iota + 1
	endFailedShort         // its length alone shows that it failed before the time limit
	endOverran
	endLost
	endUnfit
	endCutShort // it was stopped, or never began
	endWithCode // it was stopped, and did not exit with 0
	endUnasked  // its node stopped it before it was told to
	endUnready  // it never began, and was not waiting for its peers

	// The rest are entered from format 6: see [State.hearsEveryEnd].

	endYielded     // it exited with 0 after a notice, and so may only have saved
	endWarned      // it exited or was stopped after a notice
	endOutlived    // it came to its own end, and may still have run when its job was requeued by hand
	endLauncher    // it was the command of an MPI job, and exited with 0
	endLostUndated // it was lost, and nobody knows when
)

// TaskEnd is when, where and how a task's fate was settled. Its last process, and its epilog, may have ended much later.
type TaskEnd struct {
	Kind EndKind `cbor:"1,keyasint"`
	// At is when that was heard, if the node gave no date. It may be early by Margin, and is otherwise only ever late.
	At     site.Time     `cbor:"2,keyasint" clock:"moves"`
	Margin time.Duration `cbor:"3,keyasint,omitempty"`
	// Ran is how long the command had run, by its node's own clock, or 0.
	Ran  time.Duration `cbor:"4,keyasint,omitempty"`
	Node site.NodeID   `cbor:"5,keyasint"`
	Name string        `cbor:"6,keyasint"` // of the node, which may be removed before the attempt is over
	Rank uint32        `cbor:"7,keyasint,omitempty"`
	Code int32         `cbor:"8,keyasint,omitempty"`
	// OutOfMemory says that the task failed for want of memory.
	OutOfMemory bool `cbor:"1250,keyasint,omitempty" since:"5"`
	// Notice is the cause of a stop that the task had been told of, and that would have queued its job again.
	Notice wire.StopCause `cbor:"2600,keyasint,omitempty" since:"6"`
}

// killedCode is the exit code of a command that got SIGKILL.
const killedCode = 128 + 9

func (e *TaskEnd) latest() site.Time { return e.At.Add(e.Margin) }

func (e *TaskEnd) on(node *Node) bool { return e != nil && e.Node == node.ID }

// before reports whether there is such an end, and it is sure to have come before a time.
func (e *TaskEnd) before(at site.Time) bool { return e != nil && e.latest() < at }

// earliest returns the first of some ends, any of which may be nil. The lower rank wins a tie.
func earliest(ends ...*TaskEnd) (first *TaskEnd) {
	for _, e := range ends {
		if e != nil && (first == nil || cmp.Or(cmp.Compare(e.At, first.At), cmp.Compare(e.Rank, first.Rank)) < 0) {
			first = e
		}
	}
	return first
}

func (f *Facts) find(kind EndKind) (int, bool) {
	return slices.BinarySearchFunc(f.Ends, kind, func(e TaskEnd, kind EndKind) int { return cmp.Compare(e.Kind, kind) })
}

// end returns the end of a kind, or nil.
func (f *Facts) end(kind EndKind) *TaskEnd {
	if i, found := f.find(kind); found {
		return &f.Ends[i]
	}
	return nil
}

// add keeps an end, unless one that is known stands better for its kind.
func (f *Facts) add(kind EndKind, end TaskEnd) {
	end.Kind = kind
	i, found := f.find(kind)
	if !found {
		f.Ends = slices.Insert(slices.Clone(f.Ends), i, end)
		return
	}
	sooner := earliest(&f.Ends[i], &end) == &end
	if sooner != (kind == endUnready) {
		f.Ends = slices.Clone(f.Ends)
		f.Ends[i] = end
	}
}

// factsDecide reports whether the outcome of the job's attempt is left to [Job.decide].
// It is not if the attempt was placed before V3, or was already stopping when the cluster came to V4.
func (s *State) factsDecide(job *Job) bool {
	return s.version >= V4 && job.Phase != NoPhase && job.State == Running || job.Facts.Told != 0
}

// hearsEveryEnd reports whether a task's notice and its exit with 0 are facts of the job's attempt too. Format 5 kept
// those beside the facts, and an attempt that has one there ends by that format's rules: see format5_ending.go.
func (s *State) hearsEveryEnd(job *Job) bool {
	return s.version >= V6 && s.factsDecide(job) && job.Yielded == 0 && !job.LauncherDone
}

// hear enters in a job's unstored copy how its task on a node has ended, or is ending, and stops the gang if it is still running.
// An exit with 0 stops no peer, which may be working or saving, unless the peers only wait for that task.
func (s *State) hear(at site.Time, job *Job, node *Node, status wire.TaskStatus) {
	facts := &job.Facts
	stops := job.State == Running && (status.State != wire.TaskDone || job.launchesOn(node.ID))
	if stops {
		facts.Told = at
	}
	end := node.dateEnd(at, job, status)
	for _, kind := range job.kindsOf(status.State, &end, node) {
		facts.add(kind, end)
	}
	if s.hearsEveryEnd(job) {
		job.hearCircumstances(at, status, end)
	}
	if !stops {
		return
	}
	expected := job.decide()
	job.Preempted = expected.cause == byPreemption
	job.ExitCode = expected.code
	s.stop(at, job, job.fate(expected.cause), cmp.Or(expected.reason, launcherSucceeded))
}

// hearCircumstances enters the facts which say whether a task's own result can be taken at its word.
func (j *Job) hearCircumstances(at site.Time, status wire.TaskStatus, end TaskEnd) {
	facts := &j.Facts
	done := status.State == wire.TaskDone
	ownEnd := done || status.State == wire.TaskFailed || status.State == wire.TaskOverran
	onlyWaits := j.MPI && !j.launchesOn(end.Node)
	end.Notice = status.Yielded
	end.Margin = min(end.Margin, max(at.Sub(end.At), 0)) // it had ended when it was heard
	if end.Notice != 0 {
		facts.add(endWarned, end)
	}
	if end.Notice != 0 && done {
		facts.add(endYielded, end)
	}
	if ownEnd && !onlyWaits && facts.Order == byRequeue && !j.beforeRequeue(&end) {
		facts.add(endOutlived, end)
	}
	if done && j.launchesOn(end.Node) {
		facts.add(endLauncher, end)
	}
	if status.State == wire.TaskLost && status.Ago <= 0 && status.Ran <= 0 {
		facts.add(endLostUndated, end)
	}
}

// beforeRequeue reports whether a task had ended when its job was requeued by hand. A job that requeues itself exits within
// milliseconds of the order, which is closer than two dates can be told apart. So the order has the benefit of the doubt.
func (j *Job) beforeRequeue(end *TaskEnd) bool {
	told := j.Facts.Told
	return end.before(told.Add(-clockSlack)) && j.RunningFrom().Add(end.Ran) < told
}

// hearLast is [State.hear] for the report that frees the task's accelerators. It lets the admitter know of a loss.
func (s *State) hearLast(at site.Time, job *Job, node *Node, status wire.TaskStatus) {
	s.hear(at, job, node, status)
	expected := job.decide()
	if status.State == wire.TaskLost || job.tardyEnd().on(node) || expected.cause == byLoss && expected.by.on(node) {
		s.changes.Losses = append(s.changes.Losses, Loss{s.Job(job.ID), node.ID, node.endOf(at, job, status)})
	}
}

// dateEnd dates the node's task in a job, by a report that is entered at the given time.
func (n *Node) dateEnd(at site.Time, job *Job, status wire.TaskStatus) TaskEnd {
	ran := max(status.Lasted, status.Ran, 0)
	aftermath := min(max(status.Aftermath, 0), ran)
	end := TaskEnd{
		At: n.endOf(at, job, status).Add(-aftermath), Ran: ran - aftermath, Code: status.ExitCode, OutOfMemory: status.OutOfMemory,
		Node: n.ID, Name: n.Name, Rank: n.Assignment.Tasks[n.find(job.ID, job.AttemptNumber)].Rank,
	}
	if status.Ran > 0 { // which is counted from the claim, and the command began later
		end.Margin = job.startDelay()
	}
	if job.Facts.Told.Sub(at) > clockSlack { // the clock has been set back, so this date cannot be set beside the others
		end.At = job.Facts.Told
	}
	return end
}

// beforeTold reports whether a task of a stopping job is sure to have ended before any was told to.
// Its node's date and its length must both show that, since a step of the site clock can falsify either.
func (j *Job) beforeTold(end *TaskEnd) bool {
	told := j.Facts.Told
	return end.Margin == 0 && end.before(told.Add(-clockSlack)) && j.RunningFrom().Add(j.startDelay()+end.Ran) < told
}

// kindsOf sorts the end of a task by what went wrong.
func (j *Job) kindsOf(how wire.TaskState, end *TaskEnd, node *Node) (kinds []EndKind) {
	killAt := j.Shedding.KillAt
	if how == wire.TaskFailed && end.Code == killedCode && killAt != 0 && !end.before(killAt.Add(-clockSlack)) {
		how = wire.TaskStopped // its node killed it before its supervisor had heard of the stop
	}
	switch how {
	case wire.TaskDone:
		return nil
	case wire.TaskFailed:
		if j.ranShort(end) {
			kinds = append(kinds, endFailedShort)
		}
		return append(kinds, endFailed)
	case wire.TaskOverran:
		return []EndKind{endOverran}
	case wire.TaskUnfit:
		return []EndKind{endUnfit}
	case wire.TaskUnstarted:
		if j.Phase != Readying || !node.HasClaimed(j) {
			kinds = append(kinds, endUnready)
		}
	case wire.TaskStopped:
		if end.Code != 0 {
			kinds = append(kinds, endWithCode)
		}
		if j.State == Running || j.beforeTold(end) {
			kinds = append(kinds, endUnasked)
		}
	default:
		return []EndKind{endLost}
	}
	return append(kinds, endCutShort)
}
