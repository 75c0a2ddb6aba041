package allocator

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// withFailedNode returns a busy world in which node 1 is stuck at 1 kW above its floor, and every controller knows it.
func withFailedNode(t *testing.T, s setup) (*world, *member) {
	w := calm(t, s)
	m := w.fleet[1]
	m.failed, m.steady, m.recorded = 1, true, m.most
	w.tell(m)
	w.until(time.Minute, "it holds its watts", func() bool { return m.holds() == m.most })
	return w, m
}

// replaceLeader makes another controller the leader, with no other fault.
func (w *world) replaceLeader() {
	w.leader, w.term = w.leader%site.ControllerID(w.controllers)+1, w.term+1
	w.replicate()
}

func TestNobodyGetsTheWattsOfASilentNodesFailedAccelerators(t *testing.T) {
	for seed := range uint64(24) {
		s := plain()
		s.seed, s.feeders = seed, 1+int(seed%2)
		w, m := withFailedNode(t, s)
		if seed%4 >= 2 {
			w.must(w.book.SetCap(100_000, site.Surge{}))
			for id := range site.FeederID(s.feeders) {
				w.must(w.book.SetFeederCap(id, s.cap/site.Watts(s.feeders), site.Surge{}))
			}
		}
		w.run(5*time.Second + w.upTo(time.Second))
		room := s.cap - w.book.Floors()
		w.isolate(m.address(), true)
		w.check = func() {
			if others := w.entitled() - m.entitled(); others > room-m.most {
				w.fail("the others hold %v of %v, and the silent node may draw %v", others, room, m.most)
			}
		}
		w.run(10 * time.Second)
		w.replaceLeader()
		w.run(10 * time.Second)

		w.check = nil
		w.isolate(m.address(), false)
		w.settle()
	}
}

func TestANewLeaderTakesNoWattsForAFailedNodeThatIsServed(t *testing.T) {
	s := plain()
	s.feeders = 1
	w, _ := withFailedNode(t, s)
	w.run(10 * time.Second)
	w.check = func() { w.expectShares(4000) }
	w.replaceLeader()
	w.run(5 * time.Second)
}

// The first feeder's nodes never hand back their watts, so all that the second could get are the silent node's.
func TestAShareDoesNotRiseIntoTheWattsOfASilentNode(t *testing.T) {
	w, m := withFailedNode(t, plain())
	w.isolate(m.address(), true)
	w.run(10 * time.Second)
	w.makeSteady()
	w.run(10 * time.Second)
	first := w.book.Feeders[0]
	w.must(w.book.SetFeederCap(0, first.Floors+m.most+first.Share-400, site.Surge{}))
	w.check = func() {
		if held := w.held(); held > 3000 {
			w.fail("the others hold %v of 4 kW", held)
		}
	}
	w.run(10 * time.Second)
}

// withNewFault returns a busy world in which node 1 has just told its server of a fault, at 1 kW above its floor.
// The record knows nothing of it.
func withNewFault(t *testing.T, s setup) (*world, *member) {
	w := calm(t, s)
	m := w.fleet[1]
	m.steady = true
	w.run(5*time.Second + w.upTo(time.Second))
	w.until(time.Minute, "it holds its watts", func() bool { return m.holds() == m.most })
	m.failed = ^site.Slots(0)
	w.run(lease.Renewal * 3 / 2)
	return w, m
}

func TestNobodyGetsTheWattsOfAFaultInANodesLastRenewal(t *testing.T) {
	for seed := range uint64(24) {
		s := plain()
		s.seed, s.feeders = seed, 1+int(seed%2)
		w, m := withNewFault(t, s)
		room := s.cap - w.book.Floors()
		w.isolate(m.address(), true)
		w.check = func() {
			if others := w.entitled() - m.entitled(); others > room-m.most {
				w.fail("the others hold %v of %v, and the silent node may draw %v", others, room, m.most)
			}
		}
		w.run(10 * time.Second)
		for _, p := range w.hosts[1:] { // No one process has to remember it.
			w.replaceLeader()
			w.run(2 * time.Second)
			p.start()
			w.run(5 * time.Second)
		}

		w.check, m.failed = nil, 0
		w.isolate(m.address(), false)
		w.settle()
	}
}

func TestAFaultThatHasPassedOrIsCountedCostsNoWatts(t *testing.T) {
	for _, counted := range []bool{false, true} {
		s := plain()
		s.feeders = 1
		w, m := withNewFault(t, s)
		w.check = func() { w.expectShares(4000) }
		w.run(time.Second)
		if counted { // as at its floor
			for _, p := range w.hosts[1:] {
				p.update(Update{Nodes: []Node{m.node()}})
			}
		} else {
			m.failed = 0
			w.run(2 * time.Second)
		}
		w.isolate(m.address(), true)
		for range w.controllers {
			w.run(5 * time.Second)
			w.replaceLeader()
		}
	}
}

// No controller hears of the fault, and all of them restart. The site's loans cover one peak.
func TestNobodyGetsTheWattsOfAFaultAfterANodesLastRenewal(t *testing.T) {
	for seed := range uint64(12) {
		s := plain()
		s.seed, s.feeders, s.nodes, s.cap = seed, 1+int(seed%2), 16, 9600
		w := calm(t, s)
		m := w.fleet[1]
		m.steady = true
		w.until(time.Minute, "it holds its watts", func() bool { return m.holds() == m.most })
		w.isolate(m.address(), true)
		m.failed = 1       // while its lease lasts
		if s.feeders > 1 { // The other feeder must help, and this leveller takes watts back only as jobs rest.
			w.run(4 * time.Second)
		}
		w.check = func() {
			if others := w.entitled() - m.entitled(); others > s.cap-w.book.Floors()-m.most {
				w.fail("the others may draw %v, and the silent node %v", others, m.most)
			}
		}
		w.run(10 * time.Second)
		for _, p := range w.hosts[1:] {
			p.start()
			w.run(5 * time.Second)
		}
		if exposed := w.hosts[w.leader].host.exposure().Exposed; exposed != 0 {
			w.fail("%v are said to be exposed", exposed)
		}
	}
}

func TestACutWaitsForRoomForASilentNodesFailedAccelerators(t *testing.T) {
	w, m := withNewFault(t, plain())
	w.isolate(m.address(), true)
	w.run(5 * time.Second)
	w.check = nil
	w.must(w.book.SetCap(w.book.Floors()+m.most/2, site.Surge{}))
	w.forbidCut()
	w.run(10 * time.Second)
}

// forbidCut fails the test if the ordered caps come into force.
func (w *world) forbidCut() {
	w.check = func() {
		if w.capsInForce() {
			w.fail("the cut is said to be in force: %+v", w.book)
		}
	}
}

func (w *world) capsInForce() bool {
	return w.book.InForce == w.book.Cap && !slices.ContainsFunc(w.book.Feeders, func(f lease.Feeder) bool { return f.InForce != f.Cap })
}

// The node overdraws no lease, like one whose accelerators ignore their limits.
func TestACutWaitsForRoomForFailedAcceleratorsWhoeverComesAndGoes(t *testing.T) {
	for seed := range uint64(12) {
		s := plain()
		s.seed = seed
		w, m := withNewFault(t, s)
		m.steady, w.book.Held = false, seed%3 == 2
		w.run(5*time.Second + w.upTo(time.Second))
		cut := func(above site.Watts) {
			if seed%2 == 0 {
				w.must(w.book.SetCap(w.book.Floors()+above, site.Surge{}))
			} else {
				w.must(w.book.SetFeederCap(m.feeder, w.book.Feeders[m.feeder].Floors+above, site.Surge{}))
			}
		}
		cut(m.most - 1)
		w.forbidCut()
		for _, p := range w.hosts[1:] {
			for _, silent := range []bool{true, false} {
				w.isolate(m.address(), silent)
				w.run(w.upTo(7 * time.Second))
				w.replaceLeader()
				w.run(w.upTo(7 * time.Second))
			}
			p.start()
			w.run(7 * time.Second)
		}

		w.check = nil
		cut(m.most)
		w.until(10*time.Second, "a cut with room for them is in force", w.capsInForce)
		cut(m.most / 2)
		m.failed = 0
		w.until(10*time.Second, "the cut is in force, now that they are mended", w.capsInForce)
	}
}

// The cap has room for the node, but only once the others have given up more than the cut first asked of them.
func TestACutAsANodeFallsSilentWaitsForItsWattsToo(t *testing.T) {
	for seed := range uint64(24) {
		s := plain()
		s.seed = seed
		w, m := withNewFault(t, s)
		w.isolate(m.address(), true)
		w.run(w.upTo(400 * ms))
		w.must(w.book.SetCap(w.book.Floors()+m.most+site.Watts(400+100*seed), site.Surge{}))
		w.check = func() {
			if most := w.book.Floors() + w.entitled() - m.entitled() + m.most; w.capsInForce() && most > w.book.Cap {
				w.fail("%v is in force, and the site may draw %v", w.book.Cap, most)
			}
		}
		w.until(15*time.Second, "the cut is in force", w.capsInForce)
		w.run(5 * time.Second)
	}
}

// withFaultFoundByACut returns a world in which node 1 was seen to ignore its limit only once a cut was in force.
func withFaultFoundByACut(t *testing.T) (*world, *member) {
	w := calm(t, plain())
	m := w.fleet[1]
	w.must(w.book.SetCap(w.book.Floors()+m.most/2, site.Surge{}))
	w.must(w.book.SetFeederCap(m.feeder, w.book.Feeders[m.feeder].Floors+m.most/2, site.Surge{}))
	w.until(10*time.Second, "the cut is in force", w.capsInForce)
	m.failed = 1
	return w, m
}

func TestACapIsNotSaidToBeKeptOnceFailedAcceleratorsAreSeenToPassIt(t *testing.T) {
	w, m := withFaultFoundByACut(t)
	w.run(time.Second)
	if page := &w.book.Feeders[m.feeder]; w.book.Kept() != w.book.Floors()+m.most || w.book.KeptBy(page) != page.Floors+m.most {
		w.fail("the site keeps %v and the feeder %v", w.book.Kept(), w.book.KeptBy(page))
	}
	m.failed = 0
	w.run(6 * time.Second)
	if page := &w.book.Feeders[m.feeder]; w.book.Kept() != w.book.Cap || w.book.KeptBy(page) != page.Cap {
		w.fail("once they are mended, the site keeps %v and the feeder %v", w.book.Kept(), w.book.KeptBy(page))
	}
}

func TestALostRollDoesNotCountFailedAcceleratorsTwice(t *testing.T) {
	w, m := withFailedNode(t, plain())
	w.run(time.Second)
	w.check = func() {
		if failed := w.book.Feeders[m.feeder].Failed; failed != m.most {
			w.fail("%v are noted for %v that are stuck", failed, m.most)
		}
	}
	for range 5 {
		leader := w.hosts[w.leader].host.leader
		leader.roll[m.id].heard -= lease.HeardWithin
		w.run(time.Second + w.upTo(time.Second))
	}
}

// The node's accelerators draw nothing over their limits just now, and no share is kept for them.
func TestACutWaitsForRoomForWhatDeafAcceleratorsMayDraw(t *testing.T) {
	w := calm(t, plain())
	m := w.fleet[1]
	m.deaf = m.most
	w.run(time.Second)
	w.must(w.book.SetCap(w.book.Floors()+m.deaf-1, site.Surge{}))
	w.forbidCut()
	w.run(10 * time.Second)
	w.replaceLeader()
	w.run(10 * time.Second)
	w.check = nil
	w.must(w.book.SetCap(w.book.Floors()+m.deaf, site.Surge{}))
	w.until(5*time.Second, "a cut with room for them is in force", w.capsInForce)
}

func TestNobodyGetsTheWattsOfFailedAcceleratorsWhoseNodeGetsNoAnswers(t *testing.T) {
	for seed := range uint64(24) {
		s := plain()
		s.seed, s.feeders = seed, 1+int(seed%2)
		w, m := withFailedNode(t, s)
		w.run(5*time.Second + w.upTo(time.Second))
		room := s.cap - w.book.Floors()
		for _, p := range w.hosts[1:] {
			w.cutFor([2]int{int(p.id), m.address()}, 20*time.Second)
		}
		w.check = func() {
			if others := w.entitled() - m.entitled(); others > room-m.most {
				w.fail("the others hold %v of %v, and the node may draw %v", others, room, m.most)
			}
		}
		w.run(20 * time.Second)
		w.check = nil
		w.settle()
	}
}

func TestACutWaitsForTheWattsOfASilentNodeThatIsHeardForAnInstant(t *testing.T) {
	for run := range uint64(24 * 6) {
		seed, blink := run%24, 1+run/24 // in requests
		s := plain()
		s.seed = seed
		w, m := withNewFault(t, s)
		w.isolate(m.address(), true)
		w.run(5*time.Second + w.upTo(time.Second))
		w.isolate(m.address(), false)
		for sent := m.ask.Serial.Seq; m.ask.Serial.Seq < sent+blink; {
			w.run(ms / 10)
		}
		w.isolate(m.address(), true)
		w.run(w.upTo(100 * ms))
		w.must(w.book.SetCap(w.book.Floors()+m.most+site.Watts(400+100*seed), site.Surge{}))
		w.check = func() {
			if most := w.book.Floors() + w.entitled() - m.entitled() + m.most; w.capsInForce() && most > w.book.Cap {
				w.fail("%v is in force, and the site may draw %v", w.book.Cap, most)
			}
		}
		w.until(15*time.Second, "the cut is in force", w.capsInForce)
		w.run(5 * time.Second)
	}
}
