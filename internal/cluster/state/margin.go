package state

import (
	"splay/internal/base/site"
	"splay/internal/power/bounds"
)

// Since a backup, any of its nodes may have gone into the shadow or been given its limits back, and the second
// leaves no agent to say so. So a node that has not reported by the time that the caps are confirmed has its
// peak reserved, until it does report or is removed. A revoked node never does.

// Reserved returns what the caps keep for the node whatever it is granted.
func (n *Node) Reserved() site.Watts {
	if n.LockedOut {
		return 0
	}
	return n.Hardware.NodeFloor() + n.Margin
}

// ungovernedPeak returns what the node may draw once it has left splay's limits.
func (n *NodeSpec) ungovernedPeak() site.Watts {
	h := n.Hardware
	h.Peak = max(h.Peak, n.Ungoverned)
	return h.NodePeak()
}

// unreportedPeak returns what a node may draw if nothing is known of it since the backup.
func (s *State) unreportedPeak(node *Node) site.Watts {
	if rack := s.RackOf(node.Name); rack != nil { // its name may have passed to a larger machine
		return max(node.ungovernedPeak(), rack.NodePeak)
	}
	return node.ungovernedPeak()
}

// reserveMargins reserves the peak of every node that has not reported. After a refusal nothing has changed.
func (s *State) reserveMargins() *Refusal {
	var nodes []*Node
	var total site.Watts
	for node := range s.Nodes(0) {
		peak := s.unreportedPeak(node)
		if node.Unreported && node.Reserved() < peak {
			next := *node
			next.LockedOut = false
			next.Margin = peak - node.Hardware.NodeFloor()
			nodes, total = append(nodes, &next), total+next.Margin
		}
	}
	before := s.head.Book.Clone()
	for _, next := range nodes {
		if err := s.reserveAnew(s.Node(next.ID), next); err != nil {
			s.head.Book = *before
			return refuse(Conflict, "the caps have no room for the peaks of the nodes that have not reported since the restore, which are %v above their floors; "+
				"there are %d, such as %q; start their agents, remove those that are powered off, or use --force if none has left splay's limits%s",
				total, len(nodes), next.Name, s.ifDescending())
		}
	}
	for _, next := range nodes {
		s.putNode(s.Node(next.ID), next)
	}
	return nil
}

// CrowdedMargins says why the reserved peaks under some cap do not fit beside the failed accelerators under it, or returns nil.
// The applier does not ask, since holding the power would not lower that draw.
func (s *State) CrowdedMargins() *Refusal {
	type load struct{ margins, failed site.Watts }
	var total load
	feeders := make([]load, len(s.head.Book.Feeders))
	for node := range s.Nodes(0) {
		for _, l := range [...]*load{&total, &feeders[node.Feeder]} {
			l.margins, l.failed = l.margins+node.Margin, l.failed+node.Exposure().Failed
		}
	}
	judge := func(l load, spare site.Watts) *Refusal {
		if l.margins == 0 || l.failed <= spare {
			return nil
		}
		return refuse(Conflict, "the caps have no room for the peaks that are reserved after the restore beside failed accelerators, which may hold %v; "+
			"reset those, which `splay nodes` lists, start the missing agents, remove nodes that are powered off, or use --force", l.failed)
	}
	refusal := judge(total, s.Bound(WholeSite).Room(bounds.ForJobs))
	for id := range feeders {
		refusal = first(refusal, judge(feeders[id], s.Bound(Cap(id)).Room(bounds.ForJobs)))
	}
	return first(refusal, s.crowdedLimit())
}

// crowdedLimit says which named limit has no room for its floors and reserved peaks, or returns nil.
func (s *State) crowdedLimit() *Refusal {
	const advice = "start the missing agents, remove nodes that are powered off, correct the wiring, or use --force"
	if !s.wired.limited {
		return nil
	}
	if refusal := s.wired.overloaded(s.fixedAt(s.wired, (*Node).Reserved)); refusal != nil {
		return refuse(Conflict, "%s, with each node that has not reported since the restore at its peak; %s", refusal.Reason, advice)
	}
	for node := range s.Nodes(0) {
		rack, listed := s.RackIndex(node)
		if node.Margin == 0 || !listed {
			continue
		}
		for _, i := range s.wired.Above(rack) {
			if row := s.LimitBound(i); !row.Fits(bounds.ForJobs) {
				return refuse(Conflict, "%s may carry %v, and needs %v with the peak of %q, which has not reported since the restore; %s",
					s.wired.Elements[i].Title(), row.Present, row.Load(bounds.ForJobs), node.Name, advice)
			}
		}
	}
	return nil
}
