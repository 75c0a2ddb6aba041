package state

import "splay/internal/power/wiring"

// One rule says where a node's load is while some limits are reported down: on the paths that are left to it. A node that has none
// may run on, as when a source is reported down ahead of its maintenance. So it is on its usual path, until it is known to be off.
// A limit keeps its orders for as long as that puts any node on it.

// runsOn reports whether a node has no path left, and is not known to be off.
func (s *State) runsOn(node *Node) bool {
	if node == nil || node.Off || node.Removed || len(s.wired.Down) == 0 {
		return false
	}
	rack, listed := s.RackIndex(node)
	return listed && s.wired.Stranded(rack)
}

// goneFrom reports whether a node puts nothing on the limit of one of its pools, whatever that pool weighs.
func (s *State) goneFrom(pool int, node *Node) bool {
	if len(s.wired.Down) == 0 {
		return false
	}
	rack := s.RackNumber(node)
	return s.wired.Left(pool, rack) || node.Off && s.wired.Stranded(rack)
}

// Unloaded returns what reports whether a limit carries no node because of what is down. No order on such a limit binds.
func (s *State) Unloaded() func(limit int) bool {
	var loaded []bool
	return func(limit int) bool {
		if s.version < V4 || !s.wired.Dark(limit) {
			return false
		}
		if loaded == nil {
			loaded = s.limitsRunOn()
		}
		return !loaded[limit]
	}
}

// limitsRunOn marks the limits above the nodes that run on.
func (s *State) limitsRunOn() []bool {
	marked := make([]bool, len(s.wired.Elements))
	for node := range s.Nodes(0) {
		if s.runsOn(node) {
			for _, limit := range s.Above(node) {
				marked[limit] = true
			}
		}
	}
	return marked
}

// SpareDarkLimits ends the keeping of room on a limit that is down for the loss of another, from now on. Up to format 4
// that room was kept, so a small source held every job back while it was down. The leader proposes this once.
type SpareDarkLimits struct{}

// SparingDue reports whether the site has named limits, and [SpareDarkLimits] has yet to be applied. To wait until
// one is down would divide the slices a second time just after the loss, and outdate the stamp of the report.
func (s *State) SparingDue() bool { return s.wired.limited && !s.head.SparesDark }

func (s *State) spareDarkLimits() Result {
	s.head.SparesDark = true
	s.redivide = s.redivide || s.wired.limited && len(s.wired.Down) > 0
	return Result{}
}

// markDark marks the limits that no loss can move load onto, because of what is down.
func (s *State) markDark(lowered map[int]wiring.Lowering) {
	if !s.head.SparesDark || len(s.wired.Down) == 0 {
		return
	}
	for limit := range s.wired.Elements {
		if s.wired.Dark(limit) {
			lowering := lowered[limit]
			lowering.Dark = true
			lowered[limit] = lowering
		}
	}
}
