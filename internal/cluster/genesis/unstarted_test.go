package genesis

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wiring"
)

// One of a rack's four nodes has started, and the leader reports that the others have not confirmed their ceilings.
func TestNodesThatHaveNeverRunLeaveTheirNeighboursTheirCeilings(t *testing.T) {
	const even = 6000
	for unstarted, want := range map[bool]site.Watts{true: even, false: 2400} {
		g := describe(4, 4, 1)
		g.Unstarted = unstarted
		g.Wiring.Racks = []state.Rack{{Name: "r", Nodes: "n[0-3]", NodePeak: 8000, Supply: wiring.Supply{Hard: 4 * even}}}
		s, err := Build(g)
		if err != nil {
			t.Fatal(err)
		}
		s.Apply(&state.Command{At: g.At, Fit: &state.Fit{Changed: s.Book().Wiring.Changed, Missing: []site.NodeID{2, 3, 4}}})
		if ceiling := max(s.Ceiling("n0"), g.Nodes[0].Hardware.NodeFloor()); ceiling > want || ceiling < want-1 {
			t.Errorf("with Unstarted %v, the node's ceiling is %v, and should be %v", unstarted, ceiling, want)
		}
	}
}
