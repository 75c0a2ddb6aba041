package state

import (
	"fmt"

	"splay/internal/base/site"
	"splay/internal/power/curtail"
)

// Until a restore's caps are confirmed, nothing is reserved for what the backup does not show. A floor that rises must leave room for it.

// unheard reports whether a node's record is only the backup's or a stand-in, and no confirmation has reserved its peak or vouched for it.
func (s *State) unheard(node *Node) bool { return s.head.Book.Held && node.Unreported }

// unrecorded returns what a node may draw whatever it is told, beyond its [Exposure.Always].
func (s *State) unrecorded(node *Node) site.Watts {
	if !s.unheard(node) {
		return 0
	}
	return max(s.unreportedPeak(node)-node.Exposure().Always(), 0)
}

// sumUnheard adds up some watts over the nodes that are [State.unheard].
func (s *State) sumUnheard(watts func(*Node) site.Watts) (sum site.Watts) {
	if !s.head.Book.Held {
		return 0
	}
	for node := range s.Nodes(0) {
		if s.unheard(node) {
			sum += watts(node)
		}
	}
	return sum
}

// mayBear is [State.Borne] for a node that is [State.unheard]. It may be on the feeder that the wiring gives it, and not on its record's.
func (s *State) mayBear(node *Node, b *Beneath, watts site.Watts) site.Watts {
	if rack := s.RackOf(node.Name); rack != nil && rack.Feeder != node.Feeder && b.scope == curtail.OnFeeder(rack.Feeder) {
		return s.unreportedPeak(node)
	}
	return s.Borne(node, b, watts)
}

// ifUnheard ends a refusal that may be due to nodes which are [State.unheard].
func (s *State) ifUnheard() string {
	node := s.firstNode(s.unheard)
	if node == nil {
		return ""
	}
	return fmt.Sprintf("; a node that has not reported since the restore, such as %q, counts at its peak, so start its agent or remove it if it is powered off", node.Name)
}

// unlistedMachines refuses a rise during a restore that has no wiring to say which machines the backup lacks.
func (s *State) unlistedMachines() *Refusal {
	if !s.head.Book.Held || len(s.wired.racks) > 0 {
		return nil
	}
	return refuse(NeverFits, "machines that the backup lacks may be drawing those watts; try again after `splay cap confirm`")
}
