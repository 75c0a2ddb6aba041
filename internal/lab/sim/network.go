package sim

import (
	"bytes"
	"math/rand/v2"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/lab/agenda"
	"splay/internal/lab/scenario"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// Process is an end of a link: the clients, a controller, or a node's agent.
type Process int32

// Client stands for all users and operators.
const Client Process = 0

const firstNode = 1 << 16

// ControllerProcess returns a controller's process.
func ControllerProcess(id site.ControllerID) Process { return Process(id) }

// NodeProcess returns the agent of a node, which counts from 0.
func NodeProcess(node int) Process { return Process(firstNode + node) }

// Node returns the node whose agent p is, if it is one.
func (p Process) Node() (int, bool) { return int(p - firstNode), p >= firstNode }

// Fate is what a faulty link does to a packet. The zero Fate delivers it.
type Fate struct {
	Drop  bool
	Delay time.Duration // on top of the network's
	// Repeat, if not zero, delivers a copy that much later. Clients' calls are never repeated.
	Repeat time.Duration
}

// network is the conditions on every link.
type network struct {
	delay, jitter, telemetryLag time.Duration
	loss                        float64
	isolations                  []*isolation
}

type isolation struct {
	inside map[Process]bool
	oneWay bool
}

func (n *network) set(conditions scenario.Network) {
	n.delay, n.jitter = max(leastDelay, scenario.Millis(conditions.DelayMS)), scenario.Millis(conditions.JitterMS)
	n.loss, n.telemetryLag = conditions.Loss, scenario.Millis(conditions.TelemetryLagMS)
}

// sender is a process's end of the network.
type sender struct {
	process Process
	random  *rand.Rand
	sent    uint64
	encoded bytes.Buffer // its latest message, on a network that may lose some of its parts
}

// order returns a tie-breaker that keeps one sender's deliveries in order.
func (s *sender) order() uint64 {
	s.sent++
	return uint64(s.process)<<40 | s.sent
}

// route returns how long a packet takes on a sound link, and what else befalls it.
func (w *World) route(from *sender, to Process) (time.Duration, Fate) {
	n := &w.network
	for _, cut := range n.isolations {
		if scenario.Severs(cut.inside[from.process], cut.inside[to], cut.oneWay) {
			return 0, Fate{Drop: true}
		}
	}
	if n.loss > 0 && from.random.Float64() < n.loss {
		return 0, Fate{Drop: true}
	}
	trip := n.delay + time.Duration(from.random.Float64()*float64(n.jitter))
	if w.Link == nil {
		return trip, Fate{}
	}
	return trip, w.Link(from.process, to, from.random)
}

// packet carries a request to a controller, and then its reply back, after which
// its node's lane uses it again.
type packet struct {
	node       *node
	controller site.ControllerID
	call       bool // it is only a server's call, which is not used again
	request    wire.Request
	reply      wire.Reply
	membership uint64         // the version that its sender has, with [Options.Witnesses]
	claims     [4]level.Claim // room for a usual request's, beside the rest of it
}

func (p *packet) setRequest(r *wire.Request) {
	old := &p.request
	if old.Demand.Claims == nil {
		old.Demand.Claims = p.claims[:0]
	}
	claims := append(old.Demand.Claims[:0], r.Demand.Claims...)
	tasks, reports := append(old.Tasks[:0], r.Tasks...), append(old.Reports[:0], r.Reports...)
	meters := append(old.Meters[:0], r.Meters...)
	draws := append(old.Draws[:0], r.Draws...)
	p.request = *r
	p.request.Draws = draws
	p.request.Demand.Claims, p.request.Tasks, p.request.Reports, p.request.Meters = claims, tasks, reports, meters
}

func (p *packet) setReply(r *wire.Reply) {
	shifts := append(p.reply.Offer.Shifts[:0], r.Offer.Shifts...)
	p.reply = *r
	p.reply.Offer.Shifts = shifts
	if a := r.Assignment; a != nil {
		p.reply.Assignment = &wire.Assignment{Version: a.Version, Tasks: append([]wire.Task(nil), a.Tasks...), Vacated: a.Vacated}
	}
}

// post sends a packet from its node to its controller or back, by adding it to out. It reports whether that will arrive.
func (w *World) post(out *[]delivery, now time.Duration, from *sender, to Process, p *packet) bool {
	var message any = &p.request
	if to == p.node.process {
		message = &p.reply
	}
	trip, fate := w.routeMessage(from, to, message)
	if fate.Drop {
		return false
	}
	at := now + trip + fate.Delay
	*out = append(*out, delivery{at: at, order: from.order(), packet: p})
	if fate.Repeat > 0 {
		again := &packet{node: p.node, controller: p.controller, membership: p.membership}
		again.setReply(&p.reply)
		again.setRequest(&p.request)
		*out = append(*out, delivery{at: at + fate.Repeat, order: from.order(), packet: again})
	}
	return true
}

// clock is a machine's monotonic clock, which drifts from an arbitrary offset.
type clock struct {
	offset mono.Time
	drift  float64
}

func (w *World) newClock(random *rand.Rand) clock {
	return clock{
		offset: mono.Time(time.Hour) + mono.Time(random.Int64N(int64(100*24*time.Hour))),
		drift:  (2*random.Float64() - 1) * w.scenario.Network.ClockDriftPPM / 1e6,
	}
}

// local returns what the clock reads at an instant.
func (c *clock) local(at time.Duration) mono.Time {
	return c.offset + mono.Time(at) + mono.Time(float64(at)*c.drift)
}

// virtual returns an instant, within nanoseconds of the first, at which the clock reads local or later.
func (c *clock) virtual(local mono.Time) time.Duration {
	if local >= mono.Never/2 {
		return agenda.Never
	}
	at := time.Duration(float64(local-c.offset) / (1 + c.drift))
	for c.local(at) < local {
		at += max(1, at>>50, -at>>50)
	}
	return at
}
