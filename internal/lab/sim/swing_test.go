package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"splay/internal/lab/record"
)

// keepsSwing runs scenarios on a site of 20 nodes. Each gives the rest of its site, and then its other fields.
func keepsSwing(t *testing.T, scenarios map[string][2]string) {
	t.Helper()
	t.Parallel()
	for name, parts := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got := judged(t, `{"site": {"nodes": 20, "accelerators_per_node": 8, %s}, %s}`, parts[0], parts[1])
			if !got.Held() || got.WindowsJudged == 0 || got.SwingUnits >= 3 && !strings.Contains(parts[0], "swing_w") {
				t.Error(got.Promises)
			}
		})
	}
}

func TestANewAllocatorHoldsTheSameBand(t *testing.T) {
	keepsSwing(t, map[string][2]string{
		"after jobs have ended": {`"cap_w": 320000`, `"duration_s": 120, "settle_s": 58,
			"jobs": [{"name": "stay", "count": 25, "accelerators": 2}, {"name": "go", "count": 55, "accelerators": 2}],
			"events": [{"at_s": 44, "do": "cancel", "group": "go"}, {"at_s": 68, "do": "kill", "target": "leader", "for_s": 6}]`},
		"after a ramp": {`"cap_w": 320000`, `"duration_s": 150, "settle_s": 88,
			"jobs": [{"name": "old", "count": 60, "accelerators": 2, "exchange_w": 1450},
				{"name": "new", "count": 20, "accelerators": 2, "exchange_w": 1450, "submit_s": 42}],
			"events": [{"at_s": 91, "do": "kill", "target": "leader", "for_s": 6}]`},
		"while idle cards burn": {`"cap_w": 320000, "swing_w": 75000`, `"duration_s": 110, "settle_s": 45,
			"jobs": [{"name": "go", "count": 80, "accelerators": 2}],
			"events": [{"at_s": 48, "do": "cancel", "group": "go"}, {"at_s": 70, "do": "kill", "target": "leader", "for_s": 6}]`},
		"in a stall, when it has only just started": {`"cap_w": 320000, "feeders": 3`, `"duration_s": 110, "settle_s": 45,
			"jobs": [{"name": "all", "count": 80, "accelerators": 2}],
			"events": [{"at_s": 60, "do": "stall", "for_s": 22}, {"at_s": 63, "do": "kill", "target": "leader", "for_s": 3},
				{"at_s": 73, "do": "kill", "target": "leader", "for_s": 3}]`},
	})
}

func TestAnOperatorsBudgetHoldsAsOneSweepFollowsAnother(t *testing.T) {
	const tight = `"cap_w": 320000, "swing_w": 80000`
	keepsSwing(t, map[string][2]string{
		"the first is cancelled": {tight, `"duration_s": 110, "settle_s": 45,
			"jobs": [{"name": "first", "count": 80, "accelerators": 2, "period_s": 3},
				{"name": "second", "count": 80, "accelerators": 2, "period_s": 3, "submit_s": 78}],
			"events": [{"at_s": 50, "do": "cancel", "group": "first"}]`},
		"the first ends within a second": {tight, `"duration_s": 100, "settle_s": 35,
			"jobs": [{"name": "first", "count": 40, "accelerators": 4, "period_s": 2, "duty": 0.8, "jitter": 0.002, "work_s": 38},
				{"name": "second", "count": 80, "accelerators": 2, "period_s": 3, "submit_s": 15}]`},
	})
}

func TestJobsThatComeAndGoKeepThreeUWithNoAllowance(t *testing.T) {
	t.Parallel()
	const sweep = `{"name": "new", "count": 40, "accelerators": 2, "period_s": 3, "exchange_w": %[2]d, "submit_s": 52}`
	for name, c := range map[string]struct {
		old, sweep, running int
		events              string
	}{
		"a gentle sweep beside gentle jobs": {old: 1400, sweep: 1400, running: 65},
		"a gentle sweep beside wide ones":   {old: 500, sweep: 1400, running: 80},
		"a slack cap is raised":             {old: 500, sweep: 500, running: 80, events: `{"at_s": 55, "do": "set_cap", "cap_w": 800000}`},
		"a slack cap is cut":                {old: 500, sweep: 500, running: 80, events: `{"at_s": 55, "do": "set_cap", "cap_w": 400000}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got := judged(t, `{"duration_s": 180, "settle_s": 45, "site": {"cap_w": 640000, "nodes": 20, "accelerators_per_node": 8},
				"jobs": [{"name": "old", "count": 40, "accelerators": 2, "exchange_w": %[1]d}, `+sweep+`], "events": [%[3]s]}`, c.old, c.sweep, c.events)
			if !got.Held() || got.RawSwingUnits >= 3 || got.Jobs["running"] < c.running {
				t.Errorf("swung by %.2f U; jobs %v", got.RawSwingUnits, got.Jobs)
			}
		})
	}
}

func TestBallastHoldsThePlaceOfQueuedJobs(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"duration_s": 130, "settle_s": 45, "site": {"cap_w": 320000, "nodes": 20, "accelerators_per_node": 8},
		"jobs": [{"name": "first", "count": 80, "accelerators": 2, "period_s": 3, "work_s": 58},
			{"name": "second", "count": 80, "accelerators": 2, "period_s": 3, "submit_s": 25}]}`)
	if !got.Held() || got.RawSwingUnits >= 3 || got.Jobs["running"] != 80 {
		t.Errorf("swung by %.2f U; jobs %v", got.RawSwingUnits, got.Jobs)
	}
}

// Gentle jobs leave the draw little room to rise. Their swings are known once the first have run.
func TestGentleJobsGoOnFillingAnEmptySiteWithinThePromise(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"duration_s": 1500, "settle_s": 120, "site": {"cap_w": 160000, "nodes": 10, "accelerators_per_node": 8},
		"jobs": [{"name": "a", "count": 30, "accelerators": 2, "exchange_w": 1400, "submit_s": [0, 1]}]}`)
	if !got.Held() || got.Jobs["running"] != 30 || got.SlowestJob < 0.8 {
		t.Errorf("swung by %.2f U; jobs %v, of which the slowest ran at %.2f", got.RawSwingUnits, got.Jobs, got.SlowestJob)
	}
}

// steadySite returns a site of 40 jobs that has run for 100 s.
func steadySite(t *testing.T, capW int, events string) watched {
	t.Helper()
	w, err := New(parse(t, `{"duration_s": 200, "site": {"cap_w": %d, "nodes": 10, "accelerators_per_node": 8},
		"jobs": [{"name": "stay", "count": 10, "accelerators": 2}, {"name": "go", "count": 30, "accelerators": 2}], "events": [%s]}`, capW, events), Options{})
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(100 * time.Second)
	return watched{w}
}

func TestANewLeaderGivesTheSwingOfTheWholeMinute(t *testing.T) {
	t.Parallel()
	w := steadySite(t, 160_000, `{"at_s": 100, "do": "cancel", "group": "go"}, {"at_s": 100, "do": "cancel", "group": "stay"},
		{"at_s": 120, "do": "kill", "target": "leader"}`)
	w.forbidBallast()
	w.RunUntil(119 * time.Second)
	before := w.site()
	w.RunUntil(126 * time.Second)
	if after := w.site(); after.Swing < before.Swing*9/10 || after.Allowed.Ended != before.Allowed.Ended || before.Allowed.Ended == 0 || before.Swing < before.SwingBudget {
		t.Errorf("the swing was %v with %+v allowed, and after the election is %v with %+v", before.Swing, before.Allowed, after.Swing, after.Allowed)
	}
	if w.RunUntil(180 * time.Second); w.site().Swing > w.site().SwingBudget {
		t.Errorf("over a minute after the fall the swing is still %v", w.site().Swing)
	}
}

func TestOnlyACapThatBindsWidensTheReportedBound(t *testing.T) {
	t.Parallel()
	for capW, binds := range map[int]bool{300_000: false, 100_000: true} {
		w := steadySite(t, 400_000, fmt.Sprintf(`{"at_s": 101, "do": "set_cap", "cap_w": %d}`, capW))
		w.RunUntil(110 * time.Second)
		if news := w.site(); news.Allowed.Cap > 0 != binds || news.Allowed.Cap > 100_000 || news.Swing > news.SwingBound {
			t.Errorf("after a cut to %d W the swing is %v, and its bound %v with %+v allowed", capW, news.Swing, news.SwingBound, news.Allowed)
		}
	}
}

// slowLock has no ballast, and jobs that all rest from the 17th second of every 24 until they are scattered.
const slowLock = `{"duration_s": 190, "settle_s": %d, "site": {"cap_w": 320000, "nodes": 20, "accelerators_per_node": 8}, "accelerator": {"ballast": false},
	"jobs": [{"name": "a", "count": 80, "accelerators": 2, "period_s": 24, "duty": 0.7, "start": "locked"}]}`

func TestLimitsAloneKeepTheSwingOnceDipsRecur(t *testing.T) {
	t.Parallel()
	if got := judged(t, slowLock, 60); !got.Held() || got.Goodput < 0.6 {
		t.Error(got.Promises)
	}
}

// The jobs want about three budgets more than the first cap.
func TestARaisedCapThatHeldJobsDownIsUsedInTheEnd(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"duration_s": 370, "settle_s": 45, "site": {"cap_w": 330000, "nodes": 40, "accelerators_per_node": 8},
		"jobs": [{"name": "a", "count": 320, "accelerators": 1}], "events": [{"at_s": 70.1, "do": "set_cap", "cap_w": 900000}]}`)
	if got.LateGoodput < 0.97 || got.RawSwingUnits >= 3 {
		t.Errorf("swung by %.2f U, and the goodput came to %.3f", got.RawSwingUnits, got.LateGoodput)
	}
}

func TestARaisedCapIsUsedWithinTheSwing(t *testing.T) {
	with := func(capW int, event string) string {
		return fmt.Sprintf(`{"duration_s": 150, "settle_s": 55, "site": {"cap_w": %d, "nodes": 20, "accelerators_per_node": 8},
			"jobs": [{"name": "a", "count": 80, "accelerators": 2}], "events": [%s]}`, capW, event)
	}
	keepsThreeU(t, map[string]string{
		"it is raised":       with(130_000, `{"at_s": 60, "do": "set_cap", "cap_w": 320000}`),
		"a curtailment ends": with(320_000, `{"at_s": 50, "do": "curtail", "cap_w": 130000, "notice_s": 10, "ramp_s": 5, "for_s": 20}`),
	})
}

func TestAnOperatorsBudgetHoldsAsFeedersEmptyInTurn(t *testing.T) {
	const sweep = `"duration_s": 110, "settle_s": 45, "jobs": [{"name": "sweep", "count": 80, "accelerators": 2, "work_s": [50, 80]}]`
	keepsSwing(t, map[string][2]string{
		"two":  {`"cap_w": 320000, "swing_w": 75000, "feeders": 2`, sweep},
		"four": {`"cap_w": 320000, "swing_w": 75000, "feeders": 4`, sweep},
	})
}

func TestBallastComesDownByTheBudgetOnceTheQueueIsCancelled(t *testing.T) {
	keepsSwing(t, map[string][2]string{
		"few jobs are left": {`"cap_w": 320000`, `"duration_s": 120, "settle_s": 42,
			"jobs": [{"name": "long", "count": 4, "accelerators": 2}, {"name": "sweep", "count": 76, "accelerators": 2, "work_s": [50, 50.5]},
				{"name": "next", "count": 76, "accelerators": 2, "submit_s": 30}],
			"events": [{"at_s": 56, "do": "cancel", "group": "next"}]`},
	})
}

func TestBallastKeepsTheSwingWhileAJobWaitsForTheWholeSite(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"duration_s": 130, "settle_s": 42, `+twentyNodes+`,
		"jobs": [{"name": "long", "count": 4, "accelerators": 2}, {"name": "sweep", "count": 76, "accelerators": 2, "work_s": [45, 65]},
			{"name": "large", "count": 1, "accelerators": 160, "submit_s": 30}],
		"events": [{"at_s": 120, "do": "cancel", "group": "large"}]}`)
	if !got.Held() {
		t.Fatal(got.Promises)
	}
	if got.RawSwingUnits >= 3 || got.BallastShare <= 0.01 {
		t.Errorf("swung by %.2f U, and burnt %.1f%%", got.RawSwingUnits, 100*got.BallastShare)
	}
}

func TestTheSwingHoldsThroughLongAndTroubledStalls(t *testing.T) {
	const jobs = `"settle_s": 42, "jobs": [{"name": "all", "count": 80, "accelerators": 2}]`
	keepsSwing(t, map[string][2]string{
		"of three minutes": {`"cap_w": 320000`, `"duration_s": 260, ` + jobs + `, "events": [{"at_s": 45, "do": "stall", "for_s": 200}]`},
		"of half the jobs for five minutes": {`"cap_w": 320000`, `"duration_s": 370, "settle_s": 42,
			"jobs": [{"name": "stuck", "count": 40, "accelerators": 2}, {"name": "free", "count": 40, "accelerators": 2}],
			"events": [{"at_s": 45, "do": "stall", "group": "stuck", "for_s": 310}]`},
		"in which agents restart": {`"cap_w": 320000`, `"duration_s": 110, ` + jobs + `,
			"events": [{"at_s": 60, "do": "stall", "for_s": 30}, {"at_s": 70, "do": "kill", "target": "nodes:4", "for_s": 1}]`},
	})
}

func TestALockWhosePausesOutlastTheCreditIsBroken(t *testing.T) {
	keepsSwing(t, map[string][2]string{
		"on every fourth cycle": {`"cap_w": 320000`, `"duration_s": 240, "settle_s": 170, "accelerator": {"ballast": false},
			"jobs": [{"name": "sweep", "count": 80, "accelerators": 2, "period_s": 2, "duty": 0.7, "jitter": 0.005, "start": "locked",
				"long_pause": {"every": 4, "seconds": 8}}]`},
	})
}

func TestACapAboveTheFeedersCapsMovesNoBand(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"duration_s": 110, "settle_s": 45,
		"site": {"cap_w": 640000, "nodes": 20, "accelerators_per_node": 8, "feeders": 4, "feeder_cap_w": 62500},
		"jobs": [{"name": "all", "count": 80, "accelerators": 2}],
		"events": [{"at_s": 60, "do": "stall", "for_s": 20}, {"at_s": 70, "do": "set_cap", "cap_w": 330000}]}`)
	if got.RawSwingUnits >= 3 {
		t.Errorf("swung by %.2f U", got.RawSwingUnits)
	}
}

func TestBriefLapsesOfAFewNodesExcuseNoStall(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"duration_s": 130, "settle_s": 45, `+twentyNodes+`, "accelerator": {"ballast": false}, "network": {"loss": 0.5},
		"jobs": [{"name": "all", "count": 80, "accelerators": 2}], "events": [{"at_s": 80, "do": "stall", "for_s": 10}]}`)
	if got.RawSwingUnits < 6 || got.SwingUnits < 3 {
		t.Errorf("a swing of %.2f U is %.2f U after allowances", got.RawSwingUnits, got.SwingUnits)
	}
}

const slowRoughCards = `"accelerator": {"actuation_ms": 250, "sensor_lag_ms": 100},
		"actual": {"sensor_lag_ms": 140, "sensor_hold_ms": 100, "flag_missed": 0.35, "flag_false": 0.05,
			"write_ms": [4, 15], "actuation_ms": [25, 100], "raise_extra_ms": 150}`

var quickLockOnRoughCards = seeded(`{"duration_s": 125, "settle_s": 60,
		"site": {"cap_w": 520000, "nodes": 40, "accelerators_per_node": 8}, ` + slowRoughCards + `,
		"jobs": [{"name": "a", "count": 160, "accelerators": 2, "period_s": 0.5, "jitter": 0.03, "start": "locked"}]}`)

func TestDelaysOfVeryQuickJobsKeepTheSwing(t *testing.T) {
	keepsThreeU(t, map[string]string{"on rough accelerators": quickLockOnRoughCards(3)})
}

// A level that chases these jobs' peaks swings by 3.09 U on two of the seeds, and has a mean goodput of 0.932.
func TestTheLevelOfVeryQuickJobsDoesNotCollapse(t *testing.T) {
	t.Parallel()
	seeds, goodput := []int{4, 15, 18}, 0.0
	for _, seed := range seeds {
		got := judged(t, "%s", quickLockOnRoughCards(seed))
		if !got.Held() {
			t.Errorf("seed %d broke %v", seed, got.Broken())
		}
		goodput += got.Goodput / float64(len(seeds))
	}
	if goodput < 0.945 {
		t.Errorf("the mean goodput is %.3f", goodput)
	}
}

func TestAnUrgentSweepPreemptsWithinTheSwing(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"duration_s": 110, "settle_s": 42, `+twentyNodes+`,
		"jobs": [{"name": "low", "count": 80, "accelerators": 2, "preemptible": true},
			{"name": "urgent", "count": 32, "accelerators": 4, "priority": 5, "submit_s": 70}]}`)
	if !got.Held() || got.RawSwingUnits >= 3 || got.Jobs["running"] != 48 {
		t.Errorf("swung by %.2f U; jobs %v", got.RawSwingUnits, got.Jobs)
	}
}

func TestUrgentJobsOfANodeEachStartAtThePaceOfStops(t *testing.T) {
	t.Parallel()
	run, err := Run(t.Context(), parse(t, `{"duration_s": 65, "settle_s": 30, "site": {"cap_w": 384000, "nodes": 24, "accelerators_per_node": 8},
		"jobs": [{"name": "low", "count": 24, "accelerators": 8, "preemptible": true},
			{"name": "urgent", "count": 24, "accelerators": 8, "priority": 5, "submit_s": 45}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	for _, job := range run.Jobs {
		if job.Group.Name == "urgent" && job.Started == record.Never {
			t.Fatal("an urgent job had not started after 20 s")
		}
	}
}

func TestTheSwingHoldsWhileALargeJobCollectsRoom(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"duration_s": 125, "settle_s": 42, "site": {"cap_w": 384000, "nodes": 24, "accelerators_per_node": 8},
		"jobs": [{"name": "sweep", "count": 96, "accelerators": 2, "work_s": [60, 120]}, {"name": "next", "count": 1, "accelerators": 160, "submit_s": 10}]}`)
	if !got.Held() || got.RawSwingUnits >= 3 {
		t.Errorf("swung by %.2f U: %v", got.RawSwingUnits, got.Promises)
	}
}

func TestAnOperatorsBudgetHoldsAsManySmallFeedersEmpty(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"duration_s": 130, "settle_s": 45,
		"site": {"cap_w": 384000, "nodes": 24, "accelerators_per_node": 8, "feeders": 12, "swing_w": 80000},
		"jobs": [{"name": "sweep", "count": 96, "accelerators": 2, "work_s": [50, 80]}]}`)
	if !got.Held() || got.SwingW >= 80_000 {
		t.Error(got.Promises)
	}
}

// Some leases lapse as the last of the cancelled jobs stop, and ballast is nearly all of the draw.
func TestALapseBesideTheLastJobsDoesNotPutOutAllBallast(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"seed": 1, "duration_s": 106, "settle_s": 45, "site": {"cap_w": 384000, "nodes": 24, "accelerators_per_node": 8, "swing_w": 90000},
		"jobs": [{"name": "sweep", "count": 96, "accelerators": 2, "period_s": 3, "duty": 0.7, "jitter": 0.005}],
		"events": [{"at_s": 50, "do": "cancel", "group": "sweep"}, {"at_s": 58.7, "do": "pause", "target": "controllers:3", "for_s": 0.36}]}`)
	if len(got.Broken()) > 0 || got.WindowsJudged == 0 {
		t.Error(got.Promises)
	}
}

// The agents' own allowance has run out by the time that the minute's widest budget has shrunk.
func TestBallastThatOutlastsARestartOfAgentsComesDownByTheBudget(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"seed": 4, "duration_s": 175, "settle_s": 45, "site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8},
		"jobs": [{"name": "sweep", "count": 47, "accelerators": 2, "period_s": 3, "duty": 0.7, "work_s": [45, 60]},
			{"name": "a", "count": 1, "accelerators": 2, "period_s": 3}, {"name": "waits", "count": 1, "accelerators": 96, "submit_s": 5}],
		"events": [{"at_s": 70.3, "do": "kill", "target": "nodes:10", "for_s": 2}]}`)
	if len(got.Broken()) > 0 || got.WindowsJudged == 0 {
		t.Error(got.Promises)
	}
}

func TestFeedersThatResumeInStepKeepTheSwingUnderLateTelemetry(t *testing.T) {
	late := func(seed, feeders, lagMS int) string {
		return fmt.Sprintf(`{"seed": %d, "duration_s": 110, "settle_s": 40, "site": {"cap_w": 165000, "nodes": 10, "accelerators_per_node": 8, "feeders": %d},
			"jobs": [{"name": "a", "count": 40, "accelerators": 2, "period_s": 3, "jitter": 0.005}],
			"events": [{"at_s": 45, "do": "set_telemetry_lag", "lag_ms": %d, "for_s": 60}, {"at_s": 58, "do": "stall", "for_s": 5}]}`, seed, feeders, lagMS)
	}
	keepsThreeU(t, map[string]string{"two feeders": late(21, 2, 12_000), "three": late(10, 3, 9000)})
}
