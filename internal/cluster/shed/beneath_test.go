package shed_test

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/shed"
	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
	"splay/internal/power/wiring"
)

// Every rack is curtailed, and has one node of a gang that spans them all, two jobs of its own and a silent node.
func TestAPlansWorkDoesNotGrowWithTheCurtailedRacks(t *testing.T) {
	const racks, perRack = 100, 4
	g := genesis.Site{At: 1e15, Cap: 1e9, Jobs: []state.Spec{{User: "ada", Accelerators: 8 * racks, Model: "gang", Preemptible: true}}}
	var world shed.World
	for rack := range racks {
		for i, model := range [perRack]string{"gang", "own", "own", "silent"} {
			hardware := site.Hardware{Accelerators: 8, Peak: 2000, Floor: 600, Idle: 300}
			g.Nodes = append(g.Nodes, state.NodeSpec{Name: fmt.Sprint("r", rack, "n", i), Model: model, Hardware: hardware})
		}
		world.Silent = append(world.Silent, site.NodeID(len(g.Nodes)))
		own := state.Spec{User: "ada", Accelerators: 8, Model: "own", Preemptible: true}
		g.Jobs = append(g.Jobs, own, own)
		name := fmt.Sprint("r", rack)
		g.Wiring.Racks = append(g.Wiring.Racks, state.Rack{Name: name, Nodes: name + "n[0-3]", NodePeak: 16_000, Supply: wiring.Supply{Hard: 60_000}})
	}
	s, err := genesis.Build(g)
	if err != nil {
		t.Fatal(err)
	}
	for _, rack := range g.Wiring.Racks {
		order := &state.Curtail{Scope: curtail.Scope{Limit: rack.Name}, Intervals: []state.Interval{{Watts: perRack * 2400, In: time.Hour}}}
		s.Apply(&state.Command{At: g.At, Curtail: order})
	}
	p := shed.New(g.At, s, world)
	for _, o := range p.Outlooks {
		if o.Jobs != 3 || o.Short != 0 || p.Silent(o.Scope) != 1 {
			t.Fatalf("%v sheds %d jobs, is short by %v, and has %d silent nodes", o.Scope, o.Jobs, o.Short, p.Silent(o.Scope))
		}
	}
	if len(p.Outlooks) != racks || p.Looks() > 2*len(g.Nodes) {
		t.Errorf("a plan for %d racks took %d looks at %d nodes", len(p.Outlooks), p.Looks(), len(g.Nodes))
	}
}
