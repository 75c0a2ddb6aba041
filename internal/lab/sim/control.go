package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/daemon/store"
	"splay/internal/lab/agenda"
	"splay/internal/power/allocator"
	"splay/internal/power/wire"
)

const (
	// epoch is the site time of time 0: the start of 2027.
	epoch = site.Time(1_798_761_600 * time.Second)

	handOver      = 20 * time.Microsecond // between the loops of a controller
	leastSync     = time.Millisecond      // a write takes from this to three times as long
	asideTime     = 20 * time.Millisecond // to encode a snapshot, or to plan offsets
	controlBuffer = 4096                  // messages that wait for a paused controller
)

// control is the controllers' and allocators' machines.
type control struct {
	all     []*machine // controller i+1, whether it runs or not
	members []site.ControllerID
	leader  site.ControllerID
	term    uint64
	// desk is the controllers', and is the first of desks.
	desk
	desks []*desk
}

// machine is where one controller or allocator runs.
type machine struct {
	world     *World
	id        site.ControllerID
	allocator bool
	desk      *desk
	sender
	processor
	clock  clock
	wall   time.Duration // how far its wall clock is off
	steady *site.Clock   // what the last run of the process noted in this boot, if anything
	behind state.Version // as in controller.Config, for its next start

	disk, first store.Memory // now, and at time 0
	stalled     []func()     // writes that hang

	life                         *life // nil while it is dead
	raftDue, controlDue, hostDue time.Duration
	backlog                      []func()                            // what came while it was paused
	streams                      map[site.ControllerID]time.Duration // when its latest Raft message to each arrives

	// These count the faults that are in force.
	killed, paused, stalls, full, busy int
}

// life is one run of a controller's process. It is the ports of all its loops.
type life struct {
	// callees are the nodes that have been given leave to stand, by the ids that they asked under.
	callees map[site.NodeID]*node

	*machine
	raft       *consensus.Node        // nil in an allocator
	controller *controller.Controller // likewise
	host       *allocator.Host
	requests   []delivery // that wait in its socket
	// unacknowledged is its driver's [battery.Outcome.Unacknowledged].
	unacknowledged bool
}

// hostPorts gives the Host a Send of its own.
type hostPorts struct{ *life }

func (c *control) machine(id site.ControllerID) *machine {
	if id < 1 || int(id) > len(c.all) {
		return nil
	}
	return c.all[id-1]
}

func (w *World) newMachine(allocator bool) *machine {
	id := site.ControllerID(len(w.control.all) + 1)
	m := &machine{world: w, id: id, allocator: allocator, streams: map[site.ControllerID]time.Duration{}}
	m.sender = sender{process: ControllerProcess(id), random: w.scenario.Rand("controller", int(id))}
	m.clock = w.newClock(m.random)
	w.control.all = append(w.control.all, m)
	// With witnesses, an allocator looks into the controllers.
	m.desk = &w.control.desk
	if allocator && w.options.Workers > 1 && !w.options.Witnesses {
		m.desk = &desk{}
		w.control.desks = append(w.control.desks, m.desk)
	}
	m.desk.machines = append(m.desk.machines, m)
	return m
}

// revive starts or stops the process, as the faults in force demand.
func (m *machine) revive() {
	w := m.world
	w.control.now, m.desk.now = w.now, w.now
	if m.killed > 0 {
		m.life, m.backlog, m.stalled = nil, nil, nil
	} else if m.life == nil {
		now, wall, boot := m.local(), epoch.Add(w.now+m.wall), m.random.Uint64()|1
		config := consensus.Config{Self: m.id, Peers: slices.Clone(w.control.members), Boot: boot, SnapshotBytes: w.options.SnapshotBytes}
		l := &life{machine: m}
		m.life = l
		l.host = allocator.New(now, allocator.Config{ID: m.id, Boot: boot, Clock: wall, Allocator: m.allocator}, hostPorts{l})
		if m.allocator {
			l.findControllers()
		} else {
			whole := controller.Config{Consensus: config, Clock: wall, Behind: m.behind, Reissues: w.options.Witnesses}
			if m.steady != nil {
				whole.Steady = m.steady.Site(now)
			}
			whole.StandFrom = w.options.StandFrom
			whole.Store = l.visitStore
			whole.StuckAfter = cmp.Or(w.options.StuckAfter, controller.DefaultStuckAfter)
			l.raft, l.controller = controller.NewRaft(now, whole, m.disk.Load(), l), controller.New(now, whole, l)
		}
	}
	if m.stalls == 0 {
		for _, write := range m.stalled {
			write()
		}
		m.stalled = nil
	}
	if m.paused == 0 {
		for _, do := range m.backlog {
			m.after(0, do)
		}
		m.backlog = nil
	}
	m.schedule(0)
}

// noteSteady keeps the steady time for the next run of the process, as a real controller does in a file.
func (m *machine) noteSteady() {
	if m.life == nil || m.allocator {
		return
	}
	now := m.clock.local(m.world.now)
	if steady, sure := m.life.controller.Steady(now); sure {
		m.steady = new(site.ClockAt(now, steady))
	}
}

func (l *life) findControllers() {
	l.host.Update(l.local(), allocator.Update{Controllers: l.world.control.members})
}

func (m *machine) local() mono.Time { return m.clock.local(m.desk.now) }

// schedule sets the timers, to no sooner than rest from now.
func (m *machine) schedule(rest time.Duration) {
	m.raftDue, m.controlDue, m.hostDue = agenda.Never, agenda.Never, agenda.Never
	if l := m.life; l != nil && m.paused == 0 {
		soonest := m.desk.now + rest
		if !m.allocator {
			m.raftDue = max(soonest, m.clock.virtual(l.raft.Next()))
		}
		if !m.allocator && m.busy == 0 {
			m.controlDue = max(soonest, m.clock.virtual(l.controller.Next()))
		}
		m.hostDue = max(soonest, m.clock.virtual(l.host.Next()))
	}
}

func (m *machine) tick() {
	switch l := m.life; min(m.hostDue, m.raftDue, m.controlDue) {
	case m.hostDue:
		l.host.Tick(m.local())
	case m.raftDue:
		if l.raft.Tick(m.local()); l.raft.HasCalls() {
			l.controller.Wake()
		}
	default:
		l.controller.Tick(m.local())
		l.dismiss()
	}
	m.schedule(leastSleep)
}

// receive hands something from outside to whichever process runs here.
func (m *machine) receive(take func(*life)) {
	if m != nil && m.life != nil && len(m.backlog) < controlBuffer {
		m.life.do(take)
	}
}

// do acts within this run of the process: not after it, and not during a pause.
func (l *life) do(act func(*life)) {
	switch {
	case l.life != l:
	case l.paused > 0:
		l.backlog = append(l.backlog, func() { l.do(act) })
	default:
		act(l)
		l.schedule(0)
	}
}

func (m *machine) after(delay time.Duration, do func()) {
	m.send(m.desk, delay, do)
}

func (m *machine) send(to *desk, delay time.Duration, do func()) {
	m.desk.send(to, delivery{at: m.desk.now + delay, order: m.order(), do: do})
}

func (l *life) later(delay time.Duration, act func(*life)) { l.after(delay, func() { l.do(act) }) }

// transmit sends to another controller, to arrive no sooner than least from now
// on a sound link. It returns that time.
func (m *machine) transmit(to site.ControllerID, least time.Duration, take func(*life)) time.Duration {
	trip, fate := m.world.route(&m.sender, ControllerProcess(to))
	trip = max(trip, least)
	m.deliver(to, trip, fate, take)
	return trip
}

// deliver has another controller take something after a trip, as often as its fate says.
func (m *machine) deliver(to site.ControllerID, trip time.Duration, fate Fate, take func(*life)) {
	arrive := func() { m.world.control.machine(to).receive(take) }
	desk := m.world.control.deskOf(to)
	if !fate.Drop {
		m.send(desk, trip+fate.Delay, arrive)
		if fate.Repeat > 0 {
			m.send(desk, trip+fate.Delay+fate.Repeat, arrive)
		}
	}
}

// Send implements consensus.Ports. Raft's messages travel on streams, so jitter
// alone does not reorder them.
func (l *life) Send(message *consensus.Message) {
	now := l.desk.now
	behind := time.Duration(0)
	if last, used := l.streams[message.To]; used {
		behind = last - now
	}
	l.streams[message.To] = now + l.transmit(message.To, behind, func(to *life) { to.raft.Receive(to.local(), message) })
}

// Write implements consensus.Ports.
func (l *life) Write(batch *consensus.Batch) {
	l.after(leastSync+time.Duration(l.random.Int64N(int64(2*leastSync))), func() {
		switch {
		case l.life != l:
		case l.stalls > 0:
			l.stalled = append(l.stalled, func() { l.Write(batch) })
		default:
			l.disk.Full = l.full > 0
			err := l.disk.Write(batch)
			l.do(func(*life) { l.raft.Written(l.local(), batch, err) })
		}
	})
}

// Update implements controller.Ports.
func (l *life) Update(update allocator.Update) {
	if c, role := &l.world.control, update.Role; role != nil && role.Leader != 0 && role.Term >= c.term {
		c.leader, c.term = role.Leader, role.Term
	}
	l.later(handOver, func(*life) { l.host.Update(l.local(), update) })
}

// Raft implements controller.Ports.
func (l *life) Raft(use func(*consensus.Node)) { use(l.raft) }

// Aside implements controller.Ports.
func (l *life) Aside(work, done func()) {
	l.later(asideTime, func(*life) {
		patience := l.world.options.AsidePatience
		if patience == 0 {
			work()
			done()
			return
		}
		finished := make(chan struct{})
		go func() {
			work()
			close(finished)
		}()
		l.awaitAside(finished, patience, done)
	})
}

// awaitAside calls done if the work finishes within some real time, and otherwise looks again later.
func (l *life) awaitAside(finished <-chan struct{}, patience time.Duration, done func()) {
	select {
	case <-finished:
		done()
	case <-time.After(patience):
		l.later(asideTime, func(*life) { l.awaitAside(finished, 0, done) })
	}
}

// Halt implements controller.Ports.
func (l *life) Halt(err error) { l.world.err = fmt.Errorf("controller %d halted: %w", l.id, err) }

// Send implements allocator.Ports.
func (h hostPorts) Send(to site.ControllerID, message *allocator.Message) {
	message = message.Clone()
	trip, fate := h.world.routeMessage(&h.sender, ControllerProcess(to), message)
	h.deliver(to, trip, fate, func(to *life) { to.host.Receive(to.local(), h.id, message) })
}

// Telemetry implements allocator.Ports.
func (h hostPorts) Telemetry(to site.ControllerID, telemetry *wire.Telemetry) {
	sent := *telemetry
	sent.Reports, sent.Meters = slices.Clone(sent.Reports), slices.Clone(sent.Meters)
	take := func(to *life) { to.controller.Telemetry(to.local(), &sent) }
	if lag := h.world.network.telemetryLag; to == h.id {
		h.after(lag, func() { h.receive(take) })
	} else {
		h.transmit(to, lag, take)
	}
}

// Call implements allocator.Ports.
func (h hostPorts) Call(id site.NodeID) {
	n := h.callees[id]
	if n == nil {
		return
	}
	trip, fate := h.world.route(&h.sender, n.process)
	if fate.Drop {
		return
	}
	replies, at := h.desk.repliesTo(n), h.desk.now+trip+fate.Delay
	*replies = append(*replies, delivery{at: at, order: h.order(), packet: &packet{node: n, controller: h.id, call: true}})
	if fate.Repeat > 0 {
		*replies = append(*replies, delivery{at: at + fate.Repeat, order: h.order(), packet: &packet{node: n, controller: h.id, call: true}})
	}
}

// Tell implements allocator.Ports.
func (h hostPorts) Tell(news allocator.News) {
	if !h.allocator {
		h.later(handOver, func(l *life) { l.controller.News(l.local(), news) })
	}
}
