package faults

import (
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
	"splay/internal/lab/sim"
	"splay/internal/power/battery"
	"splay/test/openbug"
)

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
