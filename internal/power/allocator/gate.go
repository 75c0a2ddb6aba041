package allocator

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
)

const (
	// The queue is judged every roundsPerCheck rounds. It is congested if every
	// request waited longer than standingWait, or over 1 in lateOneIn waited too long.
	roundsPerCheck = 2 // 50 ms
	standingWait   = 20 * time.Millisecond
	lateOneIn      = 4

	// The pace rises by paceUp at each check that finds congestion, and falls by
	// paceDown at each other one: by paceUp after calmChecks of those in a row.
	paceUp     = 10 * time.Millisecond
	paceDown   = 2500 * time.Microsecond
	calmChecks = 10
	// An overload stands once the pace's mean is standingPace, which one stall does not bring. The pace is
	// then held at lease.SparingRenewal, and falls by only holdDown at each check: for 10 s in all.
	standingPace = 70 * time.Millisecond
	holdDown     = 250 * time.Microsecond
	// Other Hosts' nodes are served while the pace, and its mean over about meanChecks, are below
	// doorPace. The rest of the range is slack for this one's own.
	doorPace   = 130 * time.Millisecond
	meanChecks = 16

	// While there is a pace, a request is dropped after pacedPatience. An answer any
	// later would leave the node too little of its lease to ask again.
	pacedPatience = 120 * time.Millisecond
	// A standing node has no lease to lose, and can use any answer that comes within the term of one.
	standingPatience = 350 * time.Millisecond

	// While an overload stands, a request that came too late or the slowest pace has one more feeder slowed.
	// Feeders are let go only after easedChecks in a row with no queue, since a server that is near
	// its limit keeps up for seconds between its bursts. Either step is given stepChecks to take effect.
	stepChecks  = 9
	easedChecks = 160 // 8 s
	// Its lulls may be longer still. So the queue must also have been gone for as long as the overload has lasted, up to longestLull.
	longestLull = 2400 // 2 minutes
)

// gate keeps a Host's queue of requests short. It first slows all the nodes down as far as they can go on borrowing.
// It then leaves one whole feeder after another on its allocations, where the nodes need ask far less often.
// A node that still gets no answer has its allocation all the same, and backs off by itself.
type gate struct {
	pace      time.Duration // as in lease.Grant; 0 while the Host keeps up
	meanPace  time.Duration
	least     time.Duration // pace, while an overload stands
	congested bool          // at the last check
	behind    bool          // the latest request had waited over standingWait
	calm      int           // checks in a row that found no congestion, up to calmChecks

	stepped int // checks until slowed may change again
	eased   int // checks in a row that found neither congestion nor a late request
	slowed  int // how many of its feeders are to ask at [lease.RestingPace]
	lull    int // like eased, but a stall ends it only while an overload stands
	age     int // checks since this overload first had a feeder slowed, or 0

	strangers strangers

	// These count from the last check.
	served, late int
	shortest     time.Duration // wait
}

// Admit reports whether a request that has waited so long is worth opening and
// giving to Serve. The driver need not have checked that it is from that node.
func (h *Host) Admit(now mono.Time, id site.NodeID, waited time.Duration) bool {
	g, n := &h.gate, h.node(id)
	if n == nil {
		g.strangers.note(now, id)
	}
	if g.served+g.late == 0 || waited < g.shortest {
		g.shortest = waited
	}
	g.behind = waited > standingWait
	switch {
	case g.behind && n != nil && h.spare(now, n, waited):
	case g.pace > 0 && (n == nil || !h.lets(now, n)):
	case waited > g.patience(n):
		g.late++
	default:
		g.served++
		return true
	}
	h.NoteCall(now, id) // on trust, since it is not opened
	h.counters.Shed++
	return false
}

// spare reports whether a late request is one of those that a node adds when answers
// are late: a repeat of one that has been answered since, or a copy for the standby.
// Answering them would turn a short queue into a long one before any check saw it.
func (h *Host) spare(now mono.Time, n *node, waited time.Duration) bool {
	if now.Sub(n.answered) < waited {
		return true
	}
	primary := n.feeder.route.Primary
	copied := primary != h.self && now.Sub(n.feeder.unsettled) >= lease.Term && !n.served(now)
	return copied && !h.helps(primary) && !h.standsIn(n.feeder)
}

// helps reports whether this Host answers for a primary although it is late itself: that one
// is strained, most are not, and this one has only stalled.
func (h *Host) helps(primary lease.Incarnation) bool {
	return h.gate.meanPace < standingPace && h.voucher.Strained(primary.ID) && !h.voucher.Crowded()
}

// tell returns the pace for the answer to the latest request.
func (g *gate) tell() time.Duration {
	if g.behind {
		return max(g.pace, lease.Renewal)
	}
	return g.pace
}

// lets reports whether a node is served while there is a pace.
func (h *Host) lets(now mono.Time, n *node) bool {
	g, primary := &h.gate, n.feeder.route.Primary
	holds, unsettled := now.Sub(n.answered) < lease.Term, now.Sub(n.feeder.unsettled) < lease.Term
	switch {
	case primary == h.self, h.helps(primary), h.standsIn(n.feeder):
		return true
	case !g.behind && n.feeder.rests() && now.Sub(n.answered) > lease.LongestUnheard:
		return true // It may be new, and need its route. One answer cannot make it stay.
	case holds && unsettled:
		return true // Its feeder may have just left this Host, and it must learn where to.
	case !g.easy() && (g.meanPace >= doorPace || h.voucher.Strained(primary.ID)):
		return false // There has long been no room here, or there is none there; and its primary may only have stalled.
	case unsettled:
		return true // It may be bringing its lease from another Host.
	}
	return holds && g.pace < doorPace // Each recount would end a new lease anyway.
}

// easy reports whether the pace is only being held, and the queue has long been gone.
func (g *gate) easy() bool { return g.least > 0 && g.calm == calmChecks }

func (g *gate) patience(n *node) time.Duration {
	if n != nil && n.feeder.rests() {
		return standingPatience
	}
	if g.pace == 0 {
		return lease.Renewal // The node has asked again since.
	}
	return pacedPatience
}

// check judges the requests since the last check, and sets the terms until the next. The Host is the primary of so many feeders.
func (g *gate) check(feeders int) {
	g.setPace()
	g.stepped, g.eased, g.lull = max(g.stepped-1, 0), g.eased+1, g.lull+1
	if g.congested || g.late > 0 {
		if g.eased = 0; g.least > 0 {
			g.lull = 0
		}
	}
	if g.lull >= longestLull {
		g.age = 0
	} else if g.age > 0 || g.slowed > 0 {
		g.age++
	}
	over := 2*g.lull >= g.age
	switch {
	case g.pace == 0 && over:
		g.slowed--
	case g.stepped > 0:
	case g.outrun():
		g.stepped, g.slowed = stepChecks, g.slowed+1
	case g.eased > easedChecks && over && g.slowed > 0:
		g.stepped, g.slowed = stepChecks, g.slowed-1
	}
	g.slowed = min(max(g.slowed, 0), feeders)
	g.served, g.late, g.shortest = 0, 0, 0
}

// outrun reports whether an overload stands that the pace alone does not keep up with.
func (g *gate) outrun() bool {
	return g.least > 0 && g.late > 0 || g.pace == lease.SlowestPace && g.meanPace >= lease.Renewal
}

// setPace follows the queue. One stall of the process is not yet an overload.
func (g *gate) setPace() {
	swamped := g.late*lateOneIn > g.served+g.late
	congested := swamped || g.shortest > standingWait
	switch {
	case !congested && g.calm < calmChecks:
		g.pace = max(g.pace-paceDown, 0)
	case !congested:
		g.pace = max(g.pace-paceUp, 0)
	case !g.congested && g.pace == 0:
	case swamped:
		g.pace = lease.SlowestPace
	default:
		g.pace = min(max(g.pace+paceUp, lease.Renewal), lease.SlowestPace)
	}
	if g.congested, g.calm = congested, min(g.calm+1, calmChecks); congested {
		g.calm = 0
	}
	g.hold()
	g.meanPace += (g.pace - g.meanPace) / meanChecks
}

// hold keeps the pace up while an overload stands. A pace
// that fell until the queue came back would leave no room for a burst, about once a second.
func (g *gate) hold() {
	g.least -= holdDown
	if g.congested && g.meanPace >= standingPace {
		g.least = lease.SparingRenewal
	}
	if g.least < lease.Renewal {
		g.least = 0
	}
	g.pace = max(g.pace, g.least)
}
