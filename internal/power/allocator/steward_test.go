package allocator

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/level"
)

// calm returns a settled world in which every lapse is counted.
func calm(t testing.TB, s setup) *world {
	w := newWorld(t, s)
	w.settle()
	w.run(2 * time.Second)
	w.lapses, w.opens = 0, 0
	return w
}

func (w *world) expectNoLapse() {
	w.t.Helper()
	if w.lapses > 0 {
		w.fail("%d leases lapsed", w.lapses)
	}
}

func (w *world) shares() (shares []site.Watts) {
	for _, f := range w.book.Feeders {
		shares = append(shares, f.Share)
	}
	return shares
}

func (w *world) expectShares(want ...site.Watts) {
	w.t.Helper()
	if got := w.shares(); !slices.EqualFunc(got, want, func(a, b site.Watts) bool { return max(a-b, b-a) <= 1 }) {
		w.fail("the shares are %v, want %v", got, want)
	}
}

func (w *world) makeSteady() {
	for _, m := range w.fleet[1:] {
		m.steady = true
	}
	w.run(time.Second)
}

func (w *world) primaryOf(feeder site.FeederID) *process {
	return w.hosts[w.book.Feeders[feeder].Primary.ID]
}

func TestACalmSiteIsLeftAlone(t *testing.T) {
	w := calm(t, plain())
	w.run(30 * time.Second)
	w.expectShares(2000, 2000)
	if w.expectNoLapse(); w.opens > 0 {
		t.Errorf("%d recounts for no reason", w.opens)
	}
}

func TestSharesFollowDemand(t *testing.T) {
	w := calm(t, plain())
	demand := func(first, second site.Watts) {
		for _, m := range w.fleet[1:] {
			m.most = []site.Watts{first, second}[m.feeder]
		}
		w.run(8 * time.Second)
		w.settle()
	}
	demand(900, 300)
	w.expectShares(3000, 1000)
	demand(900, 305) // Within the deadband.
	w.expectShares(3000, 1000)
	demand(500, 100) // What nobody wants goes by size.
	w.expectShares(2800, 1200)

	w.must(w.book.SetFeederCap(0, 1900, site.Surge{}))
	w.settle()
	w.expectShares(1500, 2500)
	w.expectNoLapse()
}

func TestAFeederKeepsTheWattsOfItsFailedAccelerators(t *testing.T) {
	w := calm(t, plain())
	for _, m := range w.fleet[1:] {
		if m.feeder == 0 {
			m.most, m.failed = 300, 1
		}
	}
	w.makeSteady()
	w.must(w.book.SetCap(800+1500, site.Surge{}))
	if w.run(10 * time.Second); w.shares()[0] < 1200 {
		t.Errorf("the shares are %v, and the first feeder cannot go under 1200 W", w.shares())
	}
}

func TestALowerCapIsInForceWithinTwoSeconds(t *testing.T) {
	s := plain()
	s.delay = 25 * ms
	w := calm(t, s)
	w.fleet[1].holder = nil // So the primary has to wait for a node that never confirms.
	w.run(1200 * ms)        // And a recount is under way already.
	w.must(w.book.SetCap(3800, site.Surge{}))
	t.Log(w.until(2*time.Second, "the cap is in force", func() bool { return w.book.InForce == 3800 }))
}

func TestAStreamOfEnrolmentsIsCoveredAsItGoes(t *testing.T) {
	s := plain()
	s.cap = 30_000
	w := calm(t, s)
	for i := range 60 {
		w.must(w.enrol(site.FeederID(i % 3))) // The third feeder is new.
		w.run(100 * ms)
		if waiting := w.book.Enrolled - w.book.Covered; waiting > 25 {
			t.Fatalf("%d nodes are waiting for their floors", waiting)
		}
	}
	w.settle()
	if w.expectNoLapse(); w.book.Covered != w.book.Enrolled {
		t.Errorf("%d of %d are covered", w.book.Covered, w.book.Enrolled)
	}
}

func TestADeadNodesWattsAreThawedOnceItIsKnownToBeOff(t *testing.T) {
	w := calm(t, plain())
	w.makeSteady()
	dead := w.fleet[slices.IndexFunc(w.fleet[1:], func(m *member) bool { return m.holds() > 0 })+1]
	dead.holder = nil
	w.run(5 * time.Second)
	if others := w.entitled() - dead.entitled(); others > 3500 || dead.entitled() != 500 {
		w.fail("the dead node may draw %v, and the others %v", dead.entitled(), others)
	}
	dead.switchOff()
	w.until(3*time.Second, "the others hold all", func() bool { return w.held() == 4000 })
	w.expectNoLapse()
}

func TestFeedersAreSpreadAgainAfterARestart(t *testing.T) {
	s := plain()
	s.feeders, s.nodes = 6, 12
	w := calm(t, s)
	even := func() bool {
		var served [4]int
		for _, f := range w.book.Feeders {
			served[f.Primary.ID]++
		}
		return served == [4]int{0, 2, 2, 2} && w.settled()
	}
	w.until(5*time.Second, "they are spread", even)
	w.hosts[2].host = nil
	w.run(3 * time.Second)
	w.hosts[2].start()
	w.until(5*time.Second, "they are spread again", even)
	w.expectNoLapse()
}

// The leader's disk hangs for longer than an election. It goes on extending
// leases, which is safe, and learns of its replacement from the others.
func TestAControllerWithAStalledDiskLosesItsFeeders(t *testing.T) {
	s := plain()
	s.feeders = 3
	w := calm(t, s)
	stalled := w.hosts[w.leader]
	stalled.stalled = true
	w.must(w.book.SetCap(3800, site.Surge{}))
	w.until(6*time.Second, "it serves no feeder", func() bool {
		return w.settled() && stalled.host.count(0).Primaries == 0
	})
	w.expectNoLapse()
}

func TestAPrimaryThatItsNodesCannotReachIsReplaced(t *testing.T) {
	w := calm(t, plain())
	unreachable := w.primaryOf(0)
	for _, m := range w.fleet[1:] {
		w.sever(m.address(), int(unreachable.id), true)
	}
	w.run(time.Second)
	w.settle()
	w.opens = 0
	w.run(20 * time.Second)
	if w.expectNoLapse(); w.opens > 0 {
		t.Errorf("%d more recounts", w.opens)
	}
}

func TestAPlannedMoveStrandsNoPool(t *testing.T) {
	s := plain()
	s.feeders, s.cap = 1, 8800
	w := calm(t, s)
	w.primaryOf(0).stalled = true
	old := w.primaryOf(0)
	w.until(5*time.Second, "the feeder moves", func() bool { return w.primaryOf(0) != old })
	for _, m := range w.fleet[1:] {
		m.steady, m.want = true, m.most
	}
	w.until(250*ms, "all are served in full", func() bool { return w.held() == 8000 })
	if !w.book.Feeders[0].Counting() {
		t.Error("that took until the mint")
	}
}

func TestNodesMeetAtTheStandbyWithoutALeader(t *testing.T) {
	s := plain()
	s.controllers, s.feeders = 5, 1
	w := calm(t, s)
	dead := w.primaryOf(0)
	for _, p := range w.hosts[1:] {
		p.stalled = true
	}
	dead.host = nil
	t.Log(w.until(200*ms, "all use one standby", func() bool {
		return !slices.ContainsFunc(w.fleet[1:], func(m *member) bool {
			return m.ask.Server.ID == dead.id || m.ask.Server != w.fleet[1].ask.Server
		})
	}))
	w.run(5 * time.Second)
	w.expectNoLapse()
}

func TestLeasesEndWithoutAMajorityAndReturnWithIt(t *testing.T) {
	w := calm(t, plain())
	w.hosts[1].host, w.hosts[2].host = nil, nil
	w.run(500 * ms)
	if held := w.held(); held > 0 {
		t.Fatalf("%v are still held", held)
	}
	w.run(time.Second)
	before := w.fleet[1].ask.Serial.Seq
	w.run(time.Second)
	if asks := w.fleet[1].ask.Serial.Seq - before; asks > 15 {
		t.Errorf("a node with no lease asks %d times a second", asks)
	}
	w.hosts[1].start()
	if w.until(3*time.Second, "the site has settled", w.settled); w.lapses != w.nodes {
		t.Errorf("%d lapses were counted", w.lapses)
	}
}

func TestRunningNodesFindASiteRestoredFromABackup(t *testing.T) {
	w := calm(t, plain())
	backup := w.book.Clone()
	for _, outage := range []time.Duration{0, time.Second} { // The second time, epochs recur.
		w.makeSteady()
		for range 3 {
			w.must(w.book.SetCap(w.book.Cap+2, site.Surge{}))
			w.settle()
		}
		for _, p := range w.hosts[1:] {
			p.host = nil
		}
		w.run(outage)
		charges := w.book.Charges()
		w.book = backup.Clone()
		w.must(w.book.SetCap(w.book.Floors()+charges, site.Surge{}))
		for i := range w.book.Feeders { // The old leases run on, and are not what is tested.
			w.book.Feeders[i].Charge = charges / 2
		}
		w.book.SkipAhead()
		for _, p := range w.hosts[1:] {
			p.disk = nil
			p.start()
		}
		w.run(5 * time.Second)
		if w.book.Charges() != 0 || w.held() != 0 {
			t.Fatalf("before the caps are confirmed, %v may be leased and %v is", w.book.Charges(), w.held())
		}
		w.book.Confirm()
		w.settle()
		w.until(time.Second, "all is held again", func() bool { return w.held() == charges })
	}
}

// rounding is a leveller whose nodes each keep a watt more than their part of the share.
type rounding struct {
	leveller
	w *world
}

func (r rounding) Serve(now mono.Time, id site.NodeID, hw *site.Hardware, demand *level.Demand, books level.Books) (site.Watts, level.Offer) {
	m := r.w.fleet[id]
	m.most = books.Share/site.Watts(r.w.nodes) + 1
	m.want = m.most
	return r.leveller.Serve(now, id, hw, demand, books)
}

func TestALowerCapDoesNotWaitForTheLastWatts(t *testing.T) {
	s := plain()
	s.feeders = 1
	w := newWorld(t, s)
	w.settle()
	for _, m := range w.fleet[1:] {
		m.steady = true
	}
	f := w.primaryOf(0).host.feeders[0]
	f.level = rounding{f.level, w}
	w.run(2 * time.Second)
	w.must(w.book.SetCap(4000, site.Surge{}))
	// A recall of the loans would also end the wait, but later than this.
	w.until(1150*ms, "the cap is in force", func() bool { return w.book.InForce == 4000 })
}

func TestANodeThatFitsBesideFailedAcceleratorsIsCovered(t *testing.T) {
	w := calm(t, plain())
	for _, m := range w.fleet[1:] {
		if m.most = 0; m.feeder == 0 {
			m.most, m.failed = 300, 1
		}
	}
	w.makeSteady()
	w.must(w.book.SetCap(800+1400, site.Surge{}))
	w.run(10 * time.Second)
	w.must(w.enrol(1))
	w.fleet[len(w.fleet)-1].most = 0
	w.until(10*time.Second, "the new floor is covered", func() bool { return w.book.Covered == w.book.Enrolled })
}

// A node that goes into the shadow enrols again with its peak for its floor, which no recount may cover with a failed card's watts.
func TestAPeakIsCoveredOnlyOnceItFitsBesideFailedAccelerators(t *testing.T) {
	w := calm(t, plain())
	for _, m := range w.fleet[1:] {
		if m.most = 0; m.feeder == 0 {
			m.most, m.failed = 300, 1
		}
	}
	w.makeSteady()
	w.must(w.book.SetCap(800+1400, site.Surge{}))
	w.run(10 * time.Second)
	m := w.fleet[2]
	w.book.Release(m.feeder, hardware.NodeFloor(), m.ticket)
	ticket, err := w.book.Enrol(m.feeder, 1000)
	w.must(err)
	if w.run(time.Minute); w.book.Covered >= ticket {
		t.Error("the peak is covered by watts that the failed accelerators hold")
	}
	w.must(w.book.SetCap(1700+1400, site.Surge{}))
	w.until(10*time.Second, "a higher cap covers the peak", func() bool { return w.book.Covered == ticket })
}
