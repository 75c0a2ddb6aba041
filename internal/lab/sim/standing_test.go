package sim

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
	"splay/internal/power/allocator"
	"splay/internal/power/lease"
)

// standingSite is a sealed site of 16 nodes in virtual time, with what its nodes ask and hold.
type standingSite struct {
	*World
	t    *testing.T
	asks atomic.Int64
	held [16]lease.Entitlement
}

// newStandingSite runs such a site until all of its nodes stand, or with standFrom over 16 until they would.
func newStandingSite(t *testing.T, standFrom int, jobs, events string) *standingSite {
	t.Helper()
	const text = `{"duration_s": 120, "settle_s": 30, "site": {%s, "swing_seal": "on"}, "jobs": [%s], "events": [%s]}`
	w, err := New(parse(t, text, giantSite, jobs, events), Options{StandFrom: standFrom})
	if err != nil {
		t.Fatal(err)
	}
	s := &standingSite{World: w, t: t}
	w.Held = func(_ time.Duration, node int, e lease.Entitlement) { s.held[node] = e }
	w.Link = func(from, _ Process, _ *rand.Rand) Fate {
		if _, isNode := from.Node(); isNode {
			s.asks.Add(1)
		}
		return Fate{}
	}
	w.RunUntil(40 * time.Second)
	if standing := s.standing(); standFrom <= len(s.held) && standing != len(s.held) {
		t.Fatalf("%d nodes stand", standing)
	}
	return s
}

func (s *standingSite) standing() (nodes int) {
	for _, e := range s.held {
		if e.Stands > mono.Time(s.Now()) {
			nodes++
		}
	}
	return nodes
}

// heard returns how many nodes the leader hears of, and what they draw.
func (s *standingSite) heard() (nodes int, draw site.Watts) {
	s.Visit(s.Leader(), func(now mono.Time, c *controller.Controller) {
		for _, feeder := range c.Instant(now).Feeders {
			nodes, draw = nodes+feeder.Nodes, draw+feeder.Draw
		}
	})
	return nodes, draw
}

// until runs until done, and returns how long that took.
func (s *standingSite) until(what string, done func() bool) time.Duration {
	s.t.Helper()
	from := s.Now()
	for !done() {
		if s.Now()-from > 20*time.Second {
			s.t.Fatalf("waited in vain until %s", what)
		}
		s.RunUntil(s.Now() + 5*time.Millisecond)
	}
	return s.Now() - from
}

func (s *standingSite) finish() (*record.Run, *record.Summary) {
	s.t.Helper()
	run, err := s.Finish()
	if err != nil {
		s.t.Fatal(err)
	}
	summary := run.Judge()
	if !summary.Held() {
		s.t.Error(summary.Broken())
	}
	return run, summary
}

func TestAStandingNodeAsksOnceASecondAndCountsAsHeard(t *testing.T) {
	t.Parallel()
	s := newStandingSite(t, 1, twoGiants, "")
	s.RunUntil(90 * time.Second)
	s.asks.Store(0)
	for range 200 {
		s.RunUntil(s.Now() + 100*time.Millisecond)
		nodes, _ := s.heard()
		status, _ := s.Status(s.Leader())
		if nodes != 16 || status.Counters.Standing != 16 || status.Counters.Exposed != 0 || !verdict(s.World).Guaranteed {
			t.Fatalf("at %v the leader hears of %d nodes, %v are exposed, and the swing is %+v", s.Now(), nodes, status.Counters.Exposed, verdict(s.World))
		}
	}
	if each := float64(s.asks.Load()) / 16 / 20; each < 1 || each > 1.3 {
		t.Errorf("a node asks %.2f times a second", each)
	}
	run, summary := s.finish()
	if last := run.Power[len(run.Power)-1]; last.StandingNodes != 16 || summary.MostLapsedNodes != 0 {
		t.Errorf("%d nodes stand in the records, and %d have lapsed", last.StandingNodes, summary.MostLapsedNodes)
	}
}

func TestASmallSealedSiteDoesNotStand(t *testing.T) {
	t.Parallel()
	if standing := newStandingSite(t, 17, twoGiants, "").standing(); standing != 0 {
		t.Errorf("%d nodes stand", standing)
	}
}

// Each of these waits for the nodes, which a renewal would reach within 100 ms and a heartbeat within a second.
func TestStandingNodesAreCalledForWhateverWaitsForThem(t *testing.T) {
	t.Parallel()
	const slack = 60 * time.Millisecond
	for name, wait := range map[string]func(*standingSite) time.Duration{
		"a cut": func(s *standingSite) time.Duration {
			s.SetCap(150_000)
			return s.until("it is in force", func() bool { return s.Controller(s.Leader()).State().Book().InForce == 150_000 })
		},
		"a linearizable read": func(s *standingSite) time.Duration {
			var answer *allocator.Answer
			s.Visit(s.Leader(), func(now mono.Time, c *controller.Controller) {
				c.Grants(now, []site.NodeID{1, 2, 3, 4, 9, 10, 11, 12}, false, func(a allocator.Answer) { answer = &a })
			})
			return s.until("it is answered", func() bool { return answer != nil })
		},
		"the stop of a job": func(s *standingSite) time.Duration {
			s.Cancel(0)
			return s.until("it has ended", func() bool { return s.Controller(s.Leader()).State().Job(s.JobID(0)).State.Finished() })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			renewing, standing := wait(newStandingSite(t, 17, twoGiants, "")), wait(newStandingSite(t, 1, twoGiants, ""))
			t.Logf("it takes %v with renewals, and %v with calls", renewing, standing)
			if standing > renewing+slack {
				t.Error("that is slower")
			}
		})
	}
}

func TestAStandingNodeIsCalledForTheOrderThatStartsItsJob(t *testing.T) {
	t.Parallel()
	const jobs = `{"name": "late", "count": 1, "accelerators": 96, "submit_s": 41}, {"name": "small", "count": 8, "accelerators": 2}`
	started := func(standFrom int) time.Duration {
		s := newStandingSite(t, standFrom, jobs, "")
		run, _ := s.finish()
		return run.Jobs[0].Attempts[0].Running
	}
	if renewing, standing := started(17), started(1); renewing == 0 || standing > renewing+500*time.Millisecond {
		t.Errorf("the job runs from %v with renewals, and from %v with calls", renewing, standing)
	}
}

// A new primary has no address to call, and must wait for the heartbeats before it takes any node for silent.
func TestStandingNodesFindANewPrimaryAndNoneCountsAsSilent(t *testing.T) {
	t.Parallel()
	s := newStandingSite(t, 1, twoGiants, "")
	for range 4 {
		var victim site.ControllerID
		for _, page := range s.Controller(s.Leader()).State().Book().Feeders {
			if page.Primary.ID != s.Leader() {
				victim = page.Primary.ID
			}
		}
		revive := s.Hit(scenario.Kill, ControllerProcess(victim))
		for end := s.Now() + 6*time.Second; s.Now() < end; s.RunUntil(s.Now() + 50*time.Millisecond) {
			if status, _ := s.Status(s.Leader()); status.Counters.Exposed != 0 {
				t.Fatalf("at %v silent nodes expose %v", s.Now(), status.Counters.Exposed)
			}
		}
		if standing := s.standing(); standing != 16 {
			t.Fatalf("6 s after a primary died, %d nodes stand", standing)
		}
		revive()
		s.RunUntil(s.Now() + 10250*time.Millisecond)
	}
	if _, summary := s.finish(); summary.MostLapsedNodes != 0 {
		t.Errorf("%d nodes lapsed", summary.MostLapsedNodes)
	}
}

func TestAStandingNodeThatIsCutOffCountsAsLapsedAndThenAsDead(t *testing.T) {
	t.Parallel()
	s := newStandingSite(t, 1, twoGiants, `{"at_s": 45, "do": "isolate", "target": "nodes:1", "for_s": 20}`)
	s.RunUntil(45 * time.Second)
	took := s.until("the others give way", func() bool {
		status, _ := s.Status(s.Leader())
		return status.Counters.GivenWay > 0
	})
	if took > 5500*time.Millisecond { // the counters come once a second
		t.Errorf("the others gave way after %v", took)
	}
	run, _ := s.finish()
	if row := run.Power[471]; row.LapsedNodes != 1 || row.LapsedNodes+row.StandingNodes > 16 {
		t.Errorf("2.1 s after the cut, %d nodes have lapsed and %d stand", row.LapsedNodes, row.StandingNodes)
	}
}

// The jobs rest for under a second at a time, which a sum of each node's latest heartbeat would smooth away.
func TestTheLeaderSeesAStandingSitesQuickSwing(t *testing.T) {
	t.Parallel()
	const jobs = `{"name": "a", "count": 1, "accelerators": 128, "period_s": 1.1, "duty": 0.5}`
	seen := func(standFrom int) site.Watts {
		s := newStandingSite(t, standFrom, jobs, "")
		s.RunUntil(100 * time.Second)
		low, high := site.Watts(lease.NoCap), site.Watts(0)
		for range 100 {
			s.RunUntil(s.Now() + 100*time.Millisecond)
			_, draw := s.heard()
			low, high = min(low, draw), max(high, draw)
		}
		return high - low
	}
	if renewing, standing := seen(17), seen(1); renewing < 10_000 || standing < renewing*9/10 {
		t.Errorf("the leader sees a swing of %v with renewals, and of %v with heartbeats", renewing, standing)
	}
}

// Each server can answer a node about three times a second, as one core can for 10,000 nodes.
func TestOverloadedServersCallMoreSlowlyAndEveryNodeGoesOnStanding(t *testing.T) {
	t.Parallel()
	const text = `{"duration_s": 75, "settle_s": 30, "jobs": [{"name": "a", "count": 1, "accelerators": 400, "period_s": 5, "duty": 0.75}],
		"site": {"cap_w": 600000, "nodes": 400, "accelerators_per_node": 1, "feeders": 3, "swing_w": 100000, "swing_seal": "on"},
		"events": [{"at_s": 40, "do": "set_cap", "cap_w": 500000}]}`
	w, err := New(parse(t, text), Options{StandFrom: 1})
	if err != nil {
		t.Fatal(err)
	}
	s := &standingSite{World: w, t: t}
	w.RunUntil(35 * time.Second)
	w.Starve(2500*time.Microsecond, ControllerProcess(1), ControllerProcess(2), ControllerProcess(3))
	if _, summary := s.finish(); summary.MostLapsedNodes != 0 {
		t.Errorf("%d nodes lapsed", summary.MostLapsedNodes)
	}
}

// A recount calls every node of its feeder, which would make more of them late.
func TestALateStandingNodeStartsNoRecount(t *testing.T) {
	t.Parallel()
	s := newStandingSite(t, 1, twoGiants, `{"at_s": 45, "do": "pause", "target": "nodes:2", "for_s": 2.8}`)
	epochs := func() (sum lease.Epoch) {
		for _, page := range s.Controller(s.Leader()).State().Book().Feeders {
			sum += page.Epoch
		}
		return sum
	}
	before := epochs()
	s.RunUntil(65 * time.Second)
	if after := epochs(); after != before || s.standing() != 16 {
		t.Errorf("there were %d recounts, and %d nodes stand", after-before, s.standing())
	}
}
