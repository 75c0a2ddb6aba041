package sim

import (
	"testing"

	"splay/internal/lab/record"
)

func TestAJobThatACurtailmentHoldsKeepsNoOtherWaiting(t *testing.T) {
	t.Parallel()
	for name, submitted := range map[string]int{"preempted for it": 5, "queued behind it": 15} {
		t.Run(name, func(t *testing.T) {
			run := finish(t, begin(t, 0, `{"duration_s": 400, "settle_s": 399, "site": {"cap_w": 16000, "nodes": 2, "accelerators_per_node": 4, "swing_w": 64000},
				"jobs": [{"name": "held", "count": 1, "accelerators": 8, "priority": 5, "submit_s": 10},
					{"name": "spot", "count": 1, "accelerators": 4, "preemptible": true, "submit_s": %d, "work_s": 100}],
				"events": [{"at_s": 395, "do": "curtail", "cap_w": 4000, "notice_s": 393}]}`, submitted))
			for _, job := range run.Jobs {
				if job.Group.Name == "spot" && job.State != record.Done {
					t.Errorf("the preemptible job is %v on an empty site", job.State)
				}
			}
		})
	}
}
