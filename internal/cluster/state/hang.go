package state

import (
	"fmt"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/events"
)

// Only the leader hears whether jobs compute: see package hang. It enters here what must outlast its term, which is
// that an attempt has hung, the longest pause that a job has come back from, and its longest set-up.

// MinStallAfter is the shortest [Spec.StallAfter]. A node takes some seconds to tell a lull from an exchange.
const MinStallAfter = 10 * time.Second

// JudgeHangs is the leader's judgement of some running attempts. One that no longer runs is passed over.
type JudgeHangs struct {
	Hung    []Hang    `cbor:"1,keyasint,omitempty" since:"5"`
	Resumed []Resumed `cbor:"2,keyasint,omitempty" since:"5"`
	SetUps  []SetUp   `cbor:"3,keyasint,omitempty" since:"5"`
}

// SetUp says how long an attempt of a running job took to begin its work.
type SetUp struct {
	Job  site.JobID    `cbor:"1,keyasint,omitempty" since:"5"`
	Took time.Duration `cbor:"2,keyasint,omitempty" since:"5"`
}

// Hang says that none of an attempt's ranks has computed for so long.
type Hang struct {
	Job     site.JobID    `cbor:"1,keyasint,omitempty" since:"5"`
	Attempt uint32        `cbor:"2,keyasint,omitempty" since:"5"`
	For     time.Duration `cbor:"3,keyasint,omitempty" since:"5"`
	// First is the node whose rank stopped before all the others, or 0 if the readings show none.
	First site.NodeID `cbor:"4,keyasint,omitempty" since:"5"`
}

// Resumed says that an attempt computes again. Pause is how long it did not, or 0 if that was not its own doing.
type Resumed struct {
	Job     site.JobID    `cbor:"1,keyasint,omitempty" since:"5"`
	Attempt uint32        `cbor:"2,keyasint,omitempty" since:"5"`
	Pause   time.Duration `cbor:"3,keyasint,omitempty" since:"5"`
}

// Hung is the record of an attempt's hang. The zero Hung is none.
type Hung struct {
	// Since is when its last rank stopped computing.
	Since site.Time `cbor:"1,keyasint,omitempty" since:"5" clock:"moves"`
	// First is the node whose rank stopped before all the others, or 0.
	First site.NodeID `cbor:"2,keyasint,omitempty" since:"5"`
}

// runningAttempt returns a job if that attempt of it is running, and otherwise nil.
func (s *State) runningAttempt(id site.JobID, attempt uint32) *Job {
	job := s.Job(id)
	if job == nil || job.State != Running || job.AttemptNumber != attempt {
		return nil
	}
	return job
}

func (s *State) judgeHangs(at site.Time, c *JudgeHangs) {
	for _, setUp := range c.SetUps {
		if job := s.Job(setUp.Job); job != nil && job.State == Running && setUp.Took > job.LongestSetUp {
			next := *job
			next.LongestSetUp = setUp.Took
			s.putJob(job, &next)
		}
	}
	for _, resumed := range c.Resumed {
		s.computeAgain(at, resumed)
	}
	for _, hang := range c.Hung {
		s.hang(at, hang)
	}
}

// hang records a hang, and stops the attempt if it has lasted for the job's span.
func (s *State) hang(at site.Time, c Hang) {
	job := s.runningAttempt(c.Job, c.Attempt)
	if job == nil {
		return
	}
	next := *job
	if job.Hung == (Hung{}) {
		next.Hung = Hung{Since: at.Add(-c.For), First: c.First}
		s.recordHang(at, events.JobHung, &next)
	}
	if job.StallAfter == 0 || c.For < job.StallAfter {
		s.putJob(job, &next)
		return
	}
	s.orderExplained(at, &next, byHang, s.DescribeHang(&next, c.For))
	s.settle(at, job, &next)
}

func (s *State) computeAgain(at site.Time, c Resumed) {
	job := s.runningAttempt(c.Job, c.Attempt)
	if job == nil {
		return
	}
	if job.Hung != (Hung{}) {
		s.recordHang(at, events.JobResumed, job)
	}
	next := *job
	next.Hung = Hung{}
	next.LongestPause = max(job.LongestPause, c.Pause)
	s.putJob(job, &next)
}

func (s *State) recordHang(at site.Time, kind events.Kind, job *Job) {
	e := events.Event{At: at, Kind: kind, User: job.User, Job: job.ID, Attempt: job.AttemptNumber, Since: job.Hung.Since}
	rank, known := job.firstToHang()
	if known && kind == events.JobHung {
		e.Nodes = []site.NodeID{job.Hung.First}
		e.Count = uint64(rank)
	}
	if s.head.Recording.On {
		s.events.Add(&e)
	}
}

// firstToHang returns the rank that stopped before all the others, if the attempt has hung and that is known.
func (a *Attempt) firstToHang() (rank int, known bool) {
	for rank, piece := range a.Placement {
		if piece.Node == a.Hung.First {
			return rank, true
		}
	}
	return 0, false
}

// DescribeHang gives the reason of a job that is on record as hung, and has been so for some time.
func (s *State) DescribeHang(job *Job, length time.Duration) string {
	text := fmt.Sprintf("hung: no rank has computed for %v", length.Round(time.Second))
	rank, known := job.firstToHang()
	if node := s.Node(job.Hung.First); known && node != nil {
		text += fmt.Sprintf(", and rank %d on node %s stopped first", rank, node.Name)
	}
	return text
}
