package state

import (
	"math/rand/v2"
	"slices"
	"testing"

	"splay/internal/base/site"
)

// anyWay reports whether some counts on the nodes, each of which is allowed, add up to size on that many nodes within the caps.
func anyWay(nodes []Lot, watts site.Watts, feeders []site.Watts, size, parts int, allowed func(Lot, int) bool) bool {
	if watts < 0 || slices.Min(feeders) < 0 || size < 0 {
		return false
	}
	if len(nodes) == 0 {
		return size == 0 && parts <= 0
	}
	for count := range nodes[0].Size + 1 {
		cost, left := site.Watts(count)*nodes[0].Each, slices.Clone(feeders)
		left[nodes[0].Feeder] -= cost
		if (count == 0 || parts != 0 && allowed(nodes[0], count)) && anyWay(nodes[1:], watts-cost, left, size-count, parts-min(count, 1), allowed) {
			return true
		}
	}
	return false
}

func TestPackFindsAWayWheneverThereIsOne(t *testing.T) {
	pick, found := rand.New(rand.NewPCG(1, 2)).IntN, 0
	for range 20000 {
		size, layout := 1+pick(12), Layout{}
		if parts := pick(4); parts > 0 && parts <= size {
			layout = Layout{Nodes: parts, Each: (size + parts - 1) / parts}
		}
		s := Supply{Site: site.Watts(pick(40)), Feeders: []site.Watts{site.Watts(pick(25)), site.Watts(pick(25)), site.Watts(pick(25))}}
		var nodes []Lot
		for range 3 {
			lot := Lot{Feeder: site.FeederID(pick(3)), Size: 2 + pick(3), Each: site.Watts(pick(4)), Nodes: 1 + pick(2)}
			s.Lots, nodes = append(s.Lots, lot), append(nodes, slices.Repeat([]Lot{lot}, lot.Nodes)...)
		}
		slices.SortFunc(s.Lots, Cheaper)
		parts, allowed := -1, func(Lot, int) bool { return true }
		if layout.Nodes > 0 {
			parts, allowed = layout.Nodes, func(lot Lot, n int) bool {
				return lot.Size >= layout.Each && n >= size/layout.Nodes && n <= layout.Each
			}
		}
		packed := s.Pack(size, layout)
		if want := anyWay(nodes, s.Site, s.Feeders, size, parts, allowed); want != (packed != nil) {
			t.Fatalf("%d as %+v in %+v: got %v", size, layout, s, packed)
		}
		for _, part := range packed {
			lot := &s.Lots[part.Lot]
			s.Site -= site.Watts(part.Count) * lot.Each
			s.Feeders[lot.Feeder] -= site.Watts(part.Count) * lot.Each
			if lot.Nodes--; lot.Nodes < 0 || part.Count > lot.Size || !allowed(*lot, part.Count) || s.Site < 0 || s.Feeders[lot.Feeder] < 0 {
				t.Fatalf("%v leaves %+v", packed, s)
			}
			found++
		}
	}
	if found < 5000 {
		t.Errorf("only %d parts were placed", found)
	}
}

func TestAnotherSchedulersRoomIsCountedInTheDearestAccelerators(t *testing.T) {
	s := New(DefaultLeast)
	for name, peak := range map[string]site.Watts{"small": 400, "large": 1000} {
		s.Apply(&Command{Enrol: &NodeSpec{Name: name, Mode: site.Adopt, Hardware: site.Hardware{Accelerators: 8, Peak: peak, Floor: 100}}})
	}
	for spare, want := range map[site.Watts]int{1000: 2, 3300: 9, 4000: 16} {
		if s.Apply(&Command{SetCap: &SetCap{Watts: s.Total().Floors + spare}}); s.Room().Powerable != want {
			t.Errorf("%v power %d accelerators, want %d", spare, s.Room().Powerable, want)
		}
	}
}
