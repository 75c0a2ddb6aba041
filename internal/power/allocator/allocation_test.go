package allocator

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/level"
)

// A few nodes keep their feeder's pool empty, so that one node's allocation is enough to break the cap. The faults are
// those that pledges depend on: nodes that fall silent one way or both, recounts, early closes, cuts and late datagrams.
func TestSilentLendersNeverBreakTheCap(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		nodes := []int{2, 3, 12}[seed%3]
		w := newWorld(t, setup{seed: seed, controllers: 3, feeders: 1, nodes: nodes, cap: site.Watts(400 * nodes), sparing: seed/3%2 == 1, delay: ms, actuation: 50 * ms, drifted: 0.002})
		w.settle()
		w.run(2 * time.Second)
		w.fleet[1].steady = w.chance(0.7)
		for end := w.now + 8*time.Second; w.now < end; w.run(w.upTo(400 * ms)) {
			p, m, lasting := pick(w, w.hosts[1:]...), pick(w, w.fleet[1:]...), w.upTo(2*time.Second)
			switch page := w.book.Feeders[0]; w.random.IntN(8) {
			case 0, 1:
				for _, other := range w.hosts[1:] {
					if w.chance(0.85) {
						w.cutFor([2]int{int(other.id), m.address()}, lasting)
					}
					if w.chance(0.5) {
						w.cutFor([2]int{m.address(), int(other.id)}, lasting)
					}
				}
			case 2, 3:
				if p.host != nil {
					w.commit(lease.Change{
						Step: lease.Open, Epoch: page.Epoch + 1, Primary: pick(w, p.host.self, page.Primary),
						Share: pick(w, page.Share, page.Share/2, page.Charge), Part: pick(w, page.Part, lease.Whole),
					})
				}
			case 4: // It closes early, as a primary that has waited in vain does.
				w.commit(lease.Change{Step: lease.Close, Epoch: page.Epoch})
			case 5:
				_ = w.book.SetCap(pick(w, w.cap*3/5, w.cap), site.Surge{})
			default:
				w.misfortune()
			}
		}
	})
}

// lendingWorld returns a settled world of 24 nodes, each of which has an allocation of 500 W.
func lendingWorld(t *testing.T, feeders int) *world {
	s := plain()
	s.feeders, s.nodes, s.cap = feeders, 24, 24*600
	w := calm(t, s)
	w.run(3 * time.Second)
	return w
}

// expectAllocations fails the test unless each of some nodes may draw about so much now.
func (w *world) expectAllocations(members []*member, watts site.Watts) {
	w.t.Helper()
	for _, m := range members {
		if got := m.entitled(); got > watts || got < watts*95/100 {
			w.fail("node %d may draw %v, want %v", m.id, got, watts)
		}
	}
}

func (w *world) stopControllers() {
	for _, p := range w.hosts[1:] {
		p.host = nil
	}
}

func TestEveryNodeHasItsAllocationSoonAfterTheControllersDieAndLendsItAgain(t *testing.T) {
	w := lendingWorld(t, 2)
	w.stopControllers()
	w.run(lease.Term + lease.Notice)
	w.expectAllocations(w.fleet[1:], 500)
	w.run(time.Minute)
	w.expectAllocations(w.fleet[1:], 500)
	for _, p := range w.hosts[1:] {
		p.start()
	}
	w.settle()
	w.until(time.Second, "a node borrows", func() bool { return w.fleet[1].entitled() > 600 || w.fleet[2].entitled() > 600 })
}

func TestTheNodesThatAreHeardKeepTheirAllocationsWhenHalfAreSilent(t *testing.T) {
	for feeders := 1; feeders <= 2; feeders++ {
		w := lendingWorld(t, feeders)
		for _, m := range w.fleet[13:] {
			w.isolate(m.address(), true)
		}
		w.run(3 * time.Second)
		for range 20 {
			w.expectAllocations(w.fleet[1:], 500)
			w.run(time.Second)
		}
		if exposed := w.hosts[w.leader].host.count(0).Exposed; exposed < 12*450 {
			w.fail("only %v of the silent nodes' peaks are said to be exposed", exposed)
		}
		for _, m := range w.fleet[13:] {
			m.switchOff()
		}
		w.run(5 * time.Second)
		if counters := w.hosts[w.leader].host.count(0); counters.Exposed != 0 || counters.Resting != 0 {
			w.fail("with those nodes off: %+v", counters)
		}
	}
}

func TestOtherFeedersWithholdThePeaksOfOneThatIsCutOff(t *testing.T) {
	w := lendingWorld(t, 8)
	var silent site.Watts
	for _, m := range w.fleet[1:] {
		if m.feeder == 0 {
			w.isolate(m.address(), true)
			silent += span
		}
	}
	w.run(5 * time.Second)
	w.check = func() {
		most := w.book.Floors() + silent
		for _, m := range w.fleet[1:] {
			if m.feeder != 0 {
				most += m.entitled()
			}
		}
		if most > w.book.Cap {
			w.fail("with the silent nodes at their peaks, the site draws %v", most)
		}
	}
	w.run(10 * time.Second)
}

func TestAnOutageCapBoundsTheAllocationsAndNotTheLeases(t *testing.T) {
	for _, each := range []site.Watts{200, 0} {
		w := lendingWorld(t, 2)
		w.must(w.book.SetOutageCap(w.book.Floors() + 24*each))
		w.until(2*time.Second, "the outage cap is in force", func() bool { return w.book.OutageDraw() <= w.book.OutageCap })
		w.makeSteady()
		w.until(3*time.Second, "all is held", func() bool { return w.held() == 24*500 })
		w.stopControllers()
		w.run(lease.Term + lease.Notice)
		w.expectAllocations(w.fleet[1:], each)
	}
}

func TestACutWaitsForRoomForTheAllocationsOfSilentNodes(t *testing.T) {
	w := lendingWorld(t, 2)
	for _, m := range w.fleet[1:5] {
		w.isolate(m.address(), true)
	}
	w.run(3 * time.Second)
	w.must(w.book.SetCap(w.book.Floors()+4*500+1000, site.Surge{}))
	w.until(4*time.Second, "a cut with room for them is in force", w.capsInForce)
	w.must(w.book.SetCap(w.book.Floors()+1000, site.Surge{}))
	w.forbidCut()
	w.run(10 * time.Second)
	w.check = nil
	for _, m := range w.fleet[1:5] {
		w.isolate(m.address(), false)
	}
	w.until(6*time.Second, "the cut is in force, now that they have heard of it", w.capsInForce)
}

func TestNoNodeHasAnAllocationUntilTheUpgradeEnds(t *testing.T) {
	s := plain()
	s.upgrading = true
	w := calm(t, s)
	w.run(3 * time.Second)
	if w.book.Allotting || w.fleet[1].entitlement.Allocation != 0 {
		w.fail("during the upgrade the book is %+v", w.book)
	}
	w.upgrading = false
	w.run(4 * time.Second)
	w.expectNoLapse()
	w.stopControllers()
	w.run(2 * time.Second)
	w.expectAllocations(w.fleet[1:], 500)
}

// The allocator fetched its nodes before the log's format had allocations.
func TestAnAllocatorThatWasUpgradedFirstGivesItsNodesAllocations(t *testing.T) {
	s := plain()
	s.upgrading, s.allocators = true, 3
	w := calm(t, s)
	w.run(3 * time.Second)
	w.upgrading = false
	w.run(5 * time.Second)
	w.expectNoLapse()
	w.until(time.Second, "every node may borrow", w.settled)
	w.stopControllers()
	w.run(2 * time.Second)
	w.expectAllocations(w.fleet[1:], 500)
}

// closeEarly opens an epoch and closes the last before any node can have moved, and has every Host apply both.
func (w *world) closeEarly() {
	page := w.book.Feeders[0]
	w.commit(lease.Change{Step: lease.Open, Epoch: page.Epoch + 1, Primary: page.Primary, Share: page.Share, Part: page.Part})
	w.commit(lease.Change{Step: lease.Close, Epoch: page.Epoch + 1})
	for _, p := range w.hosts[1:] {
		p.update(Update{Book: w.book.Clone()})
	}
}

// The pledges rest on watts that are to be minted again while a cover that counted them would still run.
func TestACloseEndsEveryCoverThatRestsOnItsEpoch(t *testing.T) {
	w := lendingWorld(t, 1)
	w.makeSteady()
	w.run(time.Second)
	covered := func(p *process) bool {
		grant := lease.Grant{For: lease.Term}
		p.host.allot(p.clock.at(w.now), p.host.nodes[1], &lease.Ask{}, &grant)
		return grant.Uncovered < grant.For
	}
	for _, closed := range []bool{false, true} {
		if closed {
			w.closeEarly()
		}
		for _, p := range w.hosts[1:] {
			if covered(p) == closed {
				w.fail("with the epoch closed: %t, controller %d gives a cover: %t", closed, p.id, closed)
			}
		}
	}
	primary := w.primaryOf(0)
	if primary.host.nodes[1].pledged(primary.clock.at(w.now)) {
		w.fail("a pledge of the closed epoch counts")
	}
}

func TestAPledgeThatComesLateIsNoLongerForIt(t *testing.T) {
	w := lendingWorld(t, 1)
	primary, ask := w.primaryOf(0), w.fleet[1].ask
	n, late := primary.host.nodes[1], primary.clock.at(w.now+time.Second)
	n.takePledge(late, &ask, &level.Demand{})
	if ask.Pledge < lease.Cover || n.pledged(late) {
		w.fail("a pledge of %v counts a second after it was made", ask.Pledge)
	}
}
