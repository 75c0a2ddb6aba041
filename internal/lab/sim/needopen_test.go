package sim

import (
	"testing"

	"splay/internal/cluster/state"
	"splay/test/openbug"
)

// The first jobs draw little until 200 s, and the protected one starts on the difference.
func TestAProtectedBorrowerLeavesEarlierJobsTheLeastLevel(t *testing.T) {
	w := begin(t, 240, `{"duration_s": 300, "site": {"cap_w": 58800, "swing_w": 1000000, "swing_seal": "off", "nodes": 6, "accelerators_per_node": 8, "node_base_w": 3000},
		"jobs": [{"name": "first", "count": 2, "accelerators": 8, "period_s": 400, "duty": 0.99, "jitter": 0, "exchange_w": 300,
				"shape": [[0.5, 0.2], [0.5, 1]], "start": "locked"},
			{"name": "later", "count": 1, "accelerators": 8, "submit_s": 3, "duty": 0.95, "protected": true}]}`)
	later := w.Controller(w.Leader()).State().Job(laterJob)
	limit := w.computingLimit(1)
	openbug.Expect(t, "a protected borrower does not give way", limit < 900, "the first job computes at %.0f W, and the later one is said to give way: %v", limit, later.GivesWay)
}

func TestAJobThatStartsBesideASilentNodeHasTheLeastLevel(t *testing.T) {
	w := begin(t, 90, `{"duration_s": 150, "site": {"cap_w": 35200, "swing_w": 1000000, "swing_seal": "off", "nodes": 4, "accelerators_per_node": 8, "node_base_w": 3000},
		"jobs": [{"name": "a", "count": 1, "accelerators": 8, "submit_s": 50, "duty": 0.95}],
		"events": [{"at_s": 10, "do": "kill", "target": "nodes:1"}]}`)
	if w.Controller(w.Leader()).State().Job(1).State != state.Running {
		return // Holding the job keeps the promise too.
	}
	limit := w.computingLimit(1)
	openbug.Expect(t, "a job starts on watts that a silent node holds", limit < 900, "it computes at %.0f W, where the least level is 1,000 W", limit)
}
