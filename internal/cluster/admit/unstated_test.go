package admit

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/test/openbug"
)

func TestARequestWaitsUntilAnUpgradedNodeSaysWhatItHas(t *testing.T) {
	r := emptyRig(t)
	r.shape = state.Even
	node := state.NodeSpec{Name: "a", Hardware: site.Hardware{Accelerators: 4, Peak: 2000, Floor: 600}}
	r.SetAlive(r.apply(state.Command{Enrol: &node}).Node, true)
	job := r.add(state.Spec{Accelerators: 1, MemoryBytes: gib, Reserves: true}, 0)
	r.run(5*time.Second, nil)
	openbug.Expect(t, "a node that has stated nothing has room for any request", r.started(job), "it has started, with no memory reserved")
}
