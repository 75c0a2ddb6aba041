package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/record"
	"splay/test/openbug"
)

var descents = flag.Int("descent-seeds", 8, "how many random drains TestRandomDescentsKeepTheLastFullBudget runs")

// randomDescent returns a site whose jobs all end by about 90 s. Steady jobs may be left. Then come
// a fault or a cut, and more jobs, each at any moment of the ballast's descent.
func randomDescent(seed int) (scenario string, late int) {
	random := rand.New(rand.NewPCG(uint64(seed), 1))
	pick := func(choices ...int) int { return choices[random.IntN(len(choices))] }
	size := pick(1, 2, 4)
	jobs := []string{fmt.Sprintf(`{"name": "sweep", "count": %d, "accelerators": %d, "exchange_w": %d`, 88/size, size, pick(500, 500, 1200))}
	var events []string
	if random.IntN(2) == 0 {
		jobs[0] += `, "work_s": [55, 75]}`
	} else {
		jobs[0] += "}"
		events = append(events, `{"at_s": 70, "do": "cancel", "group": "sweep"}`)
	}
	stands := 85
	switch random.IntN(4) {
	case 0:
		jobs = append(jobs, `{"name": "steady", "count": 2, "accelerators": 2, "exchange_w": 2000}`)
		stands += 240
	case 1:
		jobs = append(jobs, `{"name": "last", "count": 1, "accelerators": 2, "work_s": 170}`)
		stands += 100
	}
	moment := func() int { return stands + 15 + random.IntN(170) }
	faults := []string{
		`"kill", "target": "leader", "for_s": 20`,
		`"pause", "target": "leader", "for_s": 5`,
		`"kill", "target": "follower", "for_s": 20`,
		`"kill", "target": "nodes:3", "for_s": 2`,
		`"kill", "target": "nodes:12", "for_s": 1`,
		`"isolate", "target": "nodes:2", "for_s": 10`,
		`"kill", "target": "controllers:3", "for_s": 3`,
		`"set_telemetry_lag", "lag_ms": 8000`,
		`"set_cap", "cap_w": 100000`,
	}
	if fault := random.IntN(len(faults) + 1); fault < len(faults) {
		events = append(events, fmt.Sprintf(`{"at_s": %d, "do": %s}`, moment(), faults[fault]))
	}
	late = pick(0, 1, 1, 10, 22)
	if late > 0 {
		jobs = append(jobs, fmt.Sprintf(`{"name": "late", "count": %d, "accelerators": 2, "submit_s": %d}`, late, moment()))
	}
	return fmt.Sprintf(`{"seed": %d, "duration_s": %d, "settle_s": 45,
		"site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8, "feeders": %d}, "jobs": [%s], "events": [%s]}`,
		seed, stands+720, pick(1, 2, 4), strings.Join(jobs, ", "), strings.Join(events, ", ")), late
}

// steepestFall returns the most by which the ballast fell in a second, from some time on.
func steepestFall(run *record.Run, from time.Duration) (watts float64) {
	for at := from; at+time.Second < run.Scenario.Duration(); at += record.Interval {
		watts = max(watts, burntAt(run, at)-burntAt(run, at+time.Second))
	}
	return watts
}

func TestRandomDescentsKeepTheLastFullBudget(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= *descents; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			scenario, late := randomDescent(seed)
			run := recordOf(t, begin(t, 0, "%s", scenario))
			got := run.Judge()
			left := burntAt(run, run.Scenario.Duration()-time.Second)
			// Controllers that have all restarted do not know the last full budget, and take up to a quarter of an hour.
			unfinished := got.Jobs[record.Queued] > 0 || late == 0 && left > 0
			if !got.Held() || unfinished && !strings.Contains(scenario, "controllers:3") {
				t.Errorf("%.0f W still burn: %v\n%s", left, got.Promises[2:], scenario)
			}
		})
	}
}

// emptiedSite has a last full budget of about 60 kW. Its ballast of 110 kW begins to come down at about 137 s.
func emptiedSite(seconds int, jobs, events string) string {
	return fmt.Sprintf(`{"duration_s": %d, "settle_s": 45, "site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8, "feeders": 2},
		"jobs": [%s {"name": "sweep", "count": 44, "accelerators": 2}], "events": [%s {"at_s": 70, "do": "cancel", "group": "sweep"}]}`, seconds, jobs, events)
}

func TestADescentHasNoStepWhicheverControllersFail(t *testing.T) {
	t.Parallel()
	for target, endsAt := range map[string]int{"leader": 310, "controllers:3": 1080} {
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			fault := fmt.Sprintf(`{"at_s": 160, "do": "kill", "target": %q, "for_s": 3},`, target)
			run := recordOf(t, begin(t, 0, "%s", emptiedSite(endsAt+1, "", fault)))
			step, left := steepestFall(run, 90*time.Second), burntAt(run, time.Duration(endsAt)*time.Second)
			if got := run.Judge(); !got.Held() || step > 3000 || left > 0 {
				t.Errorf("%.0f W went in a second, and %.0f W are left: %v", step, left, got.Promises)
			}
		})
	}
}

func TestALargeQueueStopsTheDescentAndTakesTheBallastsPlace(t *testing.T) {
	t.Parallel()
	run := recordOf(t, begin(t, 0, "%s", emptiedSite(330, `{"name": "next", "count": 44, "accelerators": 2, "submit_s": 160},`, "")))
	got := run.Judge()
	kept := burntAt(run, 215*time.Second) / burntAt(run, 160*time.Second)
	if !got.Held() || kept < 0.95 || run.Jobs[0].Started > 230*time.Second || got.Jobs[record.Running] != 44 {
		t.Errorf("%.2f of the ballast was kept, and the first job started at %v: %v", kept, run.Jobs[0].Started, got.Promises)
	}
}

// The jobs swing so gently that their ballast would take about an hour to come down.
func TestAJobDoesNotWaitForAVerySlowDescent(t *testing.T) {
	t.Parallel()
	run := recordOf(t, begin(t, 0, `{"duration_s": 300, "settle_s": 150, "site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8},
		"jobs": [{"name": "next", "count": 1, "accelerators": 1, "submit_s": 220},
			{"name": "sweep", "count": 88, "accelerators": 1, "exchange_w": 1750, "work_s": [60, 90]}]}`))
	descended := burntAt(run, 150*time.Second) - burntAt(run, 220*time.Second)
	if got, started := run.Judge(), run.Jobs[0].Started; !got.Held() || descended < 1000 || started <= 0 || started > 285*time.Second {
		t.Errorf("the ballast came down by %.0f W, and the job started at %v: %v", descended, started, got.Promises)
	}
}

func TestTheStatusExcusesADescentAndNoStep(t *testing.T) {
	t.Parallel()
	w := watch(t, "%s", emptiedSite(180, "", ""))
	for at := 60 * time.Second; at <= 170*time.Second; at += time.Second {
		w.RunUntil(at)
		if news := w.site(); news.Swing > news.SwingBound || at > 140*time.Second && news.SwingBound > 70_000 {
			t.Fatalf("at %v the swing is %v, and its bound %v", at, news.Swing, news.SwingBound)
		}
	}
}

// Ballast that is switched off goes out as all ballast once did, a minute after the last job.
func TestTheVerdictIsBrokenByAStepOfAnEmptiedSite(t *testing.T) {
	t.Parallel()
	w := watch(t, "%s", emptiedSite(210, "", ""))
	w.RunUntil(145 * time.Second)
	w.forbidBallast()
	if got := finish(t, w.World).Judge(); !slices.Equal(got.Broken(), []string{"swing"}) {
		t.Error(got.Promises)
	}
}

func TestAJobThatWaitsForADescentIsNotLeftWaiting(t *testing.T) {
	t.Parallel()
	got := judged(t, "%s", emptiedSite(240, `{"name": "next", "count": 1, "accelerators": 1, "submit_s": 100},`, ""))
	if !got.Held() || got.Jobs[record.Queued] != 1 {
		t.Error(got.Promises)
	}
}

func TestAJobThatWaitsForADescentSaysSoAndForHowLong(t *testing.T) {
	t.Parallel()
	w := watch(t, "%s", emptiedSite(360, `{"name": "next", "count": 1, "accelerators": 1, "submit_s": 100},`, ""))
	promised := map[time.Duration]time.Duration{}
	for _, at := range []time.Duration{105 * time.Second, 200 * time.Second, 310 * time.Second} {
		w.RunUntil(at)
		reason, minutes := w.job(0).Why, 0
		_, err := fmt.Sscanf(reason, "ramp: it has room, but waits about %d min for the ballast", &minutes)
		if err != nil || !strings.Contains(reason, "`splay swing set`") {
			t.Fatalf("at %v its reason is %q", at, reason)
		}
		promised[at] = time.Duration(minutes) * time.Minute
	}
	started := finish(t, w.World).Jobs[0].Started
	for at, wait := range promised {
		if early := at + wait - started; early < -10*time.Second || early > 70*time.Second {
			t.Errorf("at %v it was to wait %v, and it started at %v", at, wait, started)
		}
	}
}

func TestEitherWayOutEndsTheWaitForADescent(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]state.SetSwing{"a budget": {Budget: new(site.Watts(200_000))}, "no ballast": {Ballast: new(false)}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := watch(t, "%s", emptiedSite(160, `{"name": "next", "count": 1, "accelerators": 1, "submit_s": 100},`, ""))
			w.RunUntil(150 * time.Second)
			w.Propose(state.Command{SetSwing: &change}, func(state.Result) {})
			if started := finish(t, w.World).Jobs[0].Started; started < 150*time.Second || started > 155*time.Second {
				t.Errorf("the job started at %v", started)
			}
		})
	}
}

// Each of these jobs has a small budget, but together they bring the rest of the ballast down within minutes.
func TestAQueueForAPartOfTheSiteDoesNotWaitForTheDescent(t *testing.T) {
	t.Parallel()
	run := recordOf(t, begin(t, 0, "%s", emptiedSite(200, `{"name": "next", "count": 20, "accelerators": 2, "submit_s": 100},`, "")))
	if got := run.Judge(); !got.Held() || got.Jobs[record.Running] != 20 || run.Jobs[0].Started > 115*time.Second {
		t.Errorf("%d jobs run, the first since %v: %v", got.Jobs[record.Running], run.Jobs[0].Started, got.Promises)
	}
}

func TestAQueueForAPartOfTheSiteStopsTheDescent(t *testing.T) {
	t.Parallel()
	run := recordOf(t, begin(t, 0, "%s", emptiedSite(260, `{"name": "next", "count": 16, "accelerators": 2, "submit_s": 150},`, "")))
	if got := run.Judge(); !got.Held() || got.Jobs[record.Running] != 16 || run.Jobs[0].Started > 225*time.Second {
		t.Errorf("%d jobs run, the first since %v: %v", got.Jobs[record.Running], run.Jobs[0].Started, got.Promises)
	}
}

// The descent stops for the job at about 550 s, and is in some window for a minute more.
func TestAnElectionJustAfterADescentBesideSteadyJobsKeepsTheSwing(t *testing.T) {
	t.Parallel()
	const jobs = `{"name": "next", "count": 1, "accelerators": 1, "submit_s": 420}, {"name": "steady", "count": 2, "accelerators": 2, "exchange_w": 2000},`
	got := judged(t, "%s", emptiedSite(660, jobs, `{"at_s": 565, "do": "kill", "target": "leader", "for_s": 3},`))
	if !got.Held() || got.Jobs[record.Queued] > 0 {
		t.Error(got.Jobs, got.Promises)
	}
}

func TestHeldBallastKeepsTheSwingWhenAControllerComesBack(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"seed": 102, "duration_s": 210, "settle_s": 45, "site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8, "feeders": 4},
		"jobs": [{"name": "sweep", "count": 68, "accelerators": 1}, {"name": "left", "count": 10, "accelerators": 2}],
		"events": [{"at_s": 50, "do": "cancel", "group": "sweep"}, {"at_s": 120, "do": "kill", "target": "follower", "for_s": 20}]}`)
	openbug.Expect(t, "held ballast falls as a controller comes back", got.SwingUnits >= site.SwingUnits, "it swings by %.2f U", got.SwingUnits)
}
