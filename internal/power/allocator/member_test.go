package allocator

import (
	"fmt"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// member is a node: a real Holder, a job that computes and exchanges, and a
// device that takes its time to lower.
type member struct {
	w       *world
	id      site.NodeID
	feeder  site.FeederID
	ticket  uint64
	clock   localClock
	holder  *lease.Holder // nil while the agent is dead
	boot    uint64
	paused  time.Duration
	timer   int
	ask     lease.Ask
	asks    int // since counted
	counted time.Duration

	most, want site.Watts
	failed     site.Slots // its bad accelerators, which are stuck at its most
	deaf       site.Watts // what it says that those which ignore their limits may cost
	steady     bool       // it always wants its most
	resting    bool       // it wants nothing
	actuation  time.Duration
	charged    site.Watts
	lowering   bool

	// The last grant, which outlives the agent. expiry is in the world's time.
	grant      site.Watts
	expiry     time.Duration
	leased     bool
	since      time.Duration // when this agent last had no lease
	surge      site.Surge
	floorShare float64

	// entitlement is the latest, in the world's time. It outlives the agent too, and former is the last agent's.
	entitlement, former lease.Entitlement
	// order is what the guard was last told to fall back on.
	order    lease.Fallback
	ordered  bool // by this agent
	off      bool
	weighed  lease.Epoch
	recorded site.Watts // what the record says that its failed accelerators may cost

	// lastStop is on its disk. stopped and recordedStop are the record's.
	lastStop, recordedStop uint64
	stopped, fenced        bool

	tasks    []wire.TaskStatus
	made     site.Time
	assigned uint64
}

func (m *member) address() int { return 100 + int(m.id) }

func (m *member) node() Node {
	node := Node{ID: m.id, Feeder: m.feeder, Hardware: hardware, Weighed: m.weighed, Stopped: m.stopped, LastStop: m.recordedStop, Fenced: m.fenced}
	if !m.off {
		node.Weight = span
	}
	return node
}

// span is a node's range from its floor to its peak.
const span = 1000

func (m *member) String() string {
	return fmt.Sprintf("\nnode %d may draw %v: %+v, before that %+v; it last asked %+v", m.id, m.entitled(), m.entitlement, m.former, m.ask)
}

// entitled returns what the node may be drawing above its floor.
func (m *member) entitled() site.Watts {
	now := mono.Time(m.w.now)
	return max(m.entitlement.At(now), m.former.At(now))
}

// standing reports whether the node is without a cover.
func (m *member) standing() bool { return m.w.now >= time.Duration(m.entitlement.Until)-m.lead() }

// switchOff cuts the node's power, and has the record say so.
func (m *member) switchOff() {
	m.holder, m.entitlement, m.former, m.order, m.expiry, m.charged = nil, lease.Entitlement{}, lease.Entitlement{}, lease.Fallback{}, 0, 0
	m.off, m.weighed = true, m.w.book.Reweigh(m.feeder)
	m.w.tell(m)
}

// switchOn undoes switchOff. The record learns of it a little later.
func (m *member) switchOn() {
	m.start()
	m.w.after(m.w.upTo(time.Second), func() {
		m.off, m.weighed = false, m.w.book.Reweigh(m.feeder)
		m.w.tell(m)
	})
}

func (m *member) holds() site.Watts {
	if m.w.now >= m.expiry {
		return 0
	}
	return m.grant
}

func (m *member) start() {
	m.boot++
	config := lease.HolderConfig{Controllers: m.w.book.Voters, Boot: m.boot, Seed: m.w.random.Uint64(), Lead: m.lead(), Span: span}
	if m.boot%2 == 0 {
		config.Inherited = m.order
	}
	// The guard goes on as it was told until the new agent's first order has acted.
	if m.entitled() == m.entitlement.At(mono.Time(m.w.now)) {
		m.former = m.entitlement
	}
	m.holder, m.ordered = lease.NewHolder(m.clock.at(m.w.now), config), false
	m.step()
}

func (m *member) lead() time.Duration { return m.w.actuation + 25*ms }

func (m *member) work() {
	m.want = m.most
	if m.resting || !m.steady && m.w.chance(0.4) {
		m.want = 0
	}
	m.call(m.holder, func() {
		m.holder.Hurry()
		m.step()
	})
	m.w.after(m.w.upTo(800*ms), m.work)
}

func (m *member) call(holder *lease.Holder, do func()) {
	switch {
	case holder == nil || holder != m.holder:
	case m.w.now < m.paused:
		m.w.after(m.paused-m.w.now, func() { m.call(holder, do) })
	default:
		do()
	}
}

// step does what an agent does after anything has happened.
func (m *member) step() {
	w, holder, now := m.w, m.holder, m.clock.at(m.w.now)
	held, _ := holder.Held(now)
	usable := holder.Usable(now)
	if limit := min(usable.Watts, m.want); limit >= m.charged {
		m.charged = limit
	} else if !m.lowering {
		m.lowering = true
		w.after(m.actuation, func() {
			m.lowering, m.charged = false, min(m.charged, max(limit, min(m.want, m.entitled())))
			m.call(m.holder, m.step)
		})
	}
	holder.Charged(m.charged)
	if usable.Expiry > now {
		m.guard(now, min(usable.Watts, m.want))
	}
	if holder.Return(held-max(min(m.want, max(usable.Watts, holder.Allocation())), m.charged)) > 0 {
		holder.Hurry()
	}
	m.record(now)

	if ask, controllers := holder.Poll(now); len(controllers) > 0 {
		if m.asks++; w.now-m.counted > lease.Renewal {
			m.asks, m.counted = 0, w.now
		} else if m.asks > 30 {
			w.fail("node %d keeps asking: %+v after %+v", m.id, ask, m.ask)
		}
		m.ask = ask
		request := &wire.Request{Node: m.id, Lease: ask, Demand: level.Demand{Claims: m.claims(), Falling: m.want, Excess: m.most, Leased: w.now - m.since}, RoundTrip: holder.RoundTrip(), Tasks: m.tasks, Made: m.made, Assigned: m.assigned, BadLimits: m.failed, Failed: m.deaf}
		request.LastStop = m.lastStop
		for _, id := range controllers {
			m.send(w.hosts[id], request)
		}
	}
	m.timer++
	timer := m.timer
	w.after(m.clock.when(min(holder.Next(), usable.Changes))-w.now, func() {
		if timer == m.timer {
			m.call(holder, m.step)
		}
	})
}

// claims describes the node's job.
func (m *member) claims() []level.Claim {
	claim := level.Claim{Accelerators: 1, Need: hardware.Floor + m.most, Resting: 0.4}
	if m.steady {
		claim.Resting = 0
	}
	return []level.Claim{claim}
}

// guard gives the guard an order that needs some watts, which it takes at once.
func (m *member) guard(now mono.Time, needed site.Watts) {
	holder := m.holder
	m.order = holder.Fallback(now, needed)
	holder.Guarded(now, m.order)
	if !m.ordered {
		m.ordered = true
		m.w.after(m.actuation, func() {
			if holder == m.holder {
				m.former = lease.Entitlement{}
			}
		})
	}
}

// record notes the grant, and counts a lapse if the guard has had to lower.
func (m *member) record(now mono.Time) {
	w := m.w
	if m.leased && w.now >= m.expiry-m.lead() {
		m.leased = false
		w.lapses++
	}
	held, expiry := m.holder.Held(now)
	if expiry <= now {
		m.since = w.now
	}
	if m.ordered {
		m.entitlement = m.holder.Entitlement(now).On(func(t mono.Time) mono.Time { return mono.Time(m.clock.when(t) - 4) })
	}
	if expiry <= now && m.holds() > 0 && m.expiry-w.now > 10 {
		return // The last agent's grant is still running.
	}
	m.grant, m.expiry = held, m.clock.when(expiry)-4
	m.surge, m.floorShare = m.holder.Surge(), m.holder.FloorShare()
	if term := m.expiry - m.clock.when(m.ask.Sent); expiry > now && term > lease.Term {
		w.fail("node %d has a lease until %v after it last asked", m.id, term)
	}
	m.leased = m.expiry-w.now > m.lead()
}

func (m *member) send(p *process, request *wire.Request) {
	w := m.w
	w.transmit(m.address(), int(p.id), func() {
		p.call(p.host, func(now mono.Time) {
			served := p.host.Serve(now, request)
			if served == nil {
				return
			}
			reply := *served
			w.transmit(int(p.id), m.address(), func() {
				m.call(m.holder, func() {
					m.holder.Receive(m.clock.at(w.now), p.id, &reply.Lease)
					if reply.Assignment != nil {
						m.assigned = reply.Assignment.Version
					}
					m.step()
				})
			})
		})
	})
}
