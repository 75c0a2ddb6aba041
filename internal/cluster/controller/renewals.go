package controller

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
)

// renewals is what the leader knows of the reads that may have put off a task's deadline.
//
// Any controller may answer such a read, but only once the leader has confirmed it, and the request for that names the
// node. A read that an earlier leader confirmed was asked for before this one was elected.
type renewals struct {
	// latest has, by node, a time after the latest read. The entry for [consensus.AnyNode] counts for every node.
	// One is mono.Never until the next tick, since the time of the present tick may be from before the read.
	latest  map[site.NodeID]mono.Time
	undated []site.NodeID
}

func newRenewals() renewals {
	r := renewals{latest: map[site.NodeID]mono.Time{}}
	r.note(consensus.AnyNode)
	return r
}

func (r *renewals) note(node site.NodeID) {
	r.latest[node] = mono.Never
	r.undated = append(r.undated, node)
}

// date takes a time that is later than every note so far.
func (r *renewals) date(now mono.Time) {
	for _, node := range r.undated {
		r.latest[node] = now
	}
	r.undated = r.undated[:0]
}

// last returns a time since which no read has renewed a node's tasks. It holds for those that the state shows as given up.
func (r *renewals) last(node site.NodeID) mono.Time {
	return max(r.latest[node], r.latest[consensus.AnyNode])
}

// NoteRead tells a leader that a node is making a read. Only a driver that renews a deadline with no [Controller.ReadFor] calls it.
func (c *Controller) NoteRead(node site.NodeID) {
	if c.lead != nil {
		c.lead.renewals.note(node)
	}
}
