package agent_test

import (
	"testing"

	"splay/internal/power/wire"
)

func TestAFrozenSensorDoesNotMakeTheAgentSpin(t *testing.T) {
	n := newServedNode(0)
	assignment := wire.Assignment{Version: 1, Tasks: []wire.Task{{Job: 1, Attempt: 1, Slots: 1, Nodes: 1, Size: 1}}}
	n.serve(assignment)
	if ticks := n.serve(assignment); ticks > 50 || len(n.runs) != 1 {
		t.Fatalf("%d ticks in a second, with task lists of %v", ticks, n.runs)
	}
}
