package lease

import (
	"testing"
	"time"
)

// Each test here is a schedule in which a tempting simplification breaks the cap.
// testdata/planted holds the simplifications.

func TestAnAbandonedSessionStaysFrozen(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 1000)
	r.carry(n, r.c, 1)
	n.Return(1000)
	r.extend(n, r.c, 0)
	r.expect(r.join(r.c, 1000), 1000)
	r.carry(n, r.a, 1)
	r.extend(n, r.a, 1000)
	r.expect(n, 0)
}

func TestOnlyWhatWasNotCarriedAwayIsFreed(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 700)
	r.a.serve(n, r.ask(n), 300) // The reply is lost.
	r.carry(n, r.c, 1)
	r.extend(n, r.a, 0)
	r.expect(r.join(r.a, 1000), 300)
}

func TestALeaseIsDatedFromTheAsk(t *testing.T) {
	r := newRig(t)
	slow := r.join(r.a, 0)
	late := r.a.serve(slow, r.ask(slow), 1000)
	r.open(r.b, 1000)
	r.finish(r.b, 2*time.Second)
	r.expect(r.join(r.b, 1000), 1000)
	r.deliver(slow, r.a, late)
}

func TestAVouchIsDatedFromThePing(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 0)
	r.wait(ms)
	late, _ := r.c.Answer(r.a.Ping(r.now))
	old := r.leaveBehind() // It is paused.
	r.open(r.b, 1000)
	r.finish(r.b, 2*time.Second)
	r.expect(r.join(r.b, 1000), 1000)
	old.Receive(r.now, 3, &late)
	r.extend(n, old, 1000)
}

func TestAPongOfAnEarlierRunVouchesForNothing(t *testing.T) {
	r := newRig(t)
	late, _ := r.c.Answer(r.a.Ping(r.now))
	r.a = r.start(1) // Its clock may have started anywhere.
	r.a.Receive(r.now, 3, &late)
	if vouched := r.a.Vouch(r.now); vouched != 0 {
		t.Fatalf("vouched for %v", vouched)
	}
}

func TestAMinorityVouchesForNothing(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 1000)
	for range 6 {
		r.wait(Renewal)
		r.a.ping()
		r.extend(n, r.a, 0)
	}
	r.expect(n, 0)
}

func TestWattsAreHandedBackOnlyOnceTheLimitIsDown(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 1000)
	n.Charged(800)
	n.Return(1000)
	r.extend(n, r.a, 0)
	r.expect(r.join(r.a, 1000), 200)
}

func TestASlowDeviceKeepsItsWattsFromOthersAfterALapse(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 1000)
	n.Charged(800)
	r.tick(2 * time.Second)
	r.extend(n, r.a, 0)
	r.expect(n, 0)
	other := r.join(r.a, 1000)
	r.expect(other, 200)

	r.open(r.a, 1000) // Nor does a recount free them.
	r.finish(r.a, 2*time.Second, n, other)
	r.extend(other, r.a, 1000)
	r.expect(other, 200)

	n.Charged(0)
	r.extend(n, r.a, 0)
	r.extend(other, r.a, 1000)
	r.expect(other, 1000)
}

func TestASilentNodesWattsStayFrozen(t *testing.T) {
	r := newRig(t)
	n, other := r.join(r.a, 1000), r.join(r.a, 0)
	for range 50 { // n is silent to a only.
		r.finish(r.a, Renewal)
		r.extend(n, r.c, 0)
		r.extend(other, r.a, 1000)
	}
	r.expect(n, 1000)
}

func TestOpeningTwiceChangesNothing(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 1000)
	r.carry(n, r.c, 1)
	opening := r.ask(n)
	r.c.serve(n, opening, 0)
	n.Return(1000)
	returning := r.ask(n)
	for range 3 {
		r.c.serve(n, returning, 0)
		r.c.serve(n, opening, 0)
		r.c.serve(n, r.ask(n), 0)
	}
	r.expect(r.join(r.c, 5000), 1000)
}

func TestASessionEndsWithItsServersIncarnation(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 1000)
	r.carry(n, r.c, 1)
	n.Return(1000)
	r.extend(n, r.c, 0)
	r.expect(r.join(r.c, 1000), 1000)
	r.c = r.start(3)
	r.tick(ms)
	r.extend(n, r.c, 0)
	r.expect(r.join(r.c, 1000), 0)
}

func TestARestartedAgentStartsWithNothing(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 600)
	late := r.a.serve(n, r.ask(n), 0)
	again := NewHolder(r.now, HolderConfig{Controllers: r.book.Voters, Boot: 2})
	r.nodes, r.a.sessions[again] = append(r.nodes, again), r.a.sessions[n]
	r.carry(again, r.a, 1)
	r.ask(again)
	r.ask(again)
	r.deliver(again, r.a, late)
	r.extend(again, r.a, 1000)
	r.expect(again, 400)
}

func TestLeasesAllowForDrift(t *testing.T) {
	const drift = 0.002
	r := newRig(t)
	n := r.join(r.a, 1000)
	_, expiry := n.Held(r.now)
	if lease := time.Duration(float64(expiry.Sub(r.now)) / (1 - drift)); lease > Term {
		t.Fatalf("on a slow clock the lease lasts %v", lease)
	}

	r.open(r.b, 1000)
	r.b.step(patience)
	r.tick(ms)
	r.tick(ms)
	witnessed := r.now
	for r.b.step(0); r.book.Feeders[0].Counting(); r.b.step(0) {
		r.wait(100 * time.Microsecond)
	}
	if wait := time.Duration(float64(r.now.Sub(witnessed)) / (1 + drift)); wait < Term {
		t.Fatalf("on a fast clock the wait lasts %v", wait)
	}
}

func TestARestartedControllerCatchesUpBeforeItAnswers(t *testing.T) {
	r := newRig(t)
	n, disk := r.join(r.a, 0), r.book.Clone()
	old := r.leaveBehind() // It is cut off.
	r.open(r.b, 1000)
	r.finish(r.b, 2*time.Second)
	r.expect(r.join(r.b, 1000), 1000)
	old.ping(r.boot(3, disk))
	r.extend(n, old, 1000)
}

func TestALaggingControllerLearnsOfACloseFromThePongThatItCounts(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 0)
	old := r.leaveBehind() // Its disk has stalled.
	r.open(r.b, 1000)
	r.finish(r.b, 2*time.Second)
	r.expect(r.join(r.b, 1000), 1000)
	old.ping(r.b, r.c)
	r.extend(n, old, 1000)
	if old.Vouch(r.now) == 0 {
		t.Fatal("the stalled controller cannot extend leases")
	}
}
