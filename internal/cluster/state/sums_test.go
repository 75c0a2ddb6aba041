package state

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"splay/internal/base/site"
)

func TestWhatIsKeptInPlaceOfAScanFollowsEveryCommandAndNoCloneDoes(t *testing.T) {
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newRig(t, 8)
		witnessed := 0
		for range 1000 {
			clone := r.Clone()
			c := randomCommand(random, r.State)
			if c.Enrol != nil {
				c.Enrol.Witness = random.IntN(3) > 0
			}
			r.try(c)
			compareWithAScan(t, r.State)
			compareWithAScan(t, clone)
			witnessed += len(slices.Collect(r.PossibleWitnesses()))
		}
		if witnessed == 0 {
			t.Errorf("seed %d: no node could ever be a witness", seed)
		}
	}
}

func compareWithAScan(t *testing.T, s *State) {
	t.Helper()
	var witnesses []site.NodeID
	offered, extents, kept := 0, map[[2]site.Watts]int{}, map[[2]site.Watts]int{}
	for node := range s.Nodes(0) {
		if node.Witness && node.Open() {
			witnesses = append(witnesses, node.ID)
		}
		hw := &node.Hardware
		extents[[2]site.Watts{hw.NodeFloor(), site.Watts(hw.Accelerators) * (hw.Peak - hw.Floor)}]++
		offered += node.Offered()
	}
	for _, extent := range s.Extents() {
		kept[[2]site.Watts{extent.Floor, extent.Span}] = extent.Nodes
	}
	if got := slices.Collect(s.PossibleWitnesses()); !slices.Equal(got, witnesses) {
		t.Fatalf("the possible witnesses are %v, and not %v", witnesses, got)
	}
	if !maps.Equal(kept, extents) || s.Total().Offered != offered {
		t.Fatalf("it has kept %v and %d, for %v and %d", kept, s.Total().Offered, extents, offered)
	}
}
