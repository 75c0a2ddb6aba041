package hold

import (
	"slices"
	"testing"

	pb "splay/api/splayv1"
)

func TestAJobIsMovedOutOfASpentRack(t *testing.T) {
	left, nodes := supply{site: 1e6, limits: []float64{400, 800}, nodes: map[string]*pb.NodeRoom{}}, inventory{}
	for name, rack := range map[string]uint32{"n1": 0, "n2": 0, "n3": 1} {
		left.nodes[name] = &pb.NodeRoom{LeastW: 100, LimitParts: []uint32{rack}}
		nodes[name] = host{name: name, state: "idle", partitions: []string{"batch"}}
	}
	avoided := func() []string {
		return slices.Sorted(slices.Values(left.elsewhere(map[string]int{"n1": 8}, []string{"batch"}, nil, nodes)))
	}
	if got := avoided(); !slices.Equal(got, []string{"n1", "n2"}) {
		t.Errorf("it is kept off %v", got)
	}
	left.close(&pb.Judgement{Limit: "second", LimitPart: 1})
	if got := avoided(); got != nil {
		t.Errorf("with the other rack's watts kept for an older job, it is kept off %v", got)
	}
}
