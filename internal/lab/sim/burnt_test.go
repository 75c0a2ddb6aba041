package sim

import (
	"math"
	"testing"
	"time"

	"splay/test/openbug"
)

// misreported runs a site of quick jobs. It returns by how much the status overstates
// their ballast, and by how much their own draws are understated, as parts of the energy.
func misreported(t *testing.T, cards, rhythm string) (ballast, draws float64) {
	t.Helper()
	t.Parallel()
	return misreportedOnSeed(t, 1, cards, rhythm)
}

func misreportedOnSeed(t *testing.T, seed int, cards, rhythm string) (ballast, draws float64) {
	t.Helper()
	const nodes, jobs = 20, 80
	w := watch(t, `{"seed": %d, "duration_s": 80, %s, "accelerator": {"actuation_ms": 150, "sensor_lag_ms": 100, "sensor_noise": 0.02}, "actual": {%s},
		"jobs": [{"name": "a", "count": %d, "accelerators": 2, "exchange_w": 1000, %s}]}`, seed, twentyNodes, cards, jobs, rhythm)
	var drawn, burnt, saidBurnt, saidUsed float64
	for at := 40 * time.Second; at < 80*time.Second; at += 37 * time.Millisecond {
		w.RunUntil(at)
		for node := range nodes {
			watts, burning := w.Plant.Node(node).Draw()
			drawn, burnt = drawn+watts, burnt+burning
		}
		for job := range jobs {
			saidUsed += 2 * float64(w.job(job).Report.Draw)
		}
		history := w.site().History
		saidBurnt += float64(history[len(history)-1].Ballast)
	}
	if burnt == 0 {
		t.Fatal("nothing was burnt")
	}
	t.Logf("%.2f%% of the energy was ballast, and the status said %.2f%%", 100*burnt/drawn, 100*saidBurnt/drawn)
	return (saidBurnt - burnt) / drawn, (drawn - burnt - saidUsed) / drawn
}

const quickCards = `"actuation_ms": [15, 60], "sensor_lag_ms": 40, "sensor_hold_ms": 20`

const slowRaises = `"actuation_ms": [20, 85], "sensor_lag_ms": 100, "sensor_hold_ms": 100, "raise_extra_ms": 150`

// Nodes stand in for such jobs before every start, so a least draw is coming or going for much of each cycle.
func TestBallastIsToldFromTheDrawOfQuickJobs(t *testing.T) {
	for name, cards := range map[string]string{
		"as configured": "",
		"quick cards":   quickCards,
		"slow raises":   slowRaises,
	} {
		t.Run(name, func(t *testing.T) {
			ballast, draws := misreported(t, cards, `"period_s": [0.6, 1.1], "duty": 0.75, "jitter": 0.005`)
			if math.Abs(ballast) > 0.008 || math.Abs(draws) > 0.008 {
				t.Errorf("ballast is overstated by %.2f%% of the energy, and the jobs' draws are understated by %.2f%%", 100*ballast, 100*draws)
			}
		})
	}
}

// The dips between these jobs' micro-batches draw just what a stand-in would.
const veryQuickDips = `"period_s": [0.5, 0.6], "duty": 0.65, "jitter": 0.035, "shape": [[0.125, 0.8], [0.375, 1], [0.125, 0.8], [0.375, 1]]`

func TestBallastIsToldFromTheDipsOfVeryQuickJobs(t *testing.T) {
	for name, cards := range map[string]string{"as configured": "", "slow raises": slowRaises} {
		t.Run(name, func(t *testing.T) {
			ballast, _ := misreported(t, cards, veryQuickDips)
			if math.Abs(ballast) > 0.008 {
				t.Errorf("ballast is overstated by %.2f%% of the energy", 100*ballast)
			}
		})
	}
}

// A stand-in is in force before these jobs start, and hides their first dips.
func TestBallastIsToldFromDipsOnCardsThatAreQuickerThanConfigured(t *testing.T) {
	ballast, _ := misreported(t, quickCards, veryQuickDips)
	if math.Abs(ballast) > 0.008 {
		t.Errorf("ballast is overstated by %.2f%% of the energy", 100*ballast)
	}
}

func TestTheDrawsOfVeryQuickJobsThatDipAreShownAsTheyAre(t *testing.T) {
	_, draws := misreported(t, "", veryQuickDips)
	for seed := 2; seed <= 10 && draws >= -0.008; seed++ {
		_, draws = misreportedOnSeed(t, seed, "", veryQuickDips)
	}
	openbug.Expect(t, "the draws of very quick jobs are overstated", draws < -0.008, "they are too high by %.2f%% of the energy", -100*draws)
}
