package allocator

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// changeOthers tells the controllers of so many pages of nodes, on a feeder that nobody serves.
func (w *world) changeOthers(s setup, pages int) {
	var others []Node // each of which fills a page
	for i := range site.NodeID(pages) {
		tasks := make([]wire.Task, perPage)
		others = append(others, Node{ID: 1000 + i, Feeder: site.FeederID(s.feeders), Hardware: hardware, Assignment: wire.Assignment{Tasks: tasks}})
	}
	w.index++
	for _, p := range w.hosts[1:] {
		p.update(Update{Nodes: others, Applied: w.index, Allots: true})
	}
}

// recountSticksBehind reports whether the recount for a new node sticks, when so many pages of another feeder's nodes have just changed.
func recountSticksBehind(t *testing.T, pages int) bool {
	s := plain()
	s.allocators, s.delay = 3, 5*ms
	w := newWorld(t, s)
	w.until(30*time.Second, "allocators serve the feeders", func() bool { return int(w.primaries()[0]) > s.controllers })
	w.settle()

	w.changeOthers(s, pages)
	w.reasons = nil
	w.must(w.enrol(0))
	w.run(7 * time.Second)
	return slices.Contains(w.reasons, lease.Stuck)
}

func TestARecountDoesNotWaitForOtherFeedersNodesToBeFetched(t *testing.T) {
	if recountSticksBehind(t, 10) {
		t.Fatal("a recount is stuck behind only 10 pages")
	}
	const pages = 830 // of 125,000 nodes
	if recountSticksBehind(t, pages) {
		t.Errorf("a recount is stuck behind %d pages", pages)
	}
}
