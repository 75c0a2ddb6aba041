package sim

import (
	"math"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/cluster/usage"
	"splay/test/openbug"
)

// misreported runs a site of quick jobs of a size. It returns their ballast, by how much the status
// overstates that, and by how much their own draws are understated, as parts of the energy.
func misreported(t *testing.T, size int, cards, rhythm string) (share, ballast, draws float64) {
	t.Helper()
	t.Parallel()
	const nodes = 20
	jobs := 8 * nodes / size
	w := watch(t, `{"duration_s": 80, %s, "accelerator": {"actuation_ms": 150, "sensor_lag_ms": 100, "sensor_noise": 0.02}, "actual": {%s},
		"jobs": [{"name": "a", "count": %d, "accelerators": %d, "exchange_w": 1000, %s}]}`, twentyNodes, cards, jobs, size, rhythm)
	var drawn, burnt, saidBurnt, saidUsed float64
	for at := 40 * time.Second; at < 80*time.Second; at += 37 * time.Millisecond {
		w.RunUntil(at)
		for node := range nodes {
			watts, burning := w.Plant.Node(node).Draw()
			drawn, burnt = drawn+watts, burnt+burning
		}
		for job := range jobs {
			saidUsed += float64(size) * float64(w.job(job).Report.Draw)
		}
		history := w.site().History
		saidBurnt += float64(history[len(history)-1].Ballast)
	}
	if burnt == 0 {
		t.Fatal("nothing was burnt")
	}
	t.Logf("%.2f%% of the energy was ballast, and the status said %.2f%%", 100*burnt/drawn, 100*saidBurnt/drawn)
	return burnt / drawn, (saidBurnt - burnt) / drawn, (drawn - burnt - saidUsed) / drawn
}

// mostMisreported is the error that is allowed in either, as a part of the energy.
const mostMisreported = 0.008

// reportedTruly checks what is said of jobs of two accelerators, and returns the part of the energy that was ballast.
func reportedTruly(t *testing.T, cards, rhythm string) float64 {
	t.Helper()
	share, ballast, draws := misreported(t, 2, cards, rhythm)
	if math.Abs(ballast) > mostMisreported || math.Abs(draws) > mostMisreported {
		t.Errorf("ballast is overstated by %.2f%% of the energy, and the jobs' draws are understated by %.2f%%", 100*ballast, 100*draws)
	}
	return share
}

const quickCards = `"actuation_ms": [15, 60], "sensor_lag_ms": 40, "sensor_hold_ms": 20`

const slowRaises = `"actuation_ms": [20, 85], "sensor_lag_ms": 100, "sensor_hold_ms": 100, "raise_extra_ms": 150`

// The dips between these jobs' micro-batches draw just what a stand-in would, and the first of them opens the compute phase.
const veryQuickDips = `"period_s": [0.5, 0.6], "duty": 0.65, "jitter": 0.035, "shape": [[0.125, 0.8], [0.375, 1], [0.125, 0.8], [0.375, 1]]`

const openingDip = `"period_s": [0.5, 0.6], "duty": 0.65, "jitter": 0.035, "shape": [[0.25, 0.75], [0.75, 1]]`

const quickAndFlat = `"period_s": [0.6, 1.1], "duty": 0.75, "jitter": 0.005`

// Nodes stand in for such jobs before every start, so a least draw is coming or going for much of each cycle.
func TestBallastIsToldFromTheDrawOfQuickJobs(t *testing.T) {
	for name, cards := range map[string]string{"as configured": "", "slow raises": slowRaises} {
		t.Run(name, func(t *testing.T) { reportedTruly(t, cards, quickAndFlat) })
	}
}

// These nodes' limits never bite, so only trials can show that stand-ins would come 160 ms early, and burn 2.6% of the energy.
func TestStandInsAreTimedOnCardsThatAreQuickerThanConfigured(t *testing.T) {
	burnt := reportedTruly(t, quickCards, quickAndFlat)
	if burnt > 0.005 {
		t.Errorf("%.2f%% of the energy was burnt", 100*burnt)
	}
}

func TestBallastIsToldFromTheDipsOfVeryQuickJobs(t *testing.T) {
	reportedTruly(t, slowRaises, veryQuickDips)
}

func TestBallastIsToldFromDipsOnCardsThatAreQuickerThanConfigured(t *testing.T) {
	reportedTruly(t, quickCards, veryQuickDips)
}

func TestTheDrawsOfVeryQuickJobsThatDipAreShownAsTheyAre(t *testing.T) {
	reportedTruly(t, "", veryQuickDips)
}

// No accelerator is spared to show these jobs' own draw, and the ballast that keeps them ready for a stall is as high as their dips.
func TestBallastIsToldFromTheOpeningDipsOfJobsOfOneAccelerator(t *testing.T) {
	_, _, draws := misreported(t, 1, slowRaises, openingDip)
	openbug.Expect(t, "a job's opening dip is taken for ballast", draws > mostMisreported, "the draws are understated by %.2f%% of the energy", 100*draws)
}

// The split is wrong for those jobs, so each must be shown with its ballast, and the two must add up to what was drawn.
func TestAJobsDrawAndItsBallastAddUpToWhatWasDrawn(t *testing.T) {
	t.Parallel()
	const nodes, jobs = 20, 160
	w := watch(t, `{"duration_s": 60, %s, "accelerator": {"actuation_ms": 150, "sensor_lag_ms": 100, "sensor_noise": 0.02}, "actual": {%s},
		"jobs": [{"name": "a", "count": %d, "accelerators": 1, "exchange_w": 1000, %s}]}`, twentyNodes, slowRaises, jobs, openingDip)
	var drawn, saidUsed, saidBurnt float64
	for at := 40 * time.Second; at < 60*time.Second; at += 37 * time.Millisecond {
		w.RunUntil(at)
		for node := range nodes {
			watts, _ := w.Plant.Node(node).Draw()
			drawn += watts
		}
		for job := range jobs {
			report := w.job(job).Report
			saidUsed += float64(report.Draw)
			saidBurnt += float64(report.Ballast)
		}
	}
	t.Logf("the jobs were said to draw %.2f%% of the energy, and to burn %.2f%%", 100*saidUsed/drawn, 100*saidBurnt/drawn)
	if math.Abs(saidUsed+saidBurnt-drawn) > mostMisreported*drawn {
		t.Error("those do not add up")
	}
}

// A bill may be wrong only in the part of it that is marked, and a site that burns no ballast has no such part.
func TestABillBesideBallastIsMarkedAsAnEstimate(t *testing.T) {
	t.Parallel()
	marked := func(ballast bool) float64 {
		w := watch(t, `{"duration_s": 140, "site": {"cap_w": 1000000, "nodes": 5, "accelerators_per_node": 8, "swing_w": 1e6, "swing_seal": "on"},
			"accelerator": {"ballast": %t, "actuation_ms": 150, "sensor_lag_ms": 100, "sensor_noise": 0.02}, "actual": {%s},
			"jobs": [{"name": "a", "count": 40, "accelerators": 1, "exchange_w": 1000, %s}]}`, ballast, slowRaises, openingDip)
		w.RunUntil(3 * time.Second) // Under the narrow budget, the site would take half an hour to rise to where its jobs swing.
		w.Propose(state.Command{SetSwing: &state.SetSwing{Budget: new(site.Watts(3000))}}, func(state.Result) {})
		w.RunUntil(135 * time.Second)
		s := leaderState(w.World)
		var all, estimated, ofUsers, ofRows int64
		for job := range s.Jobs(state.Running) {
			all += job.Joules
			estimated += job.EstimatedJoules
		}
		for user := range s.Users("") {
			ofUsers += user.EstimatedJoules
		}
		for _, row := range s.Usage(usage.Query{Last: usage.MonthOf(time.Unix(0, int64(w.SiteTime()))), Now: w.SiteTime()}) {
			ofRows += row.EstimatedJoules
		}
		if all == 0 || estimated > all || ofUsers != estimated || ofRows != estimated {
			t.Fatalf("of %d J, the jobs have %d J marked, the users %d J and the rows %d J", all, estimated, ofUsers, ofRows)
		}
		return float64(estimated) / float64(all)
	}
	if part := marked(true); part < 0.9 {
		t.Errorf("%.2f of the energy is marked beside ballast", part)
	}
	if part := marked(false); part != 0 {
		t.Errorf("%.2f of the energy is marked with no ballast", part)
	}
}
