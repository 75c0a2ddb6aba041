package sim

import (
	"fmt"
	"testing"

	"splay/internal/cluster/state"
)

// keepsItsBudget runs a scenario in which no promise may break.
func keepsItsBudget(t *testing.T, scenario string) {
	t.Helper()
	t.Parallel()
	got := judged(t, "%s", scenario)
	if !got.Held() || got.WindowsJudged == 0 {
		t.Error(got.Promises)
	}
}

const outlastsItsQueue = `{"duration_s": 280, "settle_s": 70,
	"site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8},
	"jobs": [{"name": "last", "count": 1, "accelerators": 1, "exchange_w": 1400}, {"name": "sweep", "count": 47, "accelerators": 2, "work_s": [40, 60]},
		{"name": "large", "count": 1, "accelerators": 96, "submit_s": 10}, {"name": "next", "count": 45, "accelerators": 2, "submit_s": 11}],
	"events": [{"at_s": 78, "do": "cancel", "group": "next"}, {"at_s": 78, "do": "cancel", "group": "large"}]}`

func TestBallastThatOutlastsItsQueueGoesOutWithinTheSwing(t *testing.T) {
	keepsItsBudget(t, outlastsItsQueue)
}

const feederEmpties = `{"seed": 11, "duration_s": 140, "settle_s": 70,
	"site": {"cap_w": 198000, "nodes": 12, "accelerators_per_node": 8, "feeders": 2},
	"jobs": [{"name": "sweep", "count": 23, "accelerators": 4, "period_s": 3, "duty": 0.85, "work_s": [45, 60]},
		{"name": "a", "count": 1, "accelerators": 2, "period_s": 3, "duty": 0.7, "exchange_w": 1200},
		{"name": "waits", "count": 1, "accelerators": 96, "submit_s": 5}]}`

func TestBallastOfAFeederThatEmptiedComesDownByTheBudget(t *testing.T) {
	keepsItsBudget(t, feederEmpties)
}

func TestACutThatBallastFitsUnderKeepsTheSwing(t *testing.T) {
	keepsItsBudget(t, `{"seed": 92, "duration_s": 130, "settle_s": 45,
		"site": {"cap_w": 158400, "nodes": 12, "accelerators_per_node": 8, "feeders": 2},
		"jobs": [{"name": "sweep", "count": 44, "accelerators": 2, "period_s": 3, "duty": 0.7, "work_s": [45, 60]},
			{"name": "a", "count": 4, "accelerators": 2, "period_s": 3, "duty": 0.7}, {"name": "waits", "count": 1, "accelerators": 96, "submit_s": 5}],
		"events": [{"at_s": 64, "do": "set_cap", "cap_w": 108000}]}`)
}

// twoLargeEnds is a site on which two jobs end that each draw more than the operator's budget.
func twoLargeEnds(seed int) string {
	return fmt.Sprintf(`{"seed": %d, "duration_s": 110, "settle_s": 45,
		"site": {"cap_w": 130000, "nodes": 8, "accelerators_per_node": 8, "swing_w": 20000, "swing_seal": "off"},
		"jobs": [{"name": "big", "count": 2, "accelerators": 16, "period_s": 3, "duty": 0.6, "exchange_w": 1300, "start": "locked", "work_s": [65, 71]}]}`, seed)
}

func TestLargeJobsThatEndKeepAnOperatorsBudget(t *testing.T) {
	keepsItsBudget(t, twoLargeEnds(43))
}

func TestTheDipOfAnEndKeepsAnOperatorsBudget(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 8; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			keepsItsBudget(t, twoLargeEnds(seed))
		})
	}
}

func TestACutUnderTheDrawTakesOnlyTheBallastThatIsOverIt(t *testing.T) {
	t.Parallel()
	run, err := Run(t.Context(), parse(t, `{"duration_s": 100, "settle_s": 45,
		"site": {"cap_w": 160000, "nodes": 12, "accelerators_per_node": 8, "feeders": 2, "swing_w": 30000, "swing_seal": "off"},
		"jobs": [{"name": "sweep", "count": 44, "accelerators": 2, "work_s": [45, 60]}, {"name": "a", "count": 4, "accelerators": 2}],
		"events": [{"at_s": 80, "do": "set_cap", "cap_w": 90000}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	if got, before, after := run.Judge(), run.Power[790].DrawW, run.Power[900].DrawW; !got.Held() || before < 100_000 || after < 70_000 {
		t.Errorf("the draw went from %.0f to %.0f W: %v", before, after, got.Promises)
	}
}

// This leaves out the first two seconds of the stall, in which no ballast could have acted.
func TestBallastFillsAllOfAStallOfVeryQuickJobs(t *testing.T) {
	t.Parallel()
	run, err := Run(t.Context(), parse(t, `{"seed": 10, "duration_s": 105, "settle_s": 42, %s, "accelerator": {"actuation_ms": 150, "sensor_lag_ms": 100},
		"jobs": [{"name": "a", "count": 160, "accelerators": 1, "period_s": 0.62, "duty": 0.81, "jitter": 0.01, "compute_w": 1500, "exchange_w": 420}],
		"events": [{"at_s": 90, "do": "stall", "for_s": 10}]}`, twentyNodes), Options{})
	if err != nil {
		t.Fatal(err)
	}
	var before, during float64
	for _, row := range run.Power[420:900] {
		before = max(before, row.DrawW)
	}
	for _, row := range run.Power[920:950] {
		during = max(during, row.DrawW)
	}
	units := (before - during) / run.Judge().UnitW
	if units >= 3 {
		t.Errorf("the draw stayed %.2f U under its highest", units)
	}
}

func TestTheDipOfTheLastLargeJobsEndKeepsTheSwing(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]string{
		"it is computing": endingApart(6, ""),
		"the leader dies": endingApart(2, `{"at_s": 76, "do": "kill", "target": "leader", "for_s": 20}`),
	} {
		t.Run(name, func(t *testing.T) {
			keepsItsBudget(t, scenario)
		})
	}
}

func TestTheHandOverFromALoneLargeJobKeepsTheSwing(t *testing.T) {
	keepsItsBudget(t, endingAlone(16))
}

// These gentle jobs all end within half a second, while as many wait.
func TestJobsThatEndInOneInstantKeepTheSwing(t *testing.T) {
	holdsOnSeeds(t, `{"duration_s": 105, "settle_s": 42, `+twentyNodes+`,
		"jobs": [{"name": "first", "count": 80, "accelerators": 2, "period_s": 3, "duty": 0.7, "jitter": 0.002, "exchange_w": 1400, "work_s": 57},
			{"name": "second", "count": 80, "accelerators": 2, "exchange_w": 1400, "submit_s": 25}]}`, 1)
}

const noneQueued = `{"duration_s": 400, "settle_s": 42, ` + twentyNodes + `,
		"jobs": [{"name": "stay", "count": 20, "accelerators": 2}, {"name": "go", "count": 60, "accelerators": 2}],
		"events": [{"at_s": 50, "do": "cancel", "group": "go"}]}`

func TestJobsThatEndWithNoneQueuedKeepTheSwing(t *testing.T) {
	holdsOnSeeds(t, noneQueued, 1, 2)
}

func TestTheVerdictExcusesNoFallThatPassesTheThreeUThatIsLeft(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]string{
		"ballast holds the fall": outlastsItsQueue,
		"there is no ballast":    `{"accelerator": {"ballast": false}, ` + noneQueued[1:],
	} {
		t.Run(name, func(t *testing.T) {
			if got := keepsAllButTheSwing(t, scenario); got.Held() != (got.RawSwingUnits < 3) {
				t.Errorf("the draw swung by %.2f U, and the verdict is that it broke %v", got.RawSwingUnits, got.Broken())
			}
		})
	}
}

// forbidBallast lets the whole fall from ended jobs through.
func (w watched) forbidBallast() {
	w.Propose(state.Command{SetSwing: &state.SetSwing{Ballast: new(false)}}, func(state.Result) {})
}

// If each of these jobs may fall by most of the budget, two runs in five pass it.
func TestLargeJobsThatEndTogetherSeldomPassAnOperatorsBudget(t *testing.T) {
	t.Parallel()
	broken := 0
	for seed := 1; seed <= 16; seed++ {
		if !judgedButForTheSwing(t, largeEndsOnSlowCards(seed)).Held() {
			broken++
		}
	}
	if broken > 2 {
		t.Errorf("%d runs of 16 passed the budget", broken)
	}
}

// Each of the three largest jobs swings by nearly the whole budget. A least draw that
// their feeders do not expect burns whenever one rests early, and takes the mean swing to 0.83 budgets.
func TestAFewGiantJobsKeepAnOperatorsBudgetWithRoomToSpare(t *testing.T) {
	t.Parallel()
	const seeds, budget = 4, 52_600
	mean := 0.0
	for seed := 1; seed <= seeds; seed++ {
		got := judged(t, `{"seed": %d, "duration_s": 150, "settle_s": 60,
			"site": {"cap_w": 960000, "nodes": 80, "accelerators_per_node": 8, "feeders": 2, "feeder_cap_w": 576000, "swing_w": %d},
			"jobs": [{"name": "s2", "count": 138, "accelerators": 2}, {"name": "s4", "count": 47, "accelerators": 4}, {"name": "s8", "count": 8, "accelerators": 8},
				{"name": "s16", "count": 1, "accelerators": 16}, {"name": "s32", "count": 3, "accelerators": 32}]}`, seed, budget)
		if !got.Held() {
			t.Errorf("seed %d: %v", seed, got.Promises)
		}
		mean += got.SwingW / budget / seeds
	}
	if mean > 0.79 {
		t.Errorf("the mean swing is %.2f budgets", mean)
	}
}

func TestTheVerdictExcusesTheFallOfASiteThatEmpties(t *testing.T) {
	got := keepsAllButTheSwing(t, `{"duration_s": 105, "settle_s": 42, `+twentyNodes+`, "accelerator": {"ballast": false},
		"jobs": [{"name": "go", "count": 80, "accelerators": 2}], "events": [{"at_s": 50, "do": "cancel", "group": "go"}]}`)
	if !got.Held() || got.RawSwingUnits < 3 {
		t.Errorf("the draw swung by %.2f U, and broke %v", got.RawSwingUnits, got.Broken())
	}
}
