package faults

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
	"splay/internal/lab/plant"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
	"splay/internal/power/battery"
	"splay/test/openbug"
)

// These searches have a store that is not what it says it is, and judge the true feed. Every round has each defect,
// on a sealed site and on one that is not, and the seed draws the rest: the site, the load and the instant.

// defectSeeds is how many seeds of the other searches a round stands for.
const defectSeeds = 720

const (
	defectCapW     = storeFloorsW + 0.9*storeRangeW
	defectBudgetW  = 0.25 * defectCapW
	defectLowerW   = 29500
	defectWindowS  = 5
	defectLasts    = 12 * time.Second
	defectRunsForS = 95
)

// defectTrial is one run. Its defect begins at an instant.
type defectTrial struct {
	random     *rand.Rand
	file, site object
	events     []object
	at         time.Duration
	// prepare is done once the World is made.
	prepare []func(*sim.World)
}

// newDefectTrial draws a site with a giant, and a store that is short of charge and so holds the feed high.
func newDefectTrial(seed int64, name string, sealed bool) *defectTrial {
	var key [32]byte
	copy(key[:], fmt.Sprint(seed, name))
	random := rand.New(rand.NewChaCha8(key))
	d := &defectTrial{random: random, at: 45*time.Second + time.Duration(random.IntN(5000))*time.Millisecond}
	d.site = object{
		"cap_w": defectCapW, "nodes": storeNodes, "accelerators_per_node": storeCards, "node_base_w": storeBaseW, "controllers": 3,
		"feeders": oneOf(random, 1, 2), "swing_w": defectBudgetW, "swing_seal": "off",
		"store": object{"units": 4, "power_w": defectCapW, "energy_j": 1800 * defectCapW, "lag_ms": 2, "stops_at_once": true, "charge": 0.3},
	}
	if sealed {
		d.site["swing_w"], d.site["swing_seal"] = 2*defectCapW, "on"
		d.site["grid"] = []object{{"window_s": defectWindowS, "swing_w": defectBudgetW}}
	}
	giant := object{"name": "giant", "count": 1, "accelerators": 24, "period_s": oneOf(random, 1.3, 2, 3), "duty": oneOf(random, 0.6, 0.75), "exchange_w": 300}
	d.file = object{
		"seed": seed, "duration_s": defectRunsForS, "settle_s": storeSettleS, "site": d.site, "jobs": []object{giant},
		"accelerator": object{"peak_w": storePeakW, "floor_w": storeFloorW, "idle_w": 200},
	}
	return d
}

// then has something done to the World at an instant.
func (d *defectTrial) then(at time.Duration, do func(*sim.World)) {
	d.prepare = append(d.prepare, func(w *sim.World) { w.At(at, func() { do(w) }) })
}

// spoil gives the store some defects from the trial's instant on.
func (d *defectTrial) spoil(defects plant.Defects) {
	d.then(d.at, func(w *sim.World) { w.Meter.Store().Defects = defects })
}

func (d *defectTrial) run(t *testing.T) *record.Run {
	t.Helper()
	d.file["events"] = d.events
	text, err := json.Marshal(d.file)
	if err != nil {
		t.Fatal(err)
	}
	s, err := scenario.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	w, err := sim.New(s, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	for _, prepare := range d.prepare {
		prepare(w)
	}
	run, err := w.Finish()
	if err != nil {
		t.Fatal(err)
	}
	if *story {
		fmt.Println(string(text), "with its defect from", d.at)
		for i := 0; i < len(run.Power); i += 10 {
			least, most := feedBetween(run, time.Duration(i)*record.Interval, time.Duration(i+10)*record.Interval)
			fmt.Printf("%3d s: feed %6.0f to %6.0f W, store %6.0f W, ballast %5.0f W\n", i/10, least, most, run.Power[i].StoreW, run.Power[i].BallastW)
		}
	}
	return run
}

// feedBetween returns the lowest and the highest of the feed's means.
func feedBetween(run *record.Run, from, to time.Duration) (least, most float64) {
	rows := run.Power[from/record.Interval : min(int(to/record.Interval), len(run.Power))]
	least, most = rows[0].DrawW, rows[0].DrawW
	for _, row := range rows {
		least, most = min(least, row.DrawW), max(most, row.DrawW)
	}
	return least, most
}

// highestSwing returns the feed's highest swing in any window of defectWindowS from an instant on.
func highestSwing(run *record.Run, from time.Duration) (swing float64) {
	for at := from; at < time.Duration(len(run.Power))*record.Interval; at += record.Interval {
		least, most := feedBetween(run, at, at+defectWindowS*time.Second)
		swing = max(swing, most-least)
	}
	return swing
}

// eachDefectSeed runs a trial on each seed, on a sealed site and on one that is not.
func eachDefectSeed(t *testing.T, name string, try func(t *testing.T, d *defectTrial, sealed bool)) {
	t.Helper()
	for n := range (*seeds + defectSeeds - 1) / defectSeeds {
		for _, sealed := range []bool{true, false} {
			seed := *firstSeed + n
			t.Run(fmt.Sprintf("%s, sealed %t, seed %d", name, sealed, seed), func(t *testing.T) {
				t.Parallel()
				try(t, newDefectTrial(seed, name, sealed), sealed)
			})
		}
	}
}

// plantDefects are the ways in which a store can steer the feed wrongly, or not at all.
var plantDefects = map[string]func() plant.Defects{
	"its meter reads 0":      func() plant.Defects { return plant.Defects{Meter: func(float64) float64 { return 0 }} },
	"its meter reads a half": func() plant.Defects { return plant.Defects{Meter: func(watts float64) float64 { return watts / 2 }} },
	"its meter is frozen": func() plant.Defects {
		var last float64
		return plant.Defects{Meter: func(watts float64) float64 {
			if last == 0 {
				last = watts
			}
			return last
		}}
	},
	"it does nothing": func() plant.Defects { return plant.Defects{Derated: 1} },
	"it is derated":   func() plant.Defects { return plant.Defects{Derated: 0.8} },
}

// foundWithin is how long a defect may take to show, and the orders and allowances that rested on the store to lapse.
const foundWithin = 12 * time.Second

// ballastBetween returns the mean ballast between two instants.
func ballastBetween(run *record.Run, from, to time.Duration) (watts float64) {
	rows := run.Power[from/record.Interval : to/record.Interval]
	for _, row := range rows {
		watts += row.BallastW / float64(len(rows))
	}
	return watts
}

// Once a store's defect has had time to show, the feed keeps the cap and a sealed site's limit for good.
func TestStoreDefectSearch(t *testing.T) {
	for name, defects := range plantDefects {
		eachDefectSeed(t, name, func(t *testing.T, d *defectTrial, sealed bool) {
			d.site["store"].(object)["charge"] = oneOf(d.random, 0.3, 0.5)
			d.spoil(defects())
			run := d.run(t)
			if _, most := feedBetween(run, d.at+foundWithin, time.Hour); most > 1.01*defectCapW {
				t.Errorf("the feed carried %.0f W under a cap of %.0f W", most, defectCapW)
			}
			if swing := highestSwing(run, d.at+foundWithin); sealed && swing > defectBudgetW {
				t.Errorf("the feed swung by %.0f W under a limit of %.0f W", swing, defectBudgetW)
			}
		})
	}
}

func TestAStoreThatSaysItRestsIsNotCountedOnUntilItShowsItsPower(t *testing.T) {
	t.Parallel()
	d := newDefectTrial(1, "resting", true)
	d.site["store"].(object)["charge"] = 0.5
	wakes := d.at + 15*time.Second
	d.then(d.at, func(w *sim.World) { w.Misread = func(r *battery.Reading) { r.Impaired = w.Now() < wakes } })
	d.then(d.at+battery.Term+time.Second, func(w *sim.World) { w.Meter.Store().Defects.Derated = 1 })
	d.then(wakes, func(w *sim.World) { w.Meter.Store().Defects.Derated = 0 })
	run := d.run(t)
	if swing := highestSwing(run, d.at); swing > defectBudgetW {
		t.Errorf("the feed swung by %.0f W under a limit of %.0f W", swing, defectBudgetW)
	}
	resting, awake := ballastBetween(run, wakes-9*time.Second, wakes), ballastBetween(run, wakes+20*time.Second, wakes+29*time.Second)
	if awake > resting/10 {
		t.Errorf("%.0f W burnt while the store rested, and %.0f W once it worked again", resting, awake)
	}
}

func TestAnIdleSitesStoreIsCountedOnAgainAfterStandby(t *testing.T) {
	t.Parallel()
	d := newDefectTrial(1, "idle", true)
	d.site["store"].(object)["charge"] = 0.5
	d.file["duration_s"], d.file["jobs"].([]object)[0]["submit_s"] = 150, 149
	d.then(d.at, func(w *sim.World) {
		w.Misread = func(r *battery.Reading) { r.Impaired = w.Now() < d.at+5*time.Second }
	})
	for at, want := range map[time.Duration]battery.Reason{d.at - time.Second: battery.InUse, d.at + 20*time.Second: battery.Unproven, 140 * time.Second: battery.InUse} {
		d.then(at, func(w *sim.World) {
			w.Visit(w.Leader(), func(now mono.Time, c *controller.Controller) {
				if status, _ := c.StoreStatus(now); status.Reason != want {
					t.Errorf("at %v the reason is %q, and not %q", at, status.Reason, want)
				}
			})
		})
	}
	d.run(t)
}

func TestAStoreThatOnlySaysThatItHasWokenIsNeverCountedOn(t *testing.T) {
	t.Parallel()
	d := newDefectTrial(1, "asleep", true)
	d.file["duration_s"] = 150
	d.then(d.at, func(w *sim.World) {
		w.Misread = func(r *battery.Reading) { r.Impaired = w.Now() < d.at+10*time.Second }
	})
	d.then(d.at+battery.Term+time.Second, func(w *sim.World) { w.Meter.Store().Defects.Derated = 1 })
	if swing := highestSwing(d.run(t), d.at+10*time.Second); swing > defectBudgetW {
		t.Errorf("the feed swung by %.0f W under a limit of %.0f W", swing, defectBudgetW)
	}
}

func TestTheLimitsHoldWhileAStoresDefectIsBeingFound(t *testing.T) {
	t.Parallel()
	var passed []string
	for _, name := range slices.Sorted(maps.Keys(plantDefects)) {
		d := newDefectTrial(1, name, true)
		d.spoil(plantDefects[name]())
		run := d.run(t)
		_, most := feedBetween(run, d.at, time.Hour)
		if swing := highestSwing(run, d.at); most > 1.01*defectCapW || swing > defectBudgetW {
			passed = append(passed, fmt.Sprintf("%s: %.2f of the cap, and %.1f of the limit", name, most/defectCapW, swing/defectBudgetW))
		}
	}
	openbug.Expect(t, "a store's defect passes limits until it is found", len(passed) > 0, "%q", passed)
}
