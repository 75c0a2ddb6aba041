package sim

import (
	"slices"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/lab/agenda"
	"splay/internal/lab/footprint"
	"splay/internal/lab/plant"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
	"splay/internal/power/agent"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

const (
	// leastSleep is how soon a process that wants to run again at once does so.
	leastSleep = 20 * time.Microsecond
	// nodeBuffer is how many datagrams wait for an agent that is paused.
	nodeBuffer = 64
	// startSpread is the time over which the agents come up.
	startSpread = 10 * time.Millisecond
	// A node's footprint is traced at the firstTrace-th fetch after it changes, and then every so often.
	firstTrace, traceEvery = 16, 1024
)

// node is one machine: its hardware, its guard and its agent. It is the ports of both.
type node struct {
	*plant.Node
	world *World
	now   time.Duration
	clock clock
	setup Setup

	agent              *agent.Agent // nil while it is dead
	guard              *guard.Guard // nil while the power is off
	agentDue, guardDue mono.Time
	blocked            []blocked       // in the order in which they return
	hung               []guard.Call    // to a card that hangs; they are made when it recovers
	curtailed          agent.Curtailed // as the last agent left it
	shown              []agent.Shown   // likewise
	deaf               []agent.Deaf    // likewise
	status             guard.Status
	unread             bool // the agent has yet to get status
	inbox              inbox
	awaited            int                 // requests that the controllers have yet to answer or drop
	stands             bool                // by its latest entitlement
	soonestEnd         time.Duration       // as in plant.Node, when last asked
	footprint          footprint.Footprint // of the hardware, the guard and the agent
	fetches            int                 // since they last started, or took new tasks

	room [2]delivery // for a usual inbox, beside the rest of the node

	sender
	processor
	lane  *lane
	place int // in the lane
	index int
	boots uint64
	// membership is the latest version that a reply has told of. It is on the node's disk.
	membership uint64

	vouching vouching

	// These count the faults that are in force.
	killed, paused, unpowered, misread int
}

// blocked is a guard's write that has yet to return.
type blocked struct {
	until       time.Duration
	accelerator int
	result      guard.Result
}

func (n *node) init(w *World, index int, running []wire.Task) {
	n.Node, n.world, n.index = w.Plant.Node(index), w, index
	n.setup = Setup{ID: scenario.NodeID(index), Hardware: w.scenario.HardwareOf(index)}
	n.inbox = n.room[:0]
	n.sender = sender{process: NodeProcess(index), random: w.scenario.Rand("node", index)}
	// Its messages are numbered apart from the agent's, since both meet in the controllers' inbox.
	n.vouching.sender = sender{process: n.process, random: w.scenario.Rand("witness", index), sent: 1 << 39}
	n.Run(running)
	n.revive()
	n.agentDue = n.agentDue.Add(time.Duration(n.random.Int64N(int64(startSpread))))
	n.schedule()
}

// revive starts and stops the processes, as the faults in force demand.
func (n *node) revive() {
	w := n.world
	n.now = max(n.now, w.now)
	n.At(n.now)
	n.fetches = 0
	if n.unpowered > 0 {
		if n.guard != nil { // Its allocation goes with its power.
			n.lane.holds = append(n.lane.holds, hold{at: n.now, node: n.index, entitlement: record.Unpowered(w.scenario.HardwareOf(n.index))})
		}
		n.guard, n.blocked, n.hung = nil, nil, nil
	} else if n.guard == nil {
		n.clock = w.newClock(n.random)
		n.guard = guard.New(n.clock.local(n.now), n.setup.Hardware, n)
	}
	if n.agent != nil {
		n.curtailed, n.shown = n.agent.Curtailed(), n.agent.Shown()
		n.deaf = n.agent.Deaf()
	}
	if n.unpowered > 0 {
		n.curtailed, n.deaf = agent.Curtailed{}, nil
	}
	if n.agent != nil && n.killed > 0 && n.unpowered == 0 {
		w.Meter.Leases().Orphan(n.index)
		n.guard.Orphan(n.clock.local(n.now))
	}
	if n.unpowered+n.killed > 0 {
		n.agent = nil
	} else if n.agent == nil {
		n.boots++
		n.unread = false
		var puller agent.Puller
		if w.options.Images {
			puller = patientPuller{}
		}
		n.agent = agent.New(n.clock.local(n.now), agent.Config{
			Node: n.setup.ID, Hardware: n.setup.Hardware, Adopts: n.setup.Mode != site.Schedule, LastStop: n.setup.LastStop,
			Controllers: w.control.members, Boot: n.boots, Since: n.Since(), Seed: n.random.Uint64(),
			NodeMeter: n.ownMeter(), Counters: n.Counters(), Given: n.Given, Staged: n.boots == 1 && !w.options.Cold,
			Inherited: n.guard.Legacy(), Curtailed: n.curtailed, Shown: n.shown, Deaf: n.deaf, Busy: n.Since() > 0, Puller: puller,
		}, n)
	}
	n.reviveVouching()
	n.settle(n.clock.local(n.now))
}

// ownMeter returns the node's meter of its whole draw, which answers at once, or nil if it has none.
func (n *node) ownMeter() *device.Meter {
	described := n.world.scenario.Site.NodeMeter
	if described == nil {
		return nil
	}
	return &device.Meter{MeterSpec: described.Spec(), Latest: func(now mono.Time) device.MeterReading {
		return device.MeterReading{Watts: n.ReadMeter(), Asked: now, Answered: now}
	}}
}

func (n *node) awake() bool { return n.agent != nil && n.paused == 0 }

// undisturbed reports whether no reply and no end of a task can come before an instant, beside what is in the inbox.
func (n *node) undisturbed(at time.Duration) bool {
	if n.stands { // It may be called.
		return false
	}
	if n.awaited == 0 && n.soonestEnd <= at {
		n.soonestEnd = n.SoonestEnd()
	}
	return n.awaited == 0 && n.soonestEnd > at
}

// fetch brings the node's memory into the cache. Even one that ran a millisecond ago has left it.
func (n *node) fetch() {
	if len(n.world.nodes) < footprint.Crowd {
		return
	}
	if n.fetches++; n.fetches%traceEvery == firstTrace {
		n.footprint.Trace(n.Node, n.guard, n.agent)
	}
	n.footprint.Fetch()
}

// step does what is due at an instant, and returns when more is.
func (n *node) step(at time.Duration) time.Duration {
	n.now = at
	n.At(at)
	now := n.clock.local(at)
	for len(n.blocked) > 0 && n.blocked[0].until <= at {
		write := n.blocked[0]
		n.blocked = slices.Delete(n.blocked, 0, 1)
		n.guard.Returned(now, write.accelerator, write.result)
	}
	if n.guardDue <= now {
		n.guard.Tick(now)
	}
	// A paused agent's socket keeps the first datagrams for it.
	for n.inbox.first() <= at && n.paused == 0 && n.free <= at {
		p := n.inbox.pop().packet
		if p.call {
			n.takeCall(now, p.controller)
			continue
		}
		if n.agent != nil {
			n.membership = max(n.membership, p.membership)
			n.agent.Receive(now, p.controller, &p.reply)
			n.agentDue, n.free = n.agent.Next(), at+n.cost
		}
		n.lane.spare = append(n.lane.spare, p)
	}
	if n.agentDue <= now && n.free <= at {
		n.agent.Tick(now)
		n.free = at + n.cost
	}
	n.setTimers(now)
	return n.due()
}

func (n *node) takeCall(now mono.Time, by site.ControllerID) {
	if n.agent != nil {
		n.agent.Called(now, by)
		n.agentDue = n.agent.Next()
	}
}

// settle follows a call to the agent or the guard that was not made in a step.
func (n *node) settle(now mono.Time) {
	n.setTimers(now)
	n.schedule()
}

// setTimers first passes the guard's answers on.
func (n *node) setTimers(now mono.Time) {
	n.agentDue, n.guardDue = mono.Never, mono.Never
	if n.awake() {
		for n.unread {
			n.unread = false
			n.agent.Guarded(now, n.status)
		}
		n.agentDue = max(n.agent.Next(), now.Add(leastSleep))
	}
	if n.guard != nil {
		n.guardDue = max(n.guard.Next(), now+1)
	}
}

func (n *node) schedule() { n.lane.queue.Set(n.place, n.due()) }

func (n *node) due() time.Duration {
	due := agenda.Never
	if n.paused == 0 {
		due = max(n.inbox.first(), n.now, n.free)
	}
	if len(n.inbox) > nodeBuffer && (n.paused > 0 || n.cost > 0) {
		n.inbox = n.inbox[:nodeBuffer]
	}
	if len(n.blocked) > 0 {
		due = min(due, n.blocked[0].until)
	}
	if n.free > n.now {
		n.agentDue = max(n.agentDue, n.clock.local(n.free))
	}
	return min(due, n.clock.virtual(min(n.agentDue, n.guardDue)))
}

// Run implements agent.Ports.
func (n *node) Run(tasks []wire.Task) {
	for _, task := range tasks {
		if !task.Stop && !n.Given(task.Job, task.Attempt) {
			n.lane.given = append(n.lane.given, newTask{n, task})
		}
	}
	n.Node.Run(tasks)
	n.fetches, n.soonestEnd = 0, 0
}

// Send implements agent.Ports.
func (n *node) Send(to site.ControllerID, request *wire.Request) {
	p := n.lane.packet()
	p.node, p.controller = n, to
	p.membership = n.membership
	p.setRequest(request)
	if n.world.post(&n.lane.requests, n.now, &n.sender, ControllerProcess(to), p) {
		n.awaited++
	}
}

// Order implements agent.Ports.
func (n *node) Order(order *guard.Order) { n.guard.Order(n.clock.local(n.now), order) }

// Start implements guard.Ports.
func (n *node) Start(call guard.Call) (guard.Result, bool) {
	if n.Hung(call.Accelerator) {
		n.hung = append(n.hung, call)
		return guard.Result{}, false
	}
	result := call.On(n.Node)
	if call.Op == guard.Check || result.Failed || n.WritesDone() <= n.now {
		return result, true
	}
	n.blocked = append(n.blocked, blocked{n.WritesDone(), call.Accelerator, result})
	return guard.Result{}, false
}

// Status implements guard.Ports.
func (n *node) Status(status guard.Status) { n.status, n.unread = status, true }

// Holding implements agent.Ports.
func (n *node) Holding(entitlement lease.Entitlement) {
	n.stands = entitlement.Stands != 0
	virtual := entitlement.On(func(t mono.Time) mono.Time { return mono.Time(n.clock.virtual(t)) })
	n.lane.holds = append(n.lane.holds, hold{at: n.now, node: n.index, entitlement: virtual})
}

// edge is a hooked job's call to an agent, which takes it at the end of the window.
func (w *World) edge(_ time.Duration, index int, job site.JobID, compute bool) time.Duration {
	n := &w.nodes[index]
	if !n.awake() {
		return 0
	}
	n.now = w.now
	n.At(n.now)
	now := n.clock.local(n.now)
	wait := n.agent.Edge(now, job, compute)
	n.settle(now)
	return wait
}

// turn is a job's question to its agent about a checkpoint. One that gets no answer goes ahead.
func (w *World) turn(index int, job site.JobID, within time.Duration) time.Duration {
	n := &w.nodes[index]
	if !n.awake() {
		return 0
	}
	return n.agent.Turn(n.clock.local(w.now), job, within)
}
