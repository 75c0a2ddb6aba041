package admit

import (
	"testing"

	"splay/internal/cluster/state"
	"splay/test/openbug"
)

func TestAJobWithUnequalPartsIsTakenIfTheCapJustPowersIt(t *testing.T) {
	r := newRig(t, 2, 4, 1)
	r.setCap(r.state.Total().Floors + 7*400)
	spec := state.Spec{Accelerators: 7, Shape: state.Even}
	if refusal := r.state.NeverFits(spec.Demand()); refusal != nil {
		t.Fatal(refusal)
	}
	spec.NodeList = "n0"
	refusal := r.state.NeverFits(spec.Demand())
	openbug.Expect(t, "a job is judged by its largest part", refusal != nil, "it is refused: %v", refusal)
}
