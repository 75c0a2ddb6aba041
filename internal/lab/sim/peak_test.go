package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
)

var peakSeeds = flag.Int("peak-seeds", 3, "on how many seeds to give a standing site all of its faults at peak")

// newPeakSite returns a scaledSite with five controllers, all of whose nodes have jobs. The group "ends" has a seventh of those.
func newPeakSite(t *testing.T, seed int) *scaledSite {
	t.Helper()
	const text = `{"seed": %d, "duration_s": 60, "settle_s": 20,
		"site": {"cap_w": 3840000, "nodes": %d, "accelerators_per_node": 4, "node_base_w": 2400, "controllers": 5, "feeders": 16,
			"swing_w": 3840000, "swing_seal": "on", "limits_from_s": 0.1},
		%s,
		"jobs": [{"name": "stays", "count": 51, "accelerators": 32, "even": true}, {"name": "ends", "count": 9, "accelerators": 32, "even": true}],
		"events": [{"at_s": 36, "do": "cancel", "group": "ends"}]}`
	return scale(t, parse(t, text, seed, scaledNodes, unevenCards), 6)
}

// stallNowAndThen pauses each server for 0.3 to 1 s, once in 15 s on average. It never pauses two controllers at once, since
// those and a dead one would leave no majority.
func (s *scaledSite) stallNowAndThen(random *rand.Rand, from, until time.Duration) {
	groups := [][]Process{s.controllers}
	for _, allocator := range s.allocators {
		groups = append(groups, []Process{allocator})
	}
	for _, group := range groups {
		gap := func() time.Duration {
			return time.Duration(random.ExpFloat64() * float64(15*time.Second) / float64(len(group)))
		}
		for at := from + gap(); at < until; at += gap() {
			server := group[random.IntN(len(group))]
			pause := 300*time.Millisecond + time.Duration(random.Int64N(int64(700*time.Millisecond)))
			s.At(at, func() { s.At(s.Now()+pause, s.Hit(scenario.Pause, server)) })
			at += pause
		}
	}
}

// The leader and an allocator fall silent for good, the cap is cut to 80%, and a seventh of the jobs end, all within six seconds.
func TestNoStandingNodeLapsesUnderTheFaultsAtPeak(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= *peakSeeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			const cut = 3_840_000 * 8 / 10
			s, random := newPeakSite(t, seed), rand.New(rand.NewPCG(uint64(seed), 1))
			soon := func() time.Duration { return 30*time.Second + time.Duration(random.Int64N(int64(6*time.Second))) }
			s.stallNowAndThen(random, 15*time.Second, 50*time.Second)
			s.At(soon(), func() { s.Hit(scenario.Pause, s.allocators[0]) })
			s.At(soon(), func() { s.Hit(scenario.Pause, ControllerProcess(max(s.Leader(), site.ControllerID(1)))) })
			s.At(soon(), func() { s.SetCap(cut) })
			s.run(15 * time.Second)
			s.wantAllStanding("before the faults")
			s.asks.Store(0)
			s.RunUntil(55 * time.Second)
			s.wantAllStanding("after the faults")
			book := s.Controller(s.Leader()).State().Book()
			if book.InForce != cut {
				t.Errorf("%v is in force", book.InForce)
			}
			epochs := 0
			for _, page := range book.Feeders {
				epochs += int(page.Epoch)
			}
			t.Logf("a node sends %.2f datagrams a second, and there were %d recounts", float64(s.asks.Load())/scaledNodes/40, epochs)
			run := finish(t, s.World)
			if nodes := lapsed(run, 15, 60); nodes > 0 {
				first := slices.IndexFunc(run.Power[150:], func(row record.Row) bool { return row.LapsedNodes > 0 }) + 150
				t.Errorf("up to %d nodes had lapsed, from %.1f s on", nodes, float64(first)/10)
			}
		})
	}
}

// The cards' readings lag behind a cut, so for a moment they seem to draw more than the new allocation.
func TestACutPutsNoStandingNodeOnALease(t *testing.T) {
	t.Parallel()
	const cut = 3_840_000 * 8 / 10
	s := newPeakSite(t, 1)
	s.run(20 * time.Second)
	s.SetCap(cut)
	for s.Now() < 25*time.Second && !t.Failed() {
		s.run(50 * time.Millisecond)
		s.wantAllStanding(fmt.Sprint("at ", s.Now()))
	}
	if inForce := s.Controller(s.Leader()).State().Book().InForce; inForce != cut {
		t.Errorf("%v is in force", inForce)
	}
}
