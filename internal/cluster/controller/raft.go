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

// turnEffort is the effort, in about microseconds, after which a turn leaves the rest of Raft's calls for the next.
const turnEffort = 20_000

// following is how far the controller has come with the calls that it has collected from Raft.
type following struct {
	calls consensus.Calls
	// spent is the effort of this turn's.
	spent int
}

// followRaft takes what the node has decided since the last time. It stops after [turnEffort], so that
// a long run of large commands keeps no request from being proposed, and none of the leader's duties from being done.
func (c *Controller) followRaft() {
	f := &c.following
	resumes := len(f.calls) > 0
	if !resumes {
		f.calls = fromRaft(c, func(n *consensus.Node) consensus.Calls { return n.Collect(c.now) })
	}
	for f.spent = 0; len(f.calls) > 0 && f.spent < turnEffort; {
		call := f.calls[0]
		f.calls[0] = nil
		f.calls = f.calls[1:]
		call(machine{c})
	}
	if resumes || len(f.calls) > 0 { // Raft's word of further calls may have come meanwhile
		c.due = true
	}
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
