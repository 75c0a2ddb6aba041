package sim

import (
	"fmt"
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

func hasRoomForAnIdleNewcomer(t *testing.T, w *World, watts site.Watts) {
	t.Helper()
	s := w.Controller(w.Leader()).State()
	book := s.Book()
	if most := book.Floors() - s.NodeByName("new").Reserved() + newcomersIdle + book.Charges(); book.InForce != watts || most > watts {
		t.Errorf("%v is in force, and the site may draw %v", book.InForce, most)
	}
}

func TestASealedRackMakesRoomForAListedNodeWithinItsBudget(t *testing.T) {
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
	swing := recordOf(t, w).Swing(150*time.Second, 210*time.Second)
	openbug.Expect(t, "a wiring lowers sealed ceilings at once", swing > 8000, "the draw moved by %.0f W", swing)
}

func underAGridsLimit(t *testing.T) *World {
	return begin(t, 20, strings.Replace(busySealed, `"swing_w"`, `"grid": [{"window_s": 5, "swing_w": 4000}], "swing_w"`, 1), 1)
}

// refuses runs a world until some second, and reports whether it then refuses a command.
func refuses(w *World, second int, command state.Command) (refused bool) {
	w.RunUntil(time.Duration(second) * time.Second)
	w.Propose(command, func(result state.Result) { refused = result.Refusal != nil })
	w.RunUntil(time.Duration(second+1) * time.Second)
	return refused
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
	w := underAGridsLimit(t)
	rack := func(hard site.Watts, names ...string) state.Command {
		for node := range w.Controller(w.Leader()).State().Nodes(0) {
			names = append(names, node.Name)
		}
		rack := state.Rack{Name: "rack", Nodes: strings.Join(names, ","), NodePeak: 20_000, Supply: wiring.Supply{Hard: hard}}
		return state.Command{SetWiring: &state.Wiring{Racks: []state.Rack{rack}}}
	}
	if refuses(w, 30, rack(52_000)) || refuses(w, 35, rack(50_000)) {
		t.Error("a first wiring or a cut was refused")
	}
	if !refuses(w, 40, rack(50_000, "new")) {
		t.Error("a fifth node was listed in a full rack")
	}
	if refuses(w, 45, rack(62_500, "new")) {
		t.Error("a fifth node was refused, although it brings its own watts")
	}
}
