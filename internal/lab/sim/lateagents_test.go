package sim

import (
	"fmt"
	"testing"
	"time"
)

// An agent that misses its order's expiry leaves the node to its guard, which keeps it in the corridor. If such a node
// counted from idle to peak, its feeder's ledger would be past the budget, and would start nothing for a minute.
func TestAgentsThatAreLateCostASealedSiteNeitherItsGuaranteeNorAStart(t *testing.T) {
	t.Parallel()
	const jobs = `{"name": "a", "count": 1, "accelerators": 96, "period_s": 5, "duty": 0.75}, {"name": "next", "count": 1, "accelerators": 32, "submit_s": 94}`
	for _, seconds := range []float64{0.45, 2} {
		t.Run(fmt.Sprint(seconds), func(t *testing.T) {
			t.Parallel()
			run, guaranteed := runSealed(t, `{"duration_s": 120, "settle_s": 30, "site": {%s}, "jobs": [%s],
				"events": [{"at_s": 90, "do": "pause", "target": "nodes:16", "for_s": %v}, {"at_s": 90.3, "do": "stall", "for_s": 3}]}`, giantSite, jobs, seconds)
			if got := run.Judge(); !got.Held() || got.SwingW >= 32000 {
				t.Errorf("a swing of %.0f W, and %v", got.SwingW, got.Broken())
			}
			if seconds < 1 && !guaranteed[105] { // nodes that are silent for longer may have lost their power
				t.Error("the swing is no longer guaranteed")
			}
			if next := run.Jobs[1]; next.ProgressS < 5 {
				t.Errorf("the next job started at %v, and did %.1f s of work", next.Started, next.ProgressS)
			}
		})
	}
}

// The recount that follows a silence must leave the ordinary jobs their allocations, on which the least draws rest.
func TestABriefSilenceBesideProtectedJobsLeavesASealedSiteItsAllocations(t *testing.T) {
	t.Parallel()
	const jobs = `{"name": "a", "count": 2, "accelerators": 56, "period_s": [3.7, 5], "duty": 0.75}, {"name": "p", "count": 3, "accelerators": 2, "protected": true}`
	for _, target := range []string{"nodes:16", "controllers:3"} {
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			run, _ := runSealed(t, `{"duration_s": 100, "settle_s": 30, "site": {%s}, "jobs": [%s],
				"events": [{"at_s": 90, "do": "pause", "target": %q, "for_s": 1}]}`, giantSite, jobs, target)
			if swing := run.Swing(80*time.Second, 99*time.Second); swing >= 32000 {
				t.Errorf("the draw moved by %.0f W", swing)
			}
		})
	}
}
