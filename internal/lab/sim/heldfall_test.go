package sim

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/record"
	"splay/internal/power/level"
)

func burntAt(run *record.Run, at time.Duration) float64 {
	return run.Power[at/record.Interval].BallastW
}

func TestBallastThatHoldsAFallKeepsTheThreeUThatIsLeft(t *testing.T) {
	keepsThreeU(t, map[string]string{
		"the queue is cancelled":            outlastsItsQueue,
		"a feeder empties":                  feederEmpties,
		"the leader dies as large jobs end": endingApart(2, `{"at_s": 76, "do": "kill", "target": "leader", "for_s": 20}`),
		"a lone large job hands over":       endingAlone(16),
	})
}

// The ballast is a hundred times the budget, and must still come down.
func TestBallastComesDownByTheBudgetOfOneSmallJob(t *testing.T) {
	t.Parallel()
	for exchange, seconds := range map[int]int{200: 400, 500: 520} {
		run := recordOf(t, begin(t, 0, `{"duration_s": %d, "settle_s": 70, "site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8},
			"jobs": [{"name": "notebook", "count": 1, "accelerators": 1, "compute_w": 500, "exchange_w": %d},
				{"name": "sweep", "count": 47, "accelerators": 2, "work_s": [40, 60]},
				{"name": "large", "count": 1, "accelerators": 96, "submit_s": 10}, {"name": "next", "count": 45, "accelerators": 2, "submit_s": 11}],
			"events": [{"at_s": 78, "do": "cancel", "group": "next"}, {"at_s": 78, "do": "cancel", "group": "large"}]}`, seconds, exchange))
		lit, soon, late := burntAt(run, 77*time.Second), burntAt(run, 90*time.Second), burntAt(run, time.Duration(seconds-5)*time.Second)
		most := 1000.0 // beside a job with no swing, it comes down by the last full budget
		if exchange < 500 {
			most = soon - 900
		}
		if got := run.Judge(); lit < 20_000 || soon < lit/2 || late > most || !got.Held() {
			t.Errorf("burnt %.0f W before the queue was cancelled, %.0f W soon after, and %.0f W at the end: %v", lit, soon, late, got.Promises)
		}
	}
}

const twoAreLeft = `{"duration_s": 220, "settle_s": 42, "site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8, "feeders": 2},
	"jobs": [{"name": "long", "count": 2, "accelerators": 1, "exchange_w": 1400}, {"name": "sweep", "count": 46, "accelerators": 2, "work_s": [45, 60]},
		{"name": "large", "count": 1, "accelerators": 96, "submit_s": 10}], "events": [%s]}`

func TestTheStatusShowsAHeldFallWithinItsBudgetAcrossAnElection(t *testing.T) {
	t.Parallel()
	w := watch(t, twoAreLeft, `{"at_s": 140, "do": "kill", "target": "leader", "for_s": 5}`)
	for at := 90 * time.Second; at <= 210*time.Second; at += 15 * time.Second {
		w.RunUntil(at)
		if news := w.site(); news.Burning() != level.ForEndedJobs || news.Swing > news.SwingBudget || at >= 135*time.Second && news.SwingBudget > 3000 {
			t.Errorf("at %v the swing is %v and the budget %v; the reason for ballast is %d", at, news.Swing, news.SwingBudget, news.Burning())
		}
	}
}

func TestAHeldFallOutlastsFaults(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{`"kill", "target": "controllers:3"`, `"isolate", "target": "nodes:3"`, `"kill", "target": "nodes:2"`} {
		run := recordOf(t, begin(t, 0, twoAreLeft, `{"at_s": 100, "for_s": 4, "do": `+fault+`}`))
		before, after := burntAt(run, 99*time.Second), burntAt(run, 215*time.Second)
		if got := run.Judge(); !got.Held() || after < 0.8*before || after > 1.1*before {
			t.Errorf("%s: the ballast went from %.0f to %.0f W: %v", fault, before, after, got.Promises)
		}
	}
}

func TestAnOperatorCanEndAHeldFall(t *testing.T) {
	t.Parallel()
	for within, order := range map[time.Duration]state.SetSwing{
		2 * time.Second:   {Ballast: new(false)},
		115 * time.Second: {Budget: new(site.Watts(100_000))},
	} {
		w := watch(t, twoAreLeft, "")
		w.RunUntil(100 * time.Second)
		w.Propose(state.Command{SetSwing: &order}, func(state.Result) {})
		if burnt := burntAt(finish(t, w.World), 100*time.Second+within); burnt > 1000 {
			t.Errorf("%.0f W still burn after %v", burnt, within)
		}
	}
}

// draining returns a site whose jobs end between 60 and 100 s, with none queued.
func draining(seed int, later string) string {
	return fmt.Sprintf(`{"seed": %d, "duration_s": 290, "settle_s": 45, %s, "jobs": [%s
		{"name": "large", "count": 6, "accelerators": 16, "work_s": [55, 80]}, {"name": "small", "count": 60, "accelerators": 1, "work_s": [55, 90]}]}`,
		seed, twentyNodes, later)
}

func TestBallastStandsForAMinuteAfterTheLastJobAndThenComesDown(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 3; seed++ {
		run := recordOf(t, begin(t, 0, "%s", draining(seed, "")))
		var last time.Duration
		for _, job := range run.Jobs {
			last = max(last, job.Ended)
		}
		held, after := burntAt(run, last+time.Minute), burntAt(run, last+130*time.Second)
		step := steepestFall(run, last)
		if got := run.Judge(); !got.Held() || held < 20_000 || after > 0 || step > held/20 {
			t.Errorf("seed %d: %.0f W burn after a minute, and %.0f W 70 s later; %.0f W went in a second: %v", seed, held, after, step, got.Promises)
		}
	}
}

func TestAJobThatComesAsBallastGoesOutKeepsTheSwing(t *testing.T) {
	t.Parallel()
	for _, at := range []int{130, 170} {
		run := recordOf(t, begin(t, 0, "%s", draining(1, fmt.Sprintf(`{"name": "late", "count": 1, "accelerators": 4, "submit_s": %d},`, at))))
		// It waits for the descent, so that little is left to burn beside it, and then for no more than a window.
		started := run.Jobs[0].Started
		if started < time.Duration(at)*time.Second {
			t.Fatalf("it came at %d s, and never started", at)
		}
		left, idled := burntAt(run, started), burntAt(run, started-70*time.Second) == burntAt(run, started-time.Second)
		if got := run.Judge(); !got.Held() || left > 10_000 || idled {
			t.Errorf("it came at %d s and started at %v, beside %.0f W: %v", at, started, left, got.Promises)
		}
	}
}

// afterASweep returns a site whose sweep ends after about 80 s, with other jobs and events.
func afterASweep(seconds, feeders int, jobs, events string) string {
	return fmt.Sprintf(`{"duration_s": %d, "settle_s": 45, "site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8, "feeders": %d},
		"jobs": [{"name": "sweep", "count": 40, "accelerators": 2, "work_s": [55, 75]}, %s], "events": [%s]}`, seconds, feeders, jobs, events)
}

func TestASteadyJobDoesNotHideASmallOnesSwing(t *testing.T) {
	const jobs = `{"name": "flat", "count": 1, "accelerators": 14, "exchange_w": 2000}, {"name": "s", "count": 1, "accelerators": 1, "exchange_w": 1200}`
	keepsThreeU(t, map[string]string{"one feeder": afterASweep(420, 1, jobs, ""), "four feeders": afterASweep(420, 4, jobs, "")})
}

func TestAJobWaitsForTheBallastsDescentWheneverThatCame(t *testing.T) {
	const next = `{"name": "next", "count": 1, "accelerators": 2, "submit_s": %d}`
	const steady = `{"name": "flat", "count": 2, "accelerators": 2, "exchange_w": 2000}, `
	const lag = `{"at_s": 50, "do": "set_telemetry_lag", "lag_ms": %d}`
	for name, scenario := range map[string]string{
		"a new leader":      afterASweep(390, 1, fmt.Sprintf(next, 160), `{"at_s": 145, "do": "kill", "target": "leader", "for_s": 5}`),
		"late telemetry":    afterASweep(390, 1, fmt.Sprintf(next, 150), fmt.Sprintf(lag, 8000)),
		"four late feeders": afterASweep(390, 4, fmt.Sprintf(next, 150), fmt.Sprintf(lag, 3000)),
		"steady jobs":       afterASweep(630, 1, steady+fmt.Sprintf(next, 410), ""),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := recordOf(t, begin(t, 0, "%s", scenario))
			if got, started := run.Judge(), run.Jobs[len(run.Jobs)-1].Started; !got.Held() || started <= 0 {
				t.Errorf("it started at %v: %v", started, got.Promises)
			}
		})
	}
}

func TestADrainOfEightFeedersKeepsTheSwing(t *testing.T) {
	drain := seeded(`{"duration_s": 150, "settle_s": 45,
		"site": {"cap_w": 1024000, "nodes": 64, "accelerators_per_node": 8, "feeders": 8},
		"jobs": [{"name": "sweep", "count": 240, "accelerators": 2, "work_s": [55, 75]}, {"name": "long", "count": 4, "accelerators": 2}]}`)
	keepsThreeU(t, map[string]string{"the first seed": drain(1), "a late dip": drain(3), "an early dip": drain(15)})
}

func TestAJobThatDrawsLittleTakesTheBallastsPlaceWithinTheSwing(t *testing.T) {
	starts := func(feeders, count, accelerators, compute, exchange int) string {
		return afterASweep(300, feeders, fmt.Sprintf(`{"name": "long", "count": 4, "accelerators": 2},
			{"name": "cool", "count": %d, "accelerators": %d, "submit_s": 160, "compute_w": %d, "exchange_w": %d}`, count, accelerators, compute, exchange), "")
	}
	keepsThreeU(t, map[string]string{
		"one job":                         starts(1, 1, 16, 500, 400),
		"on four feeders":                 starts(4, 1, 16, 500, 400),
		"it leaves no accelerator idle":   starts(1, 1, 88, 500, 400),
		"many small ones":                 starts(1, 88, 1, 500, 400),
		"it draws more and swings little": starts(1, 1, 32, 2000, 1950),
	})
}
