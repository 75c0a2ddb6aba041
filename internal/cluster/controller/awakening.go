package controller

import (
	"errors"
	"fmt"

	"splay/internal/cluster/consensus"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

// Former controllers that come back from images cannot tell that the cluster has gone on without them. The nodes
// can: one that has stored a later membership calls them no more, or stops them if it does. Two rules use that:
//
//   - A voter is removed or moved only once over half of the nodes have stored the present membership.
//   - After a cold start, the controllers store nothing and give no fresh answer until they have heard half of the nodes.
//
// A cluster can do without all the voters of an image only by promoting others and then removing some. So over half
// of the nodes have stored a later membership than the image's, and any half of them includes one of those.
// Both rules count the nodes that are declared off, since those can be switched on beside either cluster.

// unwitnessed follows "controller N".
const unwitnessed = "has heard under half of the nodes since most controllers restarted, so these may be former ones that were started by mistake: " +
	"start the nodes, or if these are the present members run `splay controllers trust-disk`"

// ErrUnwitnessed is an [ErrUnavailable] that gives this reason.
var ErrUnwitnessed error = unwitnessedError{}

type unwitnessedError struct{}

func (unwitnessedError) Error() string { return "this controller " + unwitnessed }
func (unwitnessedError) Unwrap() error { return ErrUnavailable }

// ErrNodesUnaware refuses a removal or a move.
var ErrNodesUnaware = errors.New("so removed controllers could later pass for the cluster: start the nodes, or take those that are gone for good out with `splay nodes remove`")

// unwitnessed reports whether there is a leader, and that waits for the nodes.
func (c *Controller) unwitnessed() bool {
	return c.role.Leader != 0 && fromRaft(c, (*consensus.Node).Unwitnessed)
}

// followWitnesses begins the work that has waited, once the leader is witnessed.
func (c *Controller) followWitnesses() {
	if c.witnessed || c.role.Leader == 0 {
		return
	}
	if c.lead != nil && c.unwitnessed() && c.lead.hasWitnesses() {
		c.ports.Raft((*consensus.Node).Attest)
	}
	if c.unwitnessed() {
		return
	}
	c.witnessed = true
	if c.lead != nil {
		c.lead.recordElection()
	}
	c.resendProposals()
	if c.lead != nil {
		c.lead.upgrade()
		c.lead.followClock()
	}
	c.answerHeldReads()
}

// hasWitnesses is also true of a cluster that has just been founded or restored, or expects no node to call.
func (l *leader) hasWitnesses() bool {
	if l.state.Recording().Term == 0 || l.state.QueueHeld() || l.countEnrolled(func(n *state.Node) bool { return !n.Revoked && !n.Off }) == 0 {
		return true
	}
	heard := l.countEnrolled(func(n *state.Node) bool { return !n.Revoked && l.admitter.Alive(n.ID) })
	return 2*heard >= l.countEnrolled(func(n *state.Node) bool { return !n.Revoked })
}

// countEnrolled counts some of the nodes that have been given a credential of this cluster.
func (c *Controller) countEnrolled(counts func(*state.Node) bool) (count int) {
	for node := range c.state.Nodes(0) {
		if !node.Absent && !node.Forgotten() && counts(node) {
			count++
		}
	}
	return count
}

// takeAware keeps the best of the counts that a feeder's servers give, since a node may have called several.
func (l *leader) takeAware(t *wire.Telemetry) {
	if best := l.aware[t.Feeder]; t.Aware.Members > best.Members || t.Aware.Members == best.Members && t.Aware.Nodes > best.Nodes {
		l.aware[t.Feeder] = t.Aware
	}
}

// CheckNodesAware returns an [ErrNodesUnaware] unless this leader knows that most nodes have stored the present membership.
func (c *Controller) CheckNodesAware() error {
	if c.lead == nil {
		return ErrUnavailable
	}
	aware, expected := 0, c.countEnrolled(func(*state.Node) bool { return true }) // an image may be from before a revocation
	for _, feeder := range c.lead.aware {
		if feeder.Members == c.members.Version {
			aware += feeder.Nodes
		}
	}
	if 2*aware > expected || expected == 0 || c.state.QueueHeld() || c.state.Version() < state.V4 { // earlier servers give no count
		return nil
	}
	return fmt.Errorf("only %d of the %d nodes have stored the present list of controllers, %w", aware, expected, ErrNodesUnaware)
}
