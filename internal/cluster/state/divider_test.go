package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wiring"
)

// twoRows has two racks of two nodes in each row, with a cord to each of two sources.
func twoRows(random *rand.Rand) *Wiring {
	hard := func(nodes int) site.Watts { return site.Watts(nodes * (3000 + random.IntN(6000))) }
	w := &Wiring{Survive: []wiring.Loss{{"ups0"}, {"ups1"}}}
	for i := range 2 {
		w.Limits = append(w.Limits,
			wiring.Limit{Name: fmt.Sprint("ups", i), Supply: wiring.Supply{Hard: hard(8), Overload: site.Surge{Ratio: 1.4, Duration: 10 * time.Second}}},
			wiring.Limit{Name: fmt.Sprint("row", i), Supply: wiring.Supply{Hard: hard(4), Cords: []wiring.Cord{{To: "ups0"}, {To: "ups1"}}}})
	}
	for i := range 4 {
		supply := wiring.Supply{Hard: hard(2), From: fmt.Sprint("row", i/2)}
		w.Racks = append(w.Racks, Rack{Name: fmt.Sprint("r", i), Nodes: fmt.Sprintf("n[%d-%d]", 2*i, 2*i+1), NodePeak: 8000, Supply: supply})
	}
	return w
}

// anyChangeOfSlices returns a command that a division depends on.
func anyChangeOfSlices(random *rand.Rand, s *State) *Command {
	node, changed := wiredNode(fmt.Sprint("n", random.IntN(8)), site.Watts(1000+random.IntN(2000))), s.Book().Wiring.Changed
	switch kind := random.IntN(24); {
	case kind == 0:
		return &Command{SetWiring: twoRows(random)}
	case kind == 1:
		return &Command{Sources: []*Sources{{Down: []string{"ups0"}}, {Sound: []string{"ups0"}}}[random.IntN(2)]}
	case kind == 2 && s.NodeByName(node.Name) != nil:
		return &Command{RemoveNode: &RemoveNode{Node: s.NodeByName(node.Name).ID}}
	case kind < 9:
		node.OutOfService, node.Doubtful = site.Slots(random.IntN(2)*random.IntN(8)), site.Slots(random.IntN(2)*8)
		return &Command{Enrol: node}
	case kind < 14:
		elements := s.Tree().Elements
		limit := elements[random.IntN(len(elements))]
		return &Command{LowerLimits: []LimitCap{{Name: limit.Name, Watts: site.Watts(random.IntN(2) * random.IntN(int(limit.Hard)))}}}
	case kind < 18:
		order := &SetRaises{Changed: changed}
		for node := range s.Nodes(0) {
			raise := raiseOf(s.Division().Raises, node.ID)
			if random.IntN(4) == 0 {
				raise.Watts = site.Watts(random.IntN(12_000) - 3000)
			}
			order.Raises = append(order.Raises, raise)
		}
		return &Command{SetRaises: order}
	}
	return &Command{Fit: &Fit{Changed: changed, Missing: []site.NodeID{site.NodeID(random.IntN(16))}}}
}

// A controller that has just loaded a snapshot divides every limit, and the others only some. They must agree to the byte.
func TestSearchForADivisionThatDiffersFromAWholeOne(t *testing.T) {
	for seed := range uint64(150) {
		random, s := rand.New(rand.NewPCG(seed, 8)), New(DefaultLeast)
		s.Apply(&Command{SetWiring: twoRows(random)})
		for step := range 80 {
			before, c := s.Encode(), anyChangeOfSlices(random, s)
			whole := must(Decode(before))
			var clone *State
			if random.IntN(3) == 0 {
				clone = s.Clone()
			}
			s.Apply(c)
			whole.Apply(c)
			read := must(Decode(whole.Encode()))
			if !bytes.Equal(s.Encode(), whole.Encode()) || !reflect.DeepEqual(s.outlets, read.outlets) || s.tightPools != read.tightPools {
				t.Fatalf("seed %d, step %d: got\n%+v\nwant\n%+v", seed, step, s.Division(), whole.Division())
			}
			if clone != nil && (!bytes.Equal(clone.Encode(), before) || !reflect.DeepEqual(clone.outlets, must(Decode(before)).outlets)) {
				t.Fatalf("seed %d, step %d: a clone has changed", seed, step)
			}
		}
	}
}
