package controller

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func TestEveryHostIsToldWhatANodesFailedAcceleratorsMayCost(t *testing.T) {
	c := newCluster(t, 1, testSite(2))
	spec := c.leader().State().Node(2).NodeSpec
	spec.OutOfService, spec.Floored = 0b111, 0b001
	for _, command := range []state.Command{{Enrol: &spec}, {RevokeNode: &state.RevokeNode{Node: 2}}} {
		if _, err := c.leader().try(command); err != nil {
			t.Fatal(err)
		}
		c.run(time.Second)
		for _, m := range c.members {
			if want := site.Watts(2 * 1400); m.tallies[0].Recorded != want {
				t.Errorf("controller %d's Host is told of %v, want %v", m.id, m.tallies[0].Recorded, want)
			}
		}
	}
}
