package state

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// This file is frozen. It has format 2's rules for a time limit, by which old logs replay, and by which an attempt
// that was placed before format 3 runs to its end. Such an attempt has no [Phase]. Its ranks begin any time apart, and
// the leader counts its limit on the site clock, from the oldest claim that stands.

// Format2 is the part of an [Attempt] that only these rules set.
type Format2 struct {
	// Claimed says that some node has claimed its task.
	Claimed bool `cbor:"35,keyasint,omitempty" since:"2"`
	// Onset is kept for a gang with a time limit.
	Onset Onset `cbor:"82,keyasint,omitzero" since:"2"`
	// Lags is by rank how long after the Onset each task was claimed, or 0 if it was not by the latest [Command.Skip].
	Lags []time.Duration `cbor:"97,keyasint,omitempty" since:"2"`
}

// claimFormat2 takes a claim on a task that the node holds.
func (s *State) claimFormat2(at site.Time, node *Node, c *Claim) Result {
	job, stored, next := s.Job(c.Job), *c, *node
	counts := job.timed() && c.Nonce != 0
	if c.Nonce != 0 {
		stored.At = at
	}
	i := node.claimOn(c.Job, c.Attempt)
	switch {
	case i < 0:
		if next.OldAgent = c.Nonce == 0; !next.OldAgent || c.NoTimeout {
			next.Claims = append(slices.Clip(node.Claims), stored)
		}
	case node.Claims[i].Nonce != c.Nonce || node.Claims[i].NoTimeout != c.NoTimeout:
		return refused(Conflict, "node %s has already started its task of job %d, attempt %d", node.Name, c.Job, c.Attempt)
	case !counts:
		return Result{Duplicate: true}
	default: // its command has been held up
		next.Claims = slices.Clone(node.Claims)
		stored.First, stored.Held = node.Claims[i].first(), node.Claims[i].Held
		next.Claims[i] = stored
	}
	late := c.Nonce != 0 && at.Sub(job.Started) >= startPatience && !s.MayHaveBegun(job)
	if s.putNode(node, &next); counts && (i >= 0 || !job.Claimed) {
		s.countFromClaims(at, job)
	}
	if late {
		begun := *s.Job(c.Job)
		begun.Begun = at
		s.jobs.Set(begun.ID, &begun)
	}
	return Result{}
}

func (c *Claim) first() site.Time { return cmp.Or(c.First, c.At) }

// noteHeld takes a node's word that its command was held up after its claim. The job has run from
// the earliest that any of its commands can have begun. A task that has no claim yet will begin later.
func (s *State) noteHeld(at site.Time, c *Progress) {
	if !s.holds(c) {
		return
	}
	node, job := s.Node(c.Node), s.Job(c.Job)
	i := node.claimOn(c.Job, c.Attempt)
	if i < 0 || node.Claims[i].At == 0 {
		return
	}
	next := *node
	next.Claims = slices.Clone(node.Claims)
	next.Claims[i].Held = min(c.Held, at.Sub(node.Claims[i].first()))
	if s.putNode(node, &next); job.Tasks < len(job.Placement) {
		return // a task that has ended has left no claim
	}
	for _, piece := range job.Placement {
		node := s.Node(piece.Node)
		if node == nil || node.OldAgent {
			return
		}
		if i := node.claimOn(job.ID, job.AttemptNumber); i >= 0 {
			at = min(at, node.Claims[i].first().Add(node.Claims[i].Held))
		}
	}
	if at > job.RunningFrom() {
		begun := *job
		begun.Begun = at
		s.jobs.Set(begun.ID, &begun)
	}
}

// MayHaveBegun reports whether any command of a placed job's attempt may have been started.
func (s *State) MayHaveBegun(job *Job) bool {
	return job.Begun != 0 || job.State != Running || job.Tasks < len(job.Placement) || slices.ContainsFunc(job.Placement, func(piece Piece) bool {
		node := s.Node(piece.Node)
		return node == nil || node.OldAgent || node.claimOn(job.ID, job.AttemptNumber) >= 0
	})
}

// timed reports whether the job is running against a time limit.
func (j *Job) timed() bool { return j.TimeLimit > 0 && j.State == Running }

// countFromClaims has a time limit count from the oldest claim that stands, which is that of the attempt's first command.
// If the clock is wrong, that command's supervisor still keeps the limit.
func (s *State) countFromClaims(at site.Time, job *Job) {
	for _, piece := range job.Placement {
		if node := s.Node(piece.Node); node != nil {
			if i := node.claimOn(job.ID, job.AttemptNumber); i >= 0 && node.Claims[i].At != 0 {
				at = min(at, node.Claims[i].At)
			}
		}
	}
	next := *job
	next.Claimed, next.Skipped = true, max(job.Skipped, at.Sub(job.Started))
	s.putJob(job, &next)
}

// Failure is when, where and how a task failed.
type Failure struct {
	At   site.Time   `cbor:"1,keyasint"`
	Node site.NodeID `cbor:"2,keyasint"`
	Code int32       `cbor:"3,keyasint"`
}

// reviewFailure lets a doubted failure stand if the last report has shown that every command began late enough.
func (s *State) reviewFailure(at site.Time, job *Job) {
	doubted := job.Ending.Doubted
	if node := s.Node(doubted.Node); job.Tasks == 0 && node != nil && !job.Ending.FailedFirst && job.withinLimit(doubted.At) {
		s.reportFailure(at, job, node, doubted.Code, true)
	}
}

// takeFailureFormat2 enters a task's failure in a job's unstored copy.
func (s *State) takeFailureFormat2(at site.Time, job *Job, node *Node, status wire.TaskStatus) {
	ending := &job.Ending
	failed, unordered := job.dateFailure(at, node, status)
	first := unordered && job.withinLimit(failed)
	if unordered && !first && job.Onset == (Onset{}) && (ending.Doubted.At == 0 || failed < ending.Doubted.At) {
		ending.Doubted = Failure{At: failed, Node: node.ID, Code: status.ExitCode}
	}
	s.reportFailure(at, job, node, status.ExitCode, first)
}

// neverStartedFormat2 is [Job.neverStarted].
func (j *Job) neverStartedFormat2(ended site.Time) bool {
	return j.Ending.Ordered == byLimit || ended.Sub(j.Started) >= startPatience
}

// A claim does not show that a command has begun, since its node may be held up. So the ranks of a gang with a
// time limit say how long their commands have run, and the late ones take their limit from the earliest.
// A report is always somewhat old, so it errs toward a late onset, which stops nobody early.
// One that was held up looks like a step of the site clock, so it takes two that agree to move an onset later.
// Once the earliest rank has ended, another dates the onset by how much later it was claimed.

// onsetSlack is the least change in an [Onset] that is worth an entry in the log.
const onsetSlack = 500 * time.Millisecond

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

func (s *State) progressFormat2(at site.Time, c *Progress) {
	if c.Held > 0 {
		s.noteHeld(at, c)
	} else if onset, news := s.OnsetAfter(at, c); news {
		next := *s.Job(c.Job)
		next.Onset = onset
		s.jobs.Set(next.ID, &next)
	}
}
