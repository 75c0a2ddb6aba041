package sim

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/test/openbug"
)

// pacedCap is the cap of a site of 24 nodes whose cards differ, so that only one card of each gang is ever throttled.
const pacedCap = 192_000

// pacedSite is how that site is kept, and when its cap is cut.
type pacedSite struct {
	swing   string
	options Options
	at      time.Duration
}

const narrowCorridor = `"swing_w": 32000, "grid": [{"window_s": 5, "swing_w": 19200}]`

var (
	pacedRising   = pacedSite{narrowCorridor + `, "limits_from_s": 0.1`, Options{Cold: true}, 40 * time.Second}
	pacedStanding = pacedSite{narrowCorridor + `, "limits_from_s": 0.1`, Options{Cold: true, StandFrom: 1}, 80 * time.Second}
	pacedRisen    = pacedSite{narrowCorridor + `, "limits_from_s": 20`, Options{StandFrom: 1}, 50 * time.Second}
	pacedUnsealed = pacedSite{`"swing_w": 160000, "swing_seal": "off"`, Options{}, 30 * time.Second}
)

// begin runs the site until its cut is due.
func (p pacedSite) begin(t *testing.T, seed, gangs int, job, events string) *World {
	t.Helper()
	w, err := New(parse(t, `{"seed": %d, "duration_s": %v, "settle_s": 25, %s,
		"site": {"cap_w": %d, "nodes": 24, "accelerators_per_node": 4, "node_base_w": 2400, "feeders": 1, %s},
		"jobs": [{"name": "gang", "count": %d, "accelerators": %d, "even": true, %s}], "events": [%s]}`,
		seed, p.at.Seconds()+50, unevenCards, pacedCap, p.swing, gangs, 96/gangs, job, events), p.options)
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(p.at)
	return w
}

func TestACutIsOnTimeBesideWorkingGangsInANarrowCorridor(t *testing.T) {
	for name, c := range map[string]struct {
		pacedSite
		gangs, percent int
	}{
		"the site rises":                   {pacedRising, 6, 90},
		"a giant rises":                    {pacedRising, 1, 90},
		"the cut lowers standing nodes":    {pacedStanding, 6, 80},
		"the cut lowers a standing giant":  {pacedStanding, 1, 80},
		"the site has risen":               {pacedRisen, 6, 90},
		"the cut passes the grid's limit":  {pacedRisen, 6, 80},
		"the site has no corridor":         {pacedUnsealed, 6, 75},
		"a giant's site has risen, by 20%": {pacedRisen, 1, 80},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cut := site.Watts(pacedCap * c.percent / 100)
			order := fmt.Sprintf(`{"at_s": %v, "do": "set_cap", "cap_w": %d}`, c.at.Seconds(), cut)
			w := c.begin(t, 1, c.gangs, `"exchange_w": 500, "period_s": [2, 4]`, order)
			if !confirms(w, cut, c.at+2*time.Second) {
				t.Error("the cut is not in force within 2 s")
			}
			if got := finish(t, w).Judge(); !got.Held() {
				t.Errorf("%+v", got.Promises)
			}
		})
	}
}

// With periods of up to 10 s, a gang's own exchange seldom comes in time to show its cards.
func TestACutIsOnTimeBesideSlowGangsInANarrowCorridor(t *testing.T) {
	t.Parallel()
	const cut, at = 518_400, 40 * time.Second
	w, err := New(parse(t, `{"duration_s": 90, "settle_s": 25, %s,
		"site": {"cap_w": 576000, "nodes": 72, "accelerators_per_node": 4, "node_base_w": 2400, "feeders": 1,
			"swing_w": 96000, "grid": [{"window_s": 5, "swing_w": 57600}], "limits_from_s": 0.1},
		"jobs": [{"name": "gang", "count": 9, "accelerators": 32, "even": true, "exchange_w": 500, "period_s": [2, 10]}]}`,
		unevenCards), Options{Cold: true})
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(at)
	w.SetCap(cut)
	if !confirms(w, cut, at+2*time.Second) {
		t.Error("the cut is not in force within 2 s")
	}
}

// The order passes the grid's limit, so the ledger has no room of its own for the tests.
func TestOtherOrdersAreOnTimeBesideWorkingGangs(t *testing.T) {
	const watts = pacedCap * 4 / 5
	limitHolds := func(w *World) bool {
		hall, _ := leaderState(w).Tree().Find("hall-0")
		return leaderState(w).LimitsInForce()[hall] == watts
	}
	for name, c := range map[string]struct {
		order state.Command
		holds func(*World) bool
	}{
		"a named limit": {state.Command{LowerLimits: []state.LimitCap{{Name: "hall-0", Watts: watts}}}, limitHolds},
		"a curtailment": {state.Command{Curtail: &state.Curtail{Intervals: []state.Interval{{Watts: watts, For: time.Minute}}}}, mayBeMet},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := pacedRisen
			p.swing += `, "wiring": [{"name": "hall", "nodes": 24, "hard_w": 400000}]`
			w := p.begin(t, 1, 6, `"exchange_w": 500, "period_s": [2, 4]`, "")
			w.Propose(c.order, func(state.Result) {})
			w.RunUntil(p.at + 2*time.Second)
			if !c.holds(w) {
				t.Error("it does not hold within 2 s")
			}
		})
	}
}

// A new primary's ledger opens only after 3 s if a node is dead.
func TestACutIsOnTimeBesideWorkingGangsAndANewKeeper(t *testing.T) {
	t.Parallel()
	const cut = pacedCap * 4 / 5
	p := pacedStanding
	w := p.begin(t, 1, 6, `"exchange_w": 500, "period_s": [2, 4]`, `{"at_s": 60, "do": "power_off", "target": "nodes:1"}`)
	w.Hit(scenario.Kill, ControllerProcess(leaderState(w).Book().Feeders[0].Primary.ID))
	w.RunUntil(p.at + 500*time.Millisecond)
	w.SetCap(cut)
	if !confirms(w, cut, w.Now()+4*time.Second) {
		t.Error("the cut is not in force within 4 s")
	}
}

// A rack's limit holds one rank at its floor, as a fault might, and the giant keeps that pace. Its cycle then takes about 9 s.
func TestACutWaitsOnlyForACycleBesideAGiantThatOneRankHoldsDown(t *testing.T) {
	for seed := 1; seed <= 3; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			const cut = pacedCap * 4 / 5
			p := pacedRisen
			p.swing += `, "wiring": [{"name": "rack", "nodes": 1, "hard_w": 20000}]`
			w := p.begin(t, seed, 1, `"exchange_w": 500, "period_s": 4, "duty": 0.75`, "")
			w.Propose(state.Command{LowerLimits: []state.LimitCap{{Name: "rack-0", Watts: 5200}}}, func(state.Result) {})
			w.RunUntil(w.Now() + time.Duration(10+seed)*time.Second)
			at := w.Now()
			w.SetCap(cut)
			if !confirms(w, cut, at+12*time.Second) {
				t.Error("the cut is not in force within 12 s")
			}
		})
	}
}

// Ballast hides the stall, and a test uncovers it. A deaf card keeps its ballast, and so reads just as work near its limit does.
func TestATestConfirmsNoCutBesideStalledGangs(t *testing.T) {
	const resumes = 100 * time.Second
	for name, c := range map[string]struct {
		cut  site.Watts
		deaf bool
	}{
		"sound cards":                   {pacedCap * 3 / 4, false},
		"deaf cards over their limits":  {pacedCap * 3 / 4, true},
		"deaf cards about their limits": {pacedCap * 9 / 10, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := pacedStanding.begin(t, 1, 6, `"exchange_w": 500, "period_s": [2, 4]`, `{"at_s": 78, "do": "stall", "for_s": 22}`)
			for node := 0; c.deaf && node < 24; node++ {
				w.Hit(scenario.DeafenCard, NodeProcess(node))
			}
			w.SetCap(c.cut)
			if confirms(w, c.cut, resumes) {
				t.Errorf("the cut is in force at %v, with no card tested", w.Now())
			}
			if !c.deaf && !confirms(w, c.cut, resumes+2*time.Second) {
				t.Error("the cut is not in force within 2 s of the stall's end")
			}
		})
	}
}

// A card follows a limit that is lowered under its job's stall, and is throttled. That says nothing of the task's other cards.
func TestOneCardsTestConfirmsNoOtherCardOfAStalledGang(t *testing.T) {
	for _, stallW := range []int{960, 1020, 1080} {
		t.Run(fmt.Sprint(stallW, " W"), func(t *testing.T) {
			t.Parallel()
			const cut = pacedCap * 9 / 10
			p := pacedRisen
			w := p.begin(t, 1, 6, fmt.Sprintf(`"exchange_w": %d, "period_s": [2, 4]`, stallW), `{"at_s": 48, "do": "stall", "for_s": 30}`)
			w.SetCap(cut)
			tested := map[[2]int]bool{}
			for w.Now() < 70*time.Second && !confirms(w, cut, w.Now()+50*time.Millisecond) {
				for i := range 24 * 4 {
					if node, card := i/4, i%4; w.Plant.Node(node).LimitInEffect(card) < 0.95*float64(stallW) {
						tested[[2]int{node, card}] = true
					}
				}
			}
			// The cut has room for 34 cards at their peaks.
			if w.Now() < 70*time.Second && len(tested) < 24*4-34 {
				t.Errorf("the cut is in force at %v, though only %d cards have had a limit under their draw", w.Now(), len(tested))
			}
		})
	}
}

// eightStall has eight nodes, whose jobs of one card each stall from 15 s to 35 s. The cap is cut at 23 s.
const eightStall = `{"duration_s": 45, "site": {"cap_w": 50000, "swing_w": 1000000, "swing_seal": "off", "nodes": 8, "accelerators_per_node": 4},
	"jobs": [{"name": "a", "count": 32, "accelerators": 1, "period_s": 20, "duty": 0.99}],
	"events": [{"at_s": 23, "do": "set_cap", "cap_w": 36000}, ` + stallAt15 + `%s]}`

func TestTheSimulatedOperatorWaitsForWhatAUserIsTold(t *testing.T) {
	t.Parallel()
	got := finish(t, begin(t, 1, eightStall, "")).Judge()
	if len(got.Cuts) != 1 || !got.Cuts[0].InForce || got.Cuts[0].TookS < 12 || got.Cuts[0].TookS > 13 {
		t.Errorf("the cuts are %v, though the jobs resume after 12 s", got.Cuts)
	}
	if !got.Held() {
		t.Errorf("%+v", got.Promises)
	}
}

// The cut has room for the deaf cards at their peaks as soon as the others are seen, but those must first have been lowered for them.
func TestACutGivesADeafCardTimeToBeFoundAsAStallEnds(t *testing.T) {
	t.Parallel()
	w := begin(t, 22, eightStall, deafAt21)
	for node := range 8 {
		w.Plant.Node(node).ResetLimits()
	}
	if !confirms(w, 36_000, 44*time.Second) || !w.foundDeafOnMost() {
		t.Errorf("the cut waits until %v, and that the deaf cards have been found by then is %t", w.Now(), w.foundDeafOnMost())
	}
}

// Limits that are so near the floor cannot be lowered far enough for a test, so each gang is seen only at its next exchange.
func TestACutToNearTheFloorsIsOnTimeBesideWorkingGangs(t *testing.T) {
	t.Parallel()
	const cut = pacedCap * 7 / 10
	p := pacedRisen
	w := p.begin(t, 1, 6, `"exchange_w": 500, "period_s": [8, 10]`, "")
	w.SetCap(cut)
	if !confirms(w, cut, p.at+15*time.Second) {
		t.Fatal("the cut waits for longer than a cycle")
	}
	took := w.Now() - p.at
	openbug.Expect(t, "a cut to near the floors waits for each gang's next exchange", took > 2*time.Second, "the cut took %v", took)
}

// foundDeafOnMost reports whether most of the nodes have found a card that ignores its limit.
func (w *World) foundDeafOnMost() bool {
	found := 0
	for i := range w.nodes {
		if w.nodes[i].agent.Overdrawing() != 0 {
			found++
		}
	}
	return 2*found > len(w.nodes)
}
