package state

import (
	"splay/internal/base/site"
	"splay/internal/cluster/events"
)

// SilentSince returns when each node that holds a task and is on record as silent was put there.
// It leaves out a node whose event has been forgotten.
func (s *State) SilentSince() map[site.NodeID]site.Time {
	sought := map[site.NodeID]bool{}
	for _, id := range s.head.Recording.Silent {
		if node := s.Node(id); node != nil && len(node.Assignment.Tasks) > 0 {
			sought[id] = true
		}
	}
	since := map[site.NodeID]site.Time{}
	for event := range s.events.Find(events.Query{Kinds: []events.Kind{events.NodeSilent}}) { // the newest first
		if len(sought) == 0 {
			break
		}
		for _, id := range event.Nodes {
			if sought[id] {
				since[id] = event.At
				delete(sought, id)
			}
		}
	}
	return since
}

// WitnessesOut returns how many witnesses the task with the fewest has lost, to silence or removal. Once it has lost
// most of them, the others can do nothing for it, and count as lost too.
func (s *State) WitnessesOut(job *Job) (most int) {
	for _, panel := range job.Panels {
		out := 0
		for _, id := range panel {
			if node := s.Node(id); node == nil || node.Revoked || s.OnRecordAsSilent(id) {
				out++
			}
		}
		if 2*out > len(panel) {
			return job.Witnesses()
		}
		most = max(most, job.Witnesses()-(len(panel)-out))
	}
	return most
}
