package state

import (
	"splay/internal/base/site"
	"splay/internal/power/curtail"
)

// A sealed site's least draws rest on its shares, so only a cut may lower those at once. This file has
// a new floor wait instead, while the leader brings them down in steps: see lease/yield.go and lease/deferred.go.

// paces reports whether the site is such a one.
func (s *State) paces() bool { return s.version >= V4 && s.head.Contract.Sealed && !s.head.Book.Held }

// idleDraw returns the most that a machine draws while it waits for its floor.
func idleDraw(node *NodeSpec) site.Watts {
	hw := &node.Hardware
	if node.Mode != site.Schedule || node.Foreign > 0 {
		return hw.NodeFloor()
	}
	return min(max(hw.Base+site.Watts(hw.Accelerators)*hw.Idle, hw.NodeIdle), hw.NodeFloor())
}

// deferFloor has cuts count a machine at its idle draw, and not at the floor that it has just been promised and may not use yet.
func (s *State) deferFloor(node *Node) {
	if s.paces() {
		idle := idleDraw(&node.NodeSpec)
		s.head.Book.Defer(node.Feeder, node.Reserved(), idle, s.cutsFor(idle))
		s.shareRamps(s.changes.At)
	}
}

// cutsFor reports whether the standing caps are to make room for a newcomer's idle draw at once, as a cut. The machine is on already, so
// the draw is over a cap that binds until they have. But a cut goes around the corridor's ledger. So it is made only while all that
// the waiting machines draw is within half of the budget, and never against a grid's limit, a ramp, or least draws that rest on the shares.
func (s *State) cutsFor(idle site.Watts) bool {
	book := &s.head.Book
	if s.version < V6 || len(s.head.Contract.Limits) > 0 || len(book.Cuts) > 0 || book.OutageCap > 0 {
		return false
	}
	return book.Ramped(curtail.Scope{})+idle <= s.head.Swing.Budget/2
}

// Undrawable returns the parts of a cap's [Beneath.Floors] and Span that machines cannot draw while they wait so.
// It leaves out a feeder on which a running node's floor waits too.
func (s *State) Undrawable(scope curtail.Scope) (floors, span site.Watts) {
	book := &s.head.Book
	for id := range site.FeederID(len(book.Feeders)) {
		page := &book.Feeders[id]
		deferred := page.Deferred.Above + page.Deferred.Ramped
		if deferred == 0 || scope != (curtail.Scope{}) && scope != curtail.OnFeeder(id) {
			continue
		}
		var reserved, weights site.Watts
		for node := range s.Nodes(0) {
			if node.Feeder == id && !book.Covers(id, node.Ticket) {
				reserved, weights = reserved+node.Reserved(), weights+node.Weight()
			}
		}
		if reserved == deferred {
			floors, span = floors+page.Deferred.Above, span+weights
		}
	}
	return floors, span
}

// hastensRamp puts off a new floor if some ramp above it can no longer be lengthened for the machine's idle draw.
func (s *State) hastensRamp(known *Node, spec *NodeSpec) *Refusal {
	if known != nil && !known.LockedOut || !s.paces() {
		return nil
	}
	at := s.changes.At
	for _, c := range s.Curtailments() {
		above := c.Scope == curtail.Scope{} || c.Scope == curtail.OnFeeder(spec.Feeder)
		if !above || at >= min(c.Course.By, c.Course.Until) {
			continue
		}
		fall := s.rampTop(&c) + idleDraw(spec) - c.Course.Watts
		down, _ := s.ramps(site.Watts(float64(fall)/s.partOfSwing(c.Scope)), c.Brisk)
		if c.Course.By.Sub(at) < max(c.Course.Down, down) {
			return refuse(Full, "node %q must wait for the ramp of curtailment %d to end, since its floor would take the draw past the site's limits on its swing",
				spec.Name, c.ID)
		}
	}
	return nil
}
