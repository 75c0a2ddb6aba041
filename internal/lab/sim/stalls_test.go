package sim

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/vouch"
	"splay/internal/lab/scenario"
	"splay/internal/power/lease"
)

// scaledSite is a large standing site, scaled down with its servers. Each of those can read about three datagrams for each of an
// allocator's nodes in a second, and its socket holds under one.
type scaledSite struct {
	*World
	t                       *testing.T
	controllers, allocators []Process
	stands                  [scaledNodes]mono.Time
	asks                    atomic.Int64
}

const (
	scaledNodes       = 480
	scaledJobs        = 48
	scaledControllers = 3
	scaledAllocators  = 4
)

// newScaledSite returns such a site, all of whose nodes start together after a second.
func newScaledSite(t *testing.T) *scaledSite {
	t.Helper()
	const text = `{"duration_s": 60, "settle_s": 30, "jobs": [{"name": "a", "count": %d, "accelerators": 8, "period_s": 5, "duty": 0.75, "spares": 1, "retries": 3}],
		"site": {"cap_w": 720000, "nodes": %d, "accelerators_per_node": 1, "controllers": %d, "feeders": 16, "swing_w": 120000,
			"swing_seal": "on", "limits_from_s": 0.1}}`
	return scale(t, parse(t, text, scaledJobs, scaledNodes, scaledControllers), scaledAllocators)
}

// scale makes a scaledSite of a scenario that has scaledNodes.
func scale(t *testing.T, plan *scenario.Scenario, allocators int) *scaledSite {
	t.Helper()
	w, err := New(plan, Options{StandFrom: 1, Allocators: allocators, Cold: true})
	if err != nil {
		t.Fatal(err)
	}
	s := &scaledSite{World: w, t: t}
	var servers, everyNode []Process
	for id := range site.ControllerID(plan.Site.Controllers + allocators) {
		servers = append(servers, ControllerProcess(id+1))
	}
	for node := range scaledNodes {
		everyNode = append(everyNode, NodeProcess(node))
	}
	s.controllers, s.allocators = servers[:plan.Site.Controllers], servers[plan.Site.Controllers:]
	w.Starve(time.Millisecond, servers...)
	w.NarrowSocket(72, 1500*time.Microsecond, servers...)
	w.At(time.Second, w.Hit(scenario.Kill, everyNode...))
	w.Held = func(_ time.Duration, node int, e lease.Entitlement) { s.stands[node] = e.Stands }
	w.Link = func(from, to Process, _ *rand.Rand) Fate {
		if from >= firstNode && to < firstNode { // and not to a witness
			s.asks.Add(1)
		}
		return Fate{}
	}
	return s
}

// run runs for a while, and returns what each node sent in a second of that, and how many recounts were opened.
func (s *scaledSite) run(d time.Duration) (asks float64, recounts lease.Epoch) {
	epochs := func() (sum lease.Epoch) {
		for _, page := range s.Controller(s.Leader()).State().Book().Feeders {
			sum += page.Epoch
		}
		return sum
	}
	before := epochs()
	s.asks.Store(0)
	s.RunUntil(s.Now() + d)
	return float64(s.asks.Load()) / scaledNodes / d.Seconds(), epochs() - before
}

func (s *scaledSite) wantAllStanding(when string) {
	s.t.Helper()
	standing := 0
	for _, until := range s.stands {
		if until > mono.Time(s.Now()) {
			standing++
		}
	}
	if standing != scaledNodes {
		s.t.Errorf("%s, %d nodes of %d stand", when, standing, scaledNodes)
	}
}

// stall takes two fifths of each allocator's time for a while, in pauses of 300 ms on average.
func (s *scaledSite) stall(d time.Duration) {
	random := rand.New(rand.NewPCG(1, 1))
	draw := func(mean time.Duration) time.Duration { return time.Duration(random.ExpFloat64() * float64(mean)) }
	for _, allocator := range s.allocators {
		for at := s.Now() + draw(450*time.Millisecond); at < s.Now()+d; at += draw(450 * time.Millisecond) {
			pause := draw(300 * time.Millisecond)
			s.At(at, func() { s.At(s.Now()+pause, s.Hit(scenario.Pause, allocator)) })
			at += pause
		}
	}
}

func TestAStandingSiteWhoseServersStallAsksLittleMoreAndRecovers(t *testing.T) {
	t.Parallel()
	s := newScaledSite(t)
	s.run(20 * time.Second)
	s.wantAllStanding("before the stalls")
	s.stall(20 * time.Second)
	asks, recounts := s.run(20 * time.Second)
	t.Logf("a node sends %.2f datagrams a second, and there are %d recounts", asks, recounts)
	if asks > 2 || recounts > 8 { // the first stalls find the leader unwarned
		t.Error("the stalls add to the load")
	}
	s.run(4 * time.Second)
	s.wantAllStanding("4 s after the stalls")
}

// A cut recounts every feeder and calls every node. The nodes that are late for that must not bring on more recounts for ever.
func TestACutAmongStallsComesIntoForceAndTheSiteRecovers(t *testing.T) {
	t.Parallel()
	s := newScaledSite(t)
	s.run(10 * time.Second)
	s.stall(25 * time.Second)
	s.run(5 * time.Second)
	s.SetCap(650_000)
	asks, recounts := s.run(20 * time.Second)
	book := s.Controller(s.Leader()).State().Book()
	t.Logf("a node sends %.2f datagrams a second, there are %d recounts, and %v is in force", asks, recounts, book.InForce)
	if book.InForce != 650_000 {
		t.Error("the cut is not in force")
	}
	s.run(20 * time.Second)
	s.wantAllStanding("20 s after the stalls")
	if asks, recounts := s.run(4 * time.Second); asks > 1.5 || recounts > 0 {
		t.Errorf("a node still sends %.2f datagrams a second, and there are %d more recounts", asks, recounts)
	}
}

// Some server of a large site is nearly always slow, and a job's restart cannot wait until none is.
func TestADeadNodesJobStartsAgainAmongStalls(t *testing.T) {
	t.Parallel()
	s := newScaledSite(t)
	s.run(15 * time.Second)
	s.stall(40 * time.Second)
	s.run(5 * time.Second)
	attempts := func(job int) uint32 { return s.Controller(s.Leader()).State().Job(s.JobID(job)).AttemptNumber }
	node := s.Controller(s.Leader()).State().Job(s.JobID(0)).Placement[0].Node
	s.Hit(scenario.PowerOff, NodeProcess(int(node)-1))
	const term, span = 5 * time.Second, 10 * time.Second
	s.run(15*time.Second + vouch.Clearance(term, span)) // The stalls may add 15 s to the wait that safety needs.
	for job := range scaledJobs {
		if restarted := attempts(job) > 1; restarted != (job == 0) {
			t.Errorf("job %d is in attempt %d", job, attempts(job))
		}
	}
}

func TestNodesThatStartWhileTheirServersStallComeToStand(t *testing.T) {
	t.Parallel()
	s := newScaledSite(t)
	s.stall(20 * time.Second)
	asks, _ := s.run(20 * time.Second)
	t.Logf("a node sends %.2f datagrams a second", asks)
	if asks > 3 {
		t.Error("that is more than the servers can read")
	}
	s.run(4 * time.Second)
	s.wantAllStanding("4 s after the stalls")
}

func TestStandingNodesThatNobodyAnswersAskLessAndKeepTheirFeeders(t *testing.T) {
	t.Parallel()
	s := newScaledSite(t)
	s.run(20 * time.Second)
	resume := s.Hit(scenario.Pause, s.allocators...)
	_, early := s.run(4 * time.Second)
	asks, late := s.run(5 * time.Second)
	t.Logf("a node sends %.2f datagrams a second, and there are %d recounts", asks, early+late)
	if asks >= 1 || early+late > 0 {
		t.Error("the pause adds to the load")
	}
	resume()
	s.run(4 * time.Second)
	s.wantAllStanding("4 s after the pause")
}

// Stalls make the leader wait longer for a silent server, but not for ever, and not while a cut waits.
func TestADeadAllocatorIsReplacedAmongOthersThatStall(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		stalls, cut bool
		within      time.Duration
	}{
		"steady servers":   {within: 500 * time.Millisecond},
		"stalls":           {stalls: true, within: 3500 * time.Millisecond},
		"stalls and a cut": {stalls: true, cut: true, within: 1500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScaledSite(t)
			s.run(10 * time.Second)
			if c.stalls {
				s.stall(3 * time.Second)
			}
			s.run(8 * time.Second)
			pages := func() []lease.Feeder { return s.Controller(s.Leader()).State().Book().Feeders }
			victim := pages()[0].Primary.ID
			s.Hit(scenario.Kill, ControllerProcess(victim))
			if c.cut {
				s.SetCap(600_000)
			}
			s.run(c.within)
			for id, page := range pages() {
				if page.Primary.ID == victim {
					t.Errorf("after %v, feeder %d still has the dead primary", c.within, id)
				}
			}
			s.run(6 * time.Second)
			s.wantAllStanding("6 s later")
		})
	}
}
