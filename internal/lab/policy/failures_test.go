package policy

import (
	"fmt"
	"math"
	"testing"

	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

func TestAJobStartsAgainUntilItsRetriesAreUsed(t *testing.T) {
	for _, name := range []string{"splay", "static"} {
		for retries, want := range []struct {
			state    record.State
			attempts int
		}{{record.Failed, 1}, {record.Failed, 3}, {record.Running, 4}} {
			t.Run(fmt.Sprint(name, " with ", retries), func(t *testing.T) {
				s, err := scenario.Parse(fmt.Appendf(nil, `{"duration_s": 45, "site": {"cap_w": 32000, "nodes": 4, "accelerators_per_node": 4},
					"jobs": [{"name": "giant", "count": 1, "accelerators": 12, "retries": %d, "setup_s": 2, "checkpoint_s": 100}],
					"events": [{"at_s": 5, "do": "crash", "group": "giant"}, {"at_s": 15, "do": "lose_node", "group": "giant", "for_s": 2},
						{"at_s": 30, "do": "crash", "group": "giant"}]}`, retries))
				if err != nil {
					t.Fatal(err)
				}
				run, err := Run(t.Context(), name, s, sim.Options{})
				if err != nil {
					t.Fatal(err)
				}
				job, summary := run.Jobs[0], run.Judge()
				if job.State != want.state || len(job.Attempts) != want.attempts || !summary.Held() {
					t.Fatalf("the job is %s after %+v, and the verdict is %+v", job.State, job.Attempts, summary.Promises)
				}
				// The job never reaches a checkpoint, so it keeps only what it has done since its last fault.
				most := 0.0
				if want.state == record.Running {
					most = (45 - 2 - job.Attempts[3].Running.Seconds()) * 12 / (16 * 45)
				}
				if summary.Goodput < most+0.01 || math.Abs(summary.KeptGoodput-0.75*most) > 0.25*most+1e-4 {
					t.Errorf("goodput is %v, and %v is kept, where %v could be", summary.Goodput, summary.KeptGoodput, most)
				}
			})
		}
	}
}
