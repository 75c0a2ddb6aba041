package corridor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// lendingSite is some feeders and their leader. Its contracts, claims and commands are lost and delayed. Its
// leaders forget all but the loans, and its deposed keepers go on making claims.
type lendingSite struct {
	random  *rand.Rand
	feeders []*lendingFeeder
	bounds  []Bound
	// lending and version are replicated, like the feeders' epochs.
	lending Lending
	version uint64
	watch   Watch
	// steerings counts the contracts that have been sent.
	steerings int
	later     []event
	draws     []Range
}

type lendingFeeder struct {
	*world
	// contract is the latest that its primary has had, which was the steering-th. stale is that of a server which has lately heard no leader.
	contract, stale Contract
	steering        int
	deafUntil       mono.Time
	// deposed is an earlier keeper. It still hears the leader, and no node.
	deposed, latest *Keeper
}

type event struct {
	at mono.Time
	do func()
}

func newLendingSite(seed uint64) *lendingSite {
	s := &lendingSite{random: rand.New(rand.NewPCG(seed, 2)), version: 1}
	count := 2 + s.random.IntN(2)
	for range 1 + s.random.IntN(2) {
		s.bounds = append(s.bounds, Bound{time.Duration(2+s.random.IntN(7)) * time.Second, site.Watts(count * (700 + s.random.IntN(1500)))})
	}
	for id := range count {
		f := &lendingFeeder{world: newWorld(s.random.Uint64())}
		f.restarts = false
		f.contract = Contract{Sealed: true, Bounds: s.bounds, AsOf: s.version}
		f.stale = f.contract
		f.terms = Terms{Contract: f.contract, Feeder: site.FeederID(id), Part: 1 / float64(count), Share: 1e6}
		f.elected = func() {
			s.version++
			f.terms.Epoch++
			f.terms.Since = s.version
			f.deposed, f.latest = f.latest, f.keeper
			if !f.quiet && s.random.IntN(2) == 0 {
				f.contract, f.deafUntil = f.stale, f.upTo(4*time.Second)
			}
		}
		s.feeders = append(s.feeders, f)
	}
	return s
}

func (s *lendingSite) now() mono.Time { return s.feeders[0].now }

// send has something happen after a trip, unless it is lost.
func (s *lendingSite) send(do func()) {
	longest := 150 * time.Millisecond
	if s.random.IntN(20) == 0 {
		longest = 3 * time.Second
	}
	if s.random.IntN(8) > 0 {
		s.later = append(s.later, event{s.feeders[0].upTo(longest), do})
	}
}

func (s *lendingSite) step() {
	var draw Range
	for _, f := range s.feeders {
		f.terms.Contract = f.contract
		f.step()
		if !f.quiet {
			draw = draw.plus(f.draws[len(f.draws)-1])
		}
	}
	if !s.feeders[0].quiet {
		s.draws = append(s.draws, draw)
	}
	due := s.later
	s.later = nil
	for _, e := range due {
		if e.at > s.now() {
			s.later = append(s.later, e)
		} else {
			e.do()
		}
	}
	if s.now()%mono.Time(Interval) == 0 {
		for _, f := range s.feeders {
			s.claim(f)
		}
	}
	if s.now()%mono.Time(2*Interval) == 0 {
		s.lead()
	}
}

func (s *lendingSite) claim(f *lendingFeeder) {
	if old := f.deposed; old != nil {
		terms := old.terms
		terms.Lending = s.lending
		old.Tend(f.now, terms, f.members())
	}
	for _, k := range []*Keeper{f.keeper, f.deposed} {
		if k != nil {
			at, status := site.Time(f.now), k.Status(f.now)
			s.send(func() { s.watch.Hear(f.terms.Feeder, at, status) })
		}
	}
}

func (s *lendingSite) lead() {
	if s.feeders[0].chance(time.Second) {
		s.watch = Watch{}
	}
	s.steerings++
	steering, contract := s.steerings, Contract{Sealed: true, Bounds: s.bounds, Lending: s.lending, AsOf: s.version}
	var epochs []FeederEpoch
	for _, f := range s.feeders {
		epochs = append(epochs, FeederEpoch{f.terms.Feeder, f.terms.Epoch})
		s.send(func() {
			if steering > f.steering && f.now >= f.deafUntil {
				f.steering, f.contract = steering, contract
			}
		})
		if s.random.IntN(40) == 0 {
			f.stale = f.contract
		}
	}
	if next := s.watch.Lend(site.Time(s.now()), &s.lending, s.bounds, epochs); next != nil && !s.feeders[0].quiet {
		s.send(func() {
			if next.Follows(&s.lending) {
				s.lending = *next
			}
		})
	}
}

// check returns an error if the site's draw could pass a bound, or a feeder's could fill more than it is counted for.
// It reports whether any feeder's could fill more than its own part.
func (s *lendingSite) check() (borrowed bool, err error) {
	for _, b := range s.bounds {
		if moved := moved(s.draws, b.Window); moved > b.Watts {
			return false, fmt.Errorf("the site's draw could move by %v in %v, where the bound is %v", moved, b.Window, b.Watts)
		}
		var counted site.Watts
		for _, f := range s.feeders {
			own, loan, moved := part(f.terms.Part, b.Watts), s.lending.Of(b.Window, f.terms.Feeder), moved(f.draws, b.Window)
			if moved > own+loan.Counted {
				return false, fmt.Errorf("a feeder's draw could move by %v, where its own part is %v and it has %+v", moved, own, loan)
			}
			borrowed, counted = borrowed || moved > own, counted+loan.Counted
		}
		if counted > 0 {
			return false, fmt.Errorf("the loans add up to %v: %+v", counted, s.lending)
		}
	}
	return borrowed, nil
}

func (s *lendingSite) search() (borrowed bool, err error) {
	doubted := func(f *lendingFeeder) bool { return f.keeper == nil || f.keeper.Status(f.now).Doubt != NoDoubt }
	for began := s.now(); slices.ContainsFunc(s.feeders, doubted); s.step() {
		if s.now().Sub(began) > time.Minute {
			return false, fmt.Errorf("a quiet site has no guarantee after %v", time.Minute)
		}
	}
	for _, f := range s.feeders {
		f.quiet = false
	}
	for range time.Minute / tick {
		s.step()
		borrows, err := s.check()
		if err != nil {
			return false, err
		}
		borrowed = borrowed || borrows
	}
	return borrowed, nil
}

func TestNoLoanOfRoomCanPassABound(t *testing.T) {
	t.Parallel()
	tried, borrowers := *seeds/3, 0
	for seed := range uint64(tried) {
		borrowed, err := newLendingSite(seed).search()
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if borrowed {
			borrowers++
		}
	}
	// A leader that lent nothing would pass too.
	t.Logf("in %d of %d seeds a feeder moved by more than its own part", borrowers, tried)
	if borrowers < tried/4 {
		t.Fail()
	}
}
