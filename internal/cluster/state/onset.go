package state

import (
	"slices"
	"time"

	"splay/internal/base/site"
)

// A claim does not show that a command has begun, since its node may be held up. So the ranks of a gang with a
// time limit say how long their commands have run, and the late ones take their limit from the earliest.
// A report is always somewhat old, so it errs toward a late onset, which stops nobody early.
// One that was held up looks like a step of the site clock, so it takes two that agree to move an onset later.
// Once the earliest rank has ended, another dates the onset by how much later it was claimed.

// onsetSlack is the least change in an [Onset] that is worth an entry in the log.
const onsetSlack = 500 * time.Millisecond

// Progress is a node's word on how long its task's command has run.
type Progress struct {
	Node    site.NodeID   `cbor:"1,keyasint"`
	Job     site.JobID    `cbor:"2,keyasint"`
	Attempt uint32        `cbor:"3,keyasint"`
	Ran     time.Duration `cbor:"4,keyasint"`
	// Held is given instead of Ran, by a task of any job: how long after the answer to its first claim its command began.
	Held time.Duration `cbor:"5,keyasint,omitempty"`
}

// Onset is when an attempt's first command began, as far as its nodes have said. It is zero until one has.
type Onset struct {
	// At moves with every [Command.Skip], until a report dates it by the new clock.
	At site.Time `cbor:"1,keyasint"`
	// Node gave At, and alone may move it later.
	Node site.NodeID `cbor:"2,keyasint"`
	// Earliest is the least that any report has given, with no time skipped.
	Earliest site.Time `cbor:"3,keyasint"`
	// Later is what Node's last report gave, if that was after At, and LaterRan is that report's [Progress.Ran].
	Later    site.Time     `cbor:"4,keyasint,omitempty"`
	LaterRan time.Duration `cbor:"5,keyasint,omitempty"`
}

// OnsetAfter returns what a report that is made at the given time would leave of its job's onset, and whether that is news.
func (s *State) OnsetAfter(at site.Time, c *Progress) (onset Onset, news bool) {
	job := s.Job(c.Job)
	if job == nil || !job.timed() || !s.holds(c) {
		return Onset{}, false
	}
	// The report may have been dated before the clock stepped forward.
	began := max(max(at, s.head.Led).Add(-max(c.Ran, 0)), min(job.RunningFrom(), job.CountedFrom()))
	onset = job.Onset
	own := c.Node == onset.Node
	if own || !s.holds(&Progress{Node: onset.Node, Job: c.Job, Attempt: c.Attempt}) {
		// A claim that was held up makes a lag too long, so a lag takes back no more than was skipped.
		began = max(began.Add(-job.lagOf(c.Node)), min(began, onset.Earliest))
	}
	// Copies of one report may be let through together, so they do not confirm each other.
	confirms := began.Sub(onset.Later).Abs() <= onsetSlack && (c.Ran-onset.LaterRan).Abs() > onsetSlack
	switch change := began.Sub(onset.At); {
	case onset == Onset{}:
		onset = Onset{At: began, Node: c.Node, Earliest: began}
	case change < -onsetSlack, own && change > onsetSlack && confirms:
		onset = Onset{At: began, Node: c.Node, Earliest: min(began, onset.Earliest)}
	case own && change > onsetSlack:
		onset.Later, onset.LaterRan = began, c.Ran
	case own:
		onset.Later, onset.LaterRan = 0, 0
	}
	return onset, onset != job.Onset
}

// noLag stands in [Job.Lags] for a task that was not late, or whose claim cannot be set beside the onset.
const noLag = time.Nanosecond

// lagsBeforeSkip returns a job's Lags with those of its newer claims. The skip is about to
// move the onset and not the claims, so this is the last time that one clock dates both.
func (s *State) lagsBeforeSkip(job *Job) []time.Duration {
	if !job.Claimed || len(job.Placement) < 2 {
		return nil
	}
	lags := make([]time.Duration, len(job.Placement))
	copy(lags, job.Lags)
	for rank, piece := range job.Placement {
		node := s.Node(piece.Node)
		if lags[rank] != 0 || node == nil {
			continue
		}
		if i := node.claimOn(job.ID, job.AttemptNumber); i >= 0 {
			// A claim that came just ahead of the skip may be dated by the new clock.
			claimed := node.Claims[i].At
			if lags[rank] = noLag; job.Onset != (Onset{}) && node.ID != job.Onset.Node && s.head.Led.Sub(claimed) > startPatience {
				lags[rank] = max(claimed.Sub(job.Onset.At), noLag)
			}
		}
	}
	return lags
}

// lagOf returns how late the node's task is known to have been.
func (j *Job) lagOf(node site.NodeID) time.Duration {
	rank := slices.IndexFunc(j.Placement, func(piece Piece) bool { return piece.Node == node })
	if rank < 0 || rank >= len(j.Lags) || j.Lags[rank] == noLag {
		return 0
	}
	return j.Lags[rank]
}

func (s *State) holds(c *Progress) bool {
	node := s.Node(c.Node)
	return node != nil && node.Holds(c.Job, c.Attempt)
}

func (s *State) progress(at site.Time, c *Progress) Result {
	if c.Held > 0 {
		s.noteHeld(at, c)
	} else if onset, news := s.OnsetAfter(at, c); news {
		next := *s.Job(c.Job)
		next.Onset = onset
		s.jobs.Set(next.ID, &next)
	}
	return Result{}
}
