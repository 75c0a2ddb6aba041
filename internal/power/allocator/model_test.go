package allocator

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/lease"
)

var (
	seeds     = flag.Uint64("seeds", 120, "how many seeds each randomized test tries")
	firstSeed = flag.Uint64("seed", 1, "the first of them")
)

func eachSeed(t *testing.T, try func(t *testing.T, seed uint64)) {
	const lanes = 4
	for lane := range uint64(lanes) {
		t.Run(fmt.Sprint("lane ", lane), func(t *testing.T) {
			t.Parallel()
			for i := lane; i < *seeds; i += lanes {
				try(t, *firstSeed+i)
			}
		})
	}
}

func pick[T any](w *world, among ...T) T { return among[w.random.IntN(len(among))] }

func TestRandomFaultsNeverBreakTheCap(t *testing.T) { eachSeed(t, randomFaults) }

// In these, a feeder stayed charged over its share: its recount waited for room for newcomers, which waited for the recount.
func TestAFeederChargedOverItsShareIsRecountedWhileNewcomersWait(t *testing.T) {
	for _, seed := range []uint64{1082, 1249, 2088, 4219} {
		randomFaults(t, seed)
	}
}

func randomFaults(t *testing.T, seed uint64) {
	w := newWorld(t, setup{
		seed: seed, controllers: 3 + 2*int(seed%2), feeders: 1 + int(seed/2%2), nodes: 6, cap: 2600,
		allocators: []int{0, 1, 3}[seed/4%3], sparing: seed/12%2 == 1,
		delay: ms, actuation: 50 * ms, drifted: 0.002,
	})
	w.settle()
	for _, m := range w.fleet[1:] {
		m.steady = w.chance(0.3)
	}
	for end := w.now + 8*time.Second; w.now < end; {
		w.misfortune()
		w.run(w.upTo(500 * ms))
	}

	w.run(2 * time.Second) // Every fault has been undone by now.
	w.delay, w.jitter, w.loss, w.repeats, w.late = ms, 0, 0, 0, 0
	for _, m := range w.fleet[1:] {
		m.steady = false // The reckless leveller never asks for watts back.
	}
	w.until(30*time.Second, "all is handed out again", w.settled)
}

// misfortune causes one fault or change, and undoes a fault within two seconds.
func (w *world) misfortune() {
	p, m, lasting := pick(w, w.hosts[1:]...), pick(w, w.fleet[1:]...), w.upTo(2*time.Second)
	switch w.random.IntN(16) {
	case 0:
		if p.host != nil {
			p.host = nil
			w.after(pick(w, 0, lasting), p.start)
		}
	case 1:
		p.paused = w.now + lasting
	case 2:
		p.stalled = true
		w.after(lasting, func() { p.stalled = false })
	case 3:
		if m.holder != nil {
			m.holder = nil
			w.after(pick(w, 0, lasting), m.start)
		}
	case 4:
		m.paused = w.now + lasting
	case 5, 6:
		w.partition(lasting)
	case 7:
		for range 6 {
			link := [2]int{int(pick(w, w.hosts[1:]...).id), pick(w, int(p.id), m.address(), pick(w, w.fleet[1:]...).address())}
			if w.chance(0.5) {
				link[0], link[1] = link[1], link[0]
			}
			w.cutFor(link, lasting)
		}
	case 8:
		w.delay, w.jitter = pick(w, 0, ms, 25*ms, 60*ms), pick(w, 0, 5*ms, 80*ms)
		w.loss, w.repeats, w.late = pick(w, 0, 0.01, 0.3), pick(w, 0, 0.2), pick(w, 0, 0.1)
	case 9:
		_ = w.book.SetCap(pick[site.Watts](w, 500, 1500, 2600, 4000), w.anySurge()) // It may be refused.
	case 10:
		_ = w.book.SetFeederCap(m.feeder, pick[site.Watts](w, 0, 300, 1200), w.anySurge())
	case 11:
		_ = w.enrol(m.feeder)
	case 12:
		// A Steward gone wrong: any primary, any share, at any moment.
		if page := w.book.Feeders[m.feeder]; p.host != nil {
			share := pick(w, page.Share, page.Share/2, page.Share+300)
			w.commit(lease.Change{Step: lease.Open, Feeder: m.feeder, Epoch: page.Epoch + 1, Primary: p.host.self, Share: share, Part: pick(w, page.Part, page.Part/2, lease.Whole)})
		}
	case 13:
		w.changeVoters(p)
	case 14:
		if m.holder != nil && !m.off {
			m.switchOff()
			w.after(lasting/2, m.switchOn)
		}
	case 15:
		_ = w.book.SetOutageCap(pick[site.Watts](w, 0, w.book.Floors(), 1500))
	}
	w.must(w.book.Check())
}

func (w *world) anySurge() site.Surge {
	return pick(w, site.Surge{}, site.Surge{Ratio: 1.25, Duration: 10 * time.Second}, site.Surge{Ratio: 1.5, Duration: time.Second})
}

func (w *world) cutFor(link [2]int, lasting time.Duration) {
	w.cut[link] = true
	w.after(lasting, func() { delete(w.cut, link) })
}

// partition splits the controllers and the nodes into two sides.
func (w *world) partition(lasting time.Duration) {
	var sides [2][]int
	for _, p := range w.hosts[1:] {
		side := w.random.IntN(2)
		sides[side] = append(sides[side], int(p.id))
	}
	for _, m := range w.fleet[1:] {
		side := w.random.IntN(2)
		sides[side] = append(sides[side], m.address())
	}
	for _, a := range sides[0] {
		for _, b := range sides[1] {
			w.cutFor([2]int{a, b}, lasting)
			w.cutFor([2]int{b, a}, lasting)
		}
	}
}

// changeVoters gives or takes p's vote, if the last change has been witnessed. An
// allocator is added or removed at any time.
func (w *world) changeVoters(p *process) {
	if p.allocator {
		if slices.Contains(w.book.Allocators, p.id) {
			w.book.RemoveAllocator(p.id)
		} else {
			w.must(w.book.AddAllocator(p.id))
		}
		return
	}
	leader := w.hosts[w.leader].host
	if leader == nil || leader.witnessed < w.book.VotersSince {
		return
	}
	voters := slices.Clone(w.book.Voters)
	if i := slices.Index(voters, p.id); i < 0 {
		w.book.SetVoters(append(voters, p.id))
	} else if len(voters) > 2 {
		w.book.SetVoters(slices.Delete(voters, i, i+1))
	}
	for _, m := range w.fleet[1:] {
		if m.holder != nil {
			m.holder.SetControllers(w.book.Voters)
		}
	}
}

// A lapse here is the guard having to start lowering, which comes before the lease's end.
func TestOneControllersFailureCostsNoLease(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		s := setup{seed: seed, controllers: 3 + 2*int(seed%2), feeders: 2, nodes: 6, cap: 3000, drifted: 0.0002}
		s.allocators, s.sparing = []int{0, 1, s.controllers}[seed/4%3], seed/12%2 == 1
		s.delay, s.jitter, s.actuation = ms, ms, 50*ms
		if seed/2%2 == 1 {
			s.delay, s.jitter, s.actuation, s.loss = 25*ms, 5*ms, 120*ms, 0.01
		}
		w := newWorld(t, s)
		w.settle()
		w.run(w.upTo(time.Second))
		w.lapses = 0
		if w.chance(0.5) { // It may strike at any point of a recount.
			w.must(w.book.SetCap(3400, site.Surge{}))
			w.run(w.upTo(time.Second))
		}

		p, lasting := w.hosts[pick(w, w.leader, w.book.Feeders[0].Primary.ID)], w.upTo(2*time.Second)
		switch w.random.IntN(5) {
		case 0:
			p.host = nil
			w.after(lasting, p.start)
		case 1:
			p.paused = w.now + lasting
		case 2:
			w.isolate(int(p.id), true)
			w.after(lasting, func() { w.isolate(int(p.id), false) })
		case 3: // Its nodes still reach it.
			for _, other := range w.hosts[1:] {
				w.cutFor([2]int{int(other.id), int(p.id)}, lasting)
				w.cutFor([2]int{int(p.id), int(other.id)}, lasting)
			}
		case 4:
			p.stalled = true
			w.after(lasting, func() { p.stalled = false })
		}
		w.run(lasting + time.Second)
		w.settle()
		if w.lapses > 0 {
			w.fail("%d leases lapsed", w.lapses)
		}
	})
}
