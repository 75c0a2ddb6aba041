package agentd

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func TestARestoreDoesNotDelayARenewal(t *testing.T) {
	restored := state.New(state.DefaultLeast)
	restored.SkipAhead(1e18, 1)
	result, _ := restored.Apply(&state.Command{Enrol: &state.NodeSpec{Name: "n", Hardware: site.Hardware{Accelerators: 8, Peak: 2000, Floor: 600, Idle: 300}}})
	if turn := result.Node % renewTurns; turn != 1 {
		t.Errorf("the only node has turn %d: %v", turn, result.Refusal)
	}
}
