package faults

import (
	"encoding/json"
	"fmt"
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
