package record

import (
	"slices"
	"testing"

	"splay/internal/lab/scenario"
	"splay/test/openbug"
)

// Each of four racks powers five accelerators. Wherever the four running ones are, two racks have room for four more.
func TestAWaitIsABreachIfTheJobFitsOnlyInTheGaps(t *testing.T) {
	s, err := scenario.Parse([]byte(`{"duration_s": 180,
		"site": {"cap_w": 64000, "wiring": [{"name": "rack", "nodes": 1, "hard_w": 6800}], "nodes": 4, "accelerators_per_node": 8},
		"jobs": [{"name": "running", "count": 4, "accelerators": 1}, {"name": "waiting", "count": 1, "submit_s": 5, "accelerators": 4, "even": true}]}`))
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
	openbug.Expect(t, "a verdict misses a needless wait near a limit", !r.idleWithQueue(), "it finds no breach")
}
