package state

import (
	"fmt"
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/bounds"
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

// mayBeNew reports whether an enrolment may be that of a machine which a restore has forgotten, or that of a new one. Only a call tells them
// apart. The first draws its floor already, so either is listed and counted. The second draws it on the answer, so that waits for room.
func (s *State) mayBeNew(known *Node, c *Command) bool {
	switch {
	case s.version < V4 || c.Former != Former{} || c.Called && s.head.Book.Held:
		return false
	case known == nil:
		return s.unlistedMachines() != nil
	}
	return known.Absent || known.Forgotten()
}

// hasRoomFor reports whether every bound is known to have room for a node that is counted already.
func (s *State) hasRoomFor(node *Node) bool {
	underFloors := s.boundsOver(node).Room(bounds.AtFloors) < 0
	return !underFloors && s.unlistedMachines() == nil && s.noRoom(node, &node.NodeSpec) == nil
}

// withRoom returns some nodes without those that await room and have none. Those of one rack and feeder share a verdict, which spares a sum for each.
func (s *State) withRoom(nodes []*Node) []*Node {
	verdicts := map[[2]int]bool{}
	return slices.DeleteFunc(nodes, func(node *Node) bool {
		if node.Awaits != awaitsRoom {
			return false
		}
		place := [2]int{s.RackNumber(node), int(node.Feeder)}
		if _, judged := verdicts[place]; !judged {
			verdicts[place] = s.hasRoomFor(node)
		}
		return !verdicts[place]
	})
}
