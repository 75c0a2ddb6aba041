package sim

import (
	"testing"
	"time"

	"splay/test/openbug"
)

// hangIsMissed runs a scenario to its end, and reports whether its first job, which hangs, is still in its first attempt.
func hangIsMissed(t *testing.T, lasts time.Duration, format string, args ...any) bool {
	t.Helper()
	w := watch(t, format, args...)
	w.RunUntil(lasts)
	job := w.Controller(w.Leader()).State().Job(w.JobID(0))
	if job.AttemptNumber == 0 {
		t.Fatalf("the job never started, and is %v", job.State)
	}
	return job.AttemptNumber == 1
}

// The limits do not hold the job back, so its work sets no throttle flags.
func TestAHangIsEndedThoughBallastDrawsWhatTheJobDid(t *testing.T) {
	t.Parallel()
	missed := hangIsMissed(t, 170*time.Second, `{"duration_s": 170,
		"site": {"cap_w": 56000, "nodes": 6, "accelerators_per_node": 4, "node_base_w": 1000, "swing_w": 4000, "swing_seal": "on"},
		"accelerator": {"peak_w": 2000, "floor_w": 654, "idle_w": 200},
		"jobs": [{"name": "hangs", "count": 1, "accelerators": 16, "compute_w": 1400, "retries": 1, "stall_after_s": 10},
			{"name": "works", "count": 2, "accelerators": 4}],
		"events": [{"at_s": 140, "do": "hang", "group": "hangs"}]}`)
	openbug.Expect(t, "ballast hides a hang", missed, "the attempt outlasts three times its span: %t", missed)
}

// hangOnAPlainSite is a scenario of 100 s with a job that is to be ended after 10 s. It takes that job's set-up, and the events.
const hangOnAPlainSite = `{"duration_s": 100, "site": {"cap_w": 32000, "nodes": 3, "accelerators_per_node": 8},
	"jobs": [{"name": "hangs", "count": 1, "accelerators": 16, "submit_s": 1, "setup_s": %d, "retries": 1, "stall_after_s": 10},
		{"name": "works", "count": 2, "accelerators": 4}],
	"events": [%s]}`

func TestAHangOnAPlainSiteIsEnded(t *testing.T) {
	t.Parallel()
	if hangIsMissed(t, 100*time.Second, hangOnAPlainSite, 5, `{"at_s": 50, "do": "hang", "group": "hangs"}`) {
		t.Error("the attempt outlasts five times its span")
	}
}

func TestAHangDuringSetUpIsEnded(t *testing.T) {
	t.Parallel()
	missed := hangIsMissed(t, 100*time.Second, hangOnAPlainSite, 60, `{"at_s": 50, "do": "hang", "group": "hangs"}`)
	openbug.Expect(t, "a hang during set-up is not ended", missed, "the attempt outlasts five times its span: %t", missed)
}

func TestAHangIsEndedAfterAllOfItsAgentsRestart(t *testing.T) {
	t.Parallel()
	const events = `{"at_s": 50, "do": "hang", "group": "hangs"}, {"at_s": 53, "do": "kill", "target": "nodes:3", "for_s": 1}`
	missed := hangIsMissed(t, 100*time.Second, hangOnAPlainSite, 5, events)
	openbug.Expect(t, "restarted agents forget that a job has worked", missed, "the attempt outlasts five times its span: %t", missed)
}
