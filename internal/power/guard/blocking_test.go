package guard_test

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/guard"
)

// slow returns a floored rig of cards whose writes block for 10 ms, and then take 150 ms to act.
func slow(accelerators int) *rig {
	hw := hardware(accelerators)
	hw.Actuation, hw.Ballast = time.Duration(accelerators)*10*ms+150*ms, true
	return floored(hw, slowWrites(10*ms))
}

func all(accelerators int, watts site.Watts) []site.Watts {
	return slices.Repeat([]site.Watts{watts}, accelerators)
}

func (r *rig) wrote(t *testing.T, want ...guard.Call) {
	t.Helper()
	if !slices.Equal(r.log, want) {
		t.Fatalf("wrote %v; want %v", r.log, want)
	}
	r.log = nil
}

func limit(accelerator int, watts site.Watts) guard.Call {
	return guard.Call{Accelerator: accelerator, Op: guard.SetLimit, Watts: watts}
}

func least(accelerator int, watts site.Watts) guard.Call {
	return guard.Call{Accelerator: accelerator, Op: guard.SetLeast, Watts: watts}
}

func TestLoweringsComeFirstThenLeastDrawsThenRaises(t *testing.T) {
	r := slow(3)
	r.order(9000, long, 600, 600, 2000)
	r.run(time.Second)
	r.wrote(t, limit(2, 2000))
	r.least = []site.Watts{0, 500, 0}
	r.order(9000, long, 1500, 600, 1000)
	r.run(time.Second)
	r.wrote(t, limit(2, 1000), least(1, 500), limit(0, 1500))

	r.order(9000, 500*ms, 1500, 600, 1000)
	r.run(time.Second)
	r.wrote(t, limit(2, 600), limit(0, 600), least(1, 0))
}

func TestALeastDrawThatFollowsItsLimitIsSetAgainAfterEveryLowering(t *testing.T) {
	r := slow(3)
	r.relative, r.least = true, []site.Watts{500, 500, 0}
	r.order(9000, long, all(3, 2000)...)
	r.run(time.Second)
	r.log = nil
	r.order(9000, long, all(3, 1000)...)
	r.run(time.Second)
	r.wrote(t, limit(2, 1000), limit(0, 1000), limit(1, 1000), least(0, 500), least(1, 500))
}

func TestOnlyTheNewestOrderIsCarriedOut(t *testing.T) {
	r := slow(3)
	for watts := site.Watts(1000); watts <= 1500; watts += 100 {
		r.order(9000, long, all(3, watts)...)
		r.run(ms)
	}
	r.run(time.Second)
	r.wrote(t, limit(0, 1000), limit(1, 1500), limit(2, 1500), limit(0, 1500))
	if r.order(9000, long, all(3, 1500)...); r.status.WriteTime != 10*ms {
		t.Fatalf("a write is said to take %v", r.status.WriteTime)
	}
}

func TestALoweringIsNotChargedForWritesThatItDidNotWaitFor(t *testing.T) {
	r := slow(8)
	limits := append([]site.Watts{2000}, all(7, 600)...)
	r.order(1400, long, limits...)
	r.run(time.Second)
	r.order(0, long, all(8, 600)...)
	r.run(159 * ms)
	r.expect(t, 1400, limits...)
	r.run(2 * ms) // its own write and its delay, of a bound of 230 ms
	r.expect(t, 0, all(8, 600)...)
}

func TestABusyMachineDoesNotShortenTheCharge(t *testing.T) {
	r := slow(2)
	r.blocks = func() time.Duration { return 40 * ms }
	r.onStep = func() {
		if r.exposure() > r.status.Charged {
			t.Fatalf("charged %d, but the cards can cost %d", r.status.Charged, r.exposure())
		}
	}
	for range 20 {
		r.order(2800, long, 2000, 2000)
		r.run(time.Second)
		r.order(0, long, 600, 600)
		r.run(time.Second)
	}
}

func TestARaiseThatWaitsForWattsTakesOneWrite(t *testing.T) {
	r := slow(3)
	r.order(2800, long, 2000, 2000, 600)
	r.run(time.Second)
	r.log = nil
	r.order(3000, long, 1200, 1200, 2000)
	r.run(time.Second)
	r.wrote(t, limit(0, 1200), limit(1, 1200), limit(2, 2000))
}

func TestNoWriteBeginsThatWouldDelayTheFloor(t *testing.T) {
	r := slow(2)
	r.order(2800, r.hw.Actuation+guard.Margin+5*ms, 2000, 2000)
	r.run(time.Second)
	r.wrote(t)
}

func TestWritesSlowerThanTheBoundBeginTheFloorSooner(t *testing.T) {
	hw := hardware(8)
	hw.Actuation = 150 * ms
	r := floored(hw, slowWrites(30*ms))
	r.order(8*1400, long, all(8, 2000)...)
	r.run(time.Second)
	r.order(8*1400, 500*ms, all(8, 2000)...)
	r.run(500 * ms)
	if r.exposure() != 0 {
		t.Fatalf("limits are %d at the end of the lease", r.inForce())
	}
}

func TestAFailingLeastDrawHarmsNoLimit(t *testing.T) {
	r := slow(1)
	r.cards[0].failLeast, r.least = true, []site.Watts{500}
	r.order(1400, long, 2000)
	r.run(2 * time.Second)
	r.expect(t, 1400, 2000)
	r.order(0, long, 600)
	r.run(175 * ms)
	r.expect(t, 0, 600)
	r.cards[0].failLeast = false
	if r.run(time.Second); r.status.Bad != 0 || r.cards[0].least != 500 {
		t.Fatalf("status %+v, least draw %v", r.status, r.cards[0].least)
	}
}

func TestStartsByClearingAnEarlierGuardsLeastDraws(t *testing.T) {
	hw := hardware(1)
	hw.Ballast = true
	if r := floored(hw, func(r *rig) { r.cards[0].least = 500 }); r.cards[0].least != 0 {
		t.Fatal("the least draw stands")
	}
}

// Whichever card hangs, and whether in a read or in a write.
func TestSevenCardsAreFlooredInTimeBesideOneThatHangsFor45s(t *testing.T) {
	for hung := range 8 {
		for after := time.Duration(0); after < 400*ms; after += 7 * ms {
			r := slow(8)
			r.order(8*1400, long, all(8, 2000)...)
			r.run(time.Second)
			r.order(8*1400, 500*ms, all(8, 2000)...)
			r.run(after)
			r.hang(hung, true)
			r.run(500*ms - after)
			if others := slices.Delete(r.inForce(), hung, hung+1); !slices.Equal(others, all(7, 600)) {
				t.Fatalf("card %d hung after %v: the others are at %d when the lease ends", hung, after, others)
			}
			if r.run(45 * time.Second); r.status.Hung != 1<<hung || r.status.Bad != 1<<hung || r.status.Charged < r.exposure() {
				t.Fatalf("card %d hung after %v: status %+v", hung, after, r.status)
			}
			r.hang(hung, false)
			if r.run(time.Second); r.status.Bad != 0 || r.guard.Unfloored() != 0 || r.exposure() != 0 {
				t.Fatalf("card %d has recovered: status %+v", hung, r.status)
			}
		}
	}
}

func TestSlowReadsNeitherDelayTheFloorNorShortenTheCharge(t *testing.T) {
	hw := hardware(8)
	hw.Actuation = 190 * ms
	r := floored(hw, slowWrites(5*ms), func(r *rig) { r.reads = 7 * ms })
	r.onStep = func() {
		if r.exposure() > r.status.Charged {
			t.Fatalf("charged %d, but the cards can cost %d", r.status.Charged, r.exposure())
		}
	}
	for _, watts := range []site.Watts{2000, 1000, 2000} {
		r.order(8*1400, long, all(8, watts)...)
		r.run(time.Second)
	}
	r.order(8*1400, 500*ms, all(8, 2000)...)
	if r.run(500 * ms); r.exposure() != 0 {
		t.Fatalf("limits are %d at the end of the lease", r.inForce())
	}
}

func TestWritesThatWereSlowForATimeDoNotHoldANodeForGood(t *testing.T) {
	hw := hardware(8)
	hw.Actuation = 150 * ms
	for name, slowFrom := range map[string]time.Duration{"at the start": 0, "later": time.Second} {
		blocks := 200 * ms
		if slowFrom > 0 {
			blocks = ms
		}
		r := floored(hw, func(r *rig) { r.blocks = func() time.Duration { return blocks } })
		// With the shorter lease, slow writes also have the flooring begin between two renewals.
		renew := func(d time.Duration, limits ...site.Watts) {
			for i := range int(d / (100 * ms)) {
				r.order(8*1400, 475*ms+slowFrom/100, all(8, limits[i%len(limits)])...)
				r.run(100 * ms)
			}
		}
		renew(slowFrom, 1500)
		blocks = 200 * ms
		renew(10*time.Second, 1200, 1300)
		blocks = ms
		if renew(2*time.Second, 1000); !slices.Equal(r.inForce(), all(8, 1000)) {
			t.Errorf("after slow writes %s, the limits are %d", name, r.inForce())
		}
	}
}

func TestALeastDrawOfManyWritesIsFinishedUnlessTheLeaseEnds(t *testing.T) {
	for lease := 300 * ms; lease < 2*time.Second; lease += 37 * ms {
		r := slow(8)
		r.order(8*1400, long, all(8, 2000)...)
		r.run(time.Second)
		r.leastSteps, r.least = 5, all(8, 500)
		r.order(8*1400, lease, all(8, 2000)...)
		r.run(min(lease, 490*ms))
		for i := range r.cards {
			if lease > time.Second && r.cards[i].least != 500 {
				t.Fatalf("card %d has a least draw of %v", i, r.cards[i].least)
			}
		}
		r.run(max(lease-490*ms, 0))
		if got := r.inForce(); !slices.Equal(got, all(8, 600)) {
			t.Fatalf("the limits are %d when a lease of %v ends", got, lease)
		}
	}
}
