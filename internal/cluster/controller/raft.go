package controller

import (
	"splay/internal/base/mono"
	"splay/internal/cluster/consensus"
)

// NewRaft returns a controller's Raft node, which starts from what its disk holds. The driver runs it
// on a loop of its own, lends it through [Ports.Raft], and calls [Controller.Wake] when it has calls.
func NewRaft(now mono.Time, config Config, stored consensus.Stored, ports consensus.Ports) *consensus.Node {
	config.Consensus.Version = uint8(config.version())
	config.Consensus.Clock = config.Clock
	node := consensus.New(now, config.Consensus, stored, ports)
	node.KeepVotes()
	return node
}

// Wake makes Tick due, because the Raft node has calls for this controller.
func (c *Controller) Wake() { c.due = true }

// fromRaft returns what ask finds of the Raft node, which may be ahead of the state.
func fromRaft[T any](c *Controller, ask func(*consensus.Node) T) (answer T) {
	c.ports.Raft(func(n *consensus.Node) { answer = ask(n) })
	return answer
}

// followRaft takes all that the node has decided since the last time.
func (c *Controller) followRaft() {
	fromRaft(c, func(n *consensus.Node) consensus.Calls { return n.Collect(c.now) }).Make(machine{c})
}

// send gives Raft a command. A duty is the leader's own: it reaches the log only
// in this term, since a later leader plans from a state that does not foresee it.
func (c *Controller) send(data []byte, duty bool) error {
	return fromRaft(c, func(n *consensus.Node) error {
		if duty {
			return n.ProposeAsLeader(c.role.Term, data)
		}
		return n.Propose(data)
	})
}
