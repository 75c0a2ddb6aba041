package admit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func TestAJobWithNoAcceleratorPassesOneThatWaitsForTheQuota(t *testing.T) {
	for _, another := range []bool{false, true} {
		r := rackedRig(t, 1, 4, 1)
		r.apply(state.Command{SetQuota: &state.SetQuota{User: "u", Quota: state.Quota{Accelerators: new(8)}}})
		r.await(r.submit("u", 0, 8, 0), time.Second, nil)
		if another { // is at the front
			r.submit("other", 1, 16, 0)
		}
		over := r.submit("u", 0, 8, 0)
		r.await(r.add(state.Spec{User: "u", Reserves: true}, 0), 10*time.Second, nil)
		r.waits(over, "quota")
	}
}

func TestJobsThatCannotStartHoldNobodyBackHoweverManyTheyAre(t *testing.T) {
	r := newRig(t, 2, 8, 1)
	r.apply(state.Command{Drain: &state.Drain{Node: 2}})
	sweep := func() {
		for range 10 * maxSteps {
			r.add(state.Spec{User: "ada", Accelerators: 1, NodeList: "n1"}, 0)
		}
	}
	sweep()
	r.await(r.submit("bob", 0, 1, 0), step, nil)
	r.run(2*time.Second, nil)
	sweep()
	r.await(r.submit("ada", 0, 1, 0), step, nil)
	r.apply(state.Command{Drain: &state.Drain{Node: 2, Undo: true}})
	r.await(1, step, nil)
}

func TestAJobThatOnlyNarrowNodesHoldInOneDomainRunsThere(t *testing.T) {
	r := emptyRig(t)
	r.shape = state.Even
	var wiring state.Wiring
	for i, nodes := range []string{"n[0-2]", "n3", "n4"} {
		wiring.Racks = append(wiring.Racks, state.Rack{Name: fmt.Sprint(i), Nodes: nodes, NodePeak: 16000, NVLink: fmt.Sprint(i)})
	}
	r.apply(state.Command{SetWiring: &wiring})
	for _, width := range []int{4, 4, 4, 8, 8} {
		r.enrol("gb200", width, site.FeederID(0))
	}
	id := r.add(state.Spec{Accelerators: 12, Within: state.NVLink}, 0)
	r.await(id, time.Second, nil)
	if got := r.parts(id); !slices.Equal(got, []int{4, 4, 4}) {
		t.Errorf("it runs as %v", got)
	}
}
