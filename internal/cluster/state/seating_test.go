package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// misseated says where the racks that a State finds by id differ from those that the names give, or returns "".
func misseated(s *State) string {
	for rack, names := range s.wired.names {
		var want []*Node
		for _, name := range names {
			if node := s.NodeByName(name); node != nil {
				want = append(want, node)
			}
		}
		if got := slices.Collect(s.NodesOfRack(rack)); !slices.Equal(got, want) {
			return fmt.Sprintf("rack %d has %d nodes, and its names give %d", rack, len(got), len(want))
		}
		for _, node := range want {
			if got, listed := s.RackIndex(node); got != rack || !listed {
				return fmt.Sprintf("node %s is in rack %d, and its name gives %d", node.Name, got, rack)
			}
		}
	}
	return ""
}

func TestNodesAreInTheRacksThatTheirNamesGiveInEveryClone(t *testing.T) {
	for seed := range uint64(50) {
		random, s := rand.New(rand.NewPCG(seed, 9)), New(DefaultLeast)
		s.Apply(&Command{SetWiring: twoRows(random)})
		states := []*State{s}
		for step := range 80 {
			changed := states[random.IntN(len(states))]
			if step%16 == 0 {
				states = append(states, changed.Clone())
			}
			changed.Apply(anyChangeOfSlices(random, changed))
			for i, each := range states {
				if wrong := misseated(each); wrong != "" {
					t.Fatalf("seed %d, step %d, copy %d: %s", seed, step, i, wrong)
				}
			}
		}
	}
}
