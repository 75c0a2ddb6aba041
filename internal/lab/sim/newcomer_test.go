package sim

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
)

// The newcomer's floor waits for a silent node's allocation until 105 s, and its agent never runs.
func TestANewNodeFallsSilentOnlyAMinuteAfterItHasItsFloor(t *testing.T) {
	t.Parallel()
	w := begin(t, 10, `{"duration_s": 200, "site": {"cap_w": 14500, "nodes": 2, "accelerators_per_node": 8},
		"jobs": [{"name": "a", "count": 1, "accelerators": 1}], "events": [{"at_s": 5, "do": "kill", "target": "nodes:1", "for_s": 100}]}`)
	spec := state.NodeSpec{Name: "new", Proof: "proof", Hardware: w.Controller(w.Leader()).State().Node(1).Hardware}
	w.Propose(state.Command{Enrol: &spec}, func(state.Result) {})
	for _, second := range []int{20, 100, 160, 175} {
		w.RunUntil(time.Duration(second) * time.Second)
		s := w.Controller(w.Leader()).State()
		if silent := s.OnRecordAsSilent(s.NodeByName("new").ID); silent != (second == 175) {
			t.Errorf("at %d s, whether it is on record as silent is %t", second, silent)
		}
	}
}
