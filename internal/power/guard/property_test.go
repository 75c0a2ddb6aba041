package guard_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// trial is one seeded run of random orders. Its limits come from a few values,
// so that a read-back often agrees with the wrong write.
type trial struct {
	*rig
	t      *testing.T
	seed   uint64
	random *rand.Rand

	delay  time.Duration // the longest that the bound leaves a card
	budget site.Watts
	expiry mono.Time
	// blindUntil is when the guard must have noticed the last reset.
	blindUntil mono.Time
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

// parallelSeeds is the first seed whose cards are written side by side.
const parallelSeeds = 1 << 32

// seeds returns count seeds for writes that go in turn, and as many for those that go side by side.
func seeds(count uint64) (all []uint64) {
	for seed := range count {
		all = append(all, seed, parallelSeeds+seed)
	}
	return all
}

// newTrial returns a trial in which, if lag is set, three cards in four read back the limit in force.
func newTrial(t *testing.T, seed uint64, lag bool) *trial {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 0))
	hw := hardware(1 + random.IntN(4))
	hw.Overshoot = pick(random, 0, 0.02, 0.2)
	hw.Ballast = random.IntN(2) == 0
	hw.Actuation = pick(random, 0, 50*ms, 250*ms)
	longest := pick(random, 0, 0, hw.Actuation/50, hw.Actuation/12)
	writes, depth := slowWrites, hw.Accelerators
	if seed >= parallelSeeds {
		writes, depth, longest = sideBySide, 1, 4*longest
	}
	tr := &trial{t: t, seed: seed, random: random, delay: hw.Actuation - time.Duration(depth)*longest}
	tr.rig = floored(hw, func(r *rig) {
		for i := range r.cards {
			r.cards[i].lags = lag && random.IntN(4) != 0
		}
		if longest > 0 {
			writes(longest)(r)
			shortest := pick(random, 0, longest/2, longest)
			r.blocks = func() time.Duration { return shortest + time.Duration(random.Int64N(int64(longest-shortest)+1)) }
		}
	})
	tr.onStep, tr.onWrite = tr.checkCharge, tr.checkRaise
	return tr
}

func (tr *trial) checkCharge() {
	if tr.now >= tr.blindUntil && tr.exposure() > tr.status.Charged {
		tr.t.Fatalf("seed %d: charged %d, but the cards can cost %d\nat %d: %+v\n%+v",
			tr.seed, tr.status.Charged, tr.exposure(), tr.now, tr.cards, tr.guard)
	}
}

func (tr *trial) checkRaise(accelerator int, watts site.Watts) {
	c := &tr.cards[accelerator]
	if tr.now < tr.blindUntil || watts <= c.most() || c.failWrites || tr.status.Bad&(1<<accelerator) != 0 {
		return // no raise, or a repeat of one that was in budget when first tried
	}
	c.pending = append(c.pending, change{watts: watts})
	exposure := tr.exposure()
	c.pending = c.pending[:len(c.pending)-1]
	if exposure > tr.budget || tr.now >= tr.expiry {
		tr.t.Fatalf("seed %d: raised to a cost of %d on a budget of %d with %v left",
			tr.seed, exposure, tr.budget, tr.expiry.Sub(tr.now))
	}
}

func (tr *trial) randomOrder() {
	limits := make([]site.Watts, len(tr.cards))
	tr.least = make([]site.Watts, len(tr.cards))
	var sum site.Watts
	for i := range limits {
		tr.least[i] = pick[site.Watts](tr.random, 0, 0, 900)
		limits[i] = pick[site.Watts](tr.random, 600, 600, 1000, 1500, 2000)
		sum += limits[i]
	}
	lease := pick(tr.random, 500*ms, 500*ms, 500*ms, 400*ms)
	tr.budget = max(0, tr.cost(sum)+pick[site.Watts](tr.random, 0, 0, 500, -500))
	tr.expiry = max(tr.expiry, tr.now.Add(lease))
	tr.order(tr.budget, tr.expiry.Sub(tr.now), limits...)
}

func (tr *trial) gap() time.Duration {
	return time.Duration(tr.random.Int64N(int64(pick(tr.random, ms, 30*ms, 200*ms, 700*ms))))
}

func (tr *trial) misbehave() {
	i := tr.random.IntN(len(tr.cards))
	c := &tr.cards[i]
	// Slowness behind a read-back that agrees at once shows only in the sensors.
	if c.lags && tr.random.IntN(4) == 0 {
		c.delay = tr.hw.Actuation + time.Duration(tr.random.Int64N(int64(2*time.Second)))
		return
	}
	switch tr.random.IntN(6) {
	case 0:
		tr.hang(i, true)
	case 1:
		c.failReads = true
	case 2:
		c.failWrites, c.applyFails = true, tr.random.IntN(2) == 0
	case 3:
		if !c.failReads && !c.hangs && c.call == nil {
			tr.reset(i)
			tr.blindUntil = tr.now.Add(350 * ms)
			tr.run(tr.blindUntil.Sub(tr.now))
		}
	default:
		tr.heal(i)
	}
}

func (tr *trial) heal(i int) {
	c := &tr.cards[i]
	tr.hang(i, false)
	c.failReads, c.failWrites = false, false
	c.delay = time.Duration(tr.random.Int64N(int64(tr.delay) + 1))
}

func TestHealthyCardsStayInsideTheLease(t *testing.T) { tryHealthy(t, false) }

func TestHealthyCardsThatLagStayInsideTheLease(t *testing.T) { tryHealthy(t, true) }

func tryHealthy(t *testing.T, lag bool) {
	for _, seed := range seeds(500) {
		tr := newTrial(t, seed, lag)
		for range 200 {
			tr.randomOrder()
			gap := tr.gap()
			if left := tr.expiry.Sub(tr.now); gap >= left {
				tr.run(left)
				if tr.exposure() != 0 {
					t.Fatalf("seed %d: limits are %d at the end of the lease", seed, tr.inForce())
				}
			}
			tr.run(gap)
			if tr.status.Bad != 0 {
				t.Fatalf("seed %d: healthy cards %b are reported bad", seed, tr.status.Bad)
			}
		}
	}
}

func TestMisbehavingCardsStayChargedAndRecover(t *testing.T) { tryMisbehaving(t, false, 2*time.Second) }

func TestMisbehavingCardsThatLagStayChargedAndRecover(t *testing.T) {
	tryMisbehaving(t, true, 7*time.Second)
}

func tryMisbehaving(t *testing.T, lag bool, recovery time.Duration) {
	for _, seed := range seeds(2000) {
		tr := newTrial(t, seed, lag)
		for range 100 {
			if tr.random.IntN(6) == 0 {
				tr.misbehave()
			}
			tr.randomOrder()
			tr.run(tr.gap())
		}
		for i := range tr.cards {
			tr.heal(i)
		}
		tr.run(recovery)
		if tr.guard.Unfloored() != 0 || tr.status.Bad != 0 {
			t.Fatalf("seed %d: status %+v long after healing", seed, tr.status)
		}
		limits := slices.Repeat([]site.Watts{1700}, len(tr.cards))
		tr.budget, tr.expiry = tr.cost(1700*site.Watts(len(limits))), tr.now.Add(long)
		tr.least = nil
		tr.order(tr.budget, long, limits...)
		tr.run(tr.hw.Actuation)
		tr.expect(t, tr.budget, limits...)
	}
}
