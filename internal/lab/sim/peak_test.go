package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
	"splay/internal/power/lease"
	"splay/test/openbug"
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

// A cut takes the allocations of silent nodes from the others, so it must not find a whole feeder silent that is not.
func TestAServersOwnPauseIsNoSilenceOfItsNodes(t *testing.T) {
	t.Parallel()
	s := newScaledSite(t)
	s.run(20 * time.Second)
	pages := func() []lease.Feeder { return s.Controller(s.Leader()).State().Book().Feeders }
	for _, other := range s.allocators[1:] { // These stalls excuse the next.
		s.At(s.Now()+300*time.Millisecond, s.Hit(scenario.Pause, other))
		s.run(4 * time.Second)
	}
	s.At(s.Now()+1200*time.Millisecond, s.Hit(scenario.Pause, s.allocators[0]))
	s.run(1400 * time.Millisecond)
	s.SetCap(650_000)
	for range 60 {
		s.run(50 * time.Millisecond)
		for id, page := range pages() {
			if equal := page.Equal(page.Share); page.Part < equal*9/10 {
				t.Fatalf("at %v feeder %d has a part of %d, of %d", s.Now(), id, page.Part, equal)
			}
		}
	}
}

// A stall costs a server its feeders, which makes it the idlest.
func TestAServerThatHasJustStalledIsGivenNoFeeder(t *testing.T) {
	t.Parallel()
	w, err := New(parse(t, `{"duration_s": 60, "settle_s": 20, "jobs": [{"name": "a", "count": 48, "accelerators": 1}],
		"site": {"cap_w": 72000, "nodes": 48, "accelerators_per_node": 1, "controllers": 3, "feeders": 12, "swing_w": 12000, "swing_seal": "on"}}`),
		Options{StandFrom: 1, Allocators: 3})
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(20 * time.Second)
	pages := func() []lease.Feeder { return w.Controller(w.Leader()).State().Book().Feeders }
	stalled := pages()[0].Primary
	served := func() (feeders int) {
		for _, page := range pages() {
			if page.Primary == stalled {
				feeders++
			}
		}
		return feeders
	}
	w.At(w.Now()+400*time.Millisecond, w.Hit(scenario.Pause, ControllerProcess(stalled.ID)))
	w.RunUntil(29 * time.Second)
	if feeders := served(); feeders > 0 {
		t.Errorf("it has %d feeders 9 s after its stall", feeders)
	}
	// It is passed over for 10 s from the stall's end, and then one feeder moves in each second.
	w.RunUntil(35 * time.Second)
	if feeders := served(); feeders != 4 {
		t.Errorf("it has %d of the 12 feeders 15 s after its stall, where its part is 4", feeders)
	}
}

// lastRow returns the end of a run on a sealed site of 48 nodes, which has 12 feeders and three servers.
func lastRow(t *testing.T, standFrom int, jobs, events string) record.Row {
	t.Helper()
	w, err := New(parse(t, `{"duration_s": 60, "settle_s": 20,
		"site": {"cap_w": 384000, "nodes": 48, "accelerators_per_node": 4, "node_base_w": 2400, "controllers": 3, "feeders": 12,
			"swing_w": 200000, "swing_seal": "on"},
		"accelerator": {"floor_w": 654, "idle_w": 200},
		"jobs": [%s], "events": [%s]}`, jobs, events), Options{StandFrom: standFrom})
	if err != nil {
		t.Fatal(err)
	}
	run := finish(t, w)
	if summary := run.Judge(); !summary.Held() {
		t.Error(summary.Broken())
	}
	return run.Power[len(run.Power)-1]
}

// inTurn returns the jobs of a site each of whose feeders has so many nodes in the group "ends".
func inTurn(ends int) string {
	var groups []string
	for feeder := range 12 {
		groups = append(groups, fmt.Sprintf(`{"name": "stays-%d", "count": %d, "accelerators": 4, "even": true}`, feeder, 4-ends),
			fmt.Sprintf(`{"name": "ends-%d", "count": %d, "accelerators": 4, "even": true}`, feeder, ends))
	}
	return strings.Join(groups, ",")
}

// cutAndEndInTurn returns the events that leave an equal share under the least level, and then end the groups "ends".
func cutAndEndInTurn() string {
	events := `{"at_s": 30, "do": "set_cap", "cap_w": 288000}`
	for feeder := range 12 {
		events += fmt.Sprintf(`, {"at_s": 40, "do": "cancel", "group": "ends-%d"}`, feeder)
	}
	return events
}

// Where one core renews 48 nodes, a server has room for about all of its own, and where it renews 24 for one feeder.
// A feeder with one idle node of four gains too little to lend.
func TestStandingFeedersLendOnlyAsFarAsTheirServersHaveRoom(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ standFrom, ends, least, most int }{{48, 2, 0, 24}, {24, 2, 36, 44}, {12, 2, 48, 48}, {48, 1, 48, 48}} {
		if nodes := lastRow(t, c.standFrom, inTurn(c.ends), cutAndEndInTurn()).StandingNodes; nodes < c.least || nodes > c.most {
			t.Errorf("with %+v, %d nodes stand", c, nodes)
		}
	}
}

// A feeder has no share after a cut to the floors, or once it is idle under a low cap.
func TestNodesWithNoAllocationGoOnStanding(t *testing.T) {
	t.Parallel()
	const jobs = `{"name": "stays", "count": 24, "accelerators": 4, "even": true}, {"name": "ends", "count": 24, "accelerators": 4, "even": true}`
	for name, events := range map[string]string{
		"a cut to the floors": fmt.Sprintf(`{"at_s": 30, "do": "set_cap", "cap_w": %d}`, 48*(2400+4*654)),
		"idle feeders":        `{"at_s": 30, "do": "set_cap", "cap_w": 288000}, {"at_s": 40, "do": "cancel", "group": "ends"}`,
	} {
		if nodes := lastRow(t, 1, jobs, events).StandingNodes; nodes != 48 {
			t.Errorf("after %s, %d nodes of 48 stand", name, nodes)
		}
	}
}

// Nodes whose leave the standby has prolonged wait for a heartbeat, unless it calls them.
func TestNodesFindTheirNewPrimaryAtOnceAfterAnExcusedDeath(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < lease.Heartbeat; phase += lease.Heartbeat / 3 {
		took := regroupingAfterADeathAt(t, 45*time.Second+phase)
		if took > 400*time.Millisecond {
			t.Errorf("all the nodes have come %v after the move", took)
		}
	}
}

// regroupingAfterADeathAt returns how long a feeder's nodes take to come to its next primary, where stalls have excused the last one's death.
func regroupingAfterADeathAt(t *testing.T, death time.Duration) time.Duration {
	t.Helper()
	w, err := New(parse(t, `{"duration_s": 60, "settle_s": 20, "jobs": [{"name": "a", "count": 32, "accelerators": 1}],
		"site": {"cap_w": 48000, "nodes": 32, "accelerators_per_node": 1, "controllers": 3, "swing_w": 8000, "swing_seal": "on"}}`),
		Options{StandFrom: 1, Allocators: 3})
	if err != nil {
		t.Fatal(err)
	}
	page := func() lease.Feeder { return w.Controller(w.Leader()).State().Book().Feeders[0] }
	for at := 20 * time.Second; at < 35*time.Second; at += 5 * time.Second {
		w.RunUntil(at)
		w.At(at+400*time.Millisecond, w.Hit(scenario.Pause, ControllerProcess(w.Leader()%3+1))) // a follower, whose stalls the leader and every allocator see
	}
	w.RunUntil(death)
	dead := page().Primary
	w.Hit(scenario.Pause, ControllerProcess(dead.ID))
	runWhile := func(holds func() bool) time.Duration {
		from := w.Now()
		for holds() && w.Now() < 55*time.Second {
			w.RunUntil(w.Now() + 10*time.Millisecond)
		}
		return w.Now() - from
	}
	if excused := runWhile(func() bool { return page().Primary == dead }); excused < 2*time.Second {
		t.Fatalf("the death is excused for only %v", excused)
	}
	return runWhile(func() bool { return page().Oldest < page().Epoch })
}

// The servers have no room for every node's renewals, however good the reason for them.
func TestAnOutageCapEndsStandingOnlyAsFarAsTheServersHaveRoom(t *testing.T) {
	t.Parallel()
	s := newStandingSite(t, 1, twoGiants, "")
	floors := s.Controller(s.Leader()).State().Book().Floors()
	s.Propose(state.Command{SetOutageCap: &state.SetOutageCap{Watts: floors}}, func(state.Result) {})
	s.RunUntil(s.Now() + 10*time.Second)
	openbug.Expect(t, "an outage cap ends standing on the whole site at once", s.standing() == 0, "%d nodes of 16 stand", s.standing())
}

func TestAStandingFeederWithNoRoomToLendGivesItsJobsWhatLoansWould(t *testing.T) {
	t.Parallel()
	work := func(standFrom int) float64 { return lastRow(t, standFrom, inTurn(2), cutAndEndInTurn()).Work }
	standing, lending := work(1), work(49)
	openbug.Expect(t, "the idle nodes of a standing feeder keep their allocations", standing < 0.95*lending, "the work is %.2f, against %.2f", standing, lending)
}
