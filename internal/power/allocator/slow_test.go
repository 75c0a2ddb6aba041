package allocator

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// overload runs the world while some Hosts have the slowest pace.
func (w *world) overload(length time.Duration, hosts ...*process) {
	for range length / lease.PingEvery {
		for _, p := range hosts {
			p.host.gate.pace = lease.SlowestPace
		}
		w.run(lease.PingEvery)
	}
}

func (w *world) feedersOf(p *process) int { return p.host.count(0).Primaries }

func wide() setup {
	s := plain()
	s.feeders, s.nodes, s.cap = 8, 16, 8000
	return s
}

func TestAnOverloadedServerIsRelievedAndLeftToRest(t *testing.T) {
	w := calm(t, wide())
	slow := w.primaryOf(0)
	w.overload(3*time.Second, slow)
	for range 30 {
		if w.run(time.Second); w.feedersOf(slow) != 1 {
			t.Fatalf("it has %d feeders, and should keep only one of its 3", w.feedersOf(slow))
		}
	}
	w.until(40*time.Second, "it has a second feeder again", func() bool { return w.feedersOf(slow) > 1 })
	w.expectNoLapse()
}

func TestTheLeaderIsUnsureOfSilenceWhileAServerIsOverloaded(t *testing.T) {
	w := calm(t, wide())
	unsure := func() bool { return slices.ContainsFunc(w.hosts[1:], func(p *process) bool { return p.unsure }) }
	if unsure() {
		t.Error("it is unsure on a calm site")
	}
	if w.overload(time.Second, w.primaryOf(0)); !unsure() {
		t.Error("it is sure in an overload")
	}
	w.until(time.Minute, "it is sure again", func() bool { return !unsure() })
}

func TestNoFeederMovesWhileMostServersAreOverloaded(t *testing.T) {
	w := calm(t, wide())
	w.overload(200*ms, w.hosts[1:]...) // So that the leader hears of none before the others.
	before := w.book.Clone()
	w.overload(5*time.Second, w.hosts[1:3]...)
	for i, f := range w.book.Feeders {
		if f.Primary != before.Feeders[i].Primary {
			t.Errorf("feeder %d has moved", i)
		}
	}
}

func TestAStrainedServerIsNobodysStandby(t *testing.T) {
	w := calm(t, wide())
	slow := w.primaryOf(0)
	w.overload(200*ms, slow)
	w.run(2 * time.Second)
	for _, p := range w.hosts[1:] {
		for _, f := range p.host.feeders {
			if f.route.Standby.ID == slow.id {
				t.Errorf("Host %d names it the standby of feeder %d", p.id, f.id)
			}
		}
	}
}

// strand cuts one node of twenty off from its primary, until the standby serves it.
func strand(t *testing.T) (w *world, mend func()) {
	s := plain()
	s.feeders, s.nodes, s.cap = 1, 20, 10_000
	w = calm(t, s)
	node, primary := w.fleet[1].address(), int(w.primaryOf(0).id)
	w.sever(node, primary, true)
	w.run(500 * ms)
	return w, func() { w.sever(node, primary, false) }
}

func TestARecountWaitsForANodeThatTheStandbyKeeps(t *testing.T) {
	w, mend := strand(t)
	w.must(w.book.SetCap(w.book.Cap+1000, site.Surge{}))
	w.run(1500 * ms)
	mend()
	w.settle()
	w.expectNoLapse()
}

func TestALowerCapDoesNotWaitForOneStray(t *testing.T) {
	w, _ := strand(t)
	w.must(w.book.SetCap(w.book.Cap-1000, site.Surge{}))
	w.until(1500*ms, "the cap is in force", func() bool { return w.book.InForce == w.book.Cap })
}
