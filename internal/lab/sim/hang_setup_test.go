package sim

import (
	"testing"
	"time"
)

// The new agents see only the last seconds of the first set-up, which must not pass for all of it.
func TestAgentsThatRestartDuringASetUpCostNoLaterAttempt(t *testing.T) {
	t.Parallel()
	w := watch(t, `{"duration_s": 800, "site": {"cap_w": 24000, "nodes": 2, "accelerators_per_node": 4},
		"jobs": [{"name": "slow", "count": 1, "accelerators": 8, "submit_s": 5, "setup_s": 360, "retries": 2, "stall_after_s": 10}],
		"events": [{"at_s": 330, "do": "kill", "target": "nodes:2", "for_s": 1}, {"at_s": 400, "do": "crash", "group": "slow"}]}`)
	w.RunUntil(790 * time.Second)
	if job := w.Controller(w.Leader()).State().Job(w.JobID(0)); job.AttemptNumber != 2 || job.LongestSetUp < 6*time.Minute {
		t.Errorf("the job is in attempt %d, and its set-up of 6 minutes is on record as %v", job.AttemptNumber, job.LongestSetUp)
	}
}
