package sim

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/record"
	"splay/internal/power/ramp"
)

// outlooksAt runs a scenario, and returns the leader's outlook at each of some seconds.
func outlooksAt(t *testing.T, scenario string, seconds ...int) (map[time.Duration]ramp.Outlook, *record.Run) {
	t.Helper()
	w, outlooks := watch(t, "%s", scenario), map[time.Duration]ramp.Outlook{}
	for _, second := range seconds {
		at := time.Duration(second) * time.Second
		w.RunUntil(at)
		outlooks[at] = w.site().Outlook
	}
	return outlooks, finish(t, w.World)
}

// near reports whether an estimate is within a part of the truth.
func near(estimate, truth, part float64) bool {
	return estimate > (1-part)*truth && estimate < (1+part)*truth
}

func TestTheOutlookOfADrainIsWithinAFifth(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		left    string
		seconds int
		first   int
	}{
		"no job is left": {"", 320, 100},
		// It takes over a minute of readings to tell that these jobs do not swing faintly.
		"steady jobs are left": {`{"name": "left", "count": 2, "accelerators": 2, "exchange_w": 2000},`, 600, 170},
		"two jobs are left":    {`{"name": "left", "count": 2, "accelerators": 4},`, 1300, 100},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outlooks, run := outlooksAt(t, emptiedSite(c.seconds, c.left, ""), c.first, 200)
			for at, outlook := range outlooks {
				var joules float64
				end := at
				for ; end < run.Scenario.Duration() && burntAt(run, end) > 500; end += record.Interval {
					joules += burntAt(run, end) * record.Interval.Seconds()
				}
				t.Logf("at %v: %v and %.0f kJ, estimated as %v and %.0f kJ", at, end-at, joules/1000, outlook.Drain.Round(time.Second), outlook.DrainJoules/1000)
				if !near(outlook.Drain.Seconds(), (end-at).Seconds(), 0.2) || !near(outlook.DrainJoules, joules, 0.2) || outlook.Fill > 0 {
					t.Errorf("at %v the outlook is %+v", at, outlook)
				}
			}
		})
	}
}

func TestTheOutlookOfAFillIsWithinAHalf(t *testing.T) {
	t.Parallel()
	for exchange, seconds := range map[int]int{500: 420, 1200: 820, 1400: 1250} {
		t.Run(fmt.Sprint(exchange), func(t *testing.T) {
			t.Parallel()
			outlooks, run := outlooksAt(t, fmt.Sprintf(`{"duration_s": %d, "site": {"cap_w": 180000, "nodes": 12, "accelerators_per_node": 8, "feeders": 2},
				"jobs": [{"name": "a", "count": 200, "accelerators": 1, "exchange_w": %d, "submit_s": 5}]}`, seconds, exchange), 100, 180)
			var full float64
			last := run.Power[len(run.Power)-300:]
			for _, row := range last {
				full += row.DrawW / float64(len(last))
			}
			for at, outlook := range outlooks {
				end := at
				for run.Power[end/record.Interval].DrawW < full {
					end += record.Interval
				}
				t.Logf("at %v: %v, estimated as %v", at, end-at, outlook.Fill.Round(time.Second))
				if !near(outlook.Fill.Seconds(), (end-at).Seconds(), 0.5) || outlook.Drain > 0 || end > run.Scenario.Duration()-time.Minute {
					t.Errorf("at %v the outlook is %+v", at, outlook)
				}
			}
		})
	}
}

func TestAFullSiteWithAQueueHasNoOutlook(t *testing.T) {
	t.Parallel()
	for _, capW := range []int{120_000, 192_000} {
		outlooks, _ := outlooksAt(t, fmt.Sprintf(`{"duration_s": 100, "site": {"cap_w": %d, "nodes": 12, "accelerators_per_node": 8, "feeders": 2},
			"jobs": [{"name": "a", "count": 44, "accelerators": 2}, {"name": "waits", "count": 9, "accelerators": 32, "submit_s": 5}]}`, capW), 50, 60, 70, 80, 90)
		for at, outlook := range outlooks {
			if outlook != (ramp.Outlook{}) {
				t.Errorf("under %d W, the outlook at %v is %+v", capW, at, outlook)
			}
		}
	}
}

func TestTheSuggestedBudgetEndsADrainWithNoStep(t *testing.T) {
	t.Parallel()
	for _, left := range []string{"", `{"name": "left", "count": 2, "accelerators": 1},`} {
		w := watch(t, "%s", emptiedSite(350, left, ""))
		w.RunUntil(110 * time.Second)
		budget := w.site().Outlook.Suggested
		w.Propose(state.Command{SetSwing: &state.SetSwing{Budget: &budget}}, func(state.Result) {})
		run := finish(t, w.World)
		for from := 110 * time.Second; from < 290*time.Second; from += time.Second {
			if swing := site.Watts(run.Swing(from, from+time.Minute)); swing > budget {
				t.Fatalf("the draw swung by %v from %v, under a budget of %v", swing, from, budget)
			}
		}
		if burnt := burntAt(run, 349*time.Second); burnt > 0 {
			t.Errorf("%.0f W still burn under a budget of %v", burnt, budget)
		}
	}
}
