package sim

import (
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/lab/scenario"
)

// Stalls make the controllers patient with a server, so a dead one keeps its feeders for longer than their nodes may stand.
func TestStandingNodesKeepTheirLeasesWhenAnAllocatorDiesAfterStalls(t *testing.T) {
	t.Parallel()
	lapsedAfter := func(stalls int) int {
		s := newScaledSite(t)
		s.RunUntil(30 * time.Second)
		s.wantAllStanding("before the stalls")
		for range stalls {
			resume := s.Hit(scenario.Pause, s.allocators[0])
			s.RunUntil(s.Now() + 350*time.Millisecond)
			resume()
			s.RunUntil(s.Now() + 3*time.Second)
		}
		s.RunUntil(45 * time.Second)
		s.Hit(scenario.Kill, s.allocators[1])
		return lapsed(finish(t, s.World), 45, 60)
	}
	if nodes := lapsedAfter(0); nodes > 0 {
		t.Fatalf("%d leases lapse with no stall", nodes)
	}
	if nodes := lapsedAfter(3); nodes > 0 {
		t.Errorf("%d leases of %d lapsed", nodes, scaledNodes)
	}
}

// unevenCards are accelerators that differ a little, so that a gang's faster ones draw just under their limit.
const unevenCards = `"accelerator": {"floor_w": 654, "idle_w": 200, "actuation_ms": 230, "overshoot": 0.05, "sensor_lag_ms": 100, "sensor_noise": 0.02},
	"actual": {"actuation_ms": [20, 90], "card_spread": 0.05, "flag_late_ms": 100, "overshoot": 0.02, "sensor_bias": 0.03, "sensor_hold_ms": 100}`

func TestNodesGoOnStandingAfterACutAndTheEndOfSomeJobs(t *testing.T) {
	t.Parallel()
	standingUnder := func(capW int) int {
		w, err := New(parse(t, `{"duration_s": 70, "settle_s": 20,
			"site": {"cap_w": 224000, "nodes": 28, "accelerators_per_node": 4, "node_base_w": 2400, "feeders": 2, "swing_w": 100000, "swing_seal": "on"},
			"accelerator": {"floor_w": 654, "idle_w": 200},
			"jobs": [{"name": "stays", "count": 24, "accelerators": 4, "even": true}, {"name": "ends", "count": 4, "accelerators": 4, "even": true}],
			"events": [{"at_s": 30, "do": "set_cap", "cap_w": %d}, {"at_s": 40, "do": "cancel", "group": "ends"}]}`, capW), Options{StandFrom: 1})
		if err != nil {
			t.Fatal(err)
		}
		rows := finish(t, w).Power
		return rows[len(rows)-1].StandingNodes
	}
	if nodes := standingUnder(224_000 * 9 / 10); nodes != 28 {
		t.Fatalf("%d nodes stand after a cut by a tenth", nodes)
	}
	if nodes := standingUnder(224_000 * 3 / 4); nodes != 28 {
		t.Errorf("%d nodes of 28 stand after a cut by a quarter", nodes)
	}
}

// The history judges the draw of each instant by the cap that was then in force.
func TestAStandingSitesDrawIsDatedWhenItWasDrawn(t *testing.T) {
	t.Parallel()
	mostSaidAfterACut := func(standFrom int, cut site.Watts) (most site.Watts) {
		s := newStandingSite(t, standFrom, twoGiants, "")
		s.RunUntil(90 * time.Second)
		s.SetCap(cut)
		if !confirms(s.World, cut, 100*time.Second) {
			t.Fatal("the cut is not in force")
		}
		inForce, since := s.SiteTime(), s.Now()
		for s.Now() < since+3*time.Second {
			s.RunUntil(s.Now() + 100*time.Millisecond)
			var at site.Time
			s.Visit(s.Leader(), func(now mono.Time, c *controller.Controller) { at = c.Instant(now).At })
			if _, draw := s.heard(); at > inForce {
				most = max(most, draw)
			}
			history := watched{s.World}.site().History
			most = max(most, history[len(history)-1].Draw) // which the status judges by the present cap
		}
		return most
	}
	var over float64
	for _, cut := range []site.Watts{110_000, 165_000} { // The shallower is in force sooner.
		if said := mostSaidAfterACut(17, cut); said > cut*102/100 {
			t.Fatalf("a site that does not stand is said to draw %d W under a cap of %d W", said, cut)
		}
		over = max(over, float64(mostSaidAfterACut(1, cut))/float64(cut)-1)
	}
	if over > 0.02 {
		t.Errorf("it is said to draw %.1f%% over its cap", 100*over)
	}
}
