package sim

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/internal/power/curtail"
)

// The floors are 19.2 kW, and the accelerators that go deaf can draw 11.2 kW more. The cut comes at 23 s.
func TestACutWaitsUntilAcceleratorsAreSeenToObeyIt(t *testing.T) {
	const (
		stall = stallAt15
		deaf  = deafAt21
		end   = 50

		restartBefore = `, {"at_s": 18, "do": "kill", "target": "nodes:8", "for_s": 0.2}`
		restartAfter  = `, {"at_s": 27, "do": "kill", "target": "nodes:8", "for_s": 0.2}`
	)
	for name, c := range map[string]struct {
		events     string
		cut        site.Watts
		fromS, byS float64
	}{
		"the jobs work":                {"", 38_000, 23, 25},
		"they work, and it is deep":    {"", 24_000, 23, 28},
		"they stall":                   {stall, 24_000, 35, 38},
		"they stall, and some go deaf": {stall + deaf, 24_000, end, end},
		"agents restart before it":     {stall + restartBefore, 24_000, 35, 38},
		"agents restart after it":      {stall + restartAfter, 24_000, 35, 38},
	} {
		for _, feeder := range []*site.FeederID{nil, new(site.FeederID)} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				w := begin(t, 22, `{"duration_s": 60, "site": {"cap_w": 50000, "swing_w": 1000000, "swing_seal": "off", "nodes": 8, "accelerators_per_node": 4},
					"jobs": [{"name": "a", "count": 32, "accelerators": 1}], "events": [%s]}`, c.events)
				for node := 0; c.events == stall+deaf && node < 8; node++ {
					w.Plant.Node(node).ResetLimits() // and the deaf ones stay there
				}
				w.RunUntil(23 * time.Second)
				w.Propose(state.Command{SetCap: &state.SetCap{Feeder: feeder, Watts: c.cut}}, func(state.Result) {})
				for ; w.Now() < end*time.Second; w.RunUntil(w.Now() + 20*time.Millisecond) {
					if whole, feeders := w.Controller(w.Leader()).State().CapsInForce(); whole == c.cut || feeders[0] == c.cut {
						break
					}
				}
				t.Logf("it is not in force until %v", w.Now())
				if at := w.Now().Seconds(); at < c.fromS || at > c.byS {
					t.Fail()
				}
			})
		}
	}
}

// stallAt15 has all jobs rest until 35 s, and deafAt21 adds that a card of each node then comes to ignore its limit.
const (
	stallAt15 = `{"at_s": 15, "do": "stall", "for_s": 20}`
	deafAt21  = `, {"at_s": 21, "do": "deafen_card", "target": "nodes:8"}`
)

// waitsForStalledJobs gives an order at 23 s, which leaves the jobs less above the floors than deaf cards can draw, and checks when that is confirmed.
func waitsForStalledJobs(t *testing.T, capW, jobs int, wiring string, order func(*state.State) state.Command, confirmed func(*state.State) bool) {
	const end = 45
	for name, c := range map[string]struct {
		events     string
		fromS, byS float64
	}{
		"the jobs work":                {"", 23, 28},
		"they stall":                   {stallAt15, 35, 39},
		"they stall, and some go deaf": {stallAt15 + deafAt21, end, end},
		"the leader dies meanwhile":    {stallAt15 + `, {"at_s": 27, "do": "kill", "target": "leader", "for_s": 2}`, 35, 39},
		"the agents restart meanwhile": {stallAt15 + `, {"at_s": 27, "do": "kill", "target": "nodes:8", "for_s": 0.2}`, 35, 39},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := begin(t, 22, `{"duration_s": 60, "site": {"cap_w": %d, "swing_w": 1000000, "swing_seal": "off", "nodes": 8, "accelerators_per_node": 4, "wiring": [%s]},
				"jobs": [{"name": "a", "count": %d, "accelerators": 1}], "events": [%s]}`, capW, wiring, jobs, c.events)
			for node := 0; c.events == stallAt15+deafAt21 && node < 8; node++ {
				w.Plant.Node(node).ResetLimits() // and the deaf ones stay there
			}
			w.RunUntil(23 * time.Second)
			w.Propose(order(w.Controller(w.Leader()).State()), func(result state.Result) {
				if result.Refusal != nil && c.fromS != end {
					t.Error(result.Refusal)
				}
			})
			for w.RunUntil(w.Now() + 200*time.Millisecond); w.Now() < end*time.Second; w.RunUntil(w.Now() + 20*time.Millisecond) {
				if leader := w.Controller(w.Leader()); leader != nil && confirmed(leader.State()) {
					break
				}
			}
			if t.Logf("it is not confirmed until %v", w.Now()); w.Now().Seconds() < c.fromS || w.Now().Seconds() > c.byS {
				t.Fail()
			}
		})
	}
}

func TestALowerNamedLimitWaitsForStalledJobs(t *testing.T) {
	inForce := func(s *state.State) bool {
		limit, _ := s.Limit("row-0")
		element, _ := s.Tree().Find("row-0")
		return limit.InForce == 24_000 || s.LimitsInForce()[element] == 24_000
	}
	waitsForStalledJobs(t, 80_000, 32, `{"name": "row", "nodes": 8, "hard_w": 50000}`, func(*state.State) state.Command {
		return state.Command{LowerLimits: []state.LimitCap{{Name: "row-0", Watts: 24_000}}}
	}, inForce)
}

// The idle node goes into the shadow, which takes the floors from 19.2 kW to 24.8 kW.
func TestAHigherFloorWaitsForStalledJobs(t *testing.T) {
	idle := func(s *state.State) (idle *state.Node) {
		for node := range s.Nodes(0) {
			if len(node.Assignment.Tasks) == 0 {
				idle = node
			}
		}
		return idle
	}
	rise := func(s *state.State) state.Command {
		spec := idle(s).NodeSpec
		spec.Mode, spec.Hardware.Floor, spec.Hardware.Ballast = site.Shadow, spec.Hardware.Peak, false
		return state.Command{Enrol: &spec}
	}
	covered := func(s *state.State) bool { return idle(s).Mode == site.Shadow && s.Covered(idle(s)) }
	t.Run("cap", func(t *testing.T) { waitsForStalledJobs(t, 32_000, 28, "", rise, covered) })
	t.Run("limit", func(t *testing.T) {
		waitsForStalledJobs(t, 80_000, 28, `{"name": "row", "nodes": 8, "hard_w": 34000}`, rise, covered)
	})
}

// In each case the grants are down before the cut is ordered, so it needs no recount and moves no slice.
func TestACutThatTheGrantsFitAlreadyWaitsForStalledJobs(t *testing.T) {
	const cut, underFloors, row = 24_000, 13_000, "row-0"
	setCap := func(feeder *site.FeederID, watts site.Watts) state.Command {
		return state.Command{SetCap: &state.SetCap{Feeder: feeder, Watts: watts, Sheds: true}}
	}
	lower := func(watts site.Watts) state.Command {
		return state.Command{LowerLimits: []state.LimitCap{{Name: row, Watts: watts}}}
	}
	curtailed := func(scope curtail.Scope) state.Command {
		return state.Command{Curtail: &state.Curtail{Scope: scope, Intervals: []state.Interval{{Watts: cut}}}}
	}
	feeder := new(site.FeederID)
	for name, c := range map[string]struct {
		atS           time.Duration
		earlier, then state.Command
	}{
		"the site is curtailed":               {17, curtailed(curtail.Scope{}), setCap(nil, cut)},
		"the feeder is curtailed":             {17, curtailed(curtail.OnFeeder(0)), setCap(feeder, cut)},
		"the row is curtailed":                {17, curtailed(curtail.Scope{Limit: row}), lower(cut)},
		"the cap was under the floors":        {17, setCap(nil, underFloors), setCap(nil, cut)},
		"the row's was":                       {17, lower(underFloors), lower(cut)},
		"the feeder's was, while jobs worked": {8, setCap(feeder, underFloors), setCap(nil, cut)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wiring := ""
			if c.then.SetCap == nil {
				wiring = `{"name": "row", "nodes": 8, "hard_w": 50000}`
			}
			w := begin(t, int(c.atS), `{"duration_s": 60, "site": {"cap_w": 50000, "swing_w": 1000000, "swing_seal": "off", "nodes": 8, "accelerators_per_node": 4, "wiring": [%s]},
				"jobs": [{"name": "a", "count": 32, "accelerators": 1}], "events": [%s]}`, wiring, stallAt15)
			taken := func(result state.Result) {
				if result.Refusal != nil {
					t.Error(result.Refusal)
				}
			}
			w.Propose(c.earlier, taken)
			w.RunUntil(23 * time.Second)
			w.Propose(c.then, taken)
			for w.RunUntil(w.Now() + 200*time.Millisecond); w.Now() < 45*time.Second; w.RunUntil(w.Now() + 20*time.Millisecond) {
				s := w.Controller(w.Leader()).State()
				inForce, feeders := s.CapsInForce()
				if limit, named := s.Limit(row); named {
					inForce = limit.InForce
				} else if c.then.SetCap.Feeder != nil {
					inForce = feeders[0]
				}
				if inForce != 0 && inForce <= cut {
					break
				}
			}
			if t.Logf("it is not in force until %v", w.Now()); w.Now() < 35*time.Second || w.Now() > 40*time.Second {
				t.Fail()
			}
		})
	}
}

// cutBesideAHighStall cuts the cap while the jobs stall over their floors, and under their new limits. It reports
// whether that is confirmed before they resume, and whether a limit had held their draw down by then.
func cutBesideAHighStall(t *testing.T, seal string, protected bool) (confirmed, tested bool) {
	const cut, stalled = 36_000, 800
	w := begin(t, 23, `{"duration_s": 60, "site": {"cap_w": 70000, "swing_w": 1000000, "swing_seal": %q, "nodes": 8, "accelerators_per_node": 4},
		"jobs": [{"name": "a", "count": 32, "accelerators": 1, "exchange_w": %d, "protected": %t}], "events": [%s]}`, seal, stalled, protected, stallAt15)
	w.Propose(state.Command{SetCap: &state.SetCap{Watts: cut}}, func(state.Result) {})
	for ; w.Now() < 34*time.Second; w.RunUntil(w.Now() + 20*time.Millisecond) {
		watts, _ := w.Plant.Node(0).Draw()
		tested = tested || watts < 0.9*4*stalled
		if whole, _ := w.Controller(w.Leader()).State().CapsInForce(); whole == cut {
			return true, tested
		}
	}
	return false, tested
}

func TestACutBesideASteadyDrawIsConfirmedOnceTheCardsHaveBeenTested(t *testing.T) {
	t.Parallel()
	for _, protected := range []bool{false, true} {
		if confirmed, tested := cutBesideAHighStall(t, "off", protected); !confirmed || !tested {
			t.Errorf("with protection %t, that it is confirmed is %t, and that a limit was tested is %t", protected, confirmed, tested)
		}
	}
}

func TestASealedSitesCutWaitsForAStallOverTheFloor(t *testing.T) {
	t.Parallel()
	confirmed, tested := cutBesideAHighStall(t, "on", false)
	if !confirmed {
		t.Fatal("a steady job holds the cut back")
	}
	if !tested {
		t.Error("the cut is confirmed with no limit tested")
	}
}

// The jobs stall from 75 s to 95 s, and the cut comes at 83 s. In a wide corridor a probe tests the cards at once. In a narrow
// one, ballast holds them near their limits, and nothing shows that they obey until their jobs compute again.
func TestASealedSiteConfirmsACutBesideAStallOnlyOnceTheCardsAreTested(t *testing.T) {
	const cut = 11_000
	for name, c := range map[string]struct {
		budget     site.Watts
		flagMissed int
		deaf       bool
		fromS, byS float64
	}{
		"a wide corridor":                   {1_000_000, 0, false, 83, 86},
		"a wide corridor, with no flags":    {1_000_000, 1, false, 83, 86},
		"deaf cards are found":              {1_000_000, 0, true, 100, 100},
		"deaf cards are found with no flag": {1_000_000, 1, true, 100, 100},
		"a narrow corridor":                 {3000, 0, false, 95, 98},
		"a narrow corridor, with no flags":  {3000, 1, false, 95, 160},
		"a corridor of 3%":                  {350, 0, false, 95, 98},
		"a corridor of 3%, with no flags":   {350, 1, false, 95, 460},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := begin(t, 70, `{"duration_s": 470, "actual": {"flag_missed": %d},
				"site": {"cap_w": 15000, "swing_w": 1000000, "swing_seal": "on", "nodes": 8, "accelerators_per_node": 1},
				"jobs": [{"name": "a", "count": 8, "accelerators": 1, "exchange_w": 800, "duty": 0.9}],
				"events": [{"at_s": 75, "do": "stall", "for_s": 20}]}`, c.flagMissed)
			w.Propose(state.Command{SetSwing: &state.SetSwing{Budget: &c.budget}}, func(state.Result) {})
			w.RunUntil(81 * time.Second)
			for node := 0; c.deaf && node < 8; node++ {
				w.Hit(scenario.DeafenCard, NodeProcess(node))
			}
			w.RunUntil(83 * time.Second)
			w.Propose(state.Command{SetCap: &state.SetCap{Watts: cut}}, func(state.Result) {})
			found := false
			for inForce := site.Watts(0); inForce != cut && w.Now().Seconds() <= c.byS; {
				w.RunUntil(w.Now() + 100*time.Millisecond)
				inForce, _ = w.Controller(w.Leader()).State().CapsInForce()
				found = found || w.nodes[0].agent.Overdrawing() != 0
			}
			// The cut has no room for the deaf cards' peaks, so it need never be in force beside them.
			if at := w.Now().Seconds(); at < c.fromS || at > c.byS && !c.deaf {
				t.Errorf("it is not in force until %v", w.Now())
			}
			if found != c.deaf {
				t.Errorf("as the cut is confirmed, that a card has been found to be deaf is %t", found)
			}
		})
	}
}

// The jobs stall from 31 s to 45 s at 1,320 W each, which is about the limit that the cut at 33 s sets. So their draw looks like a fall
// to the new limit. A sealed site's ballast can hide such a stall for any length of time, which the simulated deaf cards cannot show.
func TestACutWaitsForDeafCardsThatStallAtTheirNewLimits(t *testing.T) {
	for name, c := range map[string]struct {
		capW, flagMissed int
		deaf             bool
	}{
		"flags have been seen":     {15_000, 0, true},
		"no limit has ever bitten": {17_000, 0, true},
		"there are no flags":       {15_000, 1, true},
		"sound cards":              {15_000, 0, false},
		"sound cards and no flags": {15_000, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const cut = 11_000
			w := begin(t, 29, `{"duration_s": 60, "actual": {"flag_missed": %d},
				"site": {"cap_w": %d, "swing_w": 1000000, "swing_seal": "off", "nodes": 8, "accelerators_per_node": 1},
				"jobs": [{"name": "a", "count": 8, "accelerators": 1, "exchange_w": 1320, "period_s": 1, "duty": 0.9}],
				"events": [{"at_s": 31, "do": "stall", "for_s": 14}]}`, c.flagMissed, c.capW)
			for node := 0; c.deaf && node < 8; node++ {
				w.Hit(scenario.DeafenCard, NodeProcess(node))
			}
			w.RunUntil(33 * time.Second)
			w.Propose(state.Command{SetCap: &state.SetCap{Watts: cut}}, func(state.Result) {})
			found, inForce := map[int]bool{}, site.Watts(0)
			for inForce != cut && w.Now() < 44*time.Second {
				w.RunUntil(w.Now() + 20*time.Millisecond)
				inForce, _ = w.Controller(w.Leader()).State().CapsInForce()
				for node := range 8 {
					if w.nodes[node].agent.Overdrawing() != 0 {
						found[node] = true
					}
				}
			}
			t.Logf("%v is in force at %v, with %d deaf cards found", inForce, w.Now(), len(found))
			// The cut has room for four peaks beside the floors. A daemon would count each card that is found at its peak.
			if c.deaf && inForce == cut && len(found) <= 4 {
				t.Error("the cut is confirmed beside deaf cards")
			}
			if !c.deaf && inForce != cut {
				t.Error("sound cards hold the cut back until the stall ends")
			}
		})
	}
}

// The node's peak is 5.6 kW above its floor, and the cap has 6 kW above the floors.
func TestACutDuringACurtailmentCountsASilentNodeAtNoMoreThanItsPeak(t *testing.T) {
	t.Parallel()
	const cut = 25_200
	w := begin(t, 15, `{"duration_s": 60, "site": {"cap_w": 36000, "swing_w": 1000000, "swing_seal": "off", "nodes": 8, "accelerators_per_node": 4},
		"jobs": [{"name": "a", "count": 32, "accelerators": 1}], "events": [{"at_s": 10, "do": "kill", "target": "nodes:1"}]}`)
	w.Propose(state.Command{Curtail: &state.Curtail{Intervals: []state.Interval{{Watts: cut}}}}, func(state.Result) {})
	w.RunUntil(20 * time.Second)
	w.Propose(state.Command{SetCap: &state.SetCap{Watts: cut}}, func(state.Result) {})
	w.RunUntil(28 * time.Second)
	if whole, _ := w.Controller(w.Leader()).State().CapsInForce(); whole != cut {
		t.Errorf("%v is in force", whole)
	}
}
