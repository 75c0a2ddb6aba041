package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
)

var raiseSeeds = flag.Uint64("raise-seeds", 8, "how many sites to start jobs on that need more than their nodes' slices")

// haveTheirNeeds requires some jobs to be running, each with nearly what it was admitted at.
func (w *World) haveTheirNeeds(t *testing.T, jobs int) {
	t.Helper()
	limits := w.meanLimits()
	for id, limit := range limits {
		if protected := w.Controller(w.Leader()).State().Job(id).Protected; limit < 950 || protected && limit < 1900 {
			t.Errorf("job %d has a mean limit of %.0f W", id, limit)
		}
	}
	if len(limits) < jobs {
		t.Errorf("only %d jobs run", len(limits))
	}
}

// A slice is often too little for a full node at the least level. Odd seeds are sealed, and the others rest on a slow network.
func TestSearchForAJobThatNobodyLendsTheSlicesItWasAdmittedOn(t *testing.T) {
	for seed := range *raiseSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			budget, seal, delayMS, lookS := 1_000_000, "off", 90, 40
			if seed%2 == 1 {
				budget, seal, delayMS, lookS = oneOf(random, 12_000, 24_000, 64_000), "on", 1, 200
			}
			w := begin(t, lookS, `{"seed": %d, "duration_s": %d, "settle_s": 30, "network": {"delay_ms": %d},
				"site": {"cap_w": 60000, "nodes": 8, "accelerators_per_node": 4, "feeders": %d, "swing_w": %d, "swing_seal": %q,
					"wiring": [{"name": "rack", "nodes": 4, "hard_w": %d}]},
				"jobs": [{"name": "a", "count": %d, "accelerators": %d, "submit_s": [3, 10], "duty": 0.99, "exchange_w": 1500},
					{"name": "serving", "protected": true, "count": %d, "accelerators": %d, "submit_s": [3, 10], "duty": 0.99, "exchange_w": 1500}]}`,
				seed+1, lookS+11, delayMS, oneOf(random, 1, 2), budget, seal, 13_000+random.IntN(5000),
				oneOf(random, 2, 4, 9), oneOf(random, 2, 3, 4), oneOf(random, 1, 2), oneOf(random, 1, 2))
			if status, _ := w.Status(w.Leader()); seal == "off" && status.Counters.Resting == 0 {
				t.Error("no feeder rests")
			}
			w.haveTheirNeeds(t, 2)
			keeps(t, finish(t, w).Judge(), "cap", "lease")
		})
	}
}

// The protected job takes 5.2 kW from its neighbours' ceilings, under a budget of 3 kW, and gives them back.
func TestTheSwingStaysGuaranteedWhileCeilingsMove(t *testing.T) {
	t.Parallel()
	run, guaranteed := runSealed(t, `{"duration_s": 800, "settle_s": 70,
		"site": {"cap_w": 64000, "nodes": 6, "accelerators_per_node": 4, "swing_w": 3000, "swing_seal": "on", "wiring": [{"name": "rack", "nodes": 6, "hard_w": 32400}]},
		"jobs": [{"name": "serving", "count": 1, "accelerators": 8, "protected": true, "submit_s": 420, "work_s": 150}, {"name": "other", "count": 4, "accelerators": 4}]}`)
	keeps(t, run.Judge(), "cap", "lease", "jobs", "swing")
	staysGuaranteed(t, guaranteed, 415, 800)
}

func staysGuaranteed(t *testing.T, guaranteed map[int]bool, from, until int) {
	t.Helper()
	for second := from; second < until; second++ {
		if !guaranteed[second] {
			t.Fatalf("the swing is not guaranteed at %d s", second)
		}
	}
}

// Whatever a limit has left, the ceilings and the shares come to rest. Until they do, the keepers make no loans.
func TestSearchForCeilingsOrSharesThatNeverSettle(t *testing.T) {
	for seed := range *raiseSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 5))
			w := begin(t, 25, `{"seed": %d, "duration_s": 110,
				"site": {"cap_w": %d, "nodes": 8, "accelerators_per_node": 4, "feeders": 2, "swing_w": 50000, "swing_seal": "on",
					"wiring": [{"name": "rack", "nodes": 4, "hard_w": %d}]},
				"jobs": [{"name": "serving", "protected": true, "count": 2, "accelerators": %d, "submit_s": [2, 4]},
					{"name": "a", "count": %d, "accelerators": 3, "submit_s": [4, 9]}],
				"events": [{"at_s": %d, "do": "kill", "target": "nodes:%d"}]}`,
				seed+1, 32_000+random.IntN(20_000), 16_000+random.IntN(5000), 1+random.IntN(4), 1+random.IntN(7), 3+random.IntN(40), 1+random.IntN(2))
			rack := w.Controller(w.Leader()).State().Wiring().Limits[0].Name
			w.Propose(state.Command{LowerLimits: []state.LimitCap{{Name: rack, Watts: site.Watts(9000 + random.IntN(7000))}}}, func(state.Result) {})
			w.RunUntil(100 * time.Second)
			if news, _ := w.Controller(w.Leader()).SiteNews(); news.Corridor.Cleared > 0 {
				t.Errorf("the leader still wants to move watts, with %+v", w.Controller(w.Leader()).State().Division())
			}
		})
	}
}

// No node can confirm a slice while the ramp lasts. The rack's limit binds before it or not, and the ramp begins at once or later.
func TestAProtectedJobKeepsItsPeakWhileASealedRackIsCurtailed(t *testing.T) {
	for _, c := range []struct{ hardW, noticeS int }{{32_000, 0}, {32_000, 20}, {28_000, 0}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w := begin(t, 70, `{"duration_s": 200,
				"site": {"cap_w": 32000, "nodes": 4, "accelerators_per_node": 4, "swing_w": 30000, "swing_seal": "on", "wiring": [{"name": "rack", "nodes": 4, "hard_w": %d}]},
				"jobs": [{"name": "serving", "count": 1, "accelerators": 3, "protected": true, "duty": 0.99, "exchange_w": 1500},
					{"name": "other", "count": 3, "accelerators": 4, "duty": 0.99, "exchange_w": 1500}]}`, c.hardW)
			const cut, ramp = 19_000, 50 * time.Second
			rack := w.Controller(w.Leader()).State().Wiring().Limits[0].Name
			interval := state.Interval{Watts: cut, In: ramp + time.Duration(c.noticeS)*time.Second, For: time.Hour}
			w.Propose(state.Command{Curtail: &state.Curtail{Scope: curtail.Scope{Limit: rack}, Ramp: ramp, Intervals: []state.Interval{interval}}}, func(state.Result) {})
			for range 11 {
				if limit := w.meanLimits()[1]; limit < 1950 {
					t.Errorf("at %v its limit is %.0f W", w.Now(), limit)
				}
			}
			s := w.Controller(w.Leader()).State()
			if limit, _ := s.Limit(rack); limit.InForce != cut || s.Book().Wiring.Fitting() {
				t.Errorf("the rack is at %+v, with %+v", limit, s.Division())
			}
		})
	}
}
