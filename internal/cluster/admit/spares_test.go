package admit

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

func TestASpareHasTheJobsProcessors(t *testing.T) {
	for _, taken := range []string{"n0", "n1", "n2", "n3"} {
		r := emptyRig(t)
		r.setCap(100_000)
		for range 4 {
			r.enrolWithProcessors(0)
		}
		hog := state.Spec{User: "bob", Reserves: true, NodeList: taken}
		gang := state.Spec{User: "ada", Accelerators: 16, Reserves: true, Spares: 1, Retries: 3}
		hog.MilliCPUs, gang.MilliCPUs = 8000, 12_000
		r.await(r.addFor("", 1, hog), time.Second, nil)
		id := r.addFor("", 1, gang)
		r.addFor("", 1, state.Spec{User: "cy", Accelerators: 8, Priority: -1})
		r.run(2*time.Minute, nil)
		r.killNode(id, 1)
		r.awaitRestart(id, reclaimTime)
	}
}

func TestAGangRestartsAtOnceOnASpareThatOnceFailedIt(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	r.await(r.addFor("", 1, state.Spec{User: "bob", Accelerators: 8}), time.Second, nil) // on a node that the gang could wait for
	id := r.addFor("", 1, state.Spec{User: "ada", Accelerators: 16, Spares: 1, Retries: 5})
	r.run(5*time.Second, nil)
	left := r.state.Job(id).Placement[0].Node
	r.strike(id, 0, wire.TaskFailed)
	r.awaitRestart(id, reclaimTime)
	r.run(2*time.Minute, nil)
	if spares := r.state.Job(id).SpareNodes; !slices.Equal(spares, []site.NodeID{left}) {
		t.Fatalf("its spares are %v, and not the node %d that it left", spares, left)
	}
	r.killNode(id, 1)
	r.awaitRestart(id, reclaimTime)
}

func TestASoundRankKeepsItsNodeThoughAnotherModelIsFree(t *testing.T) {
	r := newRig(t, 2, 8, 1)
	r.setCap(100_000)
	id := r.addFor("", 1, state.Spec{User: "ada", Accelerators: 16, Retries: 5})
	r.run(5*time.Second, nil)
	sound := r.state.Job(id).Placement[1].Node
	r.enrol("new", 8, 0)
	r.enrol("new", 8, 0)
	for range 2 {
		r.strike(id, 0, wire.TaskFailed)
		r.awaitRestart(id, swapPatience+reclaimTime)
	}
	if now := r.state.Job(id).Placement[1].Node; now != sound {
		t.Errorf("rank 1 has moved from node %d to node %d", sound, now)
	}
	r.killNode(id, 0) // its own model now has too few nodes, so there is nothing to wait for
	r.awaitRestart(id, reclaimTime)
}

func TestAJobTakesTheSpareThatItsStartWouldEnd(t *testing.T) {
	for _, byQuota := range []bool{false, true} {
		r := newRig(t, 3, 8, 1)
		r.guarantee("llm", 16, unlimited, 1)
		if byQuota {
			r.guarantee("llm", 24, unlimited, 1)
			r.apply(state.Command{SetQuota: &state.SetQuota{User: "llm", Quota: state.Quota{Accelerators: new(16)}}})
		}
		r.await(r.addFor("llm", 1, state.Spec{Accelerators: 8, Spares: 1}), time.Second, nil)
		r.await(r.addFor("", 1, state.Spec{User: "bob", Accelerators: 8, Preemptible: true, Grace: time.Minute}), time.Second, nil)
		r.await(r.addFor("llm", 1, state.Spec{Accelerators: 8}), time.Second, nil)
		if r.preemptions() != 0 {
			t.Errorf("by the quota: %t, %d jobs were preempted", byQuota, r.preemptions())
		}
	}
}
