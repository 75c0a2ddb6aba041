package guard_test

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/guard"
)

const long = time.Minute

func (r *rig) expect(t *testing.T, charged site.Watts, limits ...site.Watts) {
	t.Helper()
	if got := r.inForce(); r.status.Charged != charged || !slices.Equal(got, limits) {
		t.Fatalf("charged %d with limits %d; want %d with %d", r.status.Charged, got, charged, limits)
	}
}

func TestStartsByFlooringAndChargesPeakMeanwhile(t *testing.T) {
	r := newRig(hardware(2))
	r.order(0, long, 600, 600)
	r.expect(t, 2800, 2000, 2000)
	r.run(51 * ms)
	r.expect(t, 0, 600, 600)
	if r.guard.Unfloored() != 0 || r.status.Bad != 0 {
		t.Fatalf("status %+v after a clean start", r.status)
	}
}

func TestReportsALoweringAtOnceDespiteDrift(t *testing.T) {
	r := floored(hardware(1))
	r.cards[0].delay += r.cards[0].delay * 1900 / 1e6
	r.order(1400, long, 2000)
	r.run(100 * ms)
	r.order(400, long, 1000)
	r.run(50 * ms)
	r.expect(t, 1400, 2000)
	r.run(105 * time.Microsecond)
	r.expect(t, 400, 1000)
	if r.ticks != 1 || r.writes != 2 {
		t.Fatalf("%d wake-ups and %d writes for a raise and a lowering; want 1 and 2", r.ticks, r.writes)
	}
}

func TestAnEarlyReadBackFreesNothing(t *testing.T) {
	r := floored(hardware(1))
	r.order(1400, long, 2000)
	r.run(190 * ms)
	r.order(0, long, 600)
	r.run(20 * ms)
	r.order(0, long, 600)
	r.expect(t, 1400, 2000)
	r.run(31 * ms)
	r.expect(t, 0, 600)
}

func TestRaisesWaitForLoweringsAndShareWhatFits(t *testing.T) {
	r := floored(hardware(3))
	r.order(1400, long, 2000, 600, 600)
	r.run(100 * ms)
	r.order(2000, long, 600, 1600, 1600)
	r.run(51 * ms)
	r.expect(t, 2000, 600, 900, 900)
	r.run(50 * ms)
	r.expect(t, 2000, 600, 1600, 1600)
}

func TestAnOrderOverItsOwnBudgetIsTrimmed(t *testing.T) {
	r := floored(hardware(2))
	r.order(2800, long, 9000, 2000)
	r.run(100 * ms)
	r.expect(t, 2800, 2000, 2000)
	r.order(1000, long, 2000, 2000)
	r.run(51 * ms)
	r.expect(t, 1000, 1100, 1100)
}

func TestIsDownBeforeExpiry(t *testing.T) {
	r := floored(hardware(1))
	r.order(1400, 500*ms, 2000)
	r.run(474 * ms)
	r.expect(t, 1400, 2000)
	r.run(2 * ms)
	r.expect(t, 0, 600)
}

func TestAPausedAgentRaisesNothing(t *testing.T) {
	r := floored(hardware(1))
	r.order(0, long, 600)
	r.guard.Order(r.now, &guard.Order{Seq: r.seq, Limits: []site.Watts{2000}, Budget: 1400, Expiry: r.now.Add(long)})
	r.order(1400, -time.Second, 2000)
	r.order(1400, 70*ms, 2000)
	r.order(1400, long, 2000, 2000)
	r.run(time.Second)
	if r.writes != 0 || r.status.Charged != 0 {
		t.Fatalf("%d writes, status %+v", r.writes, r.status)
	}
}

func TestUndoesAndReportsADriverReset(t *testing.T) {
	r := floored(hardware(2))
	r.order(400, long, 1000, 600)
	r.run(100 * ms)
	r.reset(0)
	var bad site.Slots
	var charged site.Watts
	r.onStep = func() { bad, charged = bad|r.status.Bad, max(charged, r.status.Charged) }
	r.run(410 * ms)
	r.expect(t, 400, 1000, 600)
	if bad != 1 || charged != 1400 {
		t.Fatalf("reported %b as bad, charged %d; want 1 and 1400", bad, charged)
	}
	r.run(400 * ms)
	if r.status.Bad != 0 {
		t.Fatal("still bad after it settled")
	}
}

func TestOthersMakeRoomForADeviceStuckAtItsPeak(t *testing.T) {
	r := floored(hardware(2))
	r.order(1600, long, 1400, 1400)
	r.run(100 * ms)
	r.reset(0)
	r.cards[0].failWrites = true
	r.run(500 * ms)
	r.expect(t, 1600, 2000, 800)
	r.cards[0].failWrites = false
	r.run(500 * ms)
	r.expect(t, 1600, 1400, 1400)
}

func TestSteadyOrdersCostNoWakeUpWriteOrAllocation(t *testing.T) {
	r := floored(hardware(2))
	order := guard.Order{Limits: []site.Watts{1500, 900}, Budget: 1200}
	allocations := testing.AllocsPerRun(100, func() {
		order.Seq, order.Expiry = order.Seq+1, r.now.Add(500*ms)
		r.guard.Order(r.now, &order)
		r.run(100 * ms)
	})
	if allocations != 0 || r.ticks != 0 || r.writes != 2 {
		t.Fatalf("%v allocations, %d wake-ups, %d writes", allocations, r.ticks, r.writes)
	}
}

// BenchmarkOrder includes the fake device, and the wake-ups that an order causes.
func BenchmarkOrder(b *testing.B) {
	for name, step := range map[string]site.Watts{"renewal": 0, "all-change": 70} {
		b.Run(name, func(b *testing.B) {
			r := floored(hardware(8))
			order := guard.Order{Limits: make([]site.Watts, 8), Budget: 8 * 1400}
			b.ReportAllocs()
			for b.Loop() {
				order.Seq, order.Expiry = order.Seq+1, r.now.Add(500*ms)
				for i := range order.Limits {
					order.Limits[i] = 1000 + step*site.Watts(order.Seq*3%7)
				}
				r.guard.Order(r.now, &order)
				r.run(66 * ms)
			}
		})
	}
}

func TestAFailedCardsChargeIsToldApartFromOneThatIsFalling(t *testing.T) {
	r := floored(hardware(2))
	r.order(2800, long, 2000, 2000)
	r.run(100 * ms)
	r.cards[0].failWrites = true
	r.order(2800, long, 1500, 1500)
	if r.run(ms); r.status.Charged != 2800 || r.status.Stuck != 500 {
		t.Fatalf("status %+v", r.status)
	}
}

// The agent and the backstop floor a node whose guard is late, with or without the lease having ended.
func TestAFloorThatWasSetForALateGuardIsNoFaultOfACard(t *testing.T) {
	for _, lease := range []time.Duration{long, 200 * ms} {
		r := floored(hardware(2))
		r.order(2800, lease, 2000, 2000)
		r.run(100 * ms)
		for i := range r.cards {
			_ = r.SetLimit(i, r.hw.Floor)
		}
		r.advance(r.now.Add(300 * ms))
		r.onStep = func() {
			if r.status.Bad|r.status.Changed != 0 {
				t.Fatalf("with a lease of %v, the status is %+v", lease, r.status)
			}
		}
		r.guard.Tick(r.now)
		r.onStep()
		r.order(2800, long, 2000, 2000)
		r.run(60 * ms)
		r.expect(t, 2800, 2000, 2000)
	}
}
