package controller

import (
	"errors"
	"time"

	"splay/internal/base/mono"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/state"
)

// Controllers that all come back from images of their disks hold just what they would after a power cut. Only the nodes
// can tell the difference. Each node keeps the latest version of the membership that it has been told of, and shows it in every
// request. One later version is enough to stop the images for good: see [consensus.Node.Witness]. Two rules build on that.
//
//  1. The leader issues the membership again under a new version soon after any change, so that the nodes can tell any
//     older image from the truth.
//  2. Controllers that start after a long silence are in doubt until most nodes have called. They apply changes, but
//     confirm nothing, start no job and give out no watts.
//
// The invariant is that images confirm nothing once a node which has a later version has reached them, nor before that if
// they are in doubt. Nothing here can wedge a site: enrolments, cuts and the renewals of jobs go through during the
// doubt, and the doubt ends by itself, since the nodes may be switched off.

const (
	// ReissueEvery is the least time between two versions of the membership that differ in nothing else.
	// At most one then falls within an operator's change of the membership, which allows for one.
	ReissueEvery = ReformTimeout
	// DoubtFor is the longest that a controller is in doubt, from when it has caught up.
	DoubtFor = 2 * time.Minute
	// reissueUnheardAfter is how long a controller must have served before it issues versions with most nodes silent.
	// Images that did so at once could reach the version that the silent nodes hold, and then pass for the truth.
	reissueUnheardAfter = 10 * time.Minute
)

// ErrInDoubt says why a controller that is [Controller.InDoubt] confirms nothing.
var ErrInDoubt = errors.New("the controllers have come back after a long outage and most nodes have yet to call, so they cannot tell that their disks are current; " +
	"this ends within two minutes")

// issue is when the membership last took a new version here. Every controller keeps it, so that an election does not put off the next.
type issue struct {
	at      mono.Time
	applied uint64 // the index of the last command before it
}

// InDoubt reports whether this controller may have come back from an image that the nodes have yet to contradict.
func (c *Controller) InDoubt(now mono.Time) bool {
	if c.reads.ready && now.Sub(c.reads.readyAt) >= DoubtFor {
		return false
	}
	// The first entry after the start is what makes the state unwitnessed, and a read can come before it.
	canAwaken := c.state.Version() >= state.V4 && c.state.Total().Nodes > 0
	return c.state.Unwitnessed() || canAwaken && c.awakens()
}

// reissue gives the membership a new version, if the log has grown since the last one and some node can keep it.
func (l *leader) reissue() {
	changed := l.applied > l.issued.applied
	// After a start it waits as long, so that the word of a node that knows better comes first.
	due := l.reads.ready && l.now.Sub(max(l.issued.at, l.reads.readyAt)) >= ReissueEvery
	if !l.config.Reissues || !changed || !due || l.InDoubt(l.now) {
		return
	}
	heard := l.admitter.AliveNodes()
	mostHeard := 2*heard > l.state.Total().Nodes
	settled := l.now.Sub(l.reads.readyAt) >= reissueUnheardAfter
	if mostHeard || heard > 0 && settled {
		l.ports.Raft(func(n *consensus.Node) { n.Reissue(l.members.Version) })
	}
}

// countWitnesses ends [state.State.Unwitnessed] once most nodes are heard. Otherwise it has the log show that the cluster is awake.
func (l *leader) countWitnesses() {
	l.outliveDoubt()
	if !l.state.Unwitnessed() {
		if l.state.SeemsAsleep(l.Time(l.now)) {
			l.post(&state.Command{Ripen: true})
		}
		return
	}
	if l.hearsMostNodes() {
		l.post(&state.Command{Witnessed: true})
	}
}

// hearsMostNodes reports whether most of the nodes that are expected to ask for leases are alive.
func (l *leader) hearsMostNodes() bool {
	var expected, heard int
	for node := range l.state.Nodes(0) {
		if !node.CanWitness() {
			continue
		}
		expected++
		if l.admitter.Alive(node.ID) {
			heard++
		}
	}
	return 2*heard > expected || expected == 0
}

// MayServe reports whether a server that has one version of the membership may give a lease to a node that has seen another.
// Any majorities of two memberships that follow one another share a voter. Further apart they need not, and each could be
// handing out the whole cap.
func MayServe(own, seen uint64) bool { return seen <= own+1 }
