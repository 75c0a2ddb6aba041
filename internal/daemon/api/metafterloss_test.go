package api

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/shed"
	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
	"splay/internal/power/level"
	"splay/internal/power/wire"
	"splay/internal/power/wiring"
)

// A node on two sources has no job and a floor of 2 kW, and one source is curtailed to 1.5 kW.
func TestACurtailedSourceIsMetOnlyIfItsReadingsWouldFitAfterALoss(t *testing.T) {
	const now = site.Time(1e18)
	s := state.New(state.DefaultLeast)
	apply := func(c state.Command) {
		t.Helper()
		c.At = now
		if result, _ := s.Apply(&c); result.Refusal != nil {
			t.Fatal(result.Refusal)
		}
	}
	source, cords := wiring.Supply{Hard: 9000}, []wiring.Cord{{To: "a", Weight: 1}, {To: "b", Weight: 1}}
	apply(state.Command{Enrol: &state.NodeSpec{Name: "n", Hardware: site.Hardware{Accelerators: 4, Idle: 100, Floor: 500, Peak: 2000}}})
	apply(state.Command{SetWiring: &state.Wiring{
		Racks:  []state.Rack{{Name: "r", Nodes: "n", NodePeak: 8000, Supply: wiring.Supply{Cords: cords}}},
		Limits: []wiring.Limit{{Name: "a", Supply: source}, {Name: "b", Supply: source}}, Survive: []wiring.Loss{{"a"}, {"b"}},
	}})
	apply(state.Command{Curtail: &state.Curtail{Scope: curtail.Scope{Limit: "a"}, Intervals: []state.Interval{{Watts: 1500}}}})
	apply(state.Command{Curb: shed.New(now, s, shed.World{}).Curb()})
	apply(state.Command{Fit: &state.Fit{Changed: s.Book().Wiring.Changed}})
	for draw, met := range map[site.Watts]bool{400: true, 2000: false} {
		racks := []wire.RackLoad{{Nodes: 1, Draw: draw}, {}, {}}
		n := news{leading: true, at: now, wiring: controller.WiringNews{Tree: s.Tree(), Heard: true, Racks: racks, Bindings: make([]level.Binding, 3)}}
		if got := n.curtailments(s)[0]; got.GetMet() != met {
			t.Errorf("while the node draws %v, the order is %v", draw, got)
		}
	}
}
