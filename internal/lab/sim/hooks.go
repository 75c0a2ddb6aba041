package sim

import "splay/internal/power/lease"

// Epoch returns the epoch of a node's watts, or false while its agent is dead.
func (w *World) Epoch(node int) (lease.Epoch, bool) {
	if agent := w.nodes[node].agent; agent != nil {
		return agent.Epoch(), true
	}
	return 0, false
}
