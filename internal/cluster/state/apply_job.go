package state

import (
	"fmt"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func (s *State) submit(at site.Time, by string, c *Submit, explain bool) Result {
	job := Job{ID: s.head.LastJob + 1, Spec: c.Spec, Key: c.Key, State: Queued, Submitted: at}
	job.Explained = explain || job.RequeueAtLimit
	if c.Key != "" {
		job.Digest = c.digest()
		if known := s.submittedAs(job.User, c.Key); known != nil {
			if !c.repeats(known) {
				return refused(Conflict, "key %q already names job %d, which is a different job", c.Key, known.ID)
			}
			return Result{Job: known.ID, Duplicate: true}
		}
	}
	if job.NodeList != "" || job.Exclude != "" {
		s.changes.effort += MaxListed / 2
	}
	if refusal := first(s.mayChargeAs(job.User, c.MemberOf, job.Project), s.lacksSecret(&job.Spec), s.misnamed(&job.Spec), s.refusedAtOnce(job.Demand()), s.overQuota(&job.Spec), s.queueFull(c, s.changes.extent)); refusal != nil {
		return Result{Refusal: refusal}
	}
	awaits, refusal := s.awaitsOf(c)
	if refusal != nil {
		return Result{Refusal: refusal}
	}
	job.Awaits = awaits
	job.Project = s.projectToCharge(by, c)
	if refusal := OverLimits(s.Account(job.Project), job.Ask()); refusal != nil {
		return Result{Refusal: refusal}
	}
	if job.Hold {
		job.Held = HeldByUser
		if s.version >= V4 && by != "" && by != job.User { // only an operator submits for somebody else
			job.Held = HeldByOperator
		}
	}
	if len(c.Array) > 0 && s.version >= V4 {
		job.ArrayEnd = job.ID + site.JobID(len(c.Array)-1)
	}
	for i := range c.count() {
		member := job
		if len(c.Array) > 0 {
			member.ID, member.Array, member.Index = job.ID+site.JobID(i), job.ID, c.Array[i]
		}
		if i > 0 {
			member.Key, member.Digest = "", 0
		}
		s.head.LastJob = member.ID
		s.putJob(nil, &member)
	}
	return Result{Job: job.ID}
}

func (c *Submit) digest() uint64 {
	spec := c.Spec
	spec.Reserves = false // the user did not choose it, and may repeat a request across the end of an upgrade
	if len(c.Array) > 0 {
		return digest([]any{&spec, c.Array})
	}
	return digest(&spec)
}

// repeats reports whether a job was made by the same request. One whose shape
// is unstated was stored without the defaults that the request is given now.
func (c *Submit) repeats(known *Job) bool {
	earlier := *c
	earlier.Spec.Shape, earlier.Spec.PowerPriority = Unstated, known.PowerPriority
	return c.digest() == known.Digest || known.Shape == Unstated && earlier.digest() == known.Digest
}

func (s *State) queueFull(c *Submit, most extent) *Refusal {
	user, known := s.users.Get(c.Spec.User)
	switch {
	case s.counts[Queued]+c.count() > most.queued:
		return refuse(Full, "the queue is full: %d jobs are waiting", s.counts[Queued])
	case user.Queued+c.count() > most.userQueued:
		return refuse(Full, "user %q already has %d jobs waiting", c.Spec.User, user.Queued)
	case s.activeBytes+c.Bytes() > most.activeBytes:
		return refuse(Full, "the queue is full: its jobs' commands, env and labels take %d MiB", s.activeBytes>>20)
	case !known && s.users.Len() >= MaxUsers:
		return refuse(Full, "the site already has %d users", MaxUsers)
	}
	return nil
}

func (s *State) cancel(at site.Time, by string, c *Cancel) Result {
	id, job := c.Job, s.Job(c.Job)
	switch {
	case s.Forgotten(id):
		return Result{Refusal: s.WhyForgotten(id)}
	case job == nil:
		return refused(NotFound, "there is no job %d", id)
	case job.IsCancelled(c.Kill):
		return Result{Job: id, Duplicate: true}
	case job.State.Finished():
		return refused(Conflict, "job %d has already finished: %v", id, job.State)
	case len(c.Only) > 0 && !slices.Contains(c.Only, job.State):
		return refused(Conflict, "job %d is %v by now", id, job.State)
	case job.Adopted():
		return refused(Conflict, "splay did not start job %d (%s), and cannot end it; cancel it where it was started", id, job.Name)
	}
	reason := "cancelled"
	if by != "" {
		reason += " by " + by
	}
	next := *job
	if next.Killed = c.Kill && job.Tasks > 0; next.Killed {
		s.editTasks(job, func(task *wire.Task) { task.Kill = true })
	}
	if job.Next != Cancelled {
		next.Lingering = c.Linger && job.State == Running && job.Tasks == len(job.Placement)
		s.order(at, &next, byCancel, Cancelled, reason)
	}
	s.settle(at, job, &next)
	return Result{Job: id}
}

// dismiss asks a lingering job's tasks to end.
func (s *State) dismiss(id site.JobID) {
	job := s.Job(id)
	if job == nil || !job.Lingering {
		return
	}
	next := *job
	next.Lingering = false
	s.editTasks(job, job.askToStop)
	s.putJob(job, &next)
}

// Place begins an attempt if the job is queued and its accelerators are free,
// and reports whether it did. It does not look at watts: only a site's founding,
// whose jobs are already running, calls it directly.
func (s *State) Place(at site.Time, c *Start) bool {
	job := s.Job(c.Job)
	if job == nil || job.State != Queued || c.Attempt != job.NextAttempt() || s.InDoubt(job) || !s.mayStart(job) ||
		!s.vacant(c.Placement, job.Accelerators) || !s.meets(c.Placement, job.Demand()) || !s.withinQuota(job) {
		return false
	}
	if !s.Account(job.Project).Admits(job.Ask()) {
		return false
	}
	s.head.Spread.Nodes += len(c.Placement)
	s.head.Spread.Fewest += s.Fewest(job.Accelerators)
	s.begin(at, job, c, fmt.Sprintf("attempt %d", c.Attempt))
	return true
}

// begin gives a queued job its tasks. It is the one way in which a job comes to run,
// whether it waited its turn or was adopted.
func (s *State) begin(at site.Time, job *Job, c *Start, event string) {
	pull := pullOf(job, c.Placement)
	for rank, piece := range c.Placement {
		node := s.Node(piece.Node)
		s.assign(node, slices.Concat(node.Assignment.Tasks, []wire.Task{{
			Job: job.ID, Attempt: c.Attempt, Slots: piece.Slots, Priority: job.PriorityForWatts(),
			Rank: uint32(rank), Nodes: uint32(len(c.Placement)), Size: uint32(job.Accelerators),
			Since: s.head.Revision + 1, Pull: pull, Protected: job.Protected, PowerLevel: job.PowerLevel, StallAfter: job.StallAfter,
		}}))
	}
	next := *job
	if job.AttemptNumber > 0 && s.Version() >= V2 {
		next.Earlier = job.withLatest()
	}
	next.Attempt = Attempt{AttemptNumber: c.Attempt, Placement: c.Placement, Tasks: len(c.Placement), Started: max(at, job.Submitted)}
	if pull == wire.Pulling {
		next.Pulling = len(c.Placement)
	}
	next.Reason = ""
	next.Unstartable = 0
	if s.Version() >= V2 {
		s.choosePort(&next)
		next.Misfit, next.ClosedJoules = 0, job.Joules
	}
	if job.TimeLimit > 0 && next.Started.Sub(at) > time.Minute {
		next.Skipped = at.Sub(next.Started) // it was submitted by a clock that was fast
	}
	next.enter(next.Started, Running, event)
	s.putJob(job, &next)
}

// vacant reports whether the pieces are size free accelerators on distinct open nodes.
func (s *State) vacant(pieces []Piece, size int) bool {
	seen := make(map[site.NodeID]bool, len(pieces))
	needsSome := size > 0
	for _, piece := range pieces {
		node := s.Node(piece.Node)
		if node == nil || !node.Open() || !s.Covered(node) || seen[piece.Node] || needsSome && piece.Slots == 0 || piece.Slots&^node.Usable() != 0 {
			return false
		}
		seen[piece.Node] = true
		size -= piece.Slots.Count()
	}
	return size == 0
}

// end frees a task's accelerators. The first task to go wrong stops the gang.
func (s *State) end(at site.Time, c End) {
	node := s.Node(c.Node)
	if node == nil {
		return
	}
	i := node.find(c.Status.Job, c.Status.Attempt)
	if i < 0 {
		return
	}
	s.noteEnd(at, node, i, c.Status)
	s.release(node, i)
	s.dismiss(c.Status.Job) // the rest of the gang would only hang
	job := s.Job(c.Status.Job)
	next := *job
	next.Tasks--
	c.Status = job.countAsDone(c.Status)
	if s.Version() >= V2 {
		next.TasksEnded = max(job.TasksEnded, job.RunningFrom(), node.endOf(at, job, c.Status))
	}
	next.Interrupted = job.Interrupted || (job.Preempted || job.Abandoned) && c.Status.State != wire.TaskDone
	if c.Status.State == wire.TaskUnfit && !job.Adopted() && !job.PrologFailed {
		s.closeUnfit(at, job, node)
	}
	if c.Status.State == wire.TaskDone && !job.Adopted() {
		s.acquit(node.ID)
	}
	switch {
	case job.Adopted():
		next.Reason = "its own scheduler knows how it ended"
	case c.Status.State == wire.TaskDone && !s.hearsEveryEnd(job):
		s.doneFormat5(at, &next, node.ID, c.Status)
	case s.factsDecide(job):
		s.hearLast(at, &next, node, c.Status)
	case s.reportsDecide(job):
		s.takeReport(at, &next, node, c.Status)
	default:
		s.endFormat1(at, job, &next, node, c.Status)
	}
	next.dateBeginning(at, c.Status)
	s.reviewFailure(at, &next)
	s.settle(at, job, &next)
}

// closeUnfit drains a node that could not start a task. Its accelerators
// come free at once, so it would draw in the whole queue.
func (s *State) closeUnfit(at site.Time, job *Job, node *Node) {
	reason := fmt.Sprintf("could not start job %d; its agent's log says why", job.ID)
	if job.Shape != Unstated {
		s.setAside(at, SetAside{Node: node.ID, Reason: reason})
	} else if !node.Drained {
		s.drain(&Drain{Node: node.ID, Reason: reason})
	}
}

// lose stops a job because of one of its nodes.
func (s *State) lose(at site.Time, job *Job, reason string) {
	fate := job.fate(bySilence)
	if !s.reportsDecide(job) {
		job.Losses++
	}
	s.order(at, job, bySilence, fate, reason)
}

func retry(used, allowed int) JobState {
	if used <= allowed {
		return Queued
	}
	return Failed
}

// BearsSiteTime reports whether only a leader makes such a command, so that At is sure to be the site time.
func (c *Command) BearsSiteTime() bool { return len(c.Starts)+len(c.Energy) > 0 || c.Skip != 0 }

// LastLed returns the latest site time that the state knows a leader to have seen, while any job is placed.
func (s *State) LastLed() (at site.Time) {
	if s.head.Led != 0 {
		return s.head.Led
	}
	for job := range s.Jobs(Running, Stopping) {
		at = max(at, job.CountedFrom())
	}
	return at
}

// LongestStep is the longest step of the site clock that may be time which really passed since the log's last entry.
const LongestStep = 90 * time.Second

// skip leaves a step out of the time limits. A short one may be real, and so is left
// out only for the jobs whose supervisors keep the limit, and will stop them on time.
func (s *State) skip(step time.Duration) {
	short := s.Version() >= V2 && step.Abs() <= LongestStep
	for _, job := range slices.Collect(s.Jobs(Running)) {
		if job.TimeLimit > 0 && (job.Phase == Released || job.Claimed || !short) {
			next := *job
			next.Lags = s.lagsBeforeSkip(job)
			if next.Skipped += step; job.Onset != (Onset{}) {
				next.Onset.At = job.Onset.At.Add(step)
			}
			s.putJob(job, &next)
		}
	}
}

func (s *State) overrun(at site.Time, c Overrun) {
	job := s.Job(c.Job)
	if job == nil || job.State != Running || job.AttemptNumber != c.Attempt || job.TimeLimit == 0 || at.Sub(job.CountedFrom()) < job.WarnAfter() {
		return
	}
	if job.Phase == Released { // since the leader gave the order
		return
	}
	next := *job
	s.order(at, &next, byLimit, job.fate(byLimit), job.overdue())
	s.settle(at, job, &next)
}

// stop sets the fate that a job's unstored copy is expected to meet, and asks its tasks to end.
func (s *State) stop(at site.Time, job *Job, fate JobState, reason string) {
	job.Next, job.Reason = fate, reason
	if job.State == Running && job.Tasks > 0 {
		job.enter(at, Stopping, reason)
		if !job.Lingering {
			s.editTasks(job, job.askToStop)
		}
	}
}

// settle stores a job. Only once no task is left does it meet its fate, so no
// job is queued again while any part of it may still be running.
func (s *State) settle(at site.Time, old, job *Job) {
	if job.Tasks == 0 {
		stopped := job.stoppedAt()
		if job.Facts.Told != 0 || len(job.Facts.Ends) > 0 {
			job.conclude()
		} else if job.Ending != (Ending{}) {
			job.concludeFormat3()
		}
		if old.State.Placed() {
			job.requeueYielded()
		}
		fate := job.Next
		if fate != Cancelled && (job.Preempted || job.Abandoned) && !job.Interrupted { // it finished before the order reached it
			fate, job.Reason = Done, ""
		}
		if fate == 0 {
			fate = Done
		}
		job.Next = 0
		ended := at
		if old.State.Placed() && job.TasksEnded != 0 && fate.Finished() {
			ended, at = job.TasksEnded, max(job.TasksEnded, job.Since()) // the events stay in order
		}
		job.enter(at, fate, job.Reason)
		job.keepAttempt(old, stopped, ended)
		if fate.Finished() {
			s.head.Finishes++
			job.Finish, job.Ended = s.head.Finishes, max(ended, job.Started, job.Submitted)
		}
	}
	s.putJob(old, job)
}

func (j *Job) enter(at site.Time, state JobState, text string) {
	j.State = state
	j.Events = appendLatest(j.Events, Event{At: at, State: state, Text: text}, MaxEvents)
}

// Undelayed reports whether a job is never ordered to fall back.
func (s *State) Undelayed(job *Job) bool { return job.Protected || s.Shadowed(job) }

func (s *State) setOffset(c *SetOffset) {
	job := s.Job(c.Job)
	if job == nil || job.State != Running || c.Seq <= job.Offset.Seq || s.Undelayed(job) {
		return
	}
	next := *job
	next.Offset = c.offset()
	next.Delayed += c.Delay
	s.editTasks(job, func(task *wire.Task) { task.Offset = next.Offset })
	s.putJob(job, &next)
}

func (s *State) addEnergy(c Energy) {
	job := s.Job(c.Job)
	if job == nil || c.Joules <= 0 {
		return
	}
	next := *job
	next.Joules += c.Joules
	s.jobs.Set(job.ID, &next)
	user := s.User(job.User)
	user.Joules += c.Joules
	s.users.Set(user.Name, user)
}

func (s *State) markEstimated(energies []Energy) {
	for _, c := range energies {
		job := s.Job(c.Job)
		if job == nil || c.Joules <= 0 {
			continue
		}
		next := *job
		next.EstimatedJoules += c.Joules
		s.jobs.Set(job.ID, &next)
		user := s.User(job.User)
		user.EstimatedJoules += c.Joules
		s.users.Set(user.Name, user)
	}
}

func (s *State) closeMeter(c ClosedMeter) {
	if job := s.Job(c.Job); job != nil && job.AttemptNumber == c.Attempt && job.State.Placed() && c.Joules > 0 {
		next := *job
		next.ClosedJoules = min(job.ClosedJoules+c.Joules, job.Joules)
		s.jobs.Set(job.ID, &next)
	}
}

// editTasks changes each task of a job that has not ended.
func (s *State) editTasks(job *Job, edit func(*wire.Task)) {
	for _, piece := range job.Placement {
		node := s.Node(piece.Node)
		if node == nil {
			continue
		}
		if i := node.find(job.ID, job.AttemptNumber); i >= 0 {
			tasks := slices.Clone(node.Assignment.Tasks)
			edit(&tasks[i])
			s.assign(node, tasks)
		}
	}
}
