package sim

import (
	"strings"
	"testing"
	"time"

	"splay/internal/cluster/hang"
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
	if missed {
		t.Error("the attempt outlasts three times its span")
	}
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
	openbug.Expect(t, "a hang during a set-up is not ended", missed, "the attempt outlasts five times its span: %t", missed)
}

// The first attempt has shown that a set-up takes 10 s.
func TestAHangDuringALaterSetUpIsEnded(t *testing.T) {
	t.Parallel()
	w := watch(t, `{"duration_s": 400, "site": {"cap_w": 48000, "nodes": 3, "accelerators_per_node": 8},
		"jobs": [{"name": "hangs", "count": 1, "accelerators": 16, "setup_s": 10, "retries": 2, "stall_after_s": 10},
			{"name": "works", "count": 2, "accelerators": 4}],
		"events": [{"at_s": 50, "do": "crash", "group": "hangs"}, {"at_s": 57, "do": "hang", "group": "hangs"}]}`)
	w.RunUntil(400 * time.Second)
	attempt := w.Controller(w.Leader()).State().Job(w.JobID(0)).AttemptNumber
	if attempt < 2 {
		t.Fatalf("the job is in attempt %d", attempt)
	}
	openbug.Expect(t, "a hang during a later set-up is not ended", attempt == 2, "after 400 s the job is in attempt %d", attempt)
}

func TestAHangIsEndedAfterAllOfItsAgentsRestart(t *testing.T) {
	t.Parallel()
	const events = `{"at_s": 50, "do": "hang", "group": "hangs"}, {"at_s": 53, "do": "kill", "target": "nodes:3", "for_s": 1}`
	if hangIsMissed(t, 100*time.Second, hangOnAPlainSite, 5, events) {
		t.Error("the attempt outlasts five times its span")
	}
}

// The first attempt has shown how long a set-up takes. The second may only be loading its checkpoint.
func TestALaterSetUpThatTakesFarLongerIsPointedOutAndNotEnded(t *testing.T) {
	for name, swing := range map[string]string{"plain": ``, "sealed": `, "swing_w": 8000, "swing_seal": "on"`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const crash = 100 * time.Second
			w := watch(t, `{"duration_s": 500, "site": {"cap_w": 48000, "nodes": 3, "accelerators_per_node": 8%s},
				"jobs": [{"name": "hangs", "count": 1, "accelerators": 16, "setup_s": 30, "retries": 2, "stall_after_s": 10},
					{"name": "works", "count": 2, "accelerators": 4}],
				"events": [{"at_s": 100, "do": "crash", "group": "hangs"}, {"at_s": 115, "do": "hang", "group": "hangs"}]}`, swing)
			for at, want := range []bool{false, true} {
				w.RunUntil(crash + hang.LeastSetUp + time.Duration(at)*40*time.Second)
				leader := w.Controller(w.Leader())
				job, why := leader.State().Job(w.JobID(0)), leader.JobNews(w.JobID(0)).Why
				news, _ := leader.SiteNews()
				if job.AttemptNumber != 2 || strings.HasPrefix(why, "possibly hung") != want || (news.Stuck.Hung == 1) != want {
					t.Fatalf("at %v the job is in attempt %d, %d count as hung, and its reason is %q", w.Now(), job.AttemptNumber, news.Stuck.Hung, why)
				}
			}
		})
	}
}

// The other accelerators are at their limits, and so cannot burn what one that peeks would not.
func TestASmallJobsHangIsEndedUnderABudgetThatIsNotSealed(t *testing.T) {
	t.Parallel()
	missed := hangIsMissed(t, 170*time.Second, `{"duration_s": 170,
		"site": {"cap_w": 56000, "nodes": 6, "accelerators_per_node": 4, "node_base_w": 1000, "swing_w": 1500, "swing_seal": "off"},
		"accelerator": {"peak_w": 2000, "floor_w": 654, "idle_w": 200, "sensor_noise": 0.02},
		"actual": {"flag_missed": 1},
		"jobs": [{"name": "hangs", "count": 1, "accelerators": 16, "retries": 1, "stall_after_s": 10},
			{"name": "works", "count": 2, "accelerators": 4}],
		"events": [{"at_s": 140, "do": "hang", "group": "hangs"}]}`)
	openbug.Expect(t, "ballast hides a small job's hang", missed, "the attempt outlasts three times its span: %t", missed)
}
