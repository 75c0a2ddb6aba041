package state

import (
	"cmp"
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

// A script may fail for its job's sake and not for its node's, and nothing tells the two apart. So one user's jobs
// keep only so many nodes aside. Past that, a failure bars the user from the node, which stays open to the others. If it
// is bad, the first of them has it set aside. If there are no others, the [Bar] keeps it from drawing in the whole queue.
const (
	// MaxPrologFailures is after how many such attempts in a row a job is held. They take about a day, so a fault
	// of every prolog that is mended sooner leaves nothing to release.
	MaxPrologFailures = 1440
	// A failed prolog costs its job nothing, so it is tried again within longestPrologBar.
	longestPrologBar = time.Minute
	// One user's jobs may keep 1/asideDivisor of the open nodes aside, but at least one and at most mostAsideForUser.
	asideDivisor     = 3
	mostAsideForUser = 256
	// A node that fails for more than mostBarred users is set aside whatever they keep.
	mostBarred = 16
)

// scriptFailed sets the node aside, or else bars the job's user from it.
func (s *State) scriptFailed(at site.Time, node *Node, job *Job, c *Progress) {
	next := *job
	next.PrologFailed = job.PrologFailed || c.PrologFault != ""
	next.EpilogFailed = job.EpilogFailed || c.EpilogFault != "" && s.factsDecide(job)
	s.putJob(job, &next)
	order := SetAside{Node: node.ID, Reason: cmp.Or(c.PrologFault, c.EpilogFault)}
	if node.Drained {
		s.setAside(at, order)
		return
	}
	user := s.User(job.User)
	user.KeepsAside = slices.DeleteFunc(slices.Clone(user.KeepsAside), func(id site.NodeID) bool {
		other := s.Node(id)
		return other == nil || other.Aside.Until == 0
	})
	switch barred := node.Aside.Bar.Users(); {
	case !slices.Contains(barred, user.Name) && (len(barred) >= mostBarred || s.maySetAside(at, &user)):
		s.setAside(at, order)
		user.KeepsAside = append(user.KeepsAside, node.ID)
	case c.PrologFault != "":
		s.bar(at, order, user.Name, longestPrologBar)
	default:
		s.bar(at, order, user.Name, longestAside)
	}
	user.ScriptFailed = at
	s.users.Set(user.Name, user)
}

// maySetAside reports whether one more node may be set aside for a user. The last open node may only for a first failure.
func (s *State) maySetAside(at site.Time, user *User) bool {
	kept := len(user.KeepsAside)
	if kept == 0 {
		return user.ScriptFailed == 0 || at.Sub(user.ScriptFailed).Abs() >= Probation || s.hasOpenNodes(2)
	}
	return kept < mostAsideForUser && s.hasOpenNodes(asideDivisor*(kept+1)-kept)
}

// hasOpenNodes reports whether at least so many nodes take jobs from the queue.
func (s *State) hasOpenNodes(least int) bool {
	for node := range s.Nodes(0) {
		if node.Open() {
			least--
		}
		if least == 0 {
			return true
		}
	}
	return false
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

// SureEnd is [Job.LatestEnd] with the time that a prolog may yet take. A time limit counts from the command.
func (s *State) SureEnd(job *Job) (site.Time, bool) {
	end, sure := job.LatestEnd()
	if job.MayBePulling() {
		return end, false
	}
	if job.State == Running && job.Begun < job.Started {
		end = end.Add(s.LongestScripts().Prolog)
	}
	return end, sure
}
