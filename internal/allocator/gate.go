package allocator

import (
	"time"

	"splay/internal/lease"
	"splay/internal/mono"
	"splay/internal/site"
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
	// Nodes without a lease are let in below doorPace. The rest of the range is
	// slack for those that have a lease.
	doorPace = 130 * time.Millisecond
	// While there is a pace, each check lets in leastEntries of them, and one more
	// for each requestsPerEntry requests served: about 2.5% of the nodes.
	leastEntries     = 1
	requestsPerEntry = 16

	// While there is a pace, a request is dropped after mostPatience. If many are, or the
	// slowest pace has not helped in pinnedChecks, each node has a patience of its own
	// between these two. A queue that goes on growing then sheds the same nodes every time.
	pinnedChecks  = 6 // by when every node has heard of that pace, and the queue has had time to go
	leastPatience = 35 * time.Millisecond
	mostPatience  = 80 * time.Millisecond
)

// gate keeps a Host's queue of requests short. It first slows the nodes down,
// then lets no more in, and only then sheds some that hold leases.
type gate struct {
	pace      time.Duration // as in lease.Grant; 0 while the Host keeps up
	congested bool          // at the last check
	behind    bool          // the latest request had waited over standingWait
	calm      int           // checks in a row that found no congestion, up to calmChecks
	pinned    int           // checks in a row that found congestion at the slowest pace
	entries   int           // left until the next

	// These count from the last check.
	served, late int
	shortest     time.Duration // wait
}

// Admit reports whether a request that has waited so long is worth opening and
// giving to Serve. The driver need not have checked that it is from that node.
func (h *Host) Admit(now mono.Time, id site.NodeID, waited time.Duration) bool {
	g, n := &h.gate, h.node(id)
	if g.served+g.late == 0 || waited < g.shortest {
		g.shortest = waited
	}
	g.behind = waited > standingWait
	switch {
	case g.behind && n != nil && n.spare(now, waited, h.self):
	case g.pace > 0 && (n == nil || !g.lets(now, n, n.feeder.route.Primary == h.self)):
	case waited > g.patience(id):
		g.late++
	default:
		g.served++
		return true
	}
	h.counters.Shed++
	return false
}

// spare reports whether a late request is one of those that a node adds when answers
// are late: a repeat of one that has been answered since, or a copy for the standby.
// Answering them would turn a short queue into a long one before any check saw it.
func (n *node) spare(now mono.Time, waited time.Duration, self lease.Incarnation) bool {
	return now.Sub(n.answered) < waited || n.feeder.route.Primary != self && now.Sub(n.feeder.unsettled) >= lease.Term && !n.served(now)
}

// tell returns the pace for the answer to the latest request.
func (g *gate) tell() time.Duration {
	if g.behind {
		return max(g.pace, lease.Renewal)
	}
	return g.pace
}

// lets reports whether a node is served while there is a pace. own says that this Host is its primary.
func (g *gate) lets(now mono.Time, n *node, own bool) bool {
	switch {
	case now.Sub(n.feeder.unsettled) < lease.Term:
		return true // It may be bringing its lease from another Host.
	case !own && g.pace >= doorPace:
		return false // Each recount would end its lease anyway.
	case now.Sub(n.answered) < lease.Term:
		return true // It holds a lease.
	case !own || g.entries == 0 || g.pace >= doorPace:
		return false
	}
	g.entries--
	return true
}

func (g *gate) patience(id site.NodeID) time.Duration {
	switch {
	case g.pace == 0:
		return lease.Renewal // The node has asked again since.
	case g.pinned < pinnedChecks:
		return mostPatience
	}
	rank := float64(uint32(id)*0x9e3779b9) / (1 << 32) // Fibonacci hashing spreads the ids from 0 to 1.
	return leastPatience + time.Duration(rank*float64(mostPatience-leastPatience))
}

// check sets the pace. One stall of the process is not yet an overload.
func (g *gate) check() {
	swamped := g.late*lateOneIn > g.served+g.late
	congested, pace, calm := swamped || g.shortest > standingWait, g.pace, 0
	switch {
	case !congested && g.calm < calmChecks:
		pace, calm = max(pace-paceDown, 0), g.calm+1
	case !congested:
		pace, calm = max(pace-paceUp, 0), g.calm
	case !g.congested && pace == 0:
	case swamped:
		pace = lease.SlowestPace
	default:
		pace = min(max(pace+paceUp, lease.Renewal), lease.SlowestPace)
	}
	pinned := 0
	if swamped {
		pinned = pinnedChecks
	} else if congested && pace == lease.SlowestPace {
		pinned = g.pinned + 1
	}
	*g = gate{pace: pace, pinned: pinned, congested: congested, calm: calm, entries: leastEntries + g.served/requestsPerEntry}
}
