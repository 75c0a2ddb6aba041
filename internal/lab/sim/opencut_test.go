package sim

import (
	"testing"
	"time"

	"splay/test/openbug"
)

// For some cycles, a job that a cut has slowed seems to need more than it does. Only a cap that is short already is spared a recall for that.
func TestACutThatLeavesLittleSpareStopsNoBorrower(t *testing.T) {
	t.Parallel()
	var stoppedBy time.Duration
	for at := 50 * time.Second; at < 54*time.Second && stoppedBy == 0; at += 250 * time.Millisecond {
		w := tightSite(t, rated, resting, true)
		if !w.laterRuns(at) {
			t.Fatal("the third job waits")
		}
		w.cutUnderTheBorrower(-0.02)
		w.RunUntil(at + 10*time.Second)
		if job := leaderState(w).Job(laterJob); !w.laterRuns(w.Now()) || job.AttemptNumber > 1 {
			stoppedBy = at
		}
	}
	openbug.Expect(t, "a cut makes a lender seem to grow, which stops its borrower", stoppedBy != 0, "a cut at %v stopped it", stoppedBy)
}
