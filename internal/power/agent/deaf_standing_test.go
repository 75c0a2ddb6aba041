package agent

import (
	"slices"
	"testing"

	"splay/internal/base/site"
)

// If this agent died too, its guard could not make up for what the deaf card draws.
func TestANewAgentLeavesItsGuardOnlyTheFloorsBesideADeafCard(t *testing.T) {
	hardware := site.Hardware{Accelerators: 2, Floor: 100, Peak: 700}
	a := New(1, Config{Controllers: []site.ControllerID{1}, Hardware: hardware, Deaf: []Deaf{{Slot: 1, Job: 7, Watts: 500}}}, nil)
	a.order.Fallback.Allocation = 600
	a.order.Sealed = true
	a.order.Standing = []site.Watts{400, 400}
	a.orderStanding(0)
	if !slices.Equal(a.order.Standing, []site.Watts{100, 100}) {
		t.Errorf("the guard is left limits of %v", a.order.Standing)
	}
}
