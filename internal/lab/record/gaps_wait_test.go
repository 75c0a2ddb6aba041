package record

import (
	"fmt"
	"slices"
	"testing"

	"splay/internal/lab/scenario"
)

// Each of four racks powers five accelerators. Wherever the four running ones are, two racks have room for four more.
func TestAWaitIsABreachIfTheJobFitsOnlyInTheGaps(t *testing.T) {
	r := waitBesideFour(t, 6800, 4)
	if !r.idleWithQueue() {
		t.Error("the verdict finds no breach")
	}

	// Jobs of two leave room only if some share a rack.
	r.Jobs[0].Group.Accelerators = 2
	for racks, want := range map[int32]bool{3: true, 4: false} {
		for i := range int32(4) {
			r.Jobs[i].On = []scenario.Part{{Node: i % racks, Accelerators: 2}}
		}
		if r.idleWithQueue() != want {
			t.Errorf("with jobs in %d racks, the wait is a breach: %v", racks, !want)
		}
	}
}

func TestAWaitIsABreachIfAGangFitsOnlyOnBusyNodes(t *testing.T) {
	r := waitBesideFour(t, 20000, 10)
	if !r.idleWithQueue() {
		t.Error("the verdict finds no breach")
	}

	// The gang needs five accelerators on each of two nodes, and every node is busy.
	for name, c := range map[string]struct {
		taken     [4]int32
		feederCap float64
		want      bool
	}{
		"two have room":             {[4]int32{8, 8, 3, 3}, 0, true},
		"one has room":              {[4]int32{4, 4, 4, 1}, 0, false},
		"under a feeder's high cap": {[4]int32{8, 8, 3, 3}, 40_000, true},
		"under a feeder's low cap":  {[4]int32{8, 8, 3, 3}, 27_000, false},
	} {
		r.Scenario.Site.FeederCapW = c.feederCap
		for i, taken := range c.taken {
			r.Jobs[i].Group = &scenario.Group{Accelerators: int(taken)}
			r.Jobs[i].On = []scenario.Part{{Node: int32(i), Accelerators: taken}}
		}
		if r.idleWithQueue() != c.want {
			t.Errorf("%s: the wait is a breach: %v", name, !c.want)
		}
	}
}

// waitBesideFour returns a run on four racks of one node, in which an even job waits beside four of one accelerator.
func waitBesideFour(t *testing.T, rackW, size int) *Run {
	t.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, `{"duration_s": 180,
		"site": {"cap_w": 64000, "wiring": [{"name": "rack", "nodes": 1, "hard_w": %d}], "nodes": 4, "accelerators_per_node": 8},
		"jobs": [{"name": "running", "count": 4, "accelerators": 1}, {"name": "waiting", "count": 1, "submit_s": 5, "accelerators": %d, "even": true}]}`, rackW, size))
	if err != nil {
		t.Fatal(err)
	}
	r := &Run{Scenario: s, Power: slices.Repeat([]Row{{DrawW: 10000, CapW: 20000}}, 1800)}
	for _, job := range s.Jobs() {
		r.Jobs = append(r.Jobs, Job{Job: &job, State: Queued, Acked: job.Submit, Started: Never, Ended: Never})
	}
	for i := range 4 {
		r.Jobs[i].State, r.Jobs[i].Started, r.Jobs[i].Nodes = Running, 0, 1
	}
	return r
}
