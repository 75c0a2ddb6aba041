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
	standingWait   = 10 * time.Millisecond
	lateOneIn      = 4

	// The pace rises by paceUp at each check that finds congestion, and falls by
	// paceDown at each other one: by twice that once it holds back no renewal.
	paceUp   = 10 * time.Millisecond
	paceDown = 2500 * time.Microsecond
	// Nodes without a lease are let in below doorPace, and other Hosts' nodes below
	// half of it. The rest of the range is slack for those that have a lease.
	doorPace = lease.Renewal
	// While there is a pace, each check lets in leastEntries of them, and one more
	// for each requestsPerEntry requests served: about 2.5% of the nodes.
	leastEntries     = 1
	requestsPerEntry = 16

	// While there is a pace, a request is dropped after mostPatience. At the slowest
	// pace, each node has a patience of its own between these two.
	// A queue that goes on growing then sheds the same nodes every time.
	leastPatience = 20 * time.Millisecond
	mostPatience  = 60 * time.Millisecond
)

// gate keeps a Host's queue of requests short. It first slows the nodes down,
// then lets no more in, and only then sheds some that hold leases.
type gate struct {
	pace      time.Duration // as in lease.Grant; 0 while the Host keeps up
	congested bool          // at the last check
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
	switch {
	case g.pace > 0 && (n == nil || !n.mayHoldLease(now) && !g.enter(n.feeder.route.Primary == h.self)):
	case waited > g.patience(id):
		g.late++
	default:
		g.served++
		return true
	}
	h.counters.Shed++
	return false
}

// mayHoldLease reports whether the node has lately been answered here, or may be
// bringing its lease from another Host.
func (n *node) mayHoldLease(now mono.Time) bool {
	return now.Sub(n.answered) < lease.Term || now.Sub(n.feeder.unsettled) < lease.Term
}

// enter reports whether there is room for one more node. This Host's own come first.
func (g *gate) enter(own bool) bool {
	if g.entries == 0 || g.pace >= doorPace || !own && g.pace >= doorPace/2 {
		return false
	}
	g.entries--
	return true
}

func (g *gate) patience(id site.NodeID) time.Duration {
	switch {
	case g.pace == 0:
		return lease.Renewal // The node has asked again since.
	case g.pace < lease.SlowestPace:
		return mostPatience
	}
	rank := time.Duration(uint32(id) * 0x9e3779b9 >> 16) // Fibonacci hashing spreads the ids over 16 bits.
	return leastPatience + (mostPatience-leastPatience)*rank>>16
}

// check sets the pace. One stall of the process is not yet an overload.
func (g *gate) check() {
	swamped := g.late*lateOneIn > g.served+g.late
	congested, pace := swamped || g.shortest > standingWait, g.pace
	switch {
	case !congested && pace > lease.Renewal:
		pace -= paceDown
	case !congested:
		pace = max(pace-2*paceDown, 0)
	case !g.congested && pace == 0:
	case swamped:
		pace = lease.SlowestPace
	default:
		pace = min(max(pace+paceUp, lease.Renewal), lease.SlowestPace)
	}
	*g = gate{pace: pace, congested: congested, entries: leastEntries + g.served/requestsPerEntry}
}
