package sim

import (
	"math"
	"testing"
	"time"

	"splay/test/openbug"
)

// risingSealed is sealed at its floors, so its corridor stays narrow while it rises. Its accelerators differ in the watts that they need.
const risingSealed = `{"duration_s": 120, "settle_s": 20,
	"site": {"cap_w": 128000, "nodes": 16, "accelerators_per_node": 4, "node_base_w": 2400, "feeders": 2,
		"swing_w": 21000, "grid": [{"window_s": 5, "swing_w": 12800}], "limits_from_s": 0.1},
	"accelerator": {"peak_w": 2000, "floor_w": 654, "idle_w": 200, "actuation_ms": 230, "overshoot": 0.05, "sensor_lag_ms": 100, "sensor_noise": 0.02},
	"actual": {"overshoot": 0.02, "sensor_lag_ms": 50, "sensor_hold_ms": 100, "sensor_bias": 0.03, "flag_late_ms": 100,
		"flag_missed": 0.2, "flag_false": 0.01, "actuation_ms": [20, 90], "card_spread": 0.05},
	"jobs": [{"name": "j", "count": %d, "accelerators": %d, "even": true, "period_s": [2, 10], "jitter": 0.03, "exchange_w": 500}],
	"events": [%s]}`

// mostMisjudged is the error that is allowed on that site, as a part of the energy. It is the sensors' bias.
const mostMisjudged = 0.03

// misjudged runs that site with jobs of a size. It returns by how much the status overstates the ballast,
// and by how much the jobs' own draws are understated, as parts of the energy.
func misjudged(t *testing.T, size, standFrom int, events string) (ballast, draws float64) {
	t.Helper()
	t.Parallel()
	const nodes, baseW = 16, 2400
	jobs := 4 * nodes / size
	world, err := New(parse(t, risingSealed, jobs, size, events), Options{StandFrom: standFrom})
	if err != nil {
		t.Fatal(err)
	}
	w := watched{world}
	var drawn, burnt, used, saidBurnt, saidUsed float64
	for at := 80 * time.Second; at < 120*time.Second; at += 137 * time.Millisecond {
		w.RunUntil(at)
		for node := range nodes {
			watts, burning := w.Plant.Node(node).Draw()
			drawn += watts
			burnt += burning
			used += watts - burning - baseW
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
	t.Logf("%.1f%% of the energy was ballast, and the status said %.1f%%; the jobs were said to draw %.0f%% of what they did",
		100*burnt/drawn, 100*saidBurnt/drawn, 100*saidUsed/used)
	return (saidBurnt - burnt) / drawn, (used - saidUsed) / drawn
}

const stallAt70 = `{"at_s": 70, "do": "stall", "for_s": 50}`

// A limit holds back only one of a job's accelerators, so only that one's flag tells the job's work from the ballast.
func TestBallastIsToldFromWorkInANarrowCorridor(t *testing.T) {
	for name, c := range map[string]struct {
		size, standFrom int
		events          string
	}{
		"jobs of one node":                 {size: 4},
		"jobs of one standing node":        {size: 4, standFrom: 1},
		"jobs of several nodes that stall": {size: 32, events: stallAt70},
	} {
		t.Run(name, func(t *testing.T) {
			ballast, draws := misjudged(t, c.size, c.standFrom, c.events)
			if math.Abs(ballast) > mostMisjudged || math.Abs(draws) > mostMisjudged {
				t.Errorf("ballast is overstated by %.1f%% of the energy, and the jobs' draws are understated by %.1f%%", 100*ballast, 100*draws)
			}
		})
	}
}

// That accelerator is on one of a gang's nodes, and the others read the same whether the gang computes or has stalled.
func TestBallastIsToldFromAGangsWorkInANarrowCorridor(t *testing.T) {
	ballast, draws := misjudged(t, 32, 0, "")
	openbug.Expect(t, "a gang's work is taken for ballast in a narrow corridor", ballast > mostMisjudged || draws > mostMisjudged,
		"ballast is overstated by %.1f%% of the energy, and the jobs' draws are understated by %.1f%%", 100*ballast, 100*draws)
}

// Ballast has covered these jobs' exchanges since they began, so no reading has shown what they draw at rest.
func TestBallastIsToldFromARestThatWasNeverSeen(t *testing.T) {
	ballast, draws := misjudged(t, 4, 0, stallAt70)
	openbug.Expect(t, "ballast is billed to a job whose rest was never seen", -ballast > mostMisjudged || -draws > mostMisjudged,
		"ballast is understated by %.1f%% of the energy, and the jobs' draws are overstated by %.1f%%", -100*ballast, -100*draws)
}
