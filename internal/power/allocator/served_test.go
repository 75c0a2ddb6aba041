package allocator

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// fetches are the ports of an allocator whose fetches a test carries itself.
type fetches struct {
	deaf
	sent []Fetch
}

func (f *fetches) Send(_ site.ControllerID, m *Message) {
	if m.Fetch != nil {
		f.sent = append(f.sent, *m.Fetch)
	}
}

// Nodes change and are removed during the passes, whose pages are lost and overtake each other.
func TestAServedFeedersNodesAreAsNewAsIsClaimed(t *testing.T) {
	const nodes, feeders = 24, 4
	ahead := 0
	for seed := range uint64(100) {
		random, ports := rand.New(rand.NewPCG(seed, 0)), &fetches{}
		c, a := New(1, Config{ID: 1, Boot: 1}, deaf{}), New(1, Config{ID: 9, Boot: 1, Allocator: true}, ports)
		a.grow(feeders)
		a.feeders[1].route.Standby, a.feeders[2].route.Standby = a.self, a.self
		log := [][nodes]uint64{{}} // each node's version at each index, or 0 if it is not enrolled
		var pages []*Page
		for index := uint64(1); index < 400; index++ {
			now, id := mono.Time(index)*mono.Time(20*ms), random.IntN(nodes-1)+1
			update, versions := Update{Applied: index, Book: &lease.Book{Version: index}}, log[index-1]
			if random.IntN(5) == 0 {
				update.Removed, versions[id] = []site.NodeID{site.NodeID(id)}, 0
			} else {
				assignment := wire.Assignment{Version: index, Tasks: make([]wire.Task, perPage)}
				update.Nodes = []Node{{ID: site.NodeID(id), Feeder: site.FeederID(id % feeders), Hardware: hardware, Assignment: assignment}}
				versions[id] = index
			}
			c.Update(now, update)
			log = append(log, versions)

			a.fetch(now, a.replica, 1, index)
			for _, fetch := range ports.sent {
				pages = append(pages, c.page(fetch))
			}
			ports.sent = nil
			random.Shuffle(len(pages), func(i, j int) { pages[i], pages[j] = pages[j], pages[i] })
			for ; len(pages) > 0 && random.IntN(10) > 0; pages = pages[1:] {
				a.takePage(now, 1, pages[0])
			}

			copied := a.enrolled()
			for id := range site.NodeID(nodes) {
				claimed := a.listedOn(a.feeders[id%feeders])
				if !slices.ContainsFunc(log[claimed:], func(then [nodes]uint64) bool { return then[id] == copied[id].Assignment.Version }) {
					t.Fatalf("seed %d: node %d is older than version %d", seed, id, claimed)
				}
				if claimed > a.listed {
					ahead++
				}
			}
		}
	}
	if ahead == 0 {
		t.Error("no served feeder was ever ahead of the site")
	}
}

func TestAnAllocatorStaysFitThroughALongPass(t *testing.T) {
	s := plain()
	s.allocators, s.delay = 3, 5*ms
	w := newWorld(t, s)
	w.until(30*time.Second, "allocators serve the feeders", func() bool { return int(w.primaries()[0]) > s.controllers })
	w.settle()
	w.changeOthers(s, 830)
	w.run(4 * time.Second)
	var fit []site.ControllerID
	for _, p := range w.hosts[1:] {
		if p.host.leader != nil {
			fit = p.host.leader.health.Fit
		}
	}
	for _, primary := range w.primaries() {
		if !slices.Contains(fit, primary) {
			t.Errorf("allocator %d counts as lagging; only %v are fit", primary, fit)
		}
	}
}

func TestALongUpdateIsTakenInBoundedSteps(t *testing.T) {
	const nodes = 10 * perStep
	h, update := New(1, Config{ID: 1, Boot: 1}, deaf{}), Update{Applied: 7}
	for id := range site.NodeID(nodes) {
		update.Nodes = append(update.Nodes, Node{ID: id + 1, Hardware: hardware})
	}
	for taken := 0; h.Preload(&update); taken = len(h.enrolled()) {
		if step := len(h.enrolled()) - taken; step > perStep {
			t.Fatalf("one step took %d nodes", step)
		}
	}
	if len(update.Nodes) > perStep || h.applied != 0 {
		t.Fatalf("%d nodes are left, and the Host claims index %d", len(update.Nodes), h.applied)
	}
	h.Update(1, update)
	if page := h.page(Fetch{Since: 6, From: 1}); len(h.enrolled()) != nodes || page.Nodes[0].ID != 1 {
		t.Errorf("the Host has %d nodes, and the first that changed at the last index is %d", len(h.enrolled()), page.Nodes[0].ID)
	}
}
