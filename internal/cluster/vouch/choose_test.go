package vouch_test

import (
	"fmt"
	"slices"
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
)

// found returns a site of racks on which one consenting job runs, and that job.
func found(t *testing.T, nodes, perRack, jobNodes int, witness func(node int) bool) (*state.State, *state.Job) {
	t.Helper()
	described, err := scenario.Parse(fmt.Appendf(nil, `{"name": "racks", "duration_s": 1, "settle_s": 0,
		"site": {"cap_w": %d, "nodes": %d, "accelerators_per_node": 4, "wiring": [{"name": "rack", "nodes": %d, "hard_w": %d}]},
		"jobs": [{"name": "job", "count": 1, "accelerators": %d, "even": true}]}`, nodes*10_000, nodes, perRack, perRack*10_000, 4*jobNodes))
	if err != nil {
		t.Fatal(err)
	}
	name := func(node int) string { return fmt.Sprint("node-", node) }
	plan := genesis.Site{At: 1e18, Cap: site.Watts(described.Site.CapW), Wiring: described.Wiring(name)}
	for i := range nodes {
		plan.Nodes = append(plan.Nodes, state.NodeSpec{Name: name(i), Hardware: described.HardwareOf(i), Witness: witness(i)})
	}
	plan.Jobs = []state.Spec{{User: "ada", Accelerators: 4 * jobNodes, Shape: state.Even, RequeueAfter: state.MinRequeueAfter}}
	s, err := genesis.Build(plan)
	if err != nil {
		t.Fatal(err)
	}
	return s, s.Job(1)
}

func every(int) bool { return true }

func TestEachPanelIsInFiveRacksThatHaveNoneOfItsRanks(t *testing.T) {
	s, job := found(t, 1800, 18, 1500, every)
	if len(job.Panels) != 6 {
		t.Fatalf("it has %d panels", len(job.Panels))
	}
	rackOf := func(id site.NodeID) *state.Rack { return s.RackOf(s.Node(id).Name) }
	for rank, piece := range job.Placement {
		panel, _ := job.PanelOf(uint32(rank))
		racks := map[*state.Rack]bool{rackOf(piece.Node): true}
		for _, witness := range panel {
			racks[rackOf(witness)] = true
		}
		if len(racks) != 6 {
			t.Fatalf("rank %d on node %d has the witnesses %v", rank, piece.Node, panel)
		}
	}
}

func TestOnASiteOfTwoRacksMostWitnessesAreOutsideTheJobs(t *testing.T) {
	s, job := found(t, 16, 8, 1, every)
	own := s.RackOf(s.Node(job.Placement[0].Node).Name)
	outside := slices.DeleteFunc(slices.Clone(job.Panels[0]), func(id site.NodeID) bool { return s.RackOf(s.Node(id).Name) == own })
	if len(outside) < 3 {
		t.Errorf("of %v, only %v would outlive the job's rack", job.Panels[0], outside)
	}
}

func TestAPanelHasAsManyWitnessesAsTheSiteAllows(t *testing.T) {
	for able, want := range []int{0, 0, 0, 3, 3, 5, 5} {
		_, job := found(t, 8, 4, 2, func(node int) bool { return node < able })
		if job.Witnesses() != want || want > 0 && int(slices.Max(job.Panels[0])) > able {
			t.Errorf("with %d nodes able, its panels are %v", able, job.Panels)
		}
	}
}
