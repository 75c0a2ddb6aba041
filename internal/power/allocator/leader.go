package allocator

import (
	"math/bits"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// relay is the least time between two proposals of one step of a recount.
const relay = 100 * time.Millisecond

// leader is what a Host does while its controller leads, for one term.
type leader struct {
	term    uint64
	steward *lease.Steward
	ran     time.Duration // vouched running time
	roll    []presence    // by node
	relayed map[site.FeederID]relayed

	// marks are the leader's applied index of between one and two seconds ago, and
	// a later one. A controller that has not reached the first is lagging.
	marks  [2]uint64
	loads  []lease.Load
	health lease.Health

	fitting fitting
}

type presence struct {
	heard         time.Duration // in leader.ran
	known         bool
	alive, silent bool // as last told
}

type relayed struct {
	change lease.Change
	at     mono.Time
}

// lead does one vouched round of the leader's duties.
func (h *Host) lead(now mono.Time) {
	l := h.leader
	l.ran += lease.PingEvery
	h.clock.running = true // A majority has answered, and none had a clock to follow.
	if h.round%roundsPerSecond == 0 {
		l.marks = [2]uint64{l.marks[1], h.applied}
	}
	if h.round%roundsPerRoll == 0 {
		h.callRoll(now)
	}
	h.callFits()
	if h.awaitsContract() {
		return
	}

	own := h.peer(h.self.ID)
	own.applied, own.pace = h.applied, h.gate.pace
	l.health = lease.Health{Fit: l.health.Fit[:0], Overloaded: l.health.Overloaded[:0]}
	for _, id := range h.voucher.Servers() {
		p := h.peer(id)
		if p.applied >= l.marks[0] {
			l.health.Fit = append(l.health.Fit, id)
		}
		if p.pace > 0 {
			l.health.Overloaded = append(l.health.Overloaded, id)
		}
	}
	l.loads = l.loads[:0]
	for _, f := range h.feeders {
		load := lease.Load{Census: f.census(now), Want: f.want, Favour: f.standing.favour(), Reweighed: f.weighed >= max(f.ledger.Page().Epoch, 1)}
		load.Least, load.Basis, load.Recorded = f.tally.Least, f.tally.Basis, max(f.tally.Recorded, f.failed(now))
		if load.Least > 0 { // the share must hold those beside what the jobs need
			load.Least += f.loans.Unused
		}
		load.Gaps = f.tally.Gaps
		load.Silent, load.Stopped, load.Excused = min(f.loans.Silent, load.Basis), f.stopped, f.excused()
		load.Returning = f.excuse.comeback.GoesOn(now, load.Basis)
		load.HasDead = f.loans.DeadNodes > 0
		load.Pools = h.pools(f)
		page := f.ledger.Page()
		primary := f.load(page.Primary, now)
		load.Reached, load.Stuck, load.Failed = primary.Total.Nodes, primary.Stuck, max(primary.Failed, primary.Stuck)
		load.Unseen, load.UnheardInUse = primary.Unseen, primary.UnheardInUse
		load.WithinLimits = primary.WithinLimits
		load.Overdrawn = primary.Overdrawn
		if primary.Epoch == page.Epoch {
			load.Frozen = primary.Frozen
		}
		if h.sealed() { // the least draws rest on the allocations, so only the weights may move the shares
			load.Least, load.Favour, load.Want, load.Sealed = 0, 0, h.weighedWant(f), true
		}
		l.loads = append(l.loads, load)
	}
	l.steward.Allot(h.allots)
	l.steward.SetPace(h.pace())
	h.news.Changes = append(h.news.Changes, l.steward.Plan(now, l.loads, &l.health)...)
	if h.notesDeaths {
		h.news.Changes = append(h.news.Changes, l.steward.NoteDeaths(now, l.loads, h.way.deaths())...)
	}
}

// takeForLeader takes the parts of a message that are for the leader.
func (h *Host) takeForLeader(now mono.Time, m *Message) {
	l := h.leader
	for _, change := range m.Changes {
		// Only the Steward opens.
		if last := l.relayed[change.Feeder]; change.Step != lease.Open && (last.change != change || now.Sub(last.at) >= relay) {
			l.relayed[change.Feeder] = relayed{change, now}
			h.news.Changes = append(h.news.Changes, change)
		}
	}
	h.news.Ended = append(h.news.Ended, m.Ended...)
	if m.Heard == nil {
		return
	}
	for i, word := range m.Heard.Bits {
		for ; word != 0; word &= word - 1 {
			id := m.Heard.First + site.NodeID(i*64+bits.TrailingZeros64(word))
			if h.node(id) == nil {
				continue
			}
			if m.Heard.Fitted != 0 {
				h.takeFit(h.node(id), m.Heard)
				continue
			}
			p := l.presence(id)
			if !p.alive {
				h.news.Alive = append(h.news.Alive, id)
			}
			*p = presence{heard: l.ran, known: true, alive: true}
		}
	}
}

// callRoll reports the nodes that have fallen silent. Those of a primary that has died can stand for a while before they find the next.
func (h *Host) callRoll(now mono.Time) {
	l := h.leader
	for _, n := range h.nodes {
		if n == nil {
			continue
		}
		p := l.presence(n.ID)
		if p.silent || l.ran-p.heard < Silence || h.voucher.Awaited(n.feeder.route.Primary.ID) {
			continue
		}
		if !n.feeder.gathers(now) || l.ran-p.heard >= Silence+h.heartbeat() {
			p.alive, p.silent = false, true
			h.news.Silent = append(h.news.Silent, n.ID)
			h.news.Overdue = append(h.news.Overdue, l.ran-p.heard-h.dueAfterRoll())
		}
	}
}

// dueAfterRoll returns how long after the last roll that has it a node is due at the latest. One that stands is in the rolls until then.
func (h *Host) dueAfterRoll() time.Duration {
	if h.siteStands() {
		return roundsPerRoll * lease.PingEvery
	}
	return lease.SparingRenewal
}

// presence returns a node's entry. Silence counts from when it is first looked for.
func (l *leader) presence(id site.NodeID) *presence {
	l.roll = append(l.roll, make([]presence, max(int(id)+1-len(l.roll), 0))...)
	p := &l.roll[id]
	if !p.known {
		p.known, p.heard = true, l.ran
	}
	return p
}
