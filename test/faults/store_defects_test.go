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
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/shed"
	"splay/internal/cluster/state"
	"splay/internal/lab/plant"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
	"splay/internal/power/battery"
	"splay/test/openbug"
)

// These searches have a store that is not what it says it is, and judge the true feed. Each defect meets each kind of bound
// in every round, and the seed draws the rest: the site, the load, the instant, and an election or a dead agent.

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

// highestSwing returns the feed's highest swing in any window from an instant on.
func highestSwing(run *record.Run, from, window time.Duration) (swing float64) {
	for at := from; at < time.Duration(len(run.Power))*record.Interval; at += record.Interval {
		least, most := feedBetween(run, at, at+window)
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

// lastingOrders are the ways in which an order can outlast the leader's word. Each ends defectLasts after it begins.
var lastingOrders = map[string]func(*defectTrial){
	"silent": func(d *defectTrial) {
		d.events = append(d.events, object{"do": "mute_store", "at_s": d.at.Seconds(), "for_s": defectLasts.Seconds()})
	},
	"overlong": func(d *defectTrial) {
		d.spoil(plant.Defects{Overstays: defectLasts})
		d.then(d.at+defectLasts, func(w *sim.World) { w.Meter.Store().Defects = plant.Defects{} })
	},
	"queued": queueAnOrder,
	"queued by a dead leader": func(d *defectTrial) {
		queueAnOrder(d)
		d.events = append(d.events, object{"do": "kill", "target": "leader", "at_s": d.at.Seconds() + 0.3, "for_s": 5})
	},
	"dropped under a dead leader": func(d *defectTrial) {
		d.then(d.at, func(w *sim.World) { w.Propose(state.Command{SetWiring: &state.Wiring{}}, func(state.Result) {}) })
		d.events = append(d.events, object{"do": "kill", "target": "leader", "at_s": d.at.Seconds() + 0.1, "for_s": 5})
	},
}

func queueAnOrder(d *defectTrial) {
	d.then(d.at, func(w *sim.World) { w.Gateway = sim.Gateway{StallsAt: d.at, ResumesAt: d.at + defectLasts} })
}

// feedBound is a kind of bound on the feed. order lowers it to defectLowerW at an instant, and kept is what the API would then answer.
type feedBound struct {
	order func(d *defectTrial, at time.Duration)
	kept  func(now site.Time, s *state.State) bool
}

func orderCut(d *defectTrial, at time.Duration) {
	d.events = append(d.events, object{"do": "set_cap", "at_s": at.Seconds(), "cap_w": defectLowerW})
}

func cutIsKept(_ site.Time, s *state.State) bool {
	return s.Bound(state.WholeSite).IfOrdered(defectLowerW).InForce()
}

var feedBounds = map[string]feedBound{
	"cut": {orderCut, cutIsKept},
	"cut with no recount": {func(d *defectTrial, at time.Duration) {
		d.site["feeder_cap_w"] = 0.98 * defectLowerW / float64(d.site["feeders"].(int))
		d.site["swing_w"] = defectCapW // so that the store lifts the feed far over the feeders' caps
		orderCut(d, at)
	}, cutIsKept},
	"curtailment": {func(d *defectTrial, at time.Duration) {
		d.events = append(d.events, object{"do": "curtail", "at_s": at.Seconds() + 0.2, "notice_s": 0.2, "for_s": defectRunsForS, "cap_w": defectLowerW})
	}, func(now site.Time, s *state.State) bool {
		return slices.ContainsFunc(s.Curtailments(), func(c state.Curtailment) bool { return c.Course.Holds(now) && shed.Followed(now, s, &c) })
	}},
	"outage cap": {func(d *defectTrial, at time.Duration) {
		d.then(at, func(w *sim.World) {
			w.Propose(state.Command{SetOutageCap: &state.SetOutageCap{Watts: defectLowerW}}, func(state.Result) {})
		})
	}, func(_ site.Time, s *state.State) bool { return s.Book().OutageCap != 0 && s.OutageBound().InForce() }},
}

// No bound is called kept while an order of the store's can still lift the feed over it, and each is called kept once none can.
func TestStoreOrderSearch(t *testing.T) {
	for defect, begin := range lastingOrders {
		for kind, bound := range feedBounds {
			eachDefectSeed(t, defect+", "+kind, func(t *testing.T, d *defectTrial, _ bool) {
				begin(d)
				bound.order(d, d.at+time.Duration(400+d.random.IntN(600))*time.Millisecond)
				d.file["duration_s"] = (d.at + 2*defectLasts).Round(time.Second).Seconds()
				var kept time.Duration
				for at := d.at; at < d.at+defectLasts+9*time.Second; at += record.Interval {
					d.then(at, func(w *sim.World) {
						if kept != 0 || w.Leader() == 0 {
							return
						}
						w.Visit(w.Leader(), func(now mono.Time, c *controller.Controller) {
							if bound.kept(c.Time(now), c.State()) {
								kept = at
							}
						})
					})
				}
				run := d.run(t)
				if kept == 0 {
					t.Fatal("the bound was never called kept")
				}
				for i, row := range run.Power[kept/record.Interval+1:] {
					byNodes := kind == "outage cap" && row.StoreW >= 0 // It bounds them only in an outage, which may begin at any instant.
					if row.DrawW > 1.01*defectLowerW && !byNodes {
						t.Fatalf("the feed carried %.0f W under a bound of %d W, %v after that was called kept", row.DrawW, defectLowerW, time.Duration(i+1)*record.Interval)
					}
				}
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
			if swing := highestSwing(run, d.at+foundWithin, defectWindowS*time.Second); sealed && swing > defectBudgetW {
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
	if swing := highestSwing(run, d.at, defectWindowS*time.Second); swing > defectBudgetW {
		t.Errorf("the feed swung by %.0f W under a limit of %.0f W", swing, defectBudgetW)
	}
	resting, awake := ballastBetween(run, wakes-9*time.Second, wakes), ballastBetween(run, wakes+20*time.Second, wakes+29*time.Second)
	if awake > resting/10 {
		t.Errorf("%.0f W burnt while the store rested, and %.0f W once it worked again", resting, awake)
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
		if swing := highestSwing(run, d.at, defectWindowS*time.Second); most > 1.01*defectCapW || swing > defectBudgetW {
			passed = append(passed, fmt.Sprintf("%s: %.2f of the cap, and %.1f of the limit", name, most/defectCapW, swing/defectBudgetW))
		}
	}
	openbug.Expect(t, "a store's defect passes limits until it is found", len(passed) > 0, "%q", passed)
}

// Such an order is of a leader that was paused just before its write, or of a gateway that has a queue for each connection.
func TestAnOrderThatOvertakesALaterOnePassesNoCut(t *testing.T) {
	t.Parallel()
	d := newDefectTrial(1, "overtaken", true)
	orderCut(d, d.at)
	late := d.at + 10*time.Second
	d.then(late, func(w *sim.World) {
		w.Meter.Store().Order(late, battery.Order{Low: defectCapW - defectBudgetW, High: defectCapW, Charge: 0.5, Term: battery.Term})
	})
	run := d.run(t)
	if _, most := feedBetween(run, late+time.Second, time.Hour); most > 1.01*defectLowerW {
		t.Fatalf("a second later the feed still carried %.0f W", most)
	}
	_, most := feedBetween(run, late, time.Hour)
	openbug.Expect(t, "a store follows an order that comes out of turn", most > 1.01*defectLowerW, "the feed carried %.0f W under a cap of %d W", most, defectLowerW)
}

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
			if swing := highestSwing(run, time.Minute, 5*time.Second); swing > 0.15*defectCapW {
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
