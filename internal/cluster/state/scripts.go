package state

import (
	"slices"
	"time"

	"splay/internal/base/site"
)

// Scripts is the longest that a node's prolog and epilog may each take. It is 0 for one that the node does not have.
type Scripts struct {
	Prolog time.Duration `cbor:"1,keyasint,omitempty"`
	Epilog time.Duration `cbor:"2,keyasint,omitempty"`
}

// LongestScript is the most that a node may allow either.
const LongestScript = time.Hour

// LongestScripts returns the longest prolog and the longest epilog of any node that takes jobs from the queue.
func (s *State) LongestScripts() (longest Scripts) {
	for _, kind := range s.kinds {
		longest = Scripts{max(longest.Prolog, kind.Scripts.Prolog), max(longest.Epilog, kind.Scripts.Epilog)}
	}
	return longest
}

// A prolog may fail for its job's sake and not for its node's, and nothing tells the two apart. So both are bounded:
// how many nodes one user's jobs keep aside, and how often one job is tried. A bad node that is left open
// for that runs no command, since its prolog checks it again before each.
const (
	// MaxPrologFailures is after how many such attempts in a row a job is held.
	MaxPrologFailures = MaxLosses + 1
	// One user's jobs may keep 1/asideDivisor of the nodes aside, but at least one and at most mostAsideForUser.
	asideDivisor     = 3
	mostAsideForUser = 256
)

// prologFailed sets the node aside, unless the job's user keeps too many aside already.
func (s *State) prologFailed(at site.Time, node *Node, job *Job, reason string) {
	next := *job
	next.PrologFailed = true
	s.putJob(job, &next)
	if node.Drained {
		return
	}
	user := s.User(job.User)
	aside := slices.DeleteFunc(slices.Clone(user.KeepsAside), func(id site.NodeID) bool {
		other := s.Node(id)
		return other == nil || other.Aside.Until == 0
	})
	if len(aside) < min(max(1, s.total.Nodes/asideDivisor), mostAsideForUser) {
		s.setAside(at, SetAside{Node: node.ID, Reason: reason})
		aside = append(aside, node.ID)
	}
	user.KeepsAside = aside
	s.users.Set(user.Name, user)
}

// countPrologFailure follows an attempt that has ended by a cause. It holds a job for which no prolog passes.
func (j *Job) countPrologFailure(cause Cause) {
	if cause != byUnfitNode || !j.PrologFailed {
		j.PrologFailures = 0
		return
	}
	j.PrologFailures++
	if j.PrologFailures >= MaxPrologFailures {
		j.Held = HeldByUser
	}
}

// SureEnd is [Job.LatestEnd] with the time that a prolog may yet take. A time limit counts from the command, and nothing dates one that began promptly.
func (s *State) SureEnd(job *Job) (site.Time, bool) {
	end, sure := job.LatestEnd()
	if job.State == Running && job.Begun < job.Started {
		end = end.Add(s.LongestScripts().Prolog)
	}
	return end, sure
}
