package lease

import (
	"errors"
	"testing"
	"time"

	"splay/internal/base/site"
)

// Each test here is a schedule in which a tempting simplification breaks the cap.
// testdata/planted holds the simplifications.

func TestOnlyThePrimaryTakesOlderWatts(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 1000)
	r.open(r.b, 1000)
	r.carry(n, r.c, 2)
	for range 20 { // b counts nothing, and mints all.
		r.finish(r.b, Renewal)
		r.extend(n, r.c, 0)
	}
	r.expect(r.join(r.b, 1000), 1000)
}

func TestTheWaitRunsFromAMajorityKnowingOfTheClose(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 1000)
	r.open(r.b, 1000)
	for range 100 { // b commits, but a and c hear nothing of it.
		r.wait(PingEvery)
		r.b.step(PingEvery)
		r.a.ping(r.c)
		r.extend(n, r.a, 0)
	}
	r.tick(ms)
	r.join(r.b, 1000)
	r.finish(r.b, time.Second)
	r.expect(r.join(r.b, 1000), 1000)
}

// Closing sooner would keep the cap, but the lease of a node that is still on its way would lapse.
func TestAPrimaryWaitsForItsNodesBeforeItCloses(t *testing.T) {
	r := newRig(t)
	r.join(r.a, 1000)
	r.open(r.b, 1000)
	for waited := PingEvery; waited < patience+PingEvery; waited += PingEvery {
		if _, due := r.b.Recount(r.now, PingEvery, r.b.Witnessed(), Census{Enrolled: 1}); due != (waited >= patience) {
			t.Fatalf("after %v with its node unheard, the close is due: %t", waited, due)
		}
	}
}

func TestNothingIsMintedBeforeDoneIsCommitted(t *testing.T) {
	r := newRig(t)
	r.open(r.b, 1000)
	for range 100 { // b gets as far as proposing done, which is lost.
		r.tick(PingEvery)
		if change, due := r.b.Recount(r.now, PingEvery, r.b.Witnessed(), Census{}); due && change.Step == Close {
			r.must(r.book.Apply(change))
		}
		r.learn(r.b)
	}
	r.expect(r.join(r.b, 1000), 0)
}

func TestNothingIsMintedWhileOlderLeasesRun(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 1000)
	r.open(r.b, 1000)
	for range 100 { // b never hears of n, which may have any hardware.
		r.finish(r.b, PingEvery)
		r.extend(n, r.a, 0)
		r.join(r.b, 10)
	}
	r.expect(n, 0)
}

func TestARestartedPrimaryHasNoWatts(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 1000)
	r.a = r.start(1)
	r.tick(ms)
	r.extend(n, r.a, 0)
	r.expect(r.join(r.a, 1000), 0)
}

func TestAPrimaryMintsOnce(t *testing.T) {
	r := newRig(t)
	r.join(r.a, 1000)
	r.must(r.book.SetCap(1100, site.Surge{}))
	r.learn(r.a)
	r.expect(r.join(r.a, 1000), 0)
}

func TestTheCountOnlyGrows(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 1000)
	r.open(r.b, 1000)
	r.carry(n, r.b, 2)
	r.extend(n, r.b, 0)

	// n leaves for c, hands its watts to another node there, and comes back empty.
	r.carry(n, r.c, 2)
	n.Return(1000)
	r.extend(n, r.c, 0)
	other := r.join(r.c, 1000)
	r.carry(n, r.b, 2)
	for range 20 {
		r.finish(r.b, Renewal, n)
		r.extend(other, r.c, 0)
	}
	r.expect(other, 1000)
	r.expect(r.join(r.b, 1000), 0)
}

func TestAChargeFallsOnlyAtDone(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 1000)
	r.carry(n, r.c, 1) // a's own books now show nothing out.
	r.extend(n, r.a, 0)
	r.open(r.a, 400)
	for range 100 {
		r.finish(r.a, PingEvery)
		r.extend(n, r.c, 0)
	}
	if charge := r.book.Feeders[0].Charge; charge != 400 {
		t.Fatalf("the charge is %v, want 400 W", charge)
	}
}

func TestDoneWaitsForTheExcessToBeBurnt(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 1000)
	r.open(r.a, 400)
	r.renew(n, r.a)
	r.finish(r.a, 2*time.Second, n)
	r.expect(n, 1000)
	n.Return(700)
	r.finish(r.a, Renewal, n)
	r.expect(r.join(r.a, 1000), 100)
	if r.book.Feeders[0].Counting() {
		t.Fatal("the recount is not done")
	}
}

func TestLapsedWattsAreNotCarried(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 1000)
	r.open(r.b, 1000)
	r.finish(r.b, 2*time.Second)
	r.expect(r.join(r.b, 1000), 1000)
	r.renew(n, r.b) // n wakes.
	r.renew(n, r.b)
	r.expect(n, 0)
}

func TestLateWattsAreRefused(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 1000)
	r.open(r.b, 1000)
	r.carry(n, r.b, 2)
	n.Return(1000)
	late := r.ask(n)

	// The ask arrives between b's proposing done and its learning of the commit.
	for r.book.Feeders[0].Counting() {
		r.tick(PingEvery)
		if change, due := r.b.Recount(r.now, PingEvery, r.b.Witnessed(), Census{}); due {
			if r.must(r.book.Apply(change)); change.Step == Close {
				r.learn(r.b)
			}
		}
	}
	if grant := r.b.serve(n, late, 0); grant.Session != 0 {
		t.Fatal("watts were taken after the count was final")
	}
	r.b.Inherit(r.a.who, Bequest{Epoch: 2, Total: 500})
	r.expect(r.join(r.b, 1000), 0)
}

func TestAPoolThatARecountReplacedIsNotBequeathed(t *testing.T) {
	r := newRig(t)
	r.open(r.b, 1000) // a's bequest is never sent, so b mints all.
	r.finish(r.b, 2*time.Second)
	r.join(r.b, 1000)
	r.open(r.c, 1000)
	if bequest, due := r.a.Bequeath(); due {
		r.c.Inherit(r.a.who, bequest)
	}
	r.expect(r.join(r.c, 1000), 0)
}

func TestABequestCountsOnce(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 400)
	r.open(r.b, 1000)
	for range 3 {
		bequest, _ := r.a.Bequeath()
		r.b.Inherit(r.a.who, bequest)
	}
	r.extend(n, r.a, 1000)
	r.expect(n, 400)
	r.expect(r.join(r.b, 1000), 600)
}

func TestWattsNeverMoveToAnOlderEpoch(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 1000)
	r.open(r.b, 1000)
	r.carry(n, r.b, 2)
	r.extend(n, r.b, 0)
	r.carry(n, r.c, 1)
	if grant := r.c.serve(n, r.ask(n), 0); grant.Session != 0 {
		t.Fatal("watts of epoch 2 were taken into epoch 1")
	}
}

func TestStepsOfASupersededRecountAreRefused(t *testing.T) {
	r := newRig(t)
	r.open(r.b, 400)
	r.must(r.book.Apply(Change{Step: Close, Epoch: 2}))
	r.open(r.c, 400)
	for _, change := range []Change{{Step: Done, Epoch: 3}, {Step: Close, Epoch: 2}, {Step: Open, Epoch: 3}, {Step: Close, Epoch: 3}, {Step: Done, Epoch: 2}} {
		if err := r.book.Apply(change); errors.Is(err, ErrSuperseded) == (change == Change{Step: Close, Epoch: 3}) {
			t.Fatalf("%+v: %v", change, err)
		}
	}
}

func TestAFloorIsCoveredOnlyOnceItsWattsAreFree(t *testing.T) {
	r := newRig(t)
	if _, err := r.book.Enrol(0, 1001); !errors.Is(err, ErrBelowFloors) {
		t.Fatalf("a floor over the cap: %v", err)
	}
	ticket, err := r.book.Enrol(0, 300)
	r.must(err)
	r.open(r.a, 700)
	if r.must(r.book.Check()); r.book.Covered >= ticket {
		t.Fatal("covered while its watts may be out")
	}
	if r.finish(r.a, 2*time.Second); r.book.Covered < ticket {
		t.Fatal("not covered after the recount")
	}
}

func TestDoneWaitsForRoomForWhatIsOverdrawn(t *testing.T) {
	r := newRig(t)
	sound, failed := r.join(r.a, 300), r.join(r.a, 0)
	failed.Charged(200)
	r.open(r.a, 400)
	r.finish(r.a, 2*time.Second, sound, failed)
	if charge := r.book.Feeders[0].Charge; charge != 1000 {
		t.Fatalf("the charge is %v while 500 W are drawn", charge)
	}
	sound.Return(100)
	if r.finish(r.a, Renewal, sound, failed); r.book.Feeders[0].Counting() {
		t.Fatal("the recount is not done")
	}
}

// Otherwise the nodes hand back the watts of cards that have taken a lower limit and still read over it.
func TestARecountSaysThatAHigherFloorWaitsForIt(t *testing.T) {
	r := newRig(t)
	r.join(r.a, 1000)
	_, err := r.book.Enrol(0, r.book.Cap-r.book.Floors()-500)
	r.must(err)
	r.open(r.b, 500)
	if !r.b.MakesRoom() {
		t.Error("the nodes are not told that a floor waits")
	}
}
