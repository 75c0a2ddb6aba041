package admit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wiring"
)

// wireRacks puts each two nodes of 8 accelerators in a rack that has so many watts above their floors.
func (r *rig) wireRacks(aboveFloors ...site.Watts) {
	w, nodes := &state.Wiring{}, slices.Collect(r.state.Nodes(0))
	for i, watts := range aboveFloors {
		name := string(rune('a' + i))
		w.Racks = append(w.Racks, state.Rack{
			Name: name, NVLink: name, Nodes: nodes[2*i].Name + "," + nodes[2*i+1].Name, NodePeak: 16_000, Supply: wiring.Supply{Hard: 2*4800 + watts},
		})
	}
	r.apply(state.Command{SetWiring: w})
}

func TestJobsStartOnlyWhereTheirRacksCanPowerThem(t *testing.T) {
	r := newRig(t, 6, 8, 1)
	r.wireRacks(4*400, 16*400, 8*400)
	for range 8 {
		r.submit("u", 0, 4, 0)
	}
	r.tick()
	used := make([]int, 3)
	for node := range r.state.Nodes(0) {
		used[(node.ID-1)/2] += 8 - node.Free().Count()
	}
	if !slices.Equal(used, []int{4, 16, 8}) {
		t.Errorf("the racks have %v accelerators in use", used)
	}
	r.waits(8, "power:")

	r.state.Apply(&state.Command{Starts: []state.Start{{Job: 8, Attempt: 1, Placement: []state.Piece{{Node: 1, Slots: lowest(r.state.Node(1).Free(), 4)}}}}})
	if r.state.Job(8).State != state.Queued {
		t.Error("the applier has started a job in a full rack")
	}
}

func TestAJobThatTheRacksCouldNeverPowerIsRefused(t *testing.T) {
	r := newRig(t, 6, 8, 1)
	r.wireRacks(4*400, 12*400, 8*400)
	for demand, fits := range map[state.Demand]bool{
		{Accelerators: 24, Shape: state.Split}:                               true,
		{Accelerators: 25, Shape: state.Split}:                               false,
		{Accelerators: 16, Shape: state.Even}:                                true,
		{Accelerators: 16, Shape: state.Even, Within: state.NVLink}:          false,
		{Accelerators: 12, Shape: state.Even, Within: state.NVLink}:          true,
		{Accelerators: 8, Shape: state.Even, NodeList: r.state.Node(1).Name}: false,
	} {
		if refusal := r.state.NeverFits(demand); fits != (refusal == nil) || !fits && !strings.Contains(refusal.Reason, "wiring") {
			t.Errorf("%+v is answered %v", demand, refusal)
		}
	}
}

func TestAJobThatALoweredLimitRulesOutHoldsNobodyBack(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	r.wireRacks(16*400, 16*400)
	r.apply(state.Command{LowerLimits: []state.LimitCap{{Name: "a", Watts: 2 * 4800}}})
	large, small := r.submit("u", 0, 24, 0), r.submit("u", 0, 8, 0)
	r.await(small, step, nil)
	r.waits(large, "power:")
	r.apply(state.Command{LowerLimits: []state.LimitCap{{Name: "a"}}})
	r.await(large, step, nil)
}

func TestAGangPrefersTheRackWithWattsToSpare(t *testing.T) {
	r := newRig(t, 6, 8, 1)
	r.wireRacks(16*600, 16*1400, 16*600)
	r.apply(state.Command{Submit: &state.Submit{Spec: state.Spec{User: "u", Accelerators: 16, Shape: state.Even}}})
	r.tick()
	if placed := r.state.Job(1).Placement; len(placed) != 2 || placed[0].Node != 3 {
		t.Errorf("the gang is on %v", placed)
	}
}

func TestASilentNodeCountsAtItsPeakInACrowdedRack(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	r.wireRacks(12*400, 16*400)
	r.SetAlive(2, false)
	r.SetAlive(4, false)
	first, second := r.submit("u", 0, 8, 0), r.submit("u", 0, 8, 0)
	r.await(first, step, nil)
	if r.started(second) || !strings.Contains(r.why(second), "silent nodes such as n1") {
		t.Fatalf("the second job has started, or its reason is %q", r.why(second))
	}
	r.apply(state.Command{Down: &state.Down{Node: 2}})
	r.await(second, step, nil)
}

func TestAJobThatLacksOnlyASilentNodesWattsInARackKeepsNoOtherWaiting(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	r.wireRacks(12*400, 16*400)
	r.SetAlive(2, false)
	large := r.add(state.Spec{User: "u", Accelerators: 19, Shape: state.Split}, 0)
	r.await(r.submit("u", 0, 1, 0), 5*time.Second, nil)
	r.apply(state.Command{Down: &state.Down{Node: 2}})
	r.await(large, time.Minute, nil)
}

// Only the second rack can power the gang. Small jobs prefer it too, so the emptiest nodes are in the others.
func TestRoomIsKeptWhereTheLimitsCouldPowerTheJob(t *testing.T) {
	r := newRig(t, 6, 8, 1)
	r.wireRacks(8800, 10400, 4000)
	stream := func() { r.topUp(3, "stream", of(2), 20*time.Second) }
	r.run(10*time.Second, stream)
	gang := r.add(state.Spec{Accelerators: 13, Shape: state.Even, Protected: true}, 0)
	r.packing[gang] = r.now.Add(-packPatience)
	r.await(gang, 3*time.Minute, stream)
}
