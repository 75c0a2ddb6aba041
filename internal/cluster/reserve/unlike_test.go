package reserve

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// unlikeRig has one node of the usual hardware, and one whose accelerators need three times the watts.
func unlikeRig(t *testing.T) *rig {
	r := newRig(t, first)
	large := hardware
	large.Peak = 2 * (hardware.Floor + 3*each)
	r.apply(state.Command{Enrol: &state.NodeSpec{Name: "large", Hardware: large, Mode: site.Adopt}})
	return r
}

func TestAPlacementCountsTheWattsOfItsOwnNodesAccelerators(t *testing.T) {
	for node, powered := range map[site.NodeID]site.Watts{1: 8, 2: 24} {
		r := unlikeRig(t)
		r.powers(whole, powered-1)
		r.claim(on("a", 8, node))
		if r.Reservation("s/a") != nil {
			t.Errorf("on node %d it is reserved under a cap that is too low", node)
		}
		r.powers(whole, powered)
		r.want(Held)
	}
}

func TestAGangWithNoNodesYetCountsTheAcceleratorsThatNeedMost(t *testing.T) {
	r := unlikeRig(t)
	r.powers(whole, 23)
	r.claim(sized("a", 8, first))
	if r.Reservation("s/a") != nil {
		t.Error("it is reserved, though the cap would not power it on the larger node")
	}
	r.powers(whole, 24)
	r.want(Held)
}
