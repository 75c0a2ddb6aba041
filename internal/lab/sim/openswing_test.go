package sim

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/lab/record"
	"splay/test/openbug"
)

// keepsAllButTheSwing runs a scenario in which no other promise may break.
func keepsAllButTheSwing(t *testing.T, scenario string) *record.Summary {
	t.Helper()
	t.Parallel()
	return judgedButForTheSwing(t, scenario)
}

func judgedButForTheSwing(t *testing.T, scenario string) *record.Summary {
	t.Helper()
	got := judged(t, "%s", scenario)
	if slices.ContainsFunc(got.Broken(), func(promise string) bool { return promise != "swing" }) {
		t.Fatal(got.Promises)
	}
	return got
}

// stillSwings runs a scenario in which the swing is known to pass 3 U.
func stillSwings(t *testing.T, bug, scenario string) {
	t.Helper()
	got := keepsAllButTheSwing(t, scenario)
	openbug.Expect(t, bug, got.RawSwingUnits >= 3, "the draw swung by %.2f U", got.RawSwingUnits)
}

// stillBreaksOnSomeSeed runs a scenario that is known to pass its budget on some seeds, until one does.
func stillBreaksOnSomeSeed(t *testing.T, bug string, scenario func(seed int) string) {
	t.Helper()
	t.Parallel()
	var got *record.Summary
	for seed := 1; seed <= 200 && (got == nil || got.Held()); seed++ {
		got = judgedButForTheSwing(t, scenario(seed))
	}
	openbug.Expect(t, bug, !got.Held(), "the draw swung by %.0f W, or %.2f U", got.SwingW, got.RawSwingUnits)
}

// seeded returns a scenario that has no seed of its own as a function of one.
func seeded(scenario string) func(int) string {
	return func(seed int) string { return fmt.Sprintf(`{"seed": %d, %s`, seed, scenario[1:]) }
}

const twentyNodes = `"site": {"cap_w": 320000, "nodes": 20, "accelerators_per_node": 8}`

func TestTheFirstSharedPausesKeepTheSwingWithoutBallast(t *testing.T) {
	stillSwings(t, "a shared pause with no ballast", fmt.Sprintf(slowLock, 35))
}

func TestTheFirstGentleJobsOnAnEmptySiteKeepTheSwing(t *testing.T) {
	stillSwings(t, "the first jobs start before their swings are known", `{"duration_s": 70, `+twentyNodes+`,
		"jobs": [{"name": "a", "count": 40, "accelerators": 4, "exchange_w": 1800, "submit_s": 5}]}`)
}

// dipping returns a site whose jobs' compute phases have a shape.
func dipping(shape string) string {
	return `{"duration_s": 105, "settle_s": 42, ` + twentyNodes + `,
		"jobs": [{"name": "a", "count": 40, "accelerators": 4, "exchange_w": 1650, "shape": ` + shape + `}]}`
}

// U goes by the exchanges, although the nodes take a deeper dip within the compute phase for one.
func TestJobsThatDipWhileTheyComputeKeepTheSwing(t *testing.T) {
	keepsThreeU(t, map[string]string{
		"as they begin": dipping(`[[0.25, 0.6], [0.75, 1]]`),
		"half way":      dipping(`[[0.4, 1], [0.25, 0.6], [0.35, 1]]`),
	})
}

// These draw just what jobs would whose exchange is the dip, and is followed by a forward pass.
func TestJobsThatDipJustBeforeTheirExchangeKeepTheSwing(t *testing.T) {
	stillSwings(t, "a dip that ends the compute phase widens the band", dipping(`[[0.75, 1], [0.25, 0.6]]`))
}

func TestOneSmallJobDoesNotSlowALargeOneThatSwingsWidely(t *testing.T) {
	t.Parallel()
	goodput := func(beside string) float64 {
		return judged(t, `{"duration_s": 110, "settle_s": 50, %s, "jobs": [%s
			{"name": "big", "count": 1, "accelerators": 64, "compute_w": 2000, "exchange_w": 900, "submit_s": 45}]}`, twentyNodes, beside).Goodput
	}
	alone, beside := goodput(""), goodput(`{"name": "small", "count": 1, "accelerators": 1},`)
	if beside < 0.9*alone {
		t.Errorf("the goodput is %.2f, and %.2f with the large job alone", beside, alone)
	}
}

const largeEnds = `{"duration_s": 110, "settle_s": 45,
		"site": {"cap_w": 78000, "nodes": 6, "accelerators_per_node": 8, "swing_w": 9500, "swing_seal": "off"},
		"accelerator": {"actuation_ms": 150, "sensor_lag_ms": 100, "sensor_noise": 0.02},
		"actual": {"write_ms": [1, 4], "actuation_ms": [20, 80], "settle_ms": 30, "raise_extra_ms": 50},
		"jobs": [{"name": "big", "count": 4, "accelerators": 8, "exchange_w": 1600, "work_s": [60, 62]}, {"name": "a", "count": 8, "accelerators": 2}]}`

var largeEndsOnSlowCards = seeded(largeEnds)

func TestLargeJobsThatEndTogetherOnSlowCardsKeepAnOperatorsBudget(t *testing.T) {
	holdsOnSeeds(t, largeEnds, 16, 23, 24, 30, 34, 39, 166)
}

func TestASweepThatResumesBesideQuickJobsKeepsTheSwing(t *testing.T) {
	site, err := os.ReadFile("testdata/resuming-sweep.json")
	if err != nil {
		t.Fatal(err)
	}
	stillBreaksOnSomeSeed(t, "a sweep that resumes in step passes the band", seeded(string(site)))
}

func TestTakingTheReserveBackKeepsTheSwing(t *testing.T) {
	onSources := func(site, jobs string) string {
		return `{"duration_s": 110, "settle_s": 42,
		"site": {"cap_w": 384000, "nodes": 24, "accelerators_per_node": 8` + site + `,
			"sources": {"count": 4, "hard_w": 82000, "overload": {"ratio": 1.4, "seconds": 10}, "report_ms": 500}},
		"jobs": [{"name": "a", ` + jobs + `, "exchange_w": 1000}], "events": [{"at_s": 70, "do": "lose_source", "source": 0}]}`
	}
	const small = `"count": 192, "accelerators": 1`
	keepsThreeU(t, map[string]string{
		"a source is lost": onSources("", small),
		"on three feeders": onSources(`, "feeders": 3`, small),
	})
	t.Run("under an operator's budget", func(t *testing.T) {
		got := keepsAllButTheSwing(t, onSources(`, "swing_w": 40000, "swing_seal": "off"`, `"count": 96, "accelerators": 2`))
		if got.SwingW >= 40000 {
			t.Errorf("the draw swung by %.0f W", got.SwingW)
		}
	})
}

// The jobs resume 39 s after the agents are back, in minutes that no fault touches.
func TestRestartedAgentsFillAStallThatBeganBeforeThem(t *testing.T) {
	for name, jobs := range map[string]string{"wide swings": "", "gentle swings": `, "exchange_w": 1400`} {
		t.Run(name, func(t *testing.T) {
			got := keepsAllButTheSwing(t, `{"duration_s": 155, "settle_s": 92, `+twentyNodes+`,
				"jobs": [{"name": "a", "count": 80, "accelerators": 2`+jobs+`}],
				"events": [{"at_s": 50, "do": "stall", "for_s": 50}, {"at_s": 60, "do": "kill", "target": "nodes:20", "for_s": 1}]}`)
			if got.RawSwingUnits >= 3 || got.Goodput < 0.8 {
				t.Errorf("the draw swung by %.2f U, with a goodput of %.2f", got.RawSwingUnits, got.Goodput)
			}
		})
	}
}

func TestASlowSweepOnManySmallFeedersKeepsTheSwing(t *testing.T) {
	site := seeded(`{"duration_s": 125, "settle_s": 45,
		"site": {"cap_w": 640000, "nodes": 40, "accelerators_per_node": 8, "feeders": 20},
		"jobs": [{"name": "a", "count": 160, "accelerators": 2, "period_s": 20, "duty": 0.7, "start": "locked"}]}`)
	keepsThreeU(t, map[string]string{"seed 1": site(1), "seed 2": site(2), "seed 3": site(3)})
}

func TestHundredsOfJobsThatEndInOneInstantKeepTheSwing(t *testing.T) {
	stillBreaksOnSomeSeed(t, "a large sweep ends faster than ballast can act", seeded(`{"duration_s": 105, "settle_s": 42,
		"site": {"cap_w": 640000, "nodes": 40, "accelerators_per_node": 8},
		"jobs": [{"name": "first", "count": 160, "accelerators": 2, "period_s": 3, "duty": 0.7, "jitter": 0.002, "exchange_w": 1400, "work_s": 57},
			{"name": "second", "count": 160, "accelerators": 2, "exchange_w": 1400, "submit_s": 25}]}`))
}

// lastOfADrain is a site on which some jobs end together, and leave one whose 3 U is 600 W.
func lastOfADrain(count, accelerators int) string {
	return fmt.Sprintf(`{"duration_s": 130, "settle_s": 45, %s,
		"accelerator": {"actuation_ms": 150, "sensor_lag_ms": 100},
		"jobs": [{"name": "sweep", "count": %d, "accelerators": %d, "exchange_w": 1200, "work_s": [55, 57]},
			{"name": "last", "count": 1, "accelerators": 1, "exchange_w": 1800}]}`, twentyNodes, count, accelerators)
}

func TestTheLastJobsOfADrainKeepTheSwing(t *testing.T) {
	holdsOnSeeds(t, lastOfADrain(19, 8), 1, 2, 3, 4, 5, 6)
}

func TestACutAfterADrainTakesOnlyTheBallastThatDoesNotFit(t *testing.T) {
	cut := strings.Replace(lastOfADrain(19, 8), `"jobs"`, `"events": [{"at_s": 62, "do": "set_cap", "cap_w": 200000}], "jobs"`, 1)
	stillBreaksOnSomeSeed(t, "a cut takes the ballast's margin too", seeded(cut))
}

func TestACutAfterADrainDoesNotSlowTheJobThatIsLeft(t *testing.T) {
	t.Parallel()
	for _, at := range []int{62, 70, 100} {
		events := fmt.Sprintf(`"events": [{"at_s": %d, "do": "set_cap", "cap_w": 200000}], "jobs"`, at)
		run := recordOf(t, begin(t, 0, "%s", strings.Replace(lastOfADrain(19, 8), `"jobs"`, events, 1)))
		var speed float64
		after := run.Power[time.Duration(at)*time.Second/record.Interval:]
		for _, row := range after {
			speed += row.Work / record.Interval.Seconds() / float64(len(after))
		}
		if got := run.Judge(); speed < 0.95 || got.SlowestCapCutS > 2 {
			t.Errorf("a cut at %d s took %.1f s, and left the job a speed of %.2f", at, got.SlowestCapCutS, speed)
		}
	}
}

func TestBallastThatFillsTheCapAfterADrainKeepsTheSwing(t *testing.T) {
	holdsOnSeeds(t, lastOfADrain(76, 2), 3, 8)
}

func TestAJobThatOutlivesAFarLargerOneKeepsTheSwing(t *testing.T) {
	holdsOnSeeds(t, lastOfADrain(1, 64), 1, 4, 5)
}

func TestAnEmptiedSiteKeepsAUOfZero(t *testing.T) {
	t.Parallel()
	run := recordOf(t, begin(t, 0, "%s", draining(1, "")))
	var last time.Duration
	for _, job := range run.Jobs {
		last = max(last, job.Ended)
	}
	swing := run.Swing(last+time.Second, run.Scenario.Duration())
	openbug.Expect(t, "the draw falls while U is 0", swing > 1000, "it swung by %.0f W after the last job", swing)
}

func TestAFirstJobWhoseFloorIsOverItsBudgetKeepsTheSwing(t *testing.T) {
	stillSwings(t, "the rise to the floor is over 3 U", `{"duration_s": 70, `+twentyNodes+`,
		"jobs": [{"name": "a", "count": 1, "accelerators": 4, "compute_w": 600, "exchange_w": 550, "submit_s": 5}]}`)
}

func TestGentleJobsThatLostPowerKeepTheSwing(t *testing.T) {
	holdsOnSeeds(t, `{"duration_s": 240, "settle_s": 91, "site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8},
		"jobs": [{"name": "a", "count": 24, "accelerators": 4, "exchange_w": 1600}],
		"events": [{"at_s": 40, "do": "power_off", "target": "feeder:0", "for_s": 20}]}`, 1, 2, 3)
}

func TestAgentsThatRestartInAGentleStallKeepTheSwing(t *testing.T) {
	holdsOnSeeds(t, restartInAStall("", `, "exchange_w": 1700`), 1, 2)
}

// restartInAStall returns a site with more fields, and jobs with more.
func restartInAStall(site, jobs string) string {
	return `{"duration_s": 160, "settle_s": 92, "site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8` + site + `},
		"jobs": [{"name": "a", "count": 48, "accelerators": 2` + jobs + `}],
		"events": [{"at_s": 50, "do": "stall", "for_s": 50}, {"at_s": 60, "do": "kill", "target": "nodes:12", "for_s": 1}]}`
}

func TestAgentsThatRestartInAStallFillItForATightBudget(t *testing.T) {
	holdsOnSeeds(t, restartInAStall(`, "swing_w": 15000`, ""), 1, 2)
}

func TestJobsThatResumeAfterARestartKeepATightBudget(t *testing.T) {
	stillBreaksOnSomeSeed(t, "jobs that have resumed pass a tight budget", seeded(restartInAStall(`, "swing_w": 15000`, "")))
}

func TestAgentsThatRestartBesideFaintJobsKeepTheSwing(t *testing.T) {
	holdsOnSeeds(t, restartInAStall("", `, "exchange_w": 1850`), 1, 2)
}

func TestBallastBesideAFaintJobKeepsTheSwing(t *testing.T) {
	holdsOnSeeds(t, `{"duration_s": 500, "settle_s": 200, "site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8},
		"jobs": [{"name": "sweep", "count": 40, "accelerators": 2, "work_s": [55, 75]}, {"name": "long", "count": 1, "accelerators": 16, "exchange_w": 1950}],
		"events": []}`, 1)
}

func TestBallastThatEbbsToAJobsDrawKeepsTheSwing(t *testing.T) {
	holdsOnSeeds(t, `{"duration_s": 720, "settle_s": 200, "site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8},
		"jobs": [{"name": "long", "count": 1, "accelerators": 8, "exchange_w": 1800}, {"name": "sweep", "count": 44, "accelerators": 2, "work_s": [55, 65]},
			{"name": "cool", "count": 1, "accelerators": 88, "exchange_w": 700, "compute_w": 800, "user": "ada", "submit_s": 90}],
		"events": []}`, 1, 2)
}

func TestTheLadderDoesNotSlowGentleJobs(t *testing.T) {
	got := keepsAllButTheSwing(t, seeded(`{"duration_s": 1200, "settle_s": 245, "site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8},
		"jobs": [{"name": "a", "count": 24, "accelerators": 4, "exchange_w": 1850}],
		"events": [{"at_s": 1, "do": "set_cap", "cap_w": 60000, "for_s": 209}]}`)(2))
	if got.SlowestJob <= 0.5 {
		t.Errorf("the slowest job ran at %.2f", got.SlowestJob)
	}
}

const slowNoisyCards = `"accelerator": {"actuation_ms": 150, "sensor_lag_ms": 100, "sensor_noise": 0.02},
	"actual": {"write_ms": [1, 4], "actuation_ms": [20, 80], "settle_ms": 30, "raise_extra_ms": 50}`

// fromSeed is as seeded, but its first seed is one that is known to break.
func fromSeed(first int, scenario string) func(int) string {
	return func(seed int) string { return seeded(scenario)(first + seed - 1) }
}

func TestAStallOfVeryGentleJobsKeepsTheSwing(t *testing.T) {
	t.Parallel()
	const bug = "a stall of very gentle jobs is not filled"
	t.Run("under noisy sensors", func(t *testing.T) {
		stillBreaksOnSomeSeed(t, bug, seeded(`{"duration_s": 160, "settle_s": 92, `+slowNoisyCards+`,
			"site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8},
			"jobs": [{"name": "a", "count": 48, "accelerators": 2, "exchange_w": 1850}], "events": [{"at_s": 50, "do": "stall", "for_s": 50}]}`))
	})
	t.Run("as their agents restart", func(t *testing.T) {
		stillBreaksOnSomeSeed(t, bug, fromSeed(12, restartInAStall("", `, "exchange_w": 1900`)))
	})
}

func TestVeryGentleJobsRiseFromTheirFloorsWithinTheSwing(t *testing.T) {
	t.Parallel()
	const bug = "gentle jobs rise from their floors by more than 3 U"
	t.Run("after a cut", func(t *testing.T) {
		stillBreaksOnSomeSeed(t, bug, fromSeed(5, `{"duration_s": 700, "settle_s": 245, "site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8},
			"jobs": [{"name": "a", "count": 24, "accelerators": 4, "exchange_w": 1850}],
			"events": [{"at_s": 1, "do": "set_cap", "cap_w": 60000, "for_s": 209}]}`))
	})
	t.Run("after a loss of power", func(t *testing.T) {
		stillBreaksOnSomeSeed(t, bug, fromSeed(11, `{"duration_s": 240, "settle_s": 91, `+slowNoisyCards+`,
			"site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8},
			"jobs": [{"name": "a", "count": 24, "accelerators": 4, "exchange_w": 1600}],
			"events": [{"at_s": 40, "do": "power_off", "target": "feeder:0", "for_s": 20}]}`))
	})
}

// TestAJobThatSwingsByMoreThanTheBudgetReachesFullSpeed has this site on three seeds.
func TestAJobThatSwingsByMoreThanTheBudgetKeepsItOnEverySeed(t *testing.T) {
	stillBreaksOnSomeSeed(t, "one job that swings by several budgets passes the budget", fromSeed(27, `{"duration_s": 600, "settle_s": 60,
		"site": {"cap_w": 4000, "nodes": 1, "accelerators_per_node": 4, "swing_w": 1000, "swing_seal": "off"},
		"jobs": [{"name": "a", "count": 1, "accelerators": 4, "period_s": 2, "duty": 0.6}], "events": [{"at_s": 60, "do": "set_cap", "cap_w": 8000}]}`))
}

// A filler burns nothing beside a job's kernels, and an exchange is one. A floor in the hardware keeps this site's swing.
func TestJobsThatExchangeInStepKeepTheSwingWithAFiller(t *testing.T) {
	stillSwings(t, "a filler cannot fill an exchange", `{"duration_s": 130, "settle_s": 60, "actual": {"filler": "yielding"},
		"site": {"cap_w": 2000000, "nodes": 50, "accelerators_per_node": 8},
		"accelerator": {"peak_w": 700, "floor_w": 200, "idle_w": 80, "actuation_ms": 150, "sensor_lag_ms": 100},
		"jobs": [{"name": "a", "count": 100, "accelerators": 4, "compute_w": 680, "exchange_w": 180, "period_s": [0.8, 1.5]}],
		"events": [{"at_s": 90, "do": "stall", "for_s": 10}]}`)
}

func TestStartsOnSmallIdleFeedersKeepAnOperatorsBudget(t *testing.T) {
	stillBreaksOnSomeSeed(t, "starts on idle feeders pass a set budget", fromSeed(18, `{"duration_s": 155, "settle_s": 60,
		"site": {"cap_w": 41760, "nodes": 8, "accelerators_per_node": 8, "feeders": 4, "swing_w": 64000},
		"jobs": [{"name": "old", "count": 1, "accelerators": 2, "exchange_w": 1100},
			{"name": "new", "count": 7, "accelerators": 8, "exchange_w": 1100, "submit_s": 60}],
		"events": [{"at_s": 90, "do": "set_cap", "cap_w": 128000}]}`))
}

func TestAStallAndACutInARampKeepTheBudget(t *testing.T) {
	stillBreaksOnSomeSeed(t, "a cut's probes dip the draw in a ramp", fromSeed(2, `{"duration_s": 185, "settle_s": 45,
		"site": {"cap_w": 115000, "nodes": 8, "accelerators_per_node": 8, "feeders": 2, "swing_w": 20000},
		"jobs": [{"name": "small", "count": 32, "accelerators": 2, "exchange_w": 1200}],
		"events": [{"at_s": 155, "do": "stall", "for_s": 15}, {"at_s": 156, "do": "set_cap", "cap_w": 114000},
			{"at_s": 190, "do": "curtail", "cap_w": 85000, "ramp_s": 5, "notice_s": 145, "for_s": 20}]}`))
}

func TestAJobThatSwingsByMostOfTheBudgetKeepsIt(t *testing.T) {
	stillBreaksOnSomeSeed(t, "a wide job's rest and its start add up", fromSeed(48, `{"duration_s": 180, "settle_s": 60, `+wideJobBesideABatch+`}`))
}
