package api

import (
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wiring"
)

func TestAStepTowardsACurtailmentIsNobodysOrder(t *testing.T) {
	replicated := state.New(state.DefaultLeast)
	replicated.Apply(&state.Command{SetWiring: &state.Wiring{Racks: []state.Rack{{Name: "r", Nodes: "n1", NodePeak: 16_000, Supply: wiring.Supply{Hard: 20_000}}}}})
	for _, step := range []struct {
		lowering state.LimitCap
		want     site.Watts
	}{{state.LimitCap{Name: "r", Cause: state.ByCurtailment, Watts: 8000}, 20_000}, {state.LimitCap{Name: "r", Watts: 15_000}, 15_000}} {
		replicated.Apply(&state.Command{LowerLimits: []state.LimitCap{step.lowering}})
		if got := boundsOf(replicated).limit("r").Ordered; got != step.want {
			t.Errorf("after %+v the draw is judged by %v", step.lowering, got)
		}
	}
}

func TestASearchByLabelSaysThatLabelsAreForgotten(t *testing.T) {
	query, err := queryOf("", nil, &pb.JobFilter{Labels: map[string]string{"sweep": "lr"}})
	if err != nil {
		t.Fatal(err)
	}
	for _, trimmed := range []bool{false, true} {
		if query.Match(&state.Job{Trimmed: trimmed}) || *query.unlabelled != trimmed {
			t.Errorf("after a job with Trimmed %v, it says %v", trimmed, *query.unlabelled)
		}
	}
}
