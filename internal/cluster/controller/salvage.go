package controller

import (
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/state"
)

// Salvage is all that a controller holds: its state, and the log beyond it. A follower learns that
// an entry is committed after the caller does, and a restart can make it forget. So without a
// majority, the latest acknowledged changes may be in the log alone.
type Salvage struct {
	consensus.Tail
	state *state.State
}

// Salvage returns what this controller holds, for a backup of a cluster that has lost its majority.
func (c *Controller) Salvage() Salvage {
	return Salvage{fromRaft(c, func(n *consensus.Node) consensus.Tail { return n.Tail(c.applied) }), c.state.Clone()}
}

// Replay returns the state at the log's end. Any goroutine may call it, once.
// An entry that was never committed was never refused either, so its caller must reckon with it.
func (s Salvage) Replay() *state.State {
	for _, data := range s.Commands {
		command, err := state.DecodeCommand(data)
		if err != nil { // a later release wrote it
			break
		}
		s.state.Apply(command)
	}
	return s.state
}
