package allocator

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// read returns the answer to a read, and every grant that each node held meanwhile.
func (w *world) read(p *process, read Read) (Answer, map[site.NodeID][]site.Watts) {
	var answer *Answer
	held := map[site.NodeID][]site.Watts{}
	w.check = func() {
		for _, m := range w.fleet[1:] {
			if watts := hardware.NodeFloor() + m.entitled(); answer == nil && !slices.Contains(held[m.id], watts) {
				held[m.id] = append(held[m.id], watts)
			}
		}
	}
	w.check()
	read.ID = w.random.Uint64()
	w.answers[read.ID] = func(a Answer) { answer = &a }
	p.update(Update{Reads: []Read{read}})
	w.until(ReadTimeout+2*lease.PingEvery, "the read is answered", func() bool { return answer != nil })
	w.check = nil
	return *answer, held
}

func (w *world) everyNode() (ids []site.NodeID) {
	for _, m := range w.fleet[1:] {
		ids = append(ids, m.id)
	}
	return ids
}

func TestAReadIsStaleOrWhatTheNodeHeldDuringIt(t *testing.T) {
	var fresh, stale int
	for seed := range uint64(40) {
		s := plain()
		s.seed = seed
		w := calm(t, s)
		w.jitter, w.loss, w.repeats, w.late = 60*ms, 0.05, 0.1, 0.1
		for range 25 {
			if m := pick(w, w.fleet[1:]...); w.chance(0.5) { // It moves to another controller.
				w.cutFor([2]int{m.address(), int(m.ask.Server.ID)}, w.upTo(time.Second))
			}
			answer, held := w.read(pick(w, w.hosts[1:]...), Read{Nodes: []site.NodeID{pick(w, w.everyNode()...)}})
			if grant := answer.Grants[0]; grant.Stale {
				stale++
			} else if fresh++; !slices.Contains(held[grant.Node], grant.Watts) {
				w.fail("read %+v, but the node held only %v", grant, held[grant.Node])
			}
		}
	}
	if stale == 0 || fresh < stale {
		t.Errorf("%d fresh and %d stale answers", fresh, stale)
	}
}

func TestAnAskThatWasOnItsWayDoesNotAnswerARead(t *testing.T) {
	s := plain()
	s.cap, s.delay = 8800, 40*ms
	w := calm(t, s)
	w.makeSteady()
	m := w.fleet[1]
	m.holder.Hurry()
	m.step() // This ask says that the node holds all, and then it lets go.
	w.run(30 * ms)
	m.most, m.want, m.charged = 0, 0, 0
	m.step()
	w.run(ms)
	answer, _ := w.read(w.hosts[m.ask.Server.ID], Read{Nodes: []site.NodeID{1}})
	if grant := answer.Grants[0]; grant.Stale || grant.Watts != hardware.NodeFloor() {
		t.Errorf("got %+v, want the floor", grant)
	}
}

func TestAHealthySiteIsReadWithinARenewal(t *testing.T) {
	s := plain()
	s.nodes, s.cap = 300, 60_000
	w := newWorld(t, s)
	w.settle()
	start := w.now
	answer, _ := w.read(w.hosts[2], Read{Nodes: w.everyNode()})
	if took := w.now - start; took > lease.Renewal+2*lease.PingEvery {
		t.Errorf("took %v", took)
	}
	for i, grant := range answer.Grants {
		if grant.Stale || grant.Node != site.NodeID(i+1) {
			t.Fatalf("row %d is %+v", i, grant)
		}
	}
	for _, total := range answer.Feeders {
		if total.Nodes != 150 || total.Granted+total.Pool != 30_000 || total.Age <= 0 {
			t.Errorf("a feeder's total is %+v", total)
		}
	}
}

func TestAReadOfASilentNodeIsStaleWithItsAge(t *testing.T) {
	w := calm(t, plain())
	w.fleet[1].holder = nil
	silent := w.now
	w.run(3 * time.Second)
	for _, stale := range []bool{false, true} {
		answer, _ := w.read(w.hosts[1], Read{Nodes: []site.NodeID{1, 2, 99}, Stale: stale})
		if grant, age := answer.Grants[0], w.now-silent; !grant.Stale || grant.Age < age-5*ms || grant.Age > age+110*ms {
			t.Errorf("after %v of silence, got %+v", age, grant)
		}
		if grant := answer.Grants[1]; grant.Stale != stale || grant.Server == 0 {
			t.Errorf("of a live node, got %+v", grant)
		}
		if grant := answer.Grants[2]; !grant.Stale || grant.Server != 0 {
			t.Errorf("of no node, got %+v", grant)
		}
	}
}

func TestAStaleReadDoesNotWaitForANodeThatIsDown(t *testing.T) {
	s := plain()
	s.nodes, s.cap = 300, 60_000 // so an answer has several parts
	w := newWorld(t, s)
	w.settle()
	w.fleet[1].holder = nil
	w.run(time.Second)
	w.jitter, w.repeats = 2*ms, 0.5
	for range 20 {
		start := w.now
		answer, _ := w.read(pick(w, w.hosts[1:]...), Read{Nodes: w.everyNode(), Stale: true})
		if took := w.now - start; took >= lease.PingEvery {
			t.Fatalf("took %v", took)
		}
		if i := slices.IndexFunc(answer.Grants, func(g NodeGrant) bool { return g.Server == 0 }); i >= 0 {
			t.Fatalf("row %d is %+v", i, answer.Grants[i])
		}
	}
}

func TestANodesNextAskConfirmsItsGrant(t *testing.T) {
	s := plain()
	s.nodes, s.cap, s.delay = 300, 60_000, 20*ms
	w := newWorld(t, s)
	w.settle()
	start := w.now
	answer, _ := w.read(w.hosts[2], Read{Nodes: w.everyNode()})
	// The query goes out, the slowest node asks, and the next round fetches its word.
	if took := w.now - start; took > lease.Renewal+lease.PingEvery+3*s.delay+5*ms || slices.ContainsFunc(answer.Grants, func(g NodeGrant) bool { return g.Stale }) {
		t.Errorf("took %v, or a grant is stale", took)
	}
}

func TestAnAskThatWaitedForAFrozenControllerIsAsOldAsItIs(t *testing.T) {
	w := calm(t, plain())
	m := w.fleet[1]
	server := w.hosts[m.ask.Server.ID]
	server.paused = w.now + 3*time.Second
	m.holder.Hurry()
	m.step()
	spoke := w.now
	m.holder = nil
	w.run(3*time.Second + 10*ms)
	answer, _ := w.read(server, Read{Nodes: []site.NodeID{1}, Stale: true})
	if grant, age := answer.Grants[0], w.now-spoke; !grant.Stale || grant.Server == 0 || grant.Age < age-15*ms || grant.Age > age+110*ms {
		t.Errorf("%v after the node's last word, got %+v", age, grant)
	}
}

func TestTheLeaderLearnsWhichNodesAreAlive(t *testing.T) {
	w := calm(t, plain())
	expect := func(silent site.NodeID) {
		t.Helper()
		for _, id := range w.everyNode() {
			if alive, told := w.alive[id]; !told || alive == (id == silent) {
				w.fail("the leader was told %v", w.alive)
			}
		}
	}
	expect(0)
	w.fleet[3].holder = nil
	w.run(Silence + 1200*ms)
	expect(3)

	clear(w.alive)
	w.run(2 * Silence)
	if len(w.alive) > 0 {
		t.Errorf("told again of %v", w.alive)
	}
	w.hosts[w.leader].host = nil
	w.run(2*Silence + time.Second)
	expect(3)

	w.fleet[3].start()
	w.run(300 * ms)
	expect(0)
}

func TestACandidateThatReachesNoVoterDeposesNobody(t *testing.T) {
	w := calm(t, plain())
	w.hosts[w.leader%3+1].update(Update{Role: &Role{Term: w.term + 1}, Applied: w.index})
	w.run(time.Second)
	if w.hosts[w.leader].host.leader == nil {
		t.Error("the leader's Host has given up its duties")
	}
}

func TestALeadersOwnTroubleSilencesNoNode(t *testing.T) {
	w := calm(t, plain())
	w.check = func() {
		for id, alive := range w.alive {
			if !alive {
				w.fail("node %d was reported silent", id)
			}
		}
	}
	w.hosts[w.leader].paused = w.now + 5*time.Second
	w.run(8 * time.Second)
	w.isolate(int(w.leader), true)
	w.run(5 * time.Second)
}

func TestAssignmentsGoDownAndStatusesUp(t *testing.T) {
	w := calm(t, plain())
	m := w.fleet[slices.IndexFunc(w.fleet[1:], func(m *member) bool { return m.ask.Server.ID != w.leader })+1]
	node := m.node()
	node.Assignment = wire.Assignment{Version: 7, Tasks: []wire.Task{{Job: 5}}}
	w.primaryOf(m.feeder).update(Update{Nodes: []Node{node}})
	m.tasks, m.made = []wire.TaskStatus{{Job: 4, State: wire.TaskDone}}, 9
	w.run(150 * ms)
	if m.assigned != 7 || !slices.Contains(w.ended, Ended{Node: m.id, Status: m.tasks[0], Made: m.made}) {
		t.Errorf("the node has version %d, and the leader was told of %v", m.assigned, w.ended)
	}
}

func TestARemovedNodeGetsNoLease(t *testing.T) {
	w := calm(t, plain())
	for _, p := range w.hosts[1:] {
		p.update(Update{Removed: []site.NodeID{1}})
	}
	if w.run(lease.Term); w.fleet[1].expiry > w.now {
		t.Error("it still has one")
	}
}

func TestTheLeaderGetsEachFeedersTelemetry(t *testing.T) {
	w := calm(t, plain())
	var got [2]int
	w.telemetry = func(to site.ControllerID, telemetry *wire.Telemetry) {
		if to == w.leader && telemetry.Nodes == 4 && telemetry.Level.Want == 4000 {
			got[telemetry.Feeder]++
		}
	}
	if w.run(time.Second); got != [2]int{10, 10} {
		t.Errorf("got %v in a second", got)
	}
}

func TestTheSiteClockIsSharedAndOutlivesItsLeaders(t *testing.T) {
	s := plain()
	s.drifted, s.jitter = 0.0002, ms
	w := calm(t, s)
	ahead := func(p *process) time.Duration { return time.Duration(p.site.Site(p.clock.at(w.now))) - w.now }
	first := ahead(w.hosts[w.leader])
	for range 4 {
		p := w.hosts[w.leader]
		p.host = nil
		w.run(time.Second)
		p.start()
		w.run(2 * time.Second)
		for _, p := range w.hosts[1:] {
			if off, moved := (ahead(p) - ahead(w.hosts[1])).Abs(), (ahead(p) - first).Abs(); off > ms || moved > 5*ms {
				w.fail("controller %d is %v off, and %v from the first leader's clock", p.id, off, moved)
			}
		}
	}
}

func TestASlowDevicesWattsGoToNobodyElseUntilItHasLetGo(t *testing.T) {
	for _, lapse := range []bool{false, true} {
		s := plain()
		s.feeders, s.nodes, s.cap = 1, 2, 1200
		w := calm(t, s)
		w.makeSteady()
		slow, other := w.fleet[1], w.fleet[2]
		if slow.holds() == 0 {
			slow, other = other, slow
		}
		slow.actuation += 2 * time.Second
		w.check = func() {
			if drawn := slow.charged + other.charged; drawn > 1000 {
				w.fail("the devices may draw %v", drawn)
			}
		}
		if slow.most = 0; lapse {
			slow.paused = w.now + 600*ms
		}
		w.until(4*time.Second, "the other node has the watts", func() bool { return other.holds() == 1000 })
	}
}
