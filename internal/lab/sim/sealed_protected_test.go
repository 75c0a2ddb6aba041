package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"splay/test/openbug"
)

// The site starts at its floors, and its corridor first rises at 60 s. The job needs 5.6 kW more, which is two such steps.
func TestAProtectedJobKeepsItsSpeedOnASealedSite(t *testing.T) {
	t.Parallel()
	w := watch(t, `{"duration_s": 190, "site": {"cap_w": 40000, "nodes": 8, "accelerators_per_node": 4, "swing_w": 4000, "swing_seal": "on"},
		"jobs": [{"name": "serving", "count": 1, "accelerators": 4, "protected": true}, {"name": "other", "count": 7, "accelerators": 4}]}`)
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
	speed := w.speedOfFirst(20*time.Second, 40*time.Second)
	openbug.Expect(t, "a sealed node keeps to its own slice", speed < 0.985, "it runs at %.3f", speed)
}
