package allocator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/base/wiring"
	"splay/internal/power/lease"
)

// racks is a world's wiring beneath its one feeder: racks 1 to 3, of which the first two are on bus 4.
type racks struct {
	w          *world
	allowances [bus + 1]site.Watts // by id
	// What each limit is held to: the highest allowance since it was last in force, over the nodes that were beneath it throughout.
	most    [bus + 1]site.Watts
	members [bus + 1][]*member
	orphans map[*member]member // the last grant of an agent that died
}

const bus = 4

func wireRacks(w *world) *racks {
	r := &racks{w: w, allowances: [...]site.Watts{0, 1200, 1200, 700, 2000}, orphans: map[*member]member{}}
	for _, m := range w.fleet[1:] {
		m.rack = wiring.ID(1 + (m.id-1)/2)
	}
	w.racks, w.check = r, r.check
	r.order()
	return r
}

func (r *racks) path(m *member) (path []lease.Allowance) {
	if r != nil && m.rack != 0 {
		path = append(path, lease.Allowance{ID: m.rack, Watts: r.allowances[m.rack]})
		if m.rack <= 2 {
			path = append(path, lease.Allowance{ID: bus, Watts: r.allowances[bus]})
		}
	}
	return path
}

func (r *racks) beneath(id int, m *member) bool {
	return slices.ContainsFunc(r.path(m), func(a lease.Allowance) bool { return int(a.ID) == id })
}

// order commits the wiring as it now is.
func (r *racks) order() {
	r.w.book.Rewire(nil, []lease.Branch{{Split: true}}, func(site.FeederID) bool { return true })
	r.w.index++
	for id := range r.members {
		r.most[id] = max(r.most[id], r.allowances[id])
		r.members[id] = slices.DeleteFunc(r.members[id], func(m *member) bool { return !r.beneath(id, m) })
	}
	r.w.replicate()
}

func (r *racks) kept() bool { return !r.w.book.Feeders[0].Branch.Settling() }

func (r *racks) check() {
	w := r.w
	for _, m := range w.fleet[1:] {
		if old := r.orphans[m]; m.holder == nil && m.holds() >= max(orphaned(&old), 1) {
			r.orphans[m] = *m
		}
	}
	for id := 1; id <= bus; id++ {
		if r.kept() {
			r.most[id] = r.allowances[id]
			r.members[id] = slices.DeleteFunc(append(r.members[id][:0], w.fleet[1:]...), func(m *member) bool { return !r.beneath(id, m) })
		}
		var held site.Watts
		for _, m := range r.members[id] {
			held += max(m.holds(), orphaned(new(r.orphans[m])))
		}
		if held > r.most[id] {
			w.fail("the nodes beneath limit %d hold %v, over its allowance of %v", id, held, r.most[id])
		}
	}
}

func orphaned(m *member) site.Watts {
	if m.w == nil {
		return 0
	}
	return m.holds()
}

// The leveller is reckless, so only the ledgers keep the limits.
func TestRandomFaultsNeverBreakARack(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, setup{
			seed: seed, controllers: 3 + 2*int(seed%2), feeders: 1, nodes: 6, cap: 4000,
			allocators: []int{0, 1, 3}[seed/2%3], delay: ms, actuation: 50 * ms, drifted: 0.002,
		})
		r := wireRacks(w)
		w.settle()
		for end := w.now + 8*time.Second; w.now < end; {
			switch w.random.IntN(8) {
			case 0:
				pick(w, w.fleet[1:]...).rack = pick[wiring.ID](w, 0, 1, 2, 3)
				r.order()
			case 1:
				r.allowances[1+w.random.IntN(bus)] = pick[site.Watts](w, 0, 500, 1200, 2000)
				r.order()
			case 2:
				w.handOver(pick(w, w.hosts[1:]...))
			default:
				w.misfortune()
			}
			w.run(w.upTo(500 * ms))
		}
		w.run(2 * time.Second)
		w.delay, w.jitter, w.loss, w.repeats, w.late = ms, 0, 0, 0, 0
		w.until(time.Minute, "the wiring is in force", r.kept)
	})
}

// handOver makes a server the feeder's primary.
func (w *world) handOver(p *process) {
	if page := w.book.Feeders[0]; p.host != nil {
		w.commit(lease.Change{Step: lease.Open, Epoch: page.Epoch + 1, Primary: p.host.self, Share: page.Share})
	}
}

// rackWorld returns a settled world whose nodes want what the test says. Node 1 has 1,000 W of its rack's 1,200, and node 2 wants nothing.
func rackWorld(t *testing.T) *world {
	w := newWorld(t, setup{seed: 1, controllers: 3, feeders: 1, nodes: 6, cap: 4000, delay: ms, actuation: 50 * ms})
	wireRacks(w)
	for _, m := range w.fleet[1:] {
		m.steady = true
		m.wish(0)
	}
	w.fleet[1].wish(1000)
	w.settle()
	w.run(time.Second)
	return w
}

func (m *member) wish(watts site.Watts) { m.most, m.want = watts, watts }

func TestANewPrimaryRaisesNodesLongBeforeItsRecountIsDone(t *testing.T) {
	w := rackWorld(t)
	old := w.book.Feeders[0].Primary.ID
	w.fleet[2].wish(1000)
	w.handOver(w.hosts[old%3+1])
	w.fleet[1].wish(0)
	took := w.until(time.Second, "node 2 has its neighbour's watts", func() bool { return w.fleet[2].holds() == 1000 })
	if took > 3*lease.Renewal || !w.book.Feeders[0].Counting() {
		t.Errorf("that took %v, and the page is %+v", took, w.book.Feeders[0])
	}
}

// An old primary that has not heard of its successor still has leases to give, and a pool.
func TestADeposedPrimaryRaisesNoNodeThatComesBack(t *testing.T) {
	w := rackWorld(t)
	old, first, second := w.hosts[w.book.Feeders[0].Primary.ID], w.fleet[1], w.fleet[2]
	first.wish(0)
	w.fleet[3].wish(1000) // It carries those watts to the new primary, and hands them back there.
	w.run(300 * ms)
	for _, p := range w.hosts[1:] {
		w.sever(int(old.id), int(p.id), p != old)
	}
	w.leader, w.term = old.id%3+1, w.term+1
	w.handOver(w.hosts[w.leader])
	for _, m := range w.fleet[1:] {
		w.sever(m.address(), int(old.id), true)
	}
	w.until(300*ms, "node 3 has moved", func() bool { return w.fleet[3].ask.Server.ID == w.leader })
	w.fleet[3].wish(0)
	w.fleet[3].step()
	second.wish(1000)
	w.until(450*ms, "the new primary has raised node 2", func() bool { return second.holds() == 1000 })

	// Node 1's agent starts again, and reaches only the old primary.
	for _, p := range w.hosts[1:] {
		w.sever(first.address(), int(p.id), p != old)
	}
	first.wish(1000)
	first.boot++
	first.holder = lease.NewHolder(first.clock.at(w.now), lease.HolderConfig{Controllers: []site.ControllerID{old.id}, Boot: first.boot})
	first.holder.Hurry()
	first.step()
	w.until(250*ms, "the old primary has given it a lease", func() bool { return first.ask.Server.ID == old.id && first.ask.Echo != 0 })
	w.run(time.Second)
}

// A controller whose disk has stalled still hears of the Book, but not of the nodes.
func TestAPrimaryThatHasNotHeardOfALowerLimitDoesNotSayThatItHolds(t *testing.T) {
	w := rackWorld(t)
	primary := w.hosts[w.leader%3+1]
	w.handOver(primary)
	w.until(2*time.Second, "its recount is done", func() bool { return !w.book.Feeders[0].Counting() })
	primary.stalled, w.racks.allowances[1] = true, 500
	w.racks.order()
	w.run(3 * time.Second)
	w.fleet[1].wish(500)
	w.until(10*time.Second, "the limit is in force", w.racks.kept)
}

func TestAPrimaryThatHasNotHeardOfALowerLimitRaisesNoNode(t *testing.T) {
	w := rackWorld(t)
	w.handOver(w.hosts[w.leader])
	stale := w.hosts[w.leader%3+1]
	w.fleet[1].wish(0)
	stale.stalled, w.racks.allowances[1] = true, 500
	w.racks.order()
	w.until(3*time.Second, "the limit is in force", w.racks.kept)
	w.handOver(stale)
	w.until(time.Second, "node 1 has moved", func() bool { return w.fleet[1].ask.Server.ID == stale.id })
	w.fleet[1].wish(1000)
	w.run(time.Second)
}

func TestARestartedAgentsLastGrantCountsUntilItHasEnded(t *testing.T) {
	w := rackWorld(t)
	first, second := w.fleet[1], w.fleet[2]
	second.wish(1000)
	first.holder = nil
	w.racks.check()
	first.charged = 0
	first.wish(0)
	first.start()
	w.until(5*time.Second, "node 2 has its neighbour's watts", func() bool { return second.holds() == 1000 })
}

func TestAServerOfAnEarlierReleaseIsFencedOnlyWhileThereAreRacks(t *testing.T) {
	for _, split := range []bool{false, true} {
		book := &lease.Book{}
		book.SetVoters([]site.ControllerID{1})
		if err := book.AddAllocator(2); err != nil {
			t.Fatal(err)
		}
		book.Rewire(nil, []lease.Branch{{Split: split}}, func(site.FeederID) bool { return true })
		v := lease.NewVoucher(lease.Incarnation{ID: 1, Boot: 1})
		v.Adopt(book)
		v.SetReady()
		_, answered := v.Answer(lease.Ping{Boot: 2, Sent: 1})
		heard := v.Receive(2, 2, &lease.Pong{Ping: v.Ping(1), Boot: 2, Voteless: true})
		if answered == split || heard == split {
			t.Errorf("with racks %v: answered %v, heard %v", split, answered, heard)
		}
	}
}

// BenchmarkRewiring is the time for which a controller answers no ping, when the first wiring of 125,000 nodes reaches it.
func BenchmarkRewiring(b *testing.B) {
	for _, perRack := range []int{20, 2} {
		b.Run(fmt.Sprint(perRack, " nodes a rack"), func(b *testing.B) {
			var unwired, wired Update
			for n := range 125_000 {
				node := Node{ID: site.NodeID(n + 1), Feeder: site.FeederID(n / 500), Hardware: hardware}
				unwired.Nodes = append(unwired.Nodes, node)
				node.Limits = []lease.Allowance{{ID: wiring.ID(n / perRack)}, {ID: wiring.ID(1e6 + n/100)}}
				wired.Nodes = append(wired.Nodes, node)
			}
			host := New(1, Config{ID: 1, Boot: 1}, &lone{})
			for b.Loop() {
				b.StopTimer()
				host.Update(1, unwired)
				b.StartTimer()
				host.Update(1, wired)
			}
		})
	}
}
