package sim

import (
	"slices"
	"testing"

	"splay/test/openbug"
)

// The floors are 28.8 kW, so limits alone could meet the curtailment. The agents hear of it 20 s before they die.
func TestACurtailmentAboveTheFloorsIsMetWithNoAgents(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"seed": 101, "duration_s": 65, "settle_s": 64,
		"site": {"cap_w": 72000, "nodes": 12, "accelerators_per_node": 4, "feeders": 2, "swing_w": 40000, "swing_seal": "on"},
		"jobs": [{"name": "serving", "count": 2, "accelerators": 2, "protected": true, "jitter": 0.5},
			{"name": "kept", "count": 2, "accelerators": 5}, {"name": "spot", "count": 4, "accelerators": 6, "preemptible": true},
			{"name": "brief", "count": 12, "accelerators": 2, "preemptible": true, "priority": -1, "submit_s": [1, 50], "work_s": [3, 20]},
			{"name": "late", "count": 3, "accelerators": 2, "protected": true, "submit_s": [1, 50], "work_s": [5, 30]}],
		"events": [{"at_s": 39, "do": "curtail", "cap_w": 33000, "notice_s": 34, "for_s": 13}, {"at_s": 25, "do": "kill", "target": "nodes:12"}]}`)
	keeps(t, got, "cap")
	openbug.Expect(t, "dead agents leave limits that count on shedding", slices.Contains(got.Broken(), "curtail"), "the draw passed the curtailment")
}
