package state

import "splay/internal/base/site"

// A backup cannot know of the machines that enrolled after it, but the nodes can. Numbers are given out in order, and every
// reply tells a node how far they have got: its headcount. So after a restore, each number from the backup's last
// to the highest headcount must belong to a machine that calls. An agent that was down has missed some, and has no headcount.

// Uncounted says why a restored site needs the operator's list of its machines, or returns nil if a wiring or the nodes account for all.
// The callers are the forgotten nodes that it has just heard, and those that it heard before they enrolled again.
func (s *State) Uncounted(callers []Former) *Refusal {
	if len(s.wired.racks) > 0 {
		return nil
	}
	const remedy = "; give --nodes every machine that may be powered on, from your own list, or apply a wiring"
	witnesses, headcount, calling := 0, site.NodeID(0), map[site.NodeID]bool{}
	for _, who := range callers {
		calling[who.Node], headcount = true, max(headcount, who.Node+1)
	}
	for _, node := range s.nodes.Values() {
		if node.hasReported() && node.Headcount != 0 {
			witnesses, headcount = witnesses+1, max(headcount, node.Headcount)
		}
	}
	if witnesses == 0 || 2*witnesses < s.total.Nodes {
		return refuse(Conflict, "only %d of %d nodes can tell whether a machine enrolled after the backup"+remedy, witnesses, s.total.Nodes)
	}
	next := s.head.LastSaved + 1
	if headcount > next+MaxNodes { // an earlier restore passed over these numbers, and its confirmation accounted for them
		next += MaxNodes
	}
	for id := next; id < headcount; id++ {
		if !calling[id] {
			return refuse(Conflict, "the nodes know of a machine that enrolled after the backup, as number %d, and does not call under that number"+remedy, id)
		}
	}
	return nil
}

// EnrolledSinceRestore reports whether a machine of this name has taken a credential from the restored cluster.
func (s *State) EnrolledSinceRestore(name string) bool {
	node := s.NodeByName(name)
	return node != nil && node.ID > s.head.LastSaved && node.hasReported() && !node.Forgotten()
}
