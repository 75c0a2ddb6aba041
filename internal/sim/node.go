package sim

import (
	"slices"
	"time"

	"splay/internal/agenda"
	"splay/internal/agent"
	"splay/internal/guard"
	"splay/internal/mono"
	"splay/internal/plant"
	"splay/internal/scenario"
	"splay/internal/site"
	"splay/internal/wire"
)

const (
	// leastSleep is how soon a process that wants to run again at once does so.
	leastSleep = 20 * time.Microsecond
	// nodeBuffer is how many datagrams wait for an agent that is paused.
	nodeBuffer = 64
	// startSpread is the time over which the agents come up.
	startSpread = 10 * time.Millisecond
)

// node is one machine: its hardware, its guard and its agent. It is the ports of both.
type node struct {
	*plant.Node
	world *World
	now   time.Duration
	clock clock

	agent              *agent.Agent // nil while it is dead
	guard              *guard.Guard // nil while the power is off
	agentDue, guardDue mono.Time
	blocked            []blocked    // in the order in which they return
	hung               []guard.Call // to a card that hangs; they are made when it recovers
	status             guard.Status
	unread             bool // the agent has yet to get status
	inbox              inbox

	sender
	processor
	lane    *lane
	place   int         // in the lane
	replies *[]delivery // where controllers put what they send to the lane
	index   int
	boots   uint64

	// These count the faults that are in force.
	killed, paused, unpowered, misread int
}

// blocked is a guard's write that has yet to return.
type blocked struct {
	until       time.Duration
	accelerator int
	result      guard.Result
}

func (n *node) init(w *World, index int) {
	n.Node, n.world, n.index = w.Plant.Node(index), w, index
	n.sender = sender{process: NodeProcess(index), random: w.scenario.Rand("node", index)}
	n.revive()
	n.agentDue = n.agentDue.Add(time.Duration(n.random.Int64N(int64(startSpread))))
	n.schedule()
}

// revive starts and stops the processes, as the faults in force demand.
func (n *node) revive() {
	w := n.world
	n.now = max(n.now, w.now)
	n.At(n.now)
	if n.unpowered > 0 {
		n.guard, n.blocked, n.hung = nil, nil, nil
	} else if n.guard == nil {
		n.clock = w.newClock(n.random)
		n.guard = guard.New(n.clock.local(n.now), w.scenario.HardwareOf(n.index), n)
	}
	if n.unpowered+n.killed > 0 {
		n.agent = nil
	} else if n.agent == nil {
		n.boots++
		n.unread = false
		n.agent = agent.New(n.clock.local(n.now), agent.Config{
			Node: scenario.NodeID(n.index), Hardware: w.scenario.HardwareOf(n.index),
			Controllers: w.control.members, Boot: n.boots, Since: n.Since(), Seed: n.random.Uint64(),
		}, n)
	}
	n.settle(n.clock.local(n.now))
}

func (n *node) awake() bool { return n.agent != nil && n.paused == 0 }

// step does what is due at an instant.
func (n *node) step(at time.Duration) {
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
		if n.agent != nil {
			n.agent.Receive(now, p.controller, &p.reply)
			n.agentDue, n.free = n.agent.Next(), at+n.cost
		}
		n.lane.spare = append(n.lane.spare, p)
	}
	if n.agentDue <= now && n.free <= at {
		n.agent.Tick(now)
		n.free = at + n.cost
	}
	n.settle(now)
}

// settle passes the guard's answers on, and sets the timers.
func (n *node) settle(now mono.Time) {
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
	n.schedule()
}

func (n *node) schedule() {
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
	n.lane.queue.Set(n.place, min(due, n.clock.virtual(min(n.agentDue, n.guardDue))))
}

// Send implements agent.Ports.
func (n *node) Send(to site.ControllerID, request *wire.Request) {
	p := n.lane.packet()
	p.node, p.controller = n, to
	p.setRequest(request)
	n.world.post(&n.lane.requests, n.now, &n.sender, ControllerProcess(to), p)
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
func (n *node) Holding(watts site.Watts, expiry mono.Time) {
	n.lane.holds = append(n.lane.holds, hold{at: n.now, expiry: n.clock.virtual(expiry), node: n.index, watts: watts})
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
