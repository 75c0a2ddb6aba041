package controller

import "splay/internal/cluster/state"

// countWitnesses ends [state.State.Unwitnessed] once most nodes are heard. Otherwise it has the log show that the cluster is awake.
func (l *leader) countWitnesses() {
	if !l.state.Unwitnessed() {
		if l.state.SeemsAsleep(l.Time(l.now)) {
			l.post(&state.Command{Ripen: true})
		}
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
