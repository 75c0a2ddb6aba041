package state

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"splay/internal/base/site"
)

// A node that seems to fail jobs is set aside: drained for a time, and then tried again. For Probation after
// it comes back, or until a task succeeds there, it is set aside for longer if it fails jobs again.
const (
	// QuickFailure is how soon after its start a failure may be the node's doing.
	QuickFailure = time.Minute
	Probation    = time.Hour
	// The time aside doubles with each failed probation.
	firstAside   = 30 * time.Second
	longestAside = 16 * time.Minute
	// maxFailedOn is how many nodes a job remembers having failed on.
	maxFailedOn = 8
)

// SetAside drains a node for a time, unless an operator has drained it.
type SetAside struct {
	_      struct{} `cbor:",toarray"`
	Node   site.NodeID
	Reason string
}

// Aside is a node's record of being set aside.
type Aside struct {
	// Until is when it is due back, or 0 if it is not set aside.
	Until site.Time `cbor:"1,keyasint,omitempty" clock:"moves"`
	// For is how long it was last set aside, and Returned when that ended.
	For      time.Duration `cbor:"2,keyasint,omitempty"`
	Returned site.Time     `cbor:"3,keyasint,omitempty" clock:"moves"`
	// Bar is set only while Until is not.
	Bar Bar `cbor:"620,keyasint,omitzero" since:"4"`
}

// Bar sets a node aside for some users' jobs alone.
type Bar struct {
	User   string    `cbor:"1,keyasint,omitempty"`
	Reason string    `cbor:"2,keyasint,omitempty"`
	Until  site.Time `cbor:"3,keyasint,omitempty" clock:"moves"`
	// Earlier are the users who were barred before User, and still are.
	Earlier []string `cbor:"4,keyasint,omitempty"`
}

// Users returns all who are barred.
func (b *Bar) Users() []string {
	if b.Until == 0 {
		return nil
	}
	return append(slices.Clip(b.Earlier), b.User)
}

// Why says whom the node is set aside for and why, or returns "".
func (b *Bar) Why() string {
	if b.Until == 0 {
		return ""
	}
	return "for user " + strings.Join(b.Users(), " and user ") + " alone: " + b.Reason
}

func (n *Node) onProbation(at site.Time) bool {
	return n.Aside.Returned != 0 && at.Sub(n.Aside.Returned) < Probation
}

// DueBack reports whether the node's time aside is over, or the clock has been set back since it began.
func (n *Node) DueBack(now site.Time) bool {
	until := cmp.Or(n.Aside.Until, n.Aside.Bar.Until)
	return until != 0 && (now >= until || until.Sub(now) > 2*n.Aside.For)
}

// nextAside returns for how long a failure sets aside a node that is not drained.
func (n *Node) nextAside(at site.Time) time.Duration {
	switch {
	case n.Aside.Bar.Until != 0:
		return n.Aside.For
	case n.onProbation(at):
		return min(2*n.Aside.For, longestAside)
	}
	return firstAside
}

func (s *State) setAside(at site.Time, c SetAside) {
	node := s.Node(c.Node)
	if node == nil {
		return
	}
	next := *node
	next.Drained, next.Reason = true, c.Reason
	switch {
	case node.Aside.Until != 0 && s.version >= V4: // its time begins again
	case node.Drained:
		return
	default:
		next.Aside.For = node.nextAside(at)
	}
	next.Aside.Until, next.Aside.Bar = at.Add(next.Aside.For), Bar{}
	s.putNode(node, &next)
}

// bar keeps a user's jobs off a node for as long as it would be set aside, up to longest.
func (s *State) bar(at site.Time, c SetAside, user string, longest time.Duration) {
	node := s.Node(c.Node)
	next := *node
	next.Aside.For = min(node.nextAside(at), longest)
	earlier := slices.DeleteFunc(node.Aside.Bar.Users(), func(name string) bool { return name == user })
	next.Aside.Bar = Bar{user, c.Reason, at.Add(next.Aside.For), nil}
	if len(earlier) > 0 {
		next.Aside.Bar.Earlier = earlier
	}
	s.putNode(node, &next)
}

// bringBack opens a node that was set aside. One that an operator has drained since stays so.
func (s *State) bringBack(at site.Time, id site.NodeID) {
	node := s.Node(id)
	if node == nil || !node.DueBack(at) {
		return
	}
	next := *node
	next.Drained, next.Reason, next.Aside.Until, next.Aside.Returned = false, "", 0, at
	next.Aside.Bar = Bar{}
	s.putNode(node, &next)
}

// acquit ends the probation of a node on which a task has succeeded.
func (s *State) acquit(id site.NodeID) {
	if node := s.Node(id); node.Aside.Returned != 0 && node.Aside.Until == 0 && node.Aside.Bar.Until == 0 {
		next := *node
		next.Aside = Aside{}
		s.putNode(node, &next)
	}
}

// blame records in a job's unstored copy that it went wrong on a node.
func (j *Job) blame(node site.NodeID) {
	if j.Shape != Unstated {
		j.FailedOn = appendLatest(j.FailedOn, node, maxFailedOn)
	}
}
