package sim

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/lab/scenario"
	"splay/test/openbug"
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

// The running jobs yield exactly what the last ranks lack, which is too little to call a standing node for.
func TestAGiantsLastRanksStartSoonAfterItsFirst(t *testing.T) {
	t.Parallel()
	var tail time.Duration
	for seed := 1; seed <= 8 && tail < 5*time.Second; seed++ {
		w, err := New(parse(t, `{"seed": %d, "duration_s": 45, "settle_s": 18, %s,
			"site": {"cap_w": 864000, "nodes": 108, "accelerators_per_node": 4, "node_base_w": 2400, "feeders": 1,
				"swing_w": 144000, "grid": [{"window_s": 5, "swing_w": 86400}], "limits_from_s": 0.1},
			"jobs": [{"name": "giant", "count": 1, "accelerators": 112, "even": true, "exchange_w": 500, "period_s": 4, "duty": 0.75, "retries": 10, "submit_s": 18},
				{"name": "gang", "count": 38, "accelerators": 8, "even": true, "exchange_w": 500, "period_s": [2, 10]}]}`,
			seed, unevenCards), Options{Cold: true, StandFrom: 1})
		if err != nil {
			t.Fatal(err)
		}
		attempts := finish(t, w).Jobs[0].Attempts
		if len(attempts) != 1 || attempts[0].Running < attempts[0].Started {
			t.Fatalf("on seed %d its attempts are %+v", seed, attempts)
		}
		tail = attempts[0].Running - attempts[0].Started
	}
	openbug.Expect(t, "a giant's last ranks wait for the window to move on", tail >= 5*time.Second, "the last began %v after the first", tail)
}

// restartOfAGiant returns how long a giant on a rising sealed site takes to start again after a crash, or 0 if it has not by the end.
func restartOfAGiant(t *testing.T, seed, durationS int, earlier string) float64 {
	t.Helper()
	return struckOnce(t, fmt.Sprintf(`{"seed": %d, "duration_s": %d, "settle_s": 20,
		"site": {"cap_w": 1080000, "nodes": 135, "accelerators_per_node": 4, "node_base_w": 2400, "feeders": 5,
			"swing_w": 180000, "grid": [{"window_s": 15, "swing_w": 108000}], "limits_from_s": 0.1},
		"accelerator": {"floor_w": 654, "idle_w": 200, "actuation_ms": 230, "overshoot": 0.05},
		"jobs": [{"name": "giant", "count": 1, "accelerators": 480, "period_s": 4, "duty": 0.75, "even": true, "retries": 10},
			{"name": "small", "count": 11, "accelerators": 4, "even": true}],
		"events": [%s {"at_s": 45, "do": "crash", "group": "giant"}]}`, seed, durationS, earlier)).Failures[0].RestartS
}

func TestACurtailmentThatIsOverSlowsNoRestart(t *testing.T) {
	t.Parallel()
	for name, earlier := range map[string]string{
		"no curtailment":          "",
		"one that is over":        `{"at_s": 3, "do": "curtail", "cap_w": 1079000, "for_s": 2},`,
		"one that is an hour off": `{"at_s": 3, "do": "curtail", "cap_w": 1079000, "notice_s": 3600, "for_s": 2},`,
	} {
		if took := restartOfAGiant(t, 1, 50, earlier); took == 0 || took >= 2.5 {
			t.Errorf("with %s the restart takes %.1f s, where 0 stands for never", name, took)
		}
	}
}

// lastingCurtailment binds nothing, but no giant keeps its place in the corridor while it holds.
const lastingCurtailment = `{"at_s": 3, "do": "curtail", "cap_w": 1079000, "for_s": 600},`

func TestAGiantThatHasLostItsPlaceInTheCorridorStartsAgain(t *testing.T) {
	t.Parallel()
	stuck := 0
	for seed := 1; seed <= 8 && stuck == 0; seed++ {
		if restartOfAGiant(t, seed, 300, lastingCurtailment) == 0 {
			stuck = seed
		}
	}
	openbug.Expect(t, "a restarting giant's last ranks are never opened", stuck != 0, "it had not started after 255 s on seed %d", stuck)
}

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
