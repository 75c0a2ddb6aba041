package state

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// Claim is a node's word that it is about to start a task's command. Only the first claim on a task stands,
// and any other is a Conflict. So a node whose disk has gone back cannot start an attempt again.
type Claim struct {
	Node    site.NodeID `cbor:"1,keyasint"`
	Job     site.JobID  `cbor:"2,keyasint"`
	Attempt uint32      `cbor:"3,keyasint"`
	// Nonce is random, and the same each time that one claim is repeated. It is 0 in the claim that a
	// controller makes for an agent which is too old to make any. That only sets [Node.OldAgent], unless it has NoTimeout.
	Nonce uint64 `cbor:"4,keyasint"`
	// NoTimeout says that the agent may not know of a job's RequeueAfter either.
	NoTimeout bool `cbor:"5,keyasint,omitempty"`
}

func (s *State) claim(at site.Time, c *Claim) Result {
	node := s.Node(c.Node)
	if node == nil || !node.Holds(c.Job, c.Attempt) {
		return refused(NotFound, "there is no task of job %d, attempt %d, on node %d", c.Job, c.Attempt, c.Node)
	}
	switch i := slices.IndexFunc(node.Claims, func(other Claim) bool { return other.Job == c.Job && other.Attempt == c.Attempt }); {
	case i >= 0 && node.Claims[i] == *c && c.Nonce != 0 && s.Job(c.Job).timed(): // its command has been held up
		s.countFromClaim(at, s.Job(c.Job))
		return Result{}
	case i >= 0 && node.Claims[i] == *c:
		return Result{Duplicate: true}
	case i >= 0:
		return refused(Conflict, "node %s has already started its task of job %d, attempt %d", node.Name, c.Job, c.Attempt)
	}
	next := *node
	if next.OldAgent = c.Nonce == 0; !next.OldAgent || c.NoTimeout {
		next.Claims = append(slices.Clip(node.Claims), *c)
	}
	s.putNode(node, &next)
	if job := s.Job(c.Job); job.timed() && !job.Claimed && c.Nonce != 0 {
		s.countFromClaim(at, job)
	}
	return Result{}
}

// timed reports whether the job is running against a time limit.
func (j *Job) timed() bool { return j.TimeLimit > 0 && j.State == Running }

// countFromClaim has a time limit count from now, since a command of the attempt is only about to start.
// If the clock is wrong, or another began earlier, that command's supervisor still keeps the limit.
func (s *State) countFromClaim(at site.Time, job *Job) {
	next := *job
	next.Claimed, next.Skipped = true, max(job.Skipped, at.Sub(job.Started))
	s.putJob(job, &next)
}

// TimesOut reports whether a task of the node's is sure to end itself once it has no word that it is wanted.
func (n *Node) TimesOut(task *wire.Task) bool {
	return !slices.Contains(n.Claims, Claim{Node: n.ID, Job: task.Job, Attempt: task.Attempt, NoTimeout: true})
}

// CannotKill refuses [Cancel.Kill] for a job with a command that runs under an agent which would ignore it.
func (s *State) CannotKill(job *Job) *Refusal {
	for _, piece := range job.Placement {
		if node := s.Node(piece.Node); len(job.Command) > 0 && node != nil && node.OldAgent && node.Holds(job.ID, job.Attempt) {
			return refuse(Conflict, "job %d cannot be killed at once until the agent of node %s is upgraded; it can be cancelled with its grace period", job.ID, node.Name)
		}
	}
	return nil
}

// heldClaims returns the claims on the tasks that the node is still assigned.
func (n *Node) heldClaims() (held []Claim) {
	for _, c := range n.Claims {
		if n.Holds(c.Job, c.Attempt) {
			held = append(held, c)
		}
	}
	return held
}
