package lease

import (
	"time"

	"splay/internal/base/mono"
)

// A node that lives on its allocation needs no lease for the cap's sake. Its server may therefore give it leave to stand, which
// is a lapse that both have agreed to. The node then asks once in a [Heartbeat], or when it is called. The invariant is
//
//	A standing node holds no more than its allocation, and takes an order only in the answer to its own ask.
//
// So the proofs of allocation.go and reserve.go hold as they are, and all that standing can cost is time. A call says nothing but
// "ask now". One that is lost, late, repeated or from a deposed server therefore costs a delay or an ask.
//
//	0       the node's pledge has ended, and it asks; the answer gives it leave, and it gives up its lease
//	0.95 s  it asks, and has leave again
//	1.2 s   a cap is cut, and the server calls; the node asks, and is called again at each renewal until the cut is in force

const (
	// Heartbeat is the longest that a standing node waits between two asks.
	Heartbeat = time.Second
	// StandsFor is how long after its last answered ask a node counts as standing, and not as one whose lease has lapsed.
	StandsFor = 2 * Heartbeat
	// A node waits less by up to 1/heartbeatJitter, which spreads a feeder's heartbeats again after a call.
	heartbeatJitter = 10
	// A standing node waits from half to all of askAgain for an answer, and longer for an overloaded server's. It has no lease to lose.
	askAgain = 400 * time.Millisecond
	// callGap is the least time between two asks of a standing node, however often it is called.
	callGap = 20 * time.Millisecond
)

// stander is the part of a Holder that concerns standing.
type stander struct {
	// stands is until when the node stands if it hears nothing more. It is 0 once it has a lease, or has asked for one.
	stands mono.Time
	// heartbeat is when it is to ask next, and leave is how long the latest answer of its server let it wait.
	heartbeat mono.Time
	leave     time.Duration
	// declined is when the lease would have ended that it last did without.
	declined mono.Time
}

// Standing reports whether the node holds no lease by choice.
func (h *Holder) Standing(now mono.Time) bool { return now < h.stands }

// Vouched reports whether the node has a lease, or has just been offered one. Either shows that a majority of the controllers is there.
func (h *Holder) Vouched(now mono.Time) bool { return now < max(h.expiry, h.declined) }

// Call has a standing node ask at once. Any other asks soon enough by itself.
func (h *Holder) Call() { h.hurried = h.hurried || h.stands != 0 }

// canStand reports whether the node has all of its allocation, and needs nothing beyond it.
func (h *Holder) canStand(now mono.Time) bool {
	taken := now >= h.pledged && now >= h.trusted && h.allocation > 0
	return taken && max(h.holds(), h.charged) <= h.highest && h.imported.watts == 0
}

// awaitsServer reports whether a standing node is to disregard another server's answer, which finds nothing wrong with its own.
// That one is then likely to be slow, and a lease from this one would have the node ask both of them ten times a second.
func (h *Holder) awaitsServer(now mono.Time, sender Incarnation, route *Route) bool {
	same := route.Up && route.Primary == h.ask.Server && route.Epoch == h.ask.Epoch
	if !same || sender.ID == h.ask.Server.ID {
		return false
	}
	late := route.Strain >= Slow || route.Strain == Unsteady && !lasted(now, h.waiting, longestPatience)
	return now.Add(Term) < h.stands || late && h.canWait(route.Strain)
}

// keepsLeave reports whether a standing node does without the lease in an answer that is not its session's newest, as when a recount
// overtakes an ask. That lease would be short, and the node would ask many times to keep it.
func (h *Holder) keepsLeave(now mono.Time, grant *Grant, newest bool) bool {
	return !newest && grant.Rests && now.Add(Term) < h.stands && h.canStand(now)
}

// takeLeave takes a timely answer from a server with a majority, and reports whether the node stands on it.
// newest is as [Holder.Receive] returns it.
func (h *Holder) takeLeave(now mono.Time, grant *Grant, newest bool) bool {
	if !newest || grant.Leave <= 0 || !h.canStand(now) {
		h.heartbeat = h.ask.Sent.Add(Renewal) // in case the answer cannot lease its watts, whose epoch may have closed
		return false
	}
	h.leave = min(grant.Leave, Heartbeat)
	early := time.Duration(h.random.Int64N(int64(h.leave)/heartbeatJitter + 1))
	h.stands, h.heartbeat = grant.Sent.Add(StandsFor), grant.Sent.Add(h.leave-early)
	if h.waiting != 0 { // The server may take back the leave in its answer to the later ask.
		h.heartbeat = h.ask.Sent.Add(2 * Renewal)
	}
	h.declined = grant.Sent.Add(min(grant.For, Term-Drift))
	h.expiry = min(h.expiry, now)
	h.lapse(now)
	return true
}

// nextHeartbeat is [Holder.Next] for a node that stands, or has until now.
func (h *Holder) nextHeartbeat() mono.Time {
	next := h.heartbeat
	if h.backOff != 0 {
		next = h.resume
	}
	switch {
	case !h.hurried:
		return next
	case h.waiting != 0:
		return min(next, h.ask.Sent.Add(max(retry, h.roundTrip*3/2, 2*h.pace, h.repeatGap())))
	}
	return min(next, h.ask.Sent.Add(max(callGap, h.pace)))
}

// addressHeartbeat adds to the server whom else a standing node asks: nobody at first, then the standby, and then anybody.
func (h *Holder) addressHeartbeat(now mono.Time) {
	if h.waiting == 0 || now.Sub(h.waiting) < askAgain/2 {
		return
	}
	h.include(h.route.Standby.ID)
	if now.Sub(h.waiting) > askAgain+h.pace || h.route.Standby.ID == 0 {
		h.includeNext()
	}
}
