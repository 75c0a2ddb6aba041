package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/wiring"
)

func (s wiredSite) raise(raises ...Raise) {
	s.must(Command{SetRaises: &SetRaises{Changed: s.Book().Wiring.Changed, Raises: raises}})
}

func TestARaiseWaitsForTheNeighboursAndTheyWaitForItsEnd(t *testing.T) {
	s := newWiredSite(t, 20_000)
	room := s.PoolRoom(0).AboveFloors
	has := func(when string, neighbour, raised site.Watts) {
		t.Helper()
		outlet, _ := s.Outlet(s.Node(2))
		if s.Ceiling("n1") != neighbour || outlet.Slices[0].Firm != raised || s.PoolRoom(0).AboveFloors != room {
			t.Errorf("%s the ceilings are %v and %v, and jobs have %+v", when, s.Ceiling("n1"), outlet.Slices[0].Firm, s.PoolRoom(0))
		}
	}
	s.raise(Raise{Node: 2, Watts: 8000})
	has("at first", 4000, 5000)
	s.confirm()
	has("once the neighbours have confirmed", 4000, 8000)
	s.raise()
	has("at its end", 4000, 4000)
	s.confirm()
	has("once the node has confirmed", 5000, 5000)
	if len(s.Division().Raises) > 0 {
		t.Errorf("%v are left", s.Division().Raises)
	}
}

// twoRacks puts the first few of six nodes in one rack and the rest in another, beneath a hall.
func twoRacks(random *rand.Rand) Command {
	first := 2 + random.IntN(3)
	hard := func(nodes int) site.Watts { return site.Watts(nodes * (2500 + random.IntN(4000))) }
	return Command{SetWiring: &Wiring{
		Limits: []wiring.Limit{{Name: "hall", Supply: wiring.Supply{Hard: hard(6)}}},
		Racks: []Rack{
			{Name: "a", Nodes: fmt.Sprintf("n[1-%d]", first), NodePeak: 8000, Supply: wiring.Supply{From: "hall", Hard: hard(first)}},
			{Name: "b", Nodes: fmt.Sprintf("n[%d-6]", first+1), NodePeak: 8000, Supply: wiring.Supply{From: "hall", Hard: hard(6 - first)}},
		},
	}}
}

// A reckless leader proposes any raises. Each node has the highest ceiling that it was told of since it last confirmed one.
func TestSearchForRaisesThatPassALimit(t *testing.T) {
	names, used := []string{"hall", "a", "b"}, 0
	for seed := range uint64(300) {
		random, s := rand.New(rand.NewPCG(seed, 7)), New(DefaultLeast)
		for i := range 6 {
			s.Apply(&Command{Enrol: wiredNode(fmt.Sprint("n", i+1), 2000)})
		}
		s.Apply(new(twoRacks(random)))
		highest := slices.Repeat([]site.Watts{8000}, 7)
		for step := range 60 {
			changed := s.Book().Wiring.Changed
			switch kind := random.IntN(12); {
			case kind == 0:
				s.Apply(new(twoRacks(random)))
			case kind < 3:
				s.Apply(&Command{LowerLimits: []LimitCap{{Name: names[random.IntN(3)], Watts: site.Watts(random.IntN(2) * random.IntN(25_000))}}})
			case kind < 6:
				order := &SetRaises{Changed: changed}
				for node := range s.Nodes(0) {
					order.Raises = append(order.Raises, Raise{Node: node.ID, Watts: site.Watts(random.IntN(20_000) - 10_000), Ceiling: 8000})
				}
				s.Apply(&Command{SetRaises: order})
			default:
				fit := &Fit{Changed: changed}
				for node := range s.Nodes(0) {
					if random.IntN(8) == 0 {
						fit.Missing = append(fit.Missing, node.ID)
					} else {
						highest[node.ID] = min(s.RaisedCeiling(node), 8000)
					}
				}
				s.Apply(&Command{Fit: fit})
			}
			for node := range s.Nodes(0) {
				highest[node.ID] = max(highest[node.ID], min(s.RaisedCeiling(node), 8000))
				if s.RaisedCeiling(node) > s.Ceiling(node.Name) {
					used++
				}
			}
			for _, name := range names {
				var sum site.Watts
				for node := range s.NodesBeneath(name) {
					sum += max(highest[node.ID], node.Reserved())
				}
				if limit, _ := s.Limit(name); limit.InForce != 0 && sum > limit.InForce {
					t.Fatalf("seed %d, step %d: the nodes may have %v, and %s is at %+v", seed, step, highest[1:], name, limit)
				}
			}
		}
	}
	if used == 0 {
		t.Error("no ceiling was ever raised")
	}
}
