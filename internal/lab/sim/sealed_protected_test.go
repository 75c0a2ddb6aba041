package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
)

// The site starts at its floors, and its corridor first rises at 60 s. The job needs 5.6 kW more, which is two such steps.
func TestAProtectedJobKeepsItsSpeedOnASealedSite(t *testing.T) {
	t.Parallel()
	const text = `{"duration_s": 190, "site": {"cap_w": 40000, "nodes": 8, "accelerators_per_node": 4, "swing_w": 4000, "swing_seal": %q},
		"jobs": [{"name": "serving", "count": 1, "accelerators": 4, "protected": true}, {"name": "other", "count": 7, "accelerators": 4}]}`
	if speed := watch(t, text, "off").speedOfFirst(90*time.Second, 150*time.Second); speed < 0.985 {
		t.Errorf("even under feedback it runs at %.3f", speed)
	}
	w := watch(t, text, "on")
	if speed := w.speedOfFirst(90*time.Second, 150*time.Second); speed < 0.975 {
		t.Errorf("it climbs at %.3f, and so has not had all of the first step", speed)
	}
	if speed := w.speedOfFirst(150*time.Second, 190*time.Second); speed < 0.985 {
		t.Errorf("it runs at %.3f", speed)
	}
}

// sealedServing has a site's other fields, the protected jobs', the others' and the events to fill in.
const sealedServing = `{"duration_s": 210, "settle_s": 70, "site": {"cap_w": 40000, "nodes": 8, "accelerators_per_node": 4, "swing_w": 4000, "swing_seal": "on" %s},
	"jobs": [{"name": "serving", "protected": true, %s}, {"name": "other", %s}], "events": [%s]}`

func TestASealedSiteSlowsProtectedJobsLast(t *testing.T) {
	const (
		whole, wholeOthers   = `"count": 1, "accelerators": 4`, `"count": 7, "accelerators": 4`
		shared, sharedOthers = `"count": 4, "accelerators": 1`, `"count": 8, "accelerators": 3`
		outage, cut          = `{"at_s": 170, "do": "kill", "target": "controllers:3"}`, `{"at_s": 170, "do": "set_cap", "cap_w": 30000}`
	)
	for name, fields := range map[string][]any{
		"on shared nodes":                    {"", shared, sharedOthers, ""},
		"on shared nodes, through an outage": {"", shared, sharedOthers, outage},
		"on shared nodes, through a cut":     {"", shared, sharedOthers, cut},
		"on two feeders, through a cut":      {`, "feeders": 2`, whole, wholeOthers, cut},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := begin(t, 0, sealedServing, fields...)
			if speed := w.speedOfFirst(165*time.Second, 209*time.Second); speed < 0.985 {
				t.Errorf("it runs at %.3f", speed)
			}
			keeps(t, finish(t, w).Judge(), "cap", "lease", "jobs", "swing")
		})
	}
}

var easingSeeds = flag.Uint64("easing-seeds", 4, "how many sealed sites to start and end protected jobs on")

func TestAProtectedJobStartsAndEndsWithinASealedSitesBudget(t *testing.T) {
	for seed := range *easingSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			size := 4 >> (seed % 3)
			others := map[int]string{4: `"count": 7, "accelerators": 4`, 2: `"count": 1, "accelerators": 28`, 1: `"count": 8, "accelerators": 3`}[size]
			serving := fmt.Sprintf(`"count": %d, "accelerators": %d, "submit_s": [80, %d], "work_s": %d`, 4/size, size, 80+random.IntN(10), 30+random.IntN(60))
			w := begin(t, 0, sealedServing, fmt.Sprintf(`, "feeders": %d`, 1+random.IntN(2)), serving, others, "")
			if speed := w.speedOfFirst(100*time.Second, 108*time.Second); speed < 0.9 {
				t.Errorf("soon after its start it runs at %.3f", speed)
			}
			keeps(t, finish(t, w).Judge(), "cap", "lease", "jobs", "swing")
		})
	}
}

func TestAProtectedJobGetsTheRoomInItsRackOnASealedSite(t *testing.T) {
	t.Parallel()
	w := begin(t, 0, `{"duration_s": 40, "settle_s": 39,
		"site": {"cap_w": 64000, "nodes": 2, "accelerators_per_node": 8, "swing_w": 64000, "swing_seal": "on", "wiring": [{"name": "rack", "nodes": 2, "hard_w": 22000}]},
		"jobs": [{"name": "serving", "count": 1, "accelerators": 8, "protected": true}]}`)
	if speed := w.speedOfFirst(20*time.Second, 40*time.Second); speed < 0.985 {
		t.Errorf("it runs at %.3f", speed)
	}
}

var rackSeeds = flag.Uint64("sealed-rack-seeds", 7, "how many sealed sites to lend racks' slices to a protected job on")

// lendingRacks returns a site whose racks bind. Neighbours of its protected job start and end, and a fault comes at 100 s.
func lendingRacks(seed uint64, budget int, seal string) string {
	random := rand.New(rand.NewPCG(seed, 2))
	faults := []string{
		`"do": "stall", "for_s": 5`, `"do": "kill", "target": "leader", "for_s": 10`, `"do": "kill", "target": "controllers:2", "for_s": 10`,
		`"do": "pause", "target": "controllers:3", "for_s": 10`, `"do": "set_network", "loss": 1, "for_s": 5`,
		`"do": "pause", "target": "nodes:2", "for_s": 5`, `"do": "kill", "target": "nodes:8", "for_s": 3`,
	}
	return fmt.Sprintf(`{"seed": %d, "duration_s": 240, "settle_s": 70,
		"site": {"cap_w": 64000, "nodes": 8, "accelerators_per_node": 4, "controllers": 5, "feeders": %d, "swing_w": %d, "swing_seal": %q,
			"wiring": [{"name": "rack", "nodes": 4, "hard_w": %d}]},
		"jobs": [{"name": "serving", "count": 1, "accelerators": 4, "protected": true},
			{"name": "other", "count": %d, "accelerators": %d, "submit_s": [1, 90], "work_s": [60, 400]}],
		"events": [{"at_s": 100, %s}]}`,
		seed+1, 1+random.IntN(2), budget+random.IntN(budget/5), seal, 22000+random.IntN(4000), 5+random.IntN(9), 2+2*random.IntN(2), faults[seed%uint64(len(faults))])
}

func TestSearchOfSealedRacksThatLendToAProtectedJob(t *testing.T) {
	for seed := range *rackSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := begin(t, 0, "%s", lendingRacks(seed, 36000, "on"))
			if speed := w.speedOfFirst(200*time.Second, 239*time.Second); speed < 0.985 {
				t.Errorf("it runs at %.3f", speed)
			}
			keeps(t, finish(t, w).Judge(), "cap", "lease", "jobs", "swing")
		})
	}
}

// A node that took its allocation in the outage, and needs less than that, must lend again afterwards.
func TestNodesLendTheirSlicesAgainAfterAnOutage(t *testing.T) {
	t.Parallel()
	w := begin(t, 0, "%s", lendingRacks(10, 36000, "off"))
	if speed := w.speedOfFirst(200*time.Second, 239*time.Second); speed < 0.985 {
		t.Errorf("the protected job runs at %.3f", speed)
	}
}

func TestAProtectedJobGetsTheRoomInItsRackInANarrowCorridor(t *testing.T) {
	t.Parallel()
	w := begin(t, 0, `{"duration_s": 300, "site": {"cap_w": 32000, "nodes": 4, "accelerators_per_node": 4, "swing_w": 4000, "swing_seal": "on",
		"wiring": [{"name": "rack", "nodes": 4, "hard_w": 21000}]},
		"jobs": [{"name": "serving", "count": 1, "accelerators": 4, "protected": true}, {"name": "other", "count": 3, "accelerators": 4}]}`)
	if speed := w.speedOfFirst(270*time.Second, 300*time.Second); speed < 0.985 {
		t.Errorf("it runs at %.3f", speed)
	}
}

func TestTheSwingStaysGuaranteedAsAProtectedJobStarts(t *testing.T) {
	t.Parallel()
	_, guaranteed := runSealed(t, sealedServing, "", `"count": 1, "accelerators": 8, "submit_s": 150`, `"count": 6, "accelerators": 4`, "")
	if !guaranteed[149] {
		t.Fatal("the swing is not guaranteed before the job starts")
	}
	doubted := 0
	for second := 150; second < 210; second++ {
		if !guaranteed[second] {
			doubted++
		}
	}
	if doubted > 0 {
		t.Errorf("the swing is not guaranteed for %d s", doubted)
	}
}

func TestAnOutageAsAProtectedJobStartsOrEndsKeepsTheSwing(t *testing.T) {
	for seed := range 3 * *easingSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 5))
			serving, others := `"count": 1, "accelerators": 8`, `"count": 6, "accelerators": 4`
			if seed%3 == 2 {
				serving, others = `"count": 8, "accelerators": 1`, `"count": 8, "accelerators": 3`
			}
			w := begin(t, 100, sealedServing, fmt.Sprintf(`, "feeders": %d`, 1+random.IntN(2)), serving+`, "submit_s": 100, "work_s": 50`, others, "")
			at := 100 * time.Second
			for ; seed%2 == 1 && (at < 110*time.Second || !w.Controller(w.Leader()).State().Job(w.JobID(0)).State.Finished()); w.RunUntil(at) {
				at += time.Second
			}
			w.RunUntil(at + time.Duration(1500+random.IntN(6000))*time.Millisecond)
			for id := range site.ControllerID(3) {
				w.Hit(scenario.Kill, ControllerProcess(id+1))
			}
			keeps(t, recordOf(t, w).Judge(), "cap", "swing")
		})
	}
}

// No other job can take its watts, so its ballast has far to fall.
func TestAnOutageAfterALoneProtectedJobKeepsTheSwing(t *testing.T) {
	t.Parallel()
	w := begin(t, 20, `{"duration_s": 170, "site": {"cap_w": 40000, "nodes": 8, "accelerators_per_node": 4, "swing_w": 1e6, "swing_seal": "on"},
		"jobs": [{"name": "serving", "protected": true, "count": 1, "accelerators": 12, "work_s": 120}],
		"events": [{"at_s": 135, "do": "kill", "target": "controllers:3"}]}`)
	w.Propose(state.Command{SetSwing: &state.SetSwing{Budget: new(site.Watts(4000))}}, func(state.Result) {})
	if swing := recordOf(t, w).Swing(100*time.Second, 160*time.Second); swing > 4000 {
		t.Errorf("the draw moved by %.0f W", swing)
	}
}
