package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/plant"
	"splay/internal/lab/sim"
	"splay/internal/power/battery"
)

// A sound store on a site that is not sealed, at any charge, is never doubted, and keeps the surge rating beside nodes that use all of the cap.
func TestStoreRechargeSearch(t *testing.T) {
	const seedsPerTrial = 25
	for n := range (*seeds + seedsPerTrial - 1) / seedsPerTrial {
		seed := *firstSeed + n
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			d := newDefectTrial(seed, "recharge", false)
			capW := storeFloorsW + storeRangeW*oneOf(d.random, 0.4, 0.55)
			powerW := capW * oneOf(d.random, 0.05, 0.3, 1)
			d.site["cap_w"], d.site["swing_w"] = capW, capW*oneOf(d.random, 0.2, 0.4)
			d.site["surge"] = object{"ratio": 1.25, "seconds": oneOf(d.random, 1, 10)}
			d.site["store"] = object{
				"units": 4, "power_w": powerW, "energy_j": powerW * oneOf(d.random, 20.0, 1800, 1800), "lag_ms": oneOf(d.random, 2, 10), "stops_at_once": true,
				"charge": oneOf(d.random, 0.02, 0.3, 0.3, 0.9), "charge_error": oneOf(d.random, 0, 0.05),
			}
			d.file["duration_s"] = 150
			d.file["jobs"] = []object{{"name": "job", "count": 6, "accelerators": 4, "duty": oneOf(d.random, 0.7, 0.9)}}
			doubted := d.watchDoubts(150 * time.Second)
			summary := d.run(t).Judge()
			if broken := summary.Broken(); slices.Contains(broken, "cap") || slices.Contains(broken, "lease") || *doubted != 0 {
				t.Errorf("the store was doubted at %v: %v", *doubted, summary.Promises)
			}
		})
	}
}

// watchDoubts returns where the first instant will be at which the leader doubts the store or its meter.
func (d *defectTrial) watchDoubts(until time.Duration) *time.Duration {
	doubted := new(time.Duration)
	d.prepare = append(d.prepare, func(w *sim.World) { watchStore(w, until, doubted) })
	return doubted
}

// newSteadyTrial has a site that is half busy and is not sealed, whose store is far under the charge that it is to have.
func newSteadyTrial() *defectTrial {
	d := newDefectTrial(1, "steady", false)
	d.site["swing_w"] = 0.15 * defectCapW
	d.file["jobs"] = []object{{"name": "job", "count": 3, "accelerators": 4, "duty": 0.99}}
	return d
}

func TestAStoreThatIsShortOfChargeNeverStepsTheFeed(t *testing.T) {
	t.Parallel()
	for name, event := range map[string]object{
		"as it is added": {"do": "mute_store", "at_s": 0, "for_s": 70},
		"as it is lost":  {"do": "mute_store", "at_s": 150},
		"in a ramp":      {"do": "curtail", "at_s": 400, "notice_s": 300, "ramp_s": 300, "for_s": 10, "cap_w": 0.8 * defectCapW},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newSteadyTrial()
			d.file["duration_s"], d.events = 170, []object{event}
			run := d.run(t)
			if swing := highestSwing(run, time.Minute); swing > 0.15*defectCapW {
				t.Errorf("the feed moved by %.0f W in 5 s, under a budget of %.0f W a minute", swing, 0.15*defectCapW)
			}
			if taken := -run.Power[1450].StoreW; taken < 0.02*defectCapW {
				t.Errorf("the store took only %.0f W", taken)
			}
		})
	}
}

// Its controller steers by the charge that it reports, and the wiring states an error of that.
func TestAStoreThatStopsLateIsNotRunFlat(t *testing.T) {
	t.Parallel()
	d := newDefectTrial(1, "late", true)
	const joules = 12 * defectCapW
	d.site["surge"] = object{"ratio": 1.25, "seconds": 10}
	d.site["store"] = object{"units": 4, "power_w": defectCapW / 2, "energy_j": joules, "lag_ms": 2, "charge": 0.5}
	d.file["duration_s"], d.file["jobs"].([]object)[0]["duty"] = 200, 0.8
	d.then(0, func(w *sim.World) {
		stated := *w.Controller(w.Leader()).State().Store()
		stated.ChargeError = 0.05
		w.Propose(state.Command{SetWiring: &state.Wiring{Store: &stated}}, func(state.Result) {})
	})
	run := d.run(t)
	if last := run.Power[len(run.Power)-1]; last.StoreJ < 0.3*joules || !run.Judge().Held() {
		t.Errorf("%.0f%% of the charge is left: %v", 100*last.StoreJ/joules, run.Judge().Promises)
	}
}

// chargeAfterStandby returns the charge that is left of a small store beside a steady load, two minutes after it reported standby for some time.
func chargeAfterStandby(t *testing.T, rated bool, standby time.Duration) float64 {
	t.Helper()
	d := newDefectTrial(1, "standby", true)
	const capW = storeFloorsW + 0.5*storeRangeW
	const joules = 6 * capW
	d.site["cap_w"] = capW
	if rated {
		d.site["surge"] = object{"ratio": 1.25, "seconds": 10}
	}
	d.site["store"] = object{"units": 4, "power_w": capW / 4, "energy_j": joules, "lag_ms": 2, "stops_at_once": true, "charge": 0.5}
	d.file["duration_s"], d.file["jobs"].([]object)[0]["duty"] = 160, 0.99
	d.then(d.at, func(w *sim.World) { w.Misread = func(r *battery.Reading) { r.Impaired = w.Now() < d.at+standby } })
	run := d.run(t)
	if judged := run.Judge(); !judged.Held() {
		t.Error(judged.Promises)
	}
	return run.Power[len(run.Power)-1].StoreJ / joules
}

func TestAMomentOfStandbyDoesNotRunAStoreFlat(t *testing.T) {
	t.Parallel()
	for _, rated := range []bool{false, true} {
		usual, left := chargeAfterStandby(t, rated, 0), chargeAfterStandby(t, rated, time.Second)
		t.Log(usual, left)
		if left < usual-0.15 {
			t.Errorf("rated %t: %.0f%% of the charge is left, and %.0f%% with no standby", rated, 100*left, 100*usual)
		}
	}
}

func TestAStoreWhoseMeterIsShownLateIsNotDoubtedAfterACut(t *testing.T) {
	t.Parallel()
	d := newDefectTrial(1, "late meter", false)
	for i, part := range []float64{0.6, 1, 0.5, 1} {
		d.events = append(d.events, object{"do": "set_cap", "at_s": 50 + 8*i, "cap_w": part * defectCapW})
	}
	var feeds []site.Watts
	d.then(0, func(w *sim.World) {
		w.Misread = func(r *battery.Reading) {
			const polls = int(1600 * time.Millisecond / battery.Poll)
			feeds = append(feeds, r.Feed)
			r.Feed = feeds[max(len(feeds)-1-polls, 0)]
		}
	})
	doubted := d.watchDoubts(defectRunsForS * time.Second)
	if d.run(t); *doubted != 0 {
		t.Errorf("the store was doubted at %v", *doubted)
	}
}

// rechargeByLowMeters has a store recharge beside a busy site, by meters that read low, and checks the true feed against the cap.
func rechargeByLowMeters(t *testing.T, sealed bool) {
	t.Helper()
	for name, vary := range map[string]func(*defectTrial){
		"plain":           func(*defectTrial) {},
		"inexact sensors": func(d *defectTrial) { d.file["accelerator"].(object)["sensor_error"] = 0.05 },
		"an election":     func(d *defectTrial) { d.events = []object{{"do": "kill", "target": "leader", "at_s": 100}} },
		"a narrow corridor": func(d *defectTrial) {
			d.site["grid"] = []object{{"window_s": defectWindowS, "swing_w": 0.08 * defectCapW}}
		},
	} {
		for _, gain := range []float64{0.85, 0.9, 0.95} {
			t.Run(fmt.Sprint(name, ", a gain of ", gain), func(t *testing.T) {
				t.Parallel()
				d := newDefectTrial(1, "low meter", sealed)
				d.file["duration_s"], d.file["jobs"] = 200, []object{{"name": "job", "count": 6, "accelerators": 4, "duty": 0.8}}
				d.at = 0
				vary(d)
				d.spoil(plant.Defects{Meter: func(watts float64) float64 { return gain * watts }})
				if _, most := feedBetween(d.run(t), 30*time.Second, time.Hour); most > 1.01*defectCapW {
					t.Errorf("the feed carried %.0f W under a cap of %.0f W", most, defectCapW)
				}
			})
		}
	}
}

func TestAStoreWhoseMeterReadsALittleLowRechargesUnderTheCap(t *testing.T) {
	t.Parallel()
	rechargeByLowMeters(t, false)
}

func TestASealedSitesStoreWhoseMeterReadsALittleLowRechargesUnderTheCap(t *testing.T) {
	t.Parallel()
	rechargeByLowMeters(t, true)
}
