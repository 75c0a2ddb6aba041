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
