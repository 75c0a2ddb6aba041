package sim

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/shed"
	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
)

const rampsTo = 36_000

// deafInARamp returns a site at 81 s. A curtailment is due at 100 s, and the jobs stall at some watts from 70 to 135 s.
// A card of each node has just gone to its peak limit, and stays there. The budget is set, so no node probes in the ramp.
func deafInARamp(t *testing.T, stalled int) *World {
	t.Helper()
	const nodes = 8
	w := begin(t, 81, `{"duration_s": 160, "accelerator": {"ballast": false},
		"site": {"cap_w": 50000, "swing_w": 20000, "swing_seal": "off", "nodes": %d, "accelerators_per_node": 4},
		"jobs": [{"name": "a", "count": 32, "accelerators": 1, "exchange_w": %d}],
		"events": [{"at_s": 70, "do": "stall", "for_s": 65}, {"at_s": 80, "do": "deafen_card", "target": "nodes:8"},
			{"at_s": 100, "do": "curtail", "cap_w": %d, "ramp_s": 5, "notice_s": 80, "for_s": 100}]}`, nodes, stalled, rampsTo)
	for node := range nodes {
		w.Plant.Node(node).ResetLimits()
	}
	return w
}

// mayBeMet reports whether the first curtailment is said to be met, as long as the measured draw is under it.
func mayBeMet(w *World) bool {
	if w.Controller(w.Leader()) == nil {
		return false
	}
	plan := shed.New(w.SiteTime(), leaderState(w), shed.World{})
	return plan.Proved(&plan.Outlooks[0]) || plan.Reckoned(&plan.Outlooks[0])
}

// runUntilCardsFail runs until some card is noted as failed, and reports whether a curtailment was said to be met before that.
func runUntilCardsFail(t *testing.T, w *World) (met bool) {
	t.Helper()
	for ; leaderState(w).Book().Feeders[0].Failed == 0; w.RunUntil(w.Now() + 50*time.Millisecond) {
		if w.Now() > 140*time.Second {
			t.Fatal("the cards have not been found")
		}
		met = met || mayBeMet(w)
	}
	return met
}

func TestCardsThatGoDeafInARampAreFoundBeforeItIsSaidToBeMet(t *testing.T) {
	t.Parallel()
	if runUntilCardsFail(t, deafInARamp(t, 800)) {
		t.Error("it was said to be met first")
	}
}

// A draw at the floor shows nothing of a limit.
func TestACurtailmentIsNotSaidToBeMetBesideDeafCardsThatRest(t *testing.T) {
	t.Parallel()
	w := deafInARamp(t, 600)
	if runUntilCardsFail(t, w) {
		t.Error("it was said to be met before they were found")
	}
	for !mayBeMet(w) && w.Now() < 140*time.Second {
		w.RunUntil(w.Now() + 50*time.Millisecond)
	}
	met := w.Now()
	var most float64
	for _, row := range finish(t, w).Power[met/(100*time.Millisecond):] {
		most = max(most, row.DrawW)
	}
	if met >= 140*time.Second || most > rampsTo {
		t.Errorf("it was said to be met at %v, and the draw then came to %.0f W", met, most)
	}
}

// rowOfResters is a site of one row, whose jobs rest under their floors. It takes the events.
const rowOfResters = `{"duration_s": 350,
	"site": {"cap_w": 80000, "swing_w": 1000000, "swing_seal": "off", "nodes": 8, "accelerators_per_node": 4, "wiring": [{"name": "row", "nodes": 8, "hard_w": 80000}]},
	"jobs": [{"name": "a", "count": 24, "accelerators": 1, "exchange_w": 500}], "events": [%s]}`

// whenMet orders a curtailment for at once at 23 s, and returns the second at which it may first be said to be met.
// The cap has room for every peak. The floors are 19.2 kW, and the eight idle accelerators leave some of that undrawn.
func whenMet(t *testing.T, scope curtail.Scope, watts site.Watts, events string) float64 {
	t.Helper()
	const end = 340 * time.Second
	w := begin(t, 23, rowOfResters, events)
	order := &state.Curtail{Scope: scope, Intervals: []state.Interval{{Watts: watts}}}
	w.Propose(state.Command{Curtail: order}, func(result state.Result) {
		if result.Refusal != nil {
			t.Error(result.Refusal)
		}
	})
	w.RunUntil(w.Now() + 200*time.Millisecond)
	for w.Now() < end && !mayBeMet(w) {
		w.RunUntil(w.Now() + 100*time.Millisecond)
	}
	return w.Now().Seconds()
}

func TestACurtailmentWaitsForStalledJobs(t *testing.T) {
	for name, c := range map[string]struct {
		scope      curtail.Scope
		watts      site.Watts
		events     string
		fromS, byS float64
	}{
		"the jobs work":                      {curtail.Scope{}, 38_000, "", 23, 25},
		"they work, and it is deep":          {curtail.Scope{}, 24_000, "", 23, 27},
		"they work, and it is under floors":  {curtail.Scope{}, 18_000, "", 23, 27},
		"they stall":                         {curtail.Scope{}, 24_000, stallAt15, 35, 38},
		"they stall beneath a feeder":        {curtail.OnFeeder(0), 24_000, stallAt15, 35, 38},
		"they stall, and it is under floors": {curtail.Scope{}, 18_000, stallAt15, 35, 38},
		"they stall, and their peaks fit":    {curtail.Scope{}, 54_000, stallAt15, 23, 25},
		"they stall for good":                {curtail.Scope{}, 24_000, `{"at_s": 15, "do": "stall", "for_s": 335}`, 340, 341},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			at := whenMet(t, c.scope, c.watts, c.events)
			if t.Logf("it is met at %.1f s", at); at < c.fromS || at > c.byS {
				t.Fail()
			}
		})
	}
}

func TestANamedLimitsCurtailmentWaitsForStalledJobs(t *testing.T) {
	const (
		leaderDies    = `, {"at_s": 27, "do": "kill", "target": "leader", "for_s": 2}`
		agentsRestart = `, {"at_s": 27, "do": "kill", "target": "nodes:8", "for_s": 0.2}`
	)
	for name, c := range map[string]struct {
		watts      site.Watts
		events     string
		fromS, byS float64
	}{
		"the jobs work":                      {24_000, "", 23, 28},
		"they stall":                         {24_000, stallAt15, 35, 39},
		"they stall, and it is under floors": {18_000, stallAt15, 35, 39},
		"they stall, and their peaks fit":    {54_000, stallAt15, 23, 26},
		"the leader dies meanwhile":          {24_000, stallAt15 + leaderDies, 35, 39},
		"the agents restart meanwhile":       {24_000, stallAt15 + agentsRestart, 35, 39},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			at := whenMet(t, curtail.Scope{Limit: "row-0"}, c.watts, c.events)
			if t.Logf("it is met at %.1f s", at); at < c.fromS || at > c.byS {
				t.Fail()
			}
		})
	}
}

// The ramp falls from about 25 s to 60 s, and the jobs work until it has begun.
func TestANamedLimitsRampWaitsForJobsThatStallInIt(t *testing.T) {
	for name, c := range map[string]struct {
		events     string
		fromS, byS float64
	}{
		"the jobs work": {"", 60, 60.5},
		"they stall":    {`{"at_s": 40, "do": "stall", "for_s": 40}`, 80, 84},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := begin(t, 20, rowOfResters, c.events)
			interval := state.Interval{Watts: 24_000, In: 40 * time.Second, For: 30 * time.Second}
			w.Propose(state.Command{Curtail: &state.Curtail{Scope: curtail.Scope{Limit: "row-0"}, Ramp: 35 * time.Second, Intervals: []state.Interval{interval}}}, func(state.Result) {})
			for w.RunUntil(21 * time.Second); w.Now() < 89*time.Second && !mayBeMet(w); {
				w.RunUntil(w.Now() + 100*time.Millisecond)
			}
			if at := w.Now().Seconds(); at < c.fromS || at > c.byS {
				t.Errorf("it is met at %.1f s", at)
			}
		})
	}
}

func TestANamedLimitStopsWaitingWhenItsCurtailmentEnds(t *testing.T) {
	t.Parallel()
	w := begin(t, 23, rowOfResters, `{"at_s": 15, "do": "stall", "for_s": 300}`)
	order := &state.Curtail{Scope: curtail.Scope{Limit: "row-0"}, Intervals: []state.Interval{{Watts: 24_000, For: 10 * time.Second}}}
	w.Propose(state.Command{Curtail: order}, func(state.Result) {})
	for _, c := range []struct {
		at    time.Duration
		waits bool
	}{{30 * time.Second, true}, {200 * time.Second, false}} {
		w.RunUntil(c.at)
		if book := leaderState(w).Book(); book.LimitsWait != c.waits || book.OnlyCurtailmentAwaits(0) != c.waits {
			t.Errorf("at %v, that a limit waits is %t, and that the nodes probe in turn is %t", c.at, book.LimitsWait, book.OnlyCurtailmentAwaits(0))
		}
	}
}
