package admit

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func TestARequestWaitsUntilAnUpgradedNodeSaysWhatItHas(t *testing.T) {
	r := emptyRig(t)
	r.shape = state.Even
	node := state.NodeSpec{Name: "a", Hardware: site.Hardware{Accelerators: 4, Peak: 2000, Floor: 600}}
	r.SetAlive(r.apply(state.Command{Enrol: &node}).Node, true)
	job := r.add(state.Spec{Accelerators: 1, MemoryBytes: gib, Reserves: true}, 0)
	if r.run(5*time.Second, nil); r.started(job) {
		t.Fatal("it has started, with no memory reserved")
	}
	node.Resources = state.MaxResources
	r.apply(state.Command{Enrol: &node})
	r.await(job, 10*time.Second, nil)
}
