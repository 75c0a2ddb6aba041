package api

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
	"splay/internal/power/wiring"
)

func TestADrawCountsHoldoutsAndMetersButNoNodeThatIsOff(t *testing.T) {
	s := state.New(state.DefaultLeast)
	apply := func(c state.Command) {
		t.Helper()
		if result, _ := s.Apply(&c); result.Refusal != nil {
			t.Fatal(result.Refusal)
		}
	}
	for _, name := range []string{"n1", "n2", "n3"} {
		apply(state.Command{Enrol: &state.NodeSpec{Name: name, Hardware: site.Hardware{Accelerators: 4, Floor: 500, Peak: 2000}}})
	}
	apply(state.Command{SetWiring: &state.Wiring{Racks: []state.Rack{{Name: "r", Nodes: "n[1-3]", NodePeak: 8000, Supply: wiring.Supply{Hard: 26_000, Other: 5000}}}}})
	apply(state.Command{Fit: &state.Fit{Changed: s.Book().Wiring.Changed}})
	apply(state.Command{Recounts: []lease.Change{{Step: lease.Open, Epoch: 1, Share: 18_000, Allots: true, Part: lease.Whole}}})
	apply(state.Command{LowerLimits: []state.LimitCap{{Name: "r", Watts: 20_000}}})
	apply(state.Command{Fit: &state.Fit{Changed: s.Book().Wiring.Changed, Missing: []site.NodeID{2}}})
	apply(state.Command{Down: &state.Down{Node: 3}})

	tree := &loadedTree{Tree: s.Tree(), division: new(*s.Division())}
	tree.State = s
	tree.division.Metered = []state.Metered{{Name: "r", Excess: -4000}}
	tree.news.Tree, tree.news.Racks, tree.news.Bindings = s.Tree(), []wire.RackLoad{{Nodes: 1, Draw: 3000}}, make([]level.Binding, 1)
	tree.silent = tree.unheard()
	tree.inForce = tree.division.InForce
	if got := tree.statuses()[0].GetDrawW(); got != 3000+7000+1000 {
		t.Errorf("the draw is %v W", got)
	}
}
