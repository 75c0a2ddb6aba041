package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
	"splay/internal/power/wiring"
	"splay/test/openbug"
)

// busySealed has four nodes under a cap that binds.
const busySealed = `{"duration_s": 600, "site": {"cap_w": 50000, "nodes": 4, "accelerators_per_node": 8, "feeders": %d, "swing_w": 1e6, "swing_seal": "on"},
		"jobs": [{"name": "a", "count": 4, "accelerators": 8, "period_s": [2, 4]}]}`

func busySealedSite(t *testing.T, feeders int) *World {
	return withEightKilowatts(begin(t, 20, busySealed, feeders))
}

// withEightKilowatts lets a site swing by 8 kW in a minute, and waits for it to settle.
func withEightKilowatts(w *World) *World {
	w.Propose(state.Command{SetSwing: &state.SetSwing{Budget: new(site.Watts(8000))}}, func(state.Result) {})
	w.RunUntil(150 * time.Second)
	return w
}

func keepsEightKilowatts(t *testing.T, w *World) {
	t.Helper()
	run := recordOf(t, w)
	for from := 150 * time.Second; from < 530*time.Second; from += 5 * time.Second {
		if swing := run.Swing(from, from+time.Minute); swing > 8000 {
			t.Fatalf("the draw moved by %.0f W in the minute from %v", swing, from)
		}
	}
}

func TestASealedSiteMakesRoomForANewcomerWithinItsBudget(t *testing.T) {
	t.Parallel()
	for _, feeders := range []int{1, 2} {
		t.Run(fmt.Sprint(feeders, " feeders"), func(t *testing.T) {
			t.Parallel()
			takesANewcomerWithinItsBudget(t, busySealedSite(t, feeders))
		})
	}
}

func TestFeedersThatAreCurtailedTogetherKeepASealedSitesBudget(t *testing.T) {
	t.Parallel()
	w := busySealedSite(t, 4)
	for feeder := range site.FeederID(4) {
		interval := state.Interval{Watts: 9000, In: 240 * time.Second, For: 20 * time.Second}
		w.Propose(state.Command{Curtail: &state.Curtail{Scope: curtail.OnFeeder(feeder), Intervals: []state.Interval{interval}}}, func(state.Result) {})
	}
	keepsEightKilowatts(t, w)
}

func TestASealedSiteWithAnOutageCapMakesRoomForANewcomerWithinItsBudget(t *testing.T) {
	t.Parallel()
	for _, feeders := range []int{1, 2} {
		for _, outageCap := range []site.Watts{26_000, 49_000} {
			t.Run(fmt.Sprint(feeders, " feeders and ", outageCap), func(t *testing.T) {
				t.Parallel()
				w := begin(t, 20, busySealed, feeders)
				w.Propose(state.Command{SetOutageCap: &state.SetOutageCap{Watts: outageCap}}, func(state.Result) {})
				takesANewcomerWithinItsBudget(t, withEightKilowatts(w))
			})
		}
	}
}

func takesANewcomerWithinItsBudget(t *testing.T, w *World) {
	t.Helper()
	enrolNewcomer(w)
	w.RunUntil(590 * time.Second)
	if s := w.Controller(w.Leader()).State(); !s.Covered(s.NodeByName("new")) {
		t.Error("the newcomer never got its floor")
	}
	keepsEightKilowatts(t, w)
}

func enrolNewcomer(w *World) {
	spec := state.NodeSpec{Name: "new", Proof: "proof", Hardware: w.Controller(w.Leader()).State().Node(1).Hardware}
	w.Propose(state.Command{Enrol: &spec}, func(state.Result) {})
}

func TestANewcomerWaitsThroughARestartOfTheControllers(t *testing.T) {
	t.Parallel()
	for seed := range 4 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			const restart = `{"seed": %d, "events": [{"at_s": 154, "do": "kill", "target": "controllers:3", "for_s": 2}], `
			takesANewcomerWithinItsBudget(t, withEightKilowatts(begin(t, 20, restart+busySealed[1:], seed+1, 1)))
		})
	}
}

func TestANewcomerDoesNotHastenASealedSitesRamp(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		feeders          int
		scope            curtail.Scope
		watts, outageCap site.Watts
		enrols           time.Duration
	}{
		"in the ramp":         {feeders: 1, watts: 44_000, enrols: 200 * time.Second},
		"before the ramp":     {feeders: 2, watts: 44_000, enrols: 155 * time.Second},
		"on its feeder":       {feeders: 2, scope: curtail.OnFeeder(0), watts: 22_000, enrols: 250 * time.Second},
		"on another feeder":   {feeders: 2, scope: curtail.OnFeeder(1), watts: 22_000, enrols: 250 * time.Second},
		"under an outage cap": {feeders: 1, watts: 44_000, outageCap: 30_000, enrols: 200 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := begin(t, 20, strings.Replace(busySealed, "600", "900", 1), c.feeders)
			w.Propose(state.Command{SetOutageCap: &state.SetOutageCap{Watts: c.outageCap}}, func(state.Result) {})
			interval := state.Interval{Watts: c.watts, In: 130 * time.Second, For: time.Hour}
			withEightKilowatts(w).Propose(state.Command{Curtail: &state.Curtail{Scope: c.scope, Intervals: []state.Interval{interval}}}, func(state.Result) {})
			w.RunUntil(c.enrols)
			enrolNewcomer(w)
			w.RunUntil(281 * time.Second)
			if inForce, _ := w.Controller(w.Leader()).State().Book().Beneath(c.scope); inForce > c.watts {
				t.Errorf("%v is in force at the deadline", inForce)
			}
			w.RunUntil(890 * time.Second)
			takesANewcomerWithinItsBudget(t, w)
		})
	}
}

func TestASmallCutTakesOnlyItsOwnWattsWhileANewcomerWaits(t *testing.T) {
	t.Parallel()
	w := busySealedSite(t, 2)
	enrolNewcomer(w)
	w.RunUntil(152 * time.Second)
	w.Propose(state.Command{SetCap: &state.SetCap{Watts: 49_900}}, func(state.Result) {})
	w.RunUntil(153 * time.Second)
	hasRoomForAnIdleNewcomer(t, w, 49_900)
	takesANewcomerWithinItsBudget(t, w)
}

func TestARampEndsWithRoomForTheIdleDrawOfANewcomerThatWaits(t *testing.T) {
	t.Parallel()
	for _, feeders := range []int{1, 2} {
		t.Run(fmt.Sprint(feeders, " feeders"), func(t *testing.T) {
			t.Parallel()
			w := withEightKilowatts(begin(t, 20, strings.Replace(busySealed, "600", "900", 1), feeders))
			enrolNewcomer(w)
			interval := state.Interval{Watts: 44_000, In: 130 * time.Second, For: time.Hour}
			w.Propose(state.Command{Curtail: &state.Curtail{Intervals: []state.Interval{interval}}}, func(state.Result) {})
			w.RunUntil(280 * time.Second)
			hasRoomForAnIdleNewcomer(t, w, 44_000)
			w.RunUntil(890 * time.Second)
			takesANewcomerWithinItsBudget(t, w)
		})
	}
}

// newcomersIdle is the draw of a machine of busySealed that has no job.
const newcomersIdle = 8 * 300

func mostBesideAnIdleNewcomer(w *World) site.Watts {
	s := w.Controller(w.Leader()).State()
	return s.Book().Floors() - s.NodeByName("new").Reserved() + newcomersIdle + s.Book().Charges()
}

func hasRoomForAnIdleNewcomer(t *testing.T, w *World, watts site.Watts) {
	t.Helper()
	book := w.Controller(w.Leader()).State().Book()
	if most := mostBesideAnIdleNewcomer(w); book.InForce != watts || most > watts {
		t.Errorf("%v is in force, and the site may draw %v", book.InForce, most)
	}
}

func TestASealedRackMakesRoomForAListedNodeWithinItsBudget(t *testing.T) {
	t.Parallel()
	for _, enrols := range []bool{false, true} {
		t.Run(fmt.Sprint("enrols ", enrols), func(t *testing.T) {
			t.Parallel()
			w := begin(t, 20, busySealed, 1)
			list := func(names ...string) {
				for node := range w.Controller(w.Leader()).State().Nodes(0) {
					names = append(names, node.Name)
				}
				rack := state.Rack{Name: "rack", Nodes: strings.Join(names, ","), NodePeak: 20_000, Supply: wiring.Supply{Hard: 50_000}}
				w.Propose(state.Command{SetWiring: &state.Wiring{Racks: []state.Rack{rack}}}, func(state.Result) {})
			}
			list()
			w.Propose(state.Command{SetCap: &state.SetCap{Watts: 200_000}}, func(state.Result) {})
			withEightKilowatts(w)
			list("new")
			for second := 151; !enrols && second < 400; second++ {
				w.RunUntil(time.Duration(second) * time.Second)
				if s := w.Controller(w.Leader()).State(); s.LimitsInForce()[0] != 0 && 4*s.RaisedCeiling(s.Node(1))+s.Node(1).Reserved() > 50_000 {
					t.Fatalf("at %d s the rack is said to be in force, with no room for the listed node", second)
				}
			}
			for second := 152; enrols && second < 400; second += 5 {
				w.RunUntil(time.Duration(second) * time.Second)
				enrolNewcomer(w)
				s := w.Controller(w.Leader()).State()
				if node := s.NodeByName("new"); node != nil && s.Covered(node) && 4*s.RaisedCeiling(s.Node(1))+node.Reserved() > 50_000 {
					t.Fatalf("at %d s it has its floor beside ceilings of %v", second, s.RaisedCeiling(s.Node(1)))
				}
				if s.NodeByName("new") != nil && 4*s.RaisedCeiling(s.Node(1))+newcomersIdle > 50_000 {
					t.Fatalf("at %d s it is switched on beside ceilings of %v", second, s.RaisedCeiling(s.Node(1)))
				}
			}
			w.RunUntil(585 * time.Second)
			if s := w.Controller(w.Leader()).State(); s.RaisedCeiling(s.Node(1)) > 10_000 || s.Ceiling("new") < 9990 {
				t.Errorf("the ceilings have come to %v and %v", s.RaisedCeiling(s.Node(1)), s.Ceiling("new"))
			}
			if inForce := w.Controller(w.Leader()).State().LimitsInForce()[0]; inForce != 50_000 {
				t.Errorf("%v is in force in the end", inForce)
			}
			takesANewcomerWithinItsBudget(t, w)
		})
	}
}

func underAGridsLimit(t *testing.T) *World {
	return begin(t, 20, strings.Replace(busySealed, `"swing_w"`, `"grid": [{"window_s": 5, "swing_w": 4000}], "swing_w"`, 1), 1)
}

func TestNoNodeEnrolsInARampThatKeepsAGridsLimit(t *testing.T) {
	t.Parallel()
	w := underAGridsLimit(t)
	interval := state.Interval{Watts: 44_000, In: 40 * time.Second, For: time.Hour}
	w.Propose(state.Command{Curtail: &state.Curtail{Ramp: 35 * time.Second, Intervals: []state.Interval{interval}}}, func(state.Result) {})
	w.RunUntil(40 * time.Second)
	enrolNewcomer(w)
	for _, second := range []int{41, 59, 63} {
		w.RunUntil(time.Duration(second) * time.Second)
		if enrolled := w.Controller(w.Leader()).State().NodeByName("new") != nil; enrolled != (second > 60) {
			t.Errorf("at %d s, that it has enrolled is %t", second, enrolled)
		}
	}
}

func TestNoListedNodeTakesBusyCeilingsUnderAGridsLimit(t *testing.T) {
	t.Parallel()
	rack := func(name, nodes string, hard site.Watts) state.Rack {
		return state.Rack{Name: name, Nodes: nodes, NodePeak: 20_000, Supply: wiring.Supply{Hard: hard}}
	}
	for name, wirings := range map[string][][]state.Rack{
		"a fifth node":   {{rack("a", "%s", 50_000)}, {rack("a", "%s,new", 50_000)}},
		"a first wiring": {{rack("a", "%s,new[1-4]", 60_000)}},
		"a move":         {{rack("a", "%s", 60_000), rack("b", "new[1-4]", 60_000)}, {rack("a", "new1", 60_000), rack("b", "%s,new[2-4]", 60_000)}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := underAGridsLimit(t)
			var names []string
			for node := range w.Controller(w.Leader()).State().Nodes(0) {
				names = append(names, node.Name)
			}
			for i, racks := range wirings {
				for i := range racks {
					racks[i].Nodes = strings.Replace(racks[i].Nodes, "%s", strings.Join(names, ","), 1)
				}
				w.RunUntil(time.Duration(100+10*i) * time.Second)
				w.Propose(state.Command{SetWiring: &state.Wiring{Racks: racks}}, func(state.Result) {})
			}
			w.RunUntil(290 * time.Second)
			if s := w.Controller(w.Leader()).State(); slices.Contains(s.LimitsInForce(), 0) || s.RaisedCeiling(s.Node(1)) > 10_000 {
				t.Errorf("the ceilings are at %v, and %v are in force", s.RaisedCeiling(s.Node(1)), s.LimitsInForce())
			}
			run := recordOf(t, w)
			for from := 95 * time.Second; from < 290*time.Second; from += time.Second {
				if swing := run.Swing(from, from+5*time.Second); swing > 4000 {
					t.Fatalf("the draw moved by %.0f W from %v", swing, from)
				}
			}
		})
	}
}

func TestACurtailmentWithNoNoticeTakesOnlyItsOwnWattsWhileANewcomerWaits(t *testing.T) {
	t.Parallel()
	w := busySealedSite(t, 2)
	enrolNewcomer(w)
	w.RunUntil(152 * time.Second)
	w.Propose(state.Command{Curtail: &state.Curtail{Intervals: []state.Interval{{Watts: 49_900, For: time.Hour}}}}, func(state.Result) {})
	w.RunUntil(154 * time.Second)
	hasRoomForAnIdleNewcomer(t, w, 49_900)
	takesANewcomerWithinItsBudget(t, w)
}

func TestACurtailmentThatHoldsMakesRoomForANewcomersIdleDrawAtOnce(t *testing.T) {
	t.Parallel()
	for _, scope := range []curtail.Scope{{}, curtail.OnFeeder(0)} {
		w := begin(t, 20, busySealed, 1)
		w.Propose(state.Command{Curtail: &state.Curtail{Scope: scope, Intervals: []state.Interval{{Watts: 47_000, For: time.Hour}}}}, func(state.Result) {})
		enrolNewcomer(withEightKilowatts(w))
		w.RunUntil(152 * time.Second)
		if most := mostBesideAnIdleNewcomer(w); most > 47_000 {
			t.Errorf("%+v may draw %v", scope, most)
		}
		w.RunUntil(590 * time.Second)
		if s := w.Controller(w.Leader()).State(); !s.Covered(s.NodeByName("new")) {
			t.Error("the newcomer never got its floor")
		}
		recordOf(t, w)
	}
}

func TestACapIsNotShownInForceUntilItHasRoomForANewcomersIdleDraw(t *testing.T) {
	for name, settled := range map[string]func(*testing.T) *World{
		"one feeder":     func(t *testing.T) *World { return busySealedSite(t, 1) },
		"two feeders":    func(t *testing.T) *World { return busySealedSite(t, 2) },
		"a grid's limit": func(t *testing.T) *World { return withEightKilowatts(underAGridsLimit(t)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := settled(t)
			enrolNewcomer(w)
			var shown site.Watts
			for w.RunUntil(151 * time.Second); shown != 50_000 && w.Now() < 180*time.Second; w.RunUntil(w.Now() + time.Second/4) {
				shown, _ = w.Controller(w.Leader()).State().CapsInForce()
				if most := mostBesideAnIdleNewcomer(w); most > shown {
					t.Fatalf("at %v the site may draw %v, and %v is shown in force", w.Now(), most, shown)
				}
			}
			if shown != 50_000 {
				t.Errorf("after 30 s, %v is in force", shown)
			}
		})
	}
}

func TestAStandingCapMakesRoomForANewcomersIdleDrawAtOnce(t *testing.T) {
	for _, feeders := range []int{1, 2} {
		t.Run(fmt.Sprint(feeders, " feeders"), func(t *testing.T) {
			t.Parallel()
			w := busySealedSite(t, feeders)
			enrolNewcomer(w)
			w.RunUntil(152 * time.Second)
			hasRoomForAnIdleNewcomer(t, w, 50_000)
		})
	}
}

func TestACapMakesRoomForANewcomersIdleDrawAtOnceUnderAGridsLimit(t *testing.T) {
	t.Parallel()
	w := withEightKilowatts(underAGridsLimit(t))
	enrolNewcomer(w)
	w.RunUntil(152 * time.Second)
	most := mostBesideAnIdleNewcomer(w)
	openbug.Expect(t, "a waiting newcomer's idle draw passes the cap of a site with a grid's limit", most > 50_000, "the site may draw %v", most)
}
