package controller

import (
	"slices"
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
)

func TestNodesThatARestoredBackupLacksAreNoSignOfAnOutage(t *testing.T) {
	g := testSite(0)
	g.Cap = 48_000
	restored, err := genesis.Build(g)
	if err != nil {
		t.Fatal(err)
	}
	restored.SkipAhead(g.At, 0)
	if refusal := restored.RestoreWiring(g.At, &state.Wiring{Racks: []state.Rack{{Name: "r", Nodes: "n[1-40]", NodePeak: 20_000}}}); refusal != nil {
		t.Fatal(refusal)
	}
	c := foundClusterOn(t, 1, restored, 0)
	c.until("a leader", func() bool { return c.leader() != nil })
	c.do(state.Command{ConfirmCap: &state.ConfirmCap{Watts: g.Cap, Force: true}})
	c.do(state.Command{ReleaseQueue: &state.ReleaseQueue{}})
	for _, spec := range testSite(4).Nodes {
		node := c.do(state.Command{Enrol: &spec}).Node
		c.do(state.Command{Enrol: &spec, Settles: true})
		c.hearAgain(node)
	}
	for _, node := range slices.Collect(c.leader().State().Nodes(0)) {
		if node.Absent {
			c.silent[node.ID] = true
			c.leader().News(c.now, allocator.News{Silent: []site.NodeID{node.ID}})
		}
	}
	_, dead := gangLosesANode(c, state.Spec{})
	if order, _ := c.awaitFence(); order.Node.ID != dead {
		t.Errorf("node %d is to be fenced, and %d is dead", order.Node.ID, dead)
	}
}
