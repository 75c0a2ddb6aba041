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
	r.state.SetVersion(state.V2)
	node := state.NodeSpec{Name: "a", Address: "a:7071", Hardware: site.Hardware{Accelerators: 4, Peak: 2000, Floor: 600}}
	r.SetAlive(r.apply(state.Command{Enrol: &node}).Node, true)
	r.apply(state.Command{Upgrade: state.V4})
	job := r.add(state.Spec{Accelerators: 1, MemoryBytes: gib, Reserves: true}, 0)
	r.run(5*time.Second, nil)
	if r.started(job) {
		t.Fatal("it has started, with no memory reserved")
	}
	node.Resources = state.MaxResources
	r.apply(state.Command{Enrol: &node})
	r.await(job, 10*time.Second, nil)
}
