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
//	1.2 s   a cap is cut, and the server calls; the node asks, gets no leave, and renews a lease until the cut is in force

const (
	// Heartbeat is the longest that a standing node waits between two asks.
	Heartbeat = time.Second
	// StandsFor is how long after its last answered ask a node counts as standing, and not as one whose lease has lapsed.
	StandsFor = 2 * Heartbeat
	// A node waits less by up to 1/heartbeatJitter, which spreads a feeder's heartbeats again after a call.
	heartbeatJitter = 10
	// callGap is the least time between two asks of a standing node, however often it is called.
	callGap = 20 * time.Millisecond
)

// stander is the part of a Holder that concerns standing.
type stander struct {
	// stands is until when the node stands if it hears nothing more. It is 0 once an answer has given it a lease.
	stands mono.Time
	// heartbeat is when it is to ask next, and leave is how long the latest answer of its server let it wait.
	heartbeat mono.Time
	leave     time.Duration
}

// Standing reports whether the node holds no lease by choice.
func (h *Holder) Standing(now mono.Time) bool { return now < h.stands }

// Call has a standing node ask at once. Any other asks soon enough by itself.
func (h *Holder) Call() { h.hurried = h.hurried || h.stands != 0 }

// canStand reports whether the node has all of its allocation, and needs nothing beyond it.
func (h *Holder) canStand(now mono.Time) bool {
	taken := now >= h.pledged && now >= h.trusted && h.allocation > 0 && h.allocation == h.highest
	return taken && max(h.holds(), h.charged) <= h.allocation && h.imported.watts == 0
}

// takeLeave takes a timely answer from a server with a majority, and reports whether the node stands on it.
// newest is as [Holder.Receive] returns it.
func (h *Holder) takeLeave(now mono.Time, grant *Grant, newest bool) bool {
	if !newest || grant.Leave <= 0 || h.waiting != 0 || !h.canStand(now) {
		h.heartbeat = h.ask.Sent.Add(Renewal) // in case the answer cannot lease its watts, whose epoch may have closed
		return false
	}
	h.leave = min(grant.Leave, Heartbeat)
	early := time.Duration(h.random.Int64N(int64(h.leave)/heartbeatJitter + 1))
	h.stands, h.heartbeat = grant.Sent.Add(StandsFor), grant.Sent.Add(h.leave-early)
	h.expiry = min(h.expiry, now)
	h.lapse(now)
	return true
}

// nextHeartbeat is [Holder.Next] for a standing node that is owed no answer.
func (h *Holder) nextHeartbeat() mono.Time {
	if h.hurried {
		return min(h.heartbeat, h.ask.Sent.Add(callGap))
	}
	return h.heartbeat
}

// addressHeartbeat adds to the server whom else a standing node asks: nobody at first, then the standby, and then anybody.
func (h *Holder) addressHeartbeat() {
	if h.waiting == 0 {
		return
	}
	h.include(h.route.Standby.ID)
	if h.backOff > Renewal {
		h.includeNext()
	}
}
