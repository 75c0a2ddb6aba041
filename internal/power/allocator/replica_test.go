package allocator

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// deaf are the ports of a Host whose messages a test carries itself.
type deaf struct{}

func (deaf) Send(site.ControllerID, *Message)             {}
func (deaf) Call(site.NodeID)                             {}
func (deaf) Telemetry(site.ControllerID, *wire.Telemetry) {}
func (deaf) Tell(News)                                    {}

func (h *Host) enrolled() map[site.NodeID]Node {
	nodes := map[site.NodeID]Node{}
	for _, n := range h.nodes {
		if n != nil {
			nodes[n.ID] = n.Node
		}
	}
	return nodes
}

// The controllers lag, skip ahead by snapshots and restart, and pages come late and from any of them.
func TestAnAllocatorsNodesBecomeTheControllers(t *testing.T) {
	steps := []string{"enrol", "assign", "assign", "remove", "catch up", "restart", "fetch", "fetch", "deliver", "deliver"}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		log := []map[site.NodeID]Node{{}} // the nodes at each index
		controllers := []*Host{New(1, Config{ID: 1, Boot: 1}, deaf{}), New(1, Config{ID: 2, Boot: 1}, deaf{})}
		a := New(1, Config{ID: 9, Boot: 1, Allocator: true}, deaf{})
		catchUp := func(c *Host) {
			old, update := log[c.applied], Update{Applied: uint64(len(log) - 1)}
			for _, id := range slices.Sorted(maps.Keys(log[update.Applied])) {
				if n := log[update.Applied][id]; !reflect.DeepEqual(n, old[id]) {
					update.Nodes = append(update.Nodes, n)
				}
			}
			for _, id := range slices.Sorted(maps.Keys(old)) {
				if _, kept := log[update.Applied][id]; !kept {
					update.Removed = append(update.Removed, id)
				}
			}
			c.Update(1, update)
		}
		var last site.NodeID
		var pages []*Page
		for range 150 {
			nodes, i := maps.Clone(log[len(log)-1]), random.IntN(2)
			id := last - site.NodeID(random.IntN(min(int(last), 5)+1))
			switch steps[random.IntN(len(steps))] {
			case "enrol":
				last++
				nodes[last] = Node{ID: last, Hardware: hardware, Weight: span, Assignment: wire.Assignment{Tasks: make([]wire.Task, perPage/2)}}
			case "assign":
				if n, known := nodes[id]; known {
					n.Assignment.Version++
					nodes[id] = n
				}
			case "remove":
				delete(nodes, id)
			case "catch up":
				catchUp(controllers[i])
			case "restart":
				controllers[i] = New(1, Config{ID: site.ControllerID(i + 1), Boot: 2}, deaf{})
				catchUp(controllers[i])
			case "fetch":
				pages = append(pages, controllers[i].page(a.replica.next))
			default:
				if len(pages) > 0 {
					a.takePage(1, 1, pages[len(pages)-1-random.IntN(min(len(pages), 3))])
				}
			}
			log = append(log, nodes)
			// Each node is as it was at some index that is no earlier than the one that the allocator claims.
			copied := a.enrolled()
			for id := range last + 1 {
				if n := copied[id]; !slices.ContainsFunc(log[a.applied:], func(then map[site.NodeID]Node) bool {
					return then[id].ID == n.ID && then[id].Assignment.Version == n.Assignment.Version
				}) {
					t.Fatalf("seed %d: at index %d, node %d is out of date", seed, a.applied, id)
				}
			}
		}
		c := controllers[0]
		for catchUp(c); a.applied < c.applied; {
			a.takePage(1, 1, c.page(a.replica.next))
		}
		if got, want := a.enrolled(), c.enrolled(); !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: the allocator has nodes %v, and the controller %v", seed, slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(want)))
		}
	}
}

func (w *world) primaries() (ids []site.ControllerID) {
	for _, f := range w.book.Feeders {
		ids = append(ids, f.Primary.ID)
	}
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

func TestAllocatorsComeAndGoAtTheCostOfNoLease(t *testing.T) {
	s := plain()
	s.feeders, s.nodes, s.cap = 6, 12, 7200
	w := newWorld(t, s)
	w.settle()
	servedBy := func(ids ...site.ControllerID) {
		t.Helper()
		w.until(15*time.Second, "the feeders have moved", func() bool { return slices.Equal(w.primaries(), ids) })
		w.settle()
	}
	add := func() {
		p := w.addHost()
		p.allocator = true
		p.start()
		w.must(w.book.AddAllocator(p.id))
	}
	add()
	servedBy(1, 2, 3, 4) // One alone could not carry what three controllers do.
	add()
	add()
	servedBy(4, 5, 6)
	w.hosts[4].host = nil
	servedBy(5, 6)
	for _, id := range slices.Clone(w.book.Allocators) {
		w.book.RemoveAllocator(id)
		w.run(time.Second)
	}
	servedBy(1, 2, 3)
	if w.lapses > 0 {
		t.Errorf("%d lapses", w.lapses)
	}
}

func TestAnAllocatorWithAControllersIDIsNoWitness(t *testing.T) {
	w := newWorld(t, plain())
	w.settle()
	w.hosts[2].allocator = true
	w.hosts[2].start()
	w.run(time.Second)
	w.hosts[3].host = nil
	w.run(lease.Term + 10*ms)
	if held := w.held(); held > 0 {
		t.Errorf("the nodes hold %v with one controller of three", held)
	}
}
