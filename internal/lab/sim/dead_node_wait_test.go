package sim

import (
	"testing"

	"splay/test/openbug"
)

// The cap has 13 kW for jobs, so 1.8 kW beside the dead node's peak. The only job needs 3.2 kW, and would start under a lower cap.
func TestOneDeadNodeDoesNotKeepAJobOffAnIdleSite(t *testing.T) {
	t.Parallel()
	limits := begin(t, 100, `{"duration_s": 120, "site": {"cap_w": 41800, "swing_w": 1000000, "swing_seal": "off", "nodes": 6, "accelerators_per_node": 8},
		"jobs": [{"name": "a", "count": 1, "accelerators": 8, "submit_s": 10}],
		"events": [{"at_s": 5, "do": "kill", "target": "nodes:1"}]}`).meanLimits()
	openbug.Expect(t, "a dead node's peak stops the queue", len(limits) == 0, "five nodes are idle, and the job has waited for 90 s")
}
