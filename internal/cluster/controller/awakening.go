package controller

import "splay/internal/cluster/state"

// countWitnesses ends [state.State.Unwitnessed] once most nodes are heard.
func (l *leader) countWitnesses() {
	if !l.state.Unwitnessed() {
		return
	}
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
	if 2*heard > expected || expected == 0 {
		l.post(&state.Command{Witnessed: true})
	}
}
