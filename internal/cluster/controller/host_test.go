package controller

import (
	"slices"
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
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
			if want := []allocator.Failed{{Node: 2, Watts: 2 * 1400}}; !slices.Equal(m.failed, want) {
				t.Errorf("controller %d's Host is told of %v, want %v", m.id, m.failed, want)
			}
		}
	}
}
