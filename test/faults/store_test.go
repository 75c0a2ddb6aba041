package faults

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
	"splay/internal/power/battery"
)

// The feed of a sealed site passes no limit, whatever befalls its store: units fail, it falls silent, and it lies about its charge
// within its stated error. That is mixed with outages, elections, dead agents, stalls, starts, ends, cuts and curtailments.
// The limits are a grid's, so no fault of the network or of the controllers excuses a window.
func TestStoreSearch(t *testing.T) {
	const seedsPerTrial = 12 // each of these trials takes as long as so many of the others
	for n := range (*seeds + seedsPerTrial - 1) / seedsPerTrial {
		seed := *firstSeed + n
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			if err := runStoreTrial(drawStoreTrial(seed)); err != nil {
				t.Errorf("%v; replay it with: go test ./test/faults -run TestStoreSearch -seeds 1 -seed %d -story -v", err, seed)
			}
		})
	}
}

const (
	storeNodes, storeCards              = 6, 4
	storeBaseW, storeFloorW, storePeakW = 500, 600, 2000
	storeFloorsW                        = storeNodes * (storeBaseW + storeCards*storeFloorW)
	storeRangeW                         = storeNodes * storeCards * (storePeakW - storeFloorW)
	storeFaultsFrom, storeFaultsFor     = 40, 45
	storeSettleS, storeDurationS        = 30, 120
)

// drawStoreTrial draws a scenario. Its stores are small, so that they fill and empty.
func drawStoreTrial(seed int64) object {
	random := rand.New(rand.NewPCG(uint64(seed), 64))
	capW := storeFloorsW + storeRangeW*oneOf(random, 0.5, 0.65, 0.9)
	budgetW, powerW := capW*oneOf(random, 0.15, 0.25), capW*oneOf(random, 0.2, 0.4, 0.8)
	store := object{
		"units": oneOf(random, 2, 4), "power_w": powerW, "energy_j": powerW * oneOf(random, 12.0, 20, 60), "efficiency": oneOf(random, 0.85, 1),
		"lag_ms": oneOf(random, 0, 2, 2, 10), "stops_at_once": random.IntN(2) == 0,
		"charge": oneOf(random, 0.05, 0.5, 0.5, 0.95), "charge_error": oneOf(random, 0, 0.02, 0.2),
	}
	grid := []object{{"window_s": oneOf(random, 10, 20), "swing_w": budgetW}}
	if random.IntN(3) == 0 {
		grid = append(grid, object{"window_s": 2, "swing_w": 0.7 * budgetW})
	}
	site := object{
		"cap_w": capW, "nodes": storeNodes, "accelerators_per_node": storeCards, "node_base_w": storeBaseW, "controllers": 3,
		"feeders": oneOf(random, 1, 2), "swing_w": 2 * capW, "grid": grid, "limits_from_s": 5, "store": store,
	}
	if random.IntN(4) > 0 {
		site["surge"] = object{"ratio": oneOf(random, 1.1, 1.25, 1.5), "seconds": oneOf(random, 2, 10)}
	}
	switch random.IntN(6) {
	case 0:
		site["feeder_cap_w"] = 1.1 * capW / float64(site["feeders"].(int))
	case 1:
		site["wiring"] = []object{{"name": "rack", "nodes": 2, "hard_w": 1.1 * capW / 3}}
	}
	accelerator, actual := object{"peak_w": storePeakW, "floor_w": storeFloorW, "idle_w": 200}, object{}
	if random.IntN(3) == 0 {
		accelerator["actuation_ms"], accelerator["overshoot"] = 200, 0.03
		actual = object{"overshoot": 0.02, "write_ms": []int{2, 8}, "actuation_ms": []int{20, 80}, "settle_ms": 50, "raise_extra_ms": 50, "card_spread": 0.03}
	}
	if random.IntN(4) == 0 {
		actual["base_w"] = []int{100, 100}
	}
	giant := object{"name": "giant", "count": 1, "accelerators": 20, "period_s": oneOf(random, 1.3, 3, 5), "duty": oneOf(random, 0.5, 0.75, 0.95), "exchange_w": 300}
	jobs := []object{giant, {"name": "small", "count": 2, "accelerators": 2}}
	if random.IntN(3) == 0 {
		giant["work_s"] = 35 + random.IntN(30)
		jobs = append(jobs, object{"name": "next", "count": 1, "accelerators": 20, "submit_s": 50 + random.IntN(40)})
	}
	return object{
		"seed": seed, "duration_s": storeDurationS, "settle_s": storeSettleS, "site": site, "accelerator": accelerator, "actual": actual,
		"network": object{"delay_ms": oneOf(random, 0.5, 10), "clock_drift_ppm": 2000}, "jobs": jobs, "events": drawStoreFaults(random, capW, budgetW, site["wiring"] != nil),
	}
}

// drawStoreFaults draws faults that overlap. No more than one unit is ever lost.
func drawStoreFaults(random *rand.Rand, capW, budgetW float64, wired bool) (faults []object) {
	timed := func(fault object) object {
		fault["at_s"] = storeFaultsFrom + storeFaultsFor*random.Float64()
		fault["for_s"] = oneOf(random, 0.7, 2, 4, 10, 25)
		return fault
	}
	if random.IntN(3) > 0 {
		faults = append(faults, timed(object{"do": "lose_store"}))
	}
	lowering := oneOf(random, "", "", "cut", "curtailment")
	for range 1 + random.IntN(4) {
		fault := timed(oneOf(random,
			object{"do": "mute_store"},
			object{"do": "mute_store"},
			object{"do": "stall"},
			object{"do": "stall"},
			object{"do": "kill", "target": oneOf(random, "leader", "controllers:2", "controllers:3", "nodes:1", "nodes:6")},
			object{"do": "pause", "target": oneOf(random, "leader", "nodes:3")},
			object{"do": "isolate", "target": oneOf(random, "leader", "nodes:2", "feeder:0")},
			object{"do": "set_telemetry_lag", "lag_ms": oneOf(random, 700, 2000)},
			object{"do": "set_network", "loss": oneOf(random, 0.2, 1)},
		))
		// With or without a store, a node that no keeper leads may leave its corridor beneath a rack's limit.
		target, _ := fault["target"].(string)
		hitsNodes := strings.HasPrefix(target, "nodes") || strings.HasPrefix(target, "feeder")
		if !hitsNodes || !wired {
			faults = append(faults, fault)
		}
	}
	switch lowering {
	case "cut":
		cut := timed(object{"do": "set_cap", "cap_w": 0.75 * capW})
		faults = slices.DeleteFunc(faults, func(fault object) bool {
			after := cut["at_s"].(float64) - fault["at_s"].(float64)
			if fault["do"] == "mute_store" { // See TestACutIsOnTimeBesideAStoreThatHasJustFallenSilent.
				return after > -0.5 && after < 2.5
			}
			// A grid's limit excuses only the 5 s after the order, so nothing may hold that up.
			delays := fault["target"] != nil || fault["do"] == "set_network"
			return delays && after > -2 && after < fault["for_s"].(float64)+2
		})
		faults = append(faults, cut)
	case "curtailment":
		faults = append(faults, object{"do": "curtail", "at_s": 95, "for_s": 10, "cap_w": capW - 0.5*budgetW, "ramp_s": 40, "notice_s": 60})
	}
	return faults
}

// runBesideMeter runs a scenario. It also returns when a leader was first seen to doubt the store or its meter, or 0.
func runBesideMeter(s *scenario.Scenario) (run *record.Run, refused time.Duration, err error) {
	w, err := sim.New(s, sim.Options{})
	if err != nil {
		return nil, 0, err
	}
	watchStore(w, scenario.Seconds(s.DurationS), &refused)
	run, err = w.Finish()
	return run, refused, err
}

// watchStore looks at the store's status each second until an instant, and notes the first at which the leader doubts the store or its meter.
func watchStore(w *sim.World, until time.Duration, doubted *time.Duration) {
	for at := time.Second; at < until; at += time.Second {
		w.At(at, func() {
			if w.Leader() == 0 {
				return
			}
			w.Visit(w.Leader(), func(now mono.Time, c *controller.Controller) {
				if status, _ := c.StoreStatus(now); status.Reason == battery.Mismetered || status.Reason == battery.Unproven {
					*doubted = cmp.Or(*doubted, at)
				}
			})
		})
	}
}

// runStoreTrial runs a scenario, and returns an error if it broke a promise.
func runStoreTrial(file object) error {
	text, err := json.Marshal(file)
	if err != nil {
		return err
	}
	if *story {
		fmt.Println(string(text))
	}
	s, err := scenario.Parse(text)
	if err != nil {
		return err
	}
	run, refused, err := runBesideMeter(s)
	if err != nil {
		return err
	}
	summary := run.Judge()
	if *story {
		fmt.Printf("goodput %.3f, ballast %.3f, grid %.2f, store %v\n", summary.Goodput, summary.BallastShare, summary.GridShares, summary.Store)
	}
	var breaches []string
	if refused != 0 {
		breaches = append(breaches, fmt.Sprint("an honest store or its meter was doubted at ", refused))
	}
	for _, promise := range summary.Promises {
		breaches = append(breaches, promise.Breaches...)
	}
	if len(breaches) > 0 {
		return fmt.Errorf("%s", strings.Join(breaches, "; "))
	}
	return nil
}
