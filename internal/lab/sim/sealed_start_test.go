package sim

import (
	"testing"
	"time"

	"splay/internal/lab/record"
)

// The first jobs use up the minute's budget, as they climb. A new primary then counts that climb for a whole minute more.
func TestRunningJobsMakeRoomInTheCorridorForOneThatWaits(t *testing.T) {
	t.Parallel()
	for submitS, events := range map[int]string{20: "", 35: `{"at_s": 20, "do": "kill", "target": "controllers:3", "for_s": 3}`} {
		run, _ := runSealed(t, `{"duration_s": 130, "site": {%s}, "jobs": [{"name": "a", "count": 4, "accelerators": 12, "submit_s": 3},
			{"name": "b", "count": 1, "accelerators": 32, "submit_s": %d}], "events": [%s]}`, giantSite, submitS, events)
		got, last := run.Judge(), run.Jobs[len(run.Jobs)-1]
		if !got.Held() || last.State != record.Running || last.Started-last.Submitted > 5*time.Second {
			t.Errorf("the job of %d s is %s, having started at %v, and %v", submitS, last.State, last.Started, got.Promises)
		}
	}
}
