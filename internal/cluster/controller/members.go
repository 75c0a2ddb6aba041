package controller

import (
	"errors"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
)

// ReformTimeout bounds the wait for a change of membership.
const ReformTimeout = 10 * time.Second

// reform is a change of membership that is proposed until it shows.
type reform struct {
	propose  func(*consensus.Node) error
	shows    func() bool
	deadline mono.Time
	done     func(error)
}

// AddController makes a controller a member, which votes once it has caught up,
// or gives a member a new address. It calls done exactly once.
func (c *Controller) AddController(now mono.Time, id site.ControllerID, address string, done func(error)) {
	c.beginReform(now, done, func(n *consensus.Node) error { return n.Add(id, address) }, func() bool {
		member, found := c.members.Find(id)
		return found && member.Address == address
	})
}

// RemoveController ends a controller's membership. It calls done exactly once.
func (c *Controller) RemoveController(now mono.Time, id site.ControllerID, done func(error)) {
	c.beginReform(now, done, func(n *consensus.Node) error { return n.Remove(id) }, func() bool {
		_, found := c.members.Find(id)
		return !found
	})
}

// Retire hands on the lead, and stands for no more elections. Call it before a
// planned stop.
func (c *Controller) Retire() { c.ports.Raft((*consensus.Node).Retire) }

// StepAside hands on the lead once, if this controller has it.
func (c *Controller) StepAside() { c.ports.Raft((*consensus.Node).StepAside) }

// TrustDisk is [consensus.Node.TrustDisk].
func (c *Controller) TrustDisk() error { return fromRaft(c, (*consensus.Node).TrustDisk) }

// Witness is [consensus.Node.Witness].
func (c *Controller) Witness(cluster consensus.ClusterID, version uint64) {
	c.ports.Raft(func(n *consensus.Node) { n.Witness(cluster, version) })
}

// Standing is [consensus.Node.Standing].
func (c *Controller) Standing() consensus.Standing { return fromRaft(c, (*consensus.Node).Standing) }

// beginReform reads first, so that an old membership is not taken for the change.
func (c *Controller) beginReform(now mono.Time, done func(error), propose func(*consensus.Node) error, shows func() bool) {
	c.Read(now, func(_ View, err error) {
		if err != nil {
			done(err)
			return
		}
		c.reforms = append(c.reforms, &reform{propose, shows, c.now.Add(ReformTimeout), done})
	})
}

func (c *Controller) tendReforms() {
	for _, r := range slices.Clone(c.reforms) {
		var err error
		switch {
		case r.shows():
		case c.now >= r.deadline:
			err = ErrUnknown
		default:
			// A refusal may come of this very change, if Raft has applied it and the state has not.
			var ahead bool
			c.ports.Raft(func(n *consensus.Node) { err, ahead = r.propose(n), n.HasCalls() })
			if err == nil || ahead || errors.Is(err, consensus.ErrNoLeader) || errors.Is(err, consensus.ErrBusy) {
				continue
			}
		}
		c.reforms = slices.DeleteFunc(c.reforms, func(other *reform) bool { return other == r })
		r.done(err)
	}
}

// settleMembers lets Raft change its voters again once the Hosts, which count
// majorities of their own, know the present ones.
func (c *Controller) settleMembers() {
	if c.host.witnessed >= c.state.Book().VotersSince {
		c.ports.Raft(func(n *consensus.Node) { n.Settle(c.members.Version) })
	}
}
