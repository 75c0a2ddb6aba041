package controller

import (
	"time"

	"splay/internal/base/site"
)

// firstWordWithin is how long a node may take to be heard, from its enrolment and from the reservation of its floor.
const firstWordWithin = time.Minute

// enrolling reports whether a node is unheard only because it is new, and so has not fallen silent. Its record exists before its agent
// has a key, which comes once its floor is reserved. That may wait for a recount or for room under a cap, and the agent must then
// store the key and start its guard. A node with no proof came with the founding, and never enrols.
//
// A new leader cannot know which young nodes its predecessor heard, so it may record the silence of one of those a minute late.
func (l *leader) enrolling(id site.NodeID) bool {
	w, node, now := &l.witness, l.state.Node(id), l.Time(l.now)
	if node == nil || node.Proof == "" || w.met[id] {
		return false
	}
	return now.Sub(max(node.Enrolled, w.floorless[id])).Abs() < firstWordWithin
}

// noteFloorless notes which of the nodes whose contact has changed are waiting for their floors.
func (l *leader) noteFloorless() {
	for _, id := range l.witness.changed {
		if node := l.state.Node(id); node != nil && !l.state.Covered(node) {
			l.witness.floorless[id] = l.Time(l.now)
		}
	}
}
