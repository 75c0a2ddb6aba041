package state

import (
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// A bill is the joules that were measured, and the time that was not. There are many ways to miss some: an agent is
// down, a sensor fails, a node dies with its last count, a backup is restored. None of them has to be noticed, since
// each meter says what time its joules cover, and the rest follows:
//
//	unmeasured = the time for which tasks held accelerators - the time that the stored joules cover
//
// Take a task of 8 accelerators whose node dies after 100 s, and is removed 60 s later. Its last meter was sent at
// 99 s. It held 8 x 160 s, and 8 x 99 s are measured, so the bill says that 488 s are not. Nobody saw it end, so
// its 160 s are marked as "at most". Every time here is in milliseconds, summed over the accelerators.

// meterSlack is how far a task's meter may differ from its running time with no gap. The two start and stop a moment apart.
const meterSlack = 2 * time.Second

// slackOf returns the meterSlack of a task that ran for some time. All of it could be most of a short one's bill.
func (s *State) slackOf(ran time.Duration) time.Duration {
	if s.version < V4 {
		return meterSlack
	}
	return min(max(ran/10, meterSlack/8), meterSlack)
}

// adoptionSlack is how long work usually waits to be adopted, at its floor. longestAge bounds what a wrong clock can add.
const (
	adoptionSlack = 3 * time.Second
	longestAge    = 365 * 24 * time.Hour
)

// meterDelay is how far the stored count of a running task may be behind. The leader writes one each minute.
const meterDelay = 150 * time.Second

// Metering is how much of a job's running time its Joules cover. It is zero for a job that has not begun an attempt in format 3.
type Metering struct {
	// From is the first attempt that it counts.
	From uint32 `cbor:"1,keyasint,omitempty"`
	// HeldMS is the time of the tasks that have ended.
	HeldMS int64 `cbor:"2,keyasint,omitempty"`
	// MeasuredMS is the time that has been billed, and RunningMS the part of it that running tasks' meters show.
	MeasuredMS int64 `cbor:"3,keyasint,omitempty"`
	RunningMS  int64 `cbor:"4,keyasint,omitempty"`
	// EndUnseen says that nobody saw some task of the latest attempt end, so it may have ended before the time that is stored.
	EndUnseen bool `cbor:"5,keyasint,omitempty"`
}

// GapMS returns the time of the tasks that have ended which was not measured.
func (m Metering) GapMS() int64 { return max(m.HeldMS-(m.MeasuredMS-m.RunningMS), 0) }

// Measured adds to [Metering.MeasuredMS]. ClosedMS is what meters had counted when their tasks ended or their agents lost the count.
type Measured struct {
	_            struct{} `cbor:",toarray"`
	Job          site.JobID
	Attempt      uint32
	MS, ClosedMS int64
}

// release is a task that has given up its accelerators.
type release struct {
	job     site.JobID
	heldMS  int64
	unseen  bool
	attempt uint32
}

// noteEnd takes note of how long a node's task number i ran, before it is released.
func (s *State) noteEnd(at site.Time, node *Node, i int, status wire.TaskStatus) {
	task := &node.Assignment.Tasks[i]
	job := s.Job(task.Job)
	ran := status.Lasted
	switch {
	case status.State == wire.TaskUnfit || status.State == wire.TaskUnstarted:
		ran = 0
	case ran <= 0 && status.Ran > 0:
		ran = status.Ran
	case ran <= 0 && job.awaitsRelease(): // no command has begun, however long its node was silent
		ran = 0
	case ran <= 0:
		ran = max(node.endOf(at, job, status).Sub(job.RunningFrom()), 0)
	}
	s.noteTenure(job.ID, task.Slots, node.endOf(at, job, status), ran)
	if job.Metering.From == 0 {
		return
	}
	accelerators := int64(task.Slots.Count())
	r := release{job: job.ID, attempt: task.Attempt, heldMS: accelerators * ran.Milliseconds()}
	if r.heldMS-status.MeasuredMS <= accelerators*s.slackOf(ran).Milliseconds() {
		// A meter that ran a little longer than its task must not hide another's gap.
		r.heldMS = status.MeasuredMS
	} else {
		r.unseen = status.Lasted <= 0 && status.Ran <= 0 && (status.Unseen || status.State == wire.TaskLost)
	}
	s.changes.releases = append(s.changes.releases, r)
}

// noteWithdrawal is noteEnd for a task of an adopted job whose members change. Its last count comes later.
func (s *State) noteWithdrawal(node *Node, i int) {
	task := &node.Assignment.Tasks[i]
	s.noteTenure(task.Job, task.Slots, s.changes.At, s.changes.At.Sub(s.Job(task.Job).RunningFrom()))
	ran := max(s.changes.At.Sub(s.Job(task.Job).RunningFrom())-meterSlack, 0)
	s.changes.releases = append(s.changes.releases, release{job: task.Job, attempt: task.Attempt, heldMS: int64(task.Slots.Count()) * ran.Milliseconds()})
}

// Unadopted is work that a node has declared, and that has yet to get a task there. Since is when it began.
// A node that was declared off keeps one for each task that this ended, with the time up to which that was billed.
type Unadopted struct {
	Gang  string    `cbor:"1,keyasint"`
	Since site.Time `cbor:"2,keyasint" clock:"moves"`
}

// unadoptedAfter returns what a node's Unadopted becomes with a new declaration.
func (s *State) unadoptedAfter(n *Node, at site.Time, c *Adopt) (waiting []Unadopted) {
	for i, w := range c.Work {
		known := slices.IndexFunc(n.Unadopted, func(u Unadopted) bool { return u.Gang == w.Gang })
		declared := slices.ContainsFunc(n.Work, func(old Work) bool { return old.Gang == w.Gang })
		switch {
		case known >= 0 && (declared || s.Version() < V6):
			waiting = append(waiting, n.Unadopted[known])
		case !declared && i < len(c.Ages):
			since := at.Add(-min(max(c.Ages[i], 0), longestAge))
			if known >= 0 {
				since = max(since, n.Unadopted[known].Since)
			}
			waiting = append(waiting, Unadopted{Gang: w.Gang, Since: since})
		}
	}
	return waiting
}

// noteAdoption counts the time for which a job's work ran on its nodes before they had a task for it, and so a meter.
func (s *State) noteAdoption(at site.Time, job *Job, pieces []Piece) {
	for _, piece := range pieces {
		node := s.Node(piece.Node)
		i := slices.IndexFunc(node.Unadopted, func(u Unadopted) bool { return u.Gang == job.Gang })
		if i < 0 {
			continue
		}
		if since := node.Unadopted[i].Since; at.Sub(since) > adoptionSlack {
			s.noteUnmetered(job.ID, piece.Slots, Period{From: since, To: at})
		}
		next := *node
		next.Unadopted = slices.Delete(slices.Clone(node.Unadopted), i, i+1)
		s.putNode(node, &next)
	}
}

// noteUnmetered counts a time for which a job's work held accelerators with no task.
func (s *State) noteUnmetered(job site.JobID, slots site.Slots, p Period) {
	length := p.To.Sub(p.From)
	s.noteTenure(job, slots, p.To, length)
	s.changes.releases = append(s.changes.releases, release{job: job, heldMS: int64(slots.Count()) * length.Milliseconds()})
}

// keepMetering follows every command, once the rest of it has been applied.
func (s *State) keepMetering(c *Command) {
	for _, change := range s.changes.Jobs {
		began := change.New.State.Placed() && (change.Old == nil || !change.Old.State.Placed())
		if began && c.BeginMetering {
			s.editMetering(change.New.ID, func(job *Job, m *Metering) {
				if m.From == 0 {
					m.From = job.AttemptNumber
				}
				m.RunningMS, m.EndUnseen = 0, false
			})
		}
	}
	for _, r := range s.changes.releases {
		s.editMetering(r.job, func(job *Job, m *Metering) {
			if m.From != 0 {
				m.HeldMS += r.heldMS
				m.EndUnseen = m.EndUnseen || r.unseen && r.attempt == job.AttemptNumber
			}
		})
	}
	for _, measured := range c.Measured {
		s.editMetering(measured.Job, func(job *Job, m *Metering) {
			if m.From == 0 || measured.Attempt < m.From {
				return
			}
			m.MeasuredMS += measured.MS
			if measured.Attempt == job.AttemptNumber {
				m.RunningMS = max(m.RunningMS+measured.MS-measured.ClosedMS, 0)
			}
		})
	}
}

// editMetering changes a job's Metering, and its user's total with it.
func (s *State) editMetering(id site.JobID, edit func(*Job, *Metering)) {
	job := s.Job(id)
	if job == nil {
		return
	}
	next := *job
	edit(job, &next.Metering)
	if !job.State.Placed() {
		next.Metering.RunningMS = 0
	}
	if next.Metering == job.Metering {
		return
	}
	s.jobs.Set(id, &next)
	if more := next.Metering.GapMS() - job.Metering.GapMS(); more != 0 {
		user := s.User(job.User)
		user.UnmeasuredMS += more
		s.users.Set(user.Name, user)
	}
}

// UnmeasuredMS returns the time for which the job has held accelerators and is not billed. That of tasks which still
// run is known only as far as it passes meterDelay on all the job's accelerators, and in full once they end.
func (j *Job) UnmeasuredMS(now site.Time) int64 {
	m := j.Metering
	if m.From == 0 || j.State != Running || j.Tasks < len(j.Placement) {
		return m.GapMS()
	}
	running := int64(j.Accelerators) * max(now.Sub(j.RunningFrom())-meterDelay, 0).Milliseconds()
	return max(m.GapMS(), m.HeldMS+running-m.MeasuredMS)
}
