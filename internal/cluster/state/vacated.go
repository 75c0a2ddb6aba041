package state

import (
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/curtail"
	"splay/internal/power/wire"
)

// A protected job's end lowers its node's allocation, and a sealed node eases its least draws down only while no cut waits.
// Each step of a ramp is a cut. So a job that ends in a ramp leaves its accelerators [wire.Assignment.Vacated]: the ramp goes
// on as if it still ran, and the allocation falls once the cap has come into force.

// easingTakes is for how long before a ramp no easing is begun.
const easingTakes = 2 * time.Minute

// vacated returns the slots that a node is to have so, along with new tasks.
func (s *State) vacated(node *Node, tasks []wire.Task) site.Slots {
	next := wire.Assignment{Tasks: tasks}
	slots := (node.Assignment.ProtectedSlots() | node.Assignment.Vacated) &^ next.ProtectedSlots()
	if slots == 0 || !s.keepsVacated(s.changes.At, node.Feeder) {
		return 0
	}
	return slots
}

// keepsVacated reports whether a sealed feeder is in or near a ramp down, and has room for those beside the protected jobs that still run.
func (s *State) keepsVacated(at site.Time, id site.FeederID) bool {
	book := &s.head.Book
	page := &book.Feeders[id]
	if !s.paces() || s.feeders[id].Shielded > 0 && page.Protection.Now > page.Share {
		return false
	}
	return slices.ContainsFunc(book.Cuts, func(cut curtail.Cut) bool {
		c, above := &cut.Course, cut.Scope == curtail.Scope{} || cut.Scope == curtail.OnFeeder(id)
		return above && c.Down > 0 && at.Add(easingTakes) >= c.Begins() && at < c.Until && (at < c.By || book.CutWaits(id))
	})
}

// VacatedDue returns the nodes whose vacated slots the next [Curb] gives up.
func (s *State) VacatedDue(at site.Time) (nodes []*Node) {
	var boosted site.Watts
	for i := range s.head.Book.Feeders {
		boosted += s.head.Book.Feeders[i].Protection.Now
	}
	if boosted == s.total.Shielded {
		return nil
	}
	for node := range s.Nodes(0) {
		if node.Assignment.Vacated != 0 && !s.keepsVacated(at, node.Feeder) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
