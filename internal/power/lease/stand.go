package lease

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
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
//
// Leave promises nothing about watts, so any server that has a majority may prolong it. The node's session stays where it is, and its own
// server still owes it an answer, so it goes on asking that one. A server that stalls, or that is dead and still excused, thus costs no lapse:
//
//	0       the last ask that the primary answers; the leave is to end at 2 s
//	0.95 s  the node asks, and has no answer
//	1.3 s   it asks the standby too, which prolongs the leave to 3.3 s; had that stalled, a controller would have at 1.6 s
//	2.3 s   it asks both again, and so on until the primary resumes or is given up; the one or the other then calls it

const (
	// Heartbeat is the longest that a standing node waits between two asks.
	Heartbeat = time.Second
	// StandsFor is how long after its last answered ask a node counts as standing, and not as one whose lease has lapsed.
	StandsFor = 2 * Heartbeat
	// A node waits less by up to 1/heartbeatJitter, which spreads a feeder's heartbeats again after a call.
	heartbeatJitter = 10
	// A standing node waits from half to all of askAgain for an answer, and longer for an overloaded server's. It has no lease to lose.
	askAgain = 400 * time.Millisecond
	// Its repeats come sooner toward the end of its leave, down to leastRepeat. It asks the controllers only in the lastResort of that leave.
	leastRepeat = 150 * time.Millisecond
	lastResort  = 500 * time.Millisecond
	// callGap is the least time between two asks of a standing node, however often it is called.
	callGap = 20 * time.Millisecond
)

// stander is the part of a Holder that concerns standing.
type stander struct {
	// stands is until when the node stands if it hears nothing more. It is 0 once it has a lease, or has asked for one.
	stands mono.Time
	// granted is the same by its own server's latest answer alone.
	granted mono.Time
	// heartbeat is when it is to ask next, and leave is how long the latest answer of its server let it wait.
	heartbeat mono.Time
	leave     time.Duration
	// declined is when the lease would have ended that it last did without.
	declined mono.Time
	// prolonged says that another server has answered its latest ask, so that it is waiting out a heartbeat.
	prolonged bool
	// serverCalls says that its own server has called it since its latest ask, and so is running.
	serverCalls bool
}

// Standing reports whether the node holds no lease by choice.
func (h *Holder) Standing(now mono.Time) bool { return now < h.stands }

// Vouched reports whether the node has a lease, or has just been offered one. Either shows that a majority of the controllers is there.
func (h *Holder) Vouched(now mono.Time) bool { return now < max(h.expiry, h.declined) }

// Call has a standing node ask at once. Any other asks soon enough by itself.
func (h *Holder) Call() { h.hurried = h.hurried || h.stands != 0 }

// Called is Call for a server's call. That ends the wait of a node whose leave has been prolonged, however long its own server has owed an answer.
func (h *Holder) Called(now mono.Time, by site.ControllerID) {
	h.Call()
	h.serverCalls = h.serverCalls || by == h.ask.Server.ID
	if h.prolonged {
		h.resume = min(h.resume, now)
	}
}

// canStand reports whether the node has all of its allocation, and needs nothing beyond it.
//
// After a cut its cards read over the new allocation for a moment. On a resting feeder it takes no lease for that, which would
// give it no watts. Its asks report what it overdraws all the same, and it is called at each renewal until the cut is in force.
func (h *Holder) canStand(now mono.Time) bool {
	taken := now >= h.pledged && now >= h.trusted && (h.allocation > 0 || h.rests)
	fits := h.charged <= h.highest || h.rests && !h.leased
	return taken && fits && h.holds() <= h.highest && h.imported.watts == 0
}

// awaitsServer reports whether a standing node is to disregard another server's answer, which finds nothing wrong with its own.
// That one is then likely to be slow, and a lease from this one would have the node ask both of them ten times a second.
func (h *Holder) awaitsServer(now mono.Time, sender Incarnation, route *Route) bool {
	same := route.Up && route.Primary == h.ask.Server && route.Epoch == h.ask.Epoch
	if !same || sender.ID == h.ask.Server.ID {
		return false
	}
	late := route.Strain >= Slow || route.Strain == Unsteady && !lasted(now, h.waiting, longestPatience)
	return now.Add(Term) < min(h.stands, h.granted) || late && h.canWait(route.Strain)
}

// keepsLeave reports whether a standing node does without the lease in an answer that is not its session's newest, as when a recount
// overtakes an ask. That lease would be short, and the node would ask many times to keep it.
func (h *Holder) keepsLeave(now mono.Time, grant *Grant, newest bool) bool {
	return !newest && grant.Rests && now.Add(Term) < h.stands && h.canStand(now)
}

// takeLeave takes a timely answer from a server with a majority, and reports whether it is the node's own and gives it leave.
// newest is as [Holder.Receive] returns it.
func (h *Holder) takeLeave(now mono.Time, grant *Grant, newest bool) bool {
	if !newest && !h.leased {
		h.prolongLeave(now, grant)
	}
	if !newest || grant.Leave <= 0 || !h.canStand(now) {
		h.heartbeat = h.ask.Sent.Add(Renewal) // in case the answer cannot lease its watts, whose epoch may have closed
		return false
	}
	h.leave = min(grant.Leave, Heartbeat)
	early := time.Duration(h.random.Int64N(int64(h.leave)/heartbeatJitter + 1))
	h.heartbeat = grant.Sent.Add(h.leave - early)
	if h.waiting != 0 { // The server may take back the leave in its answer to the later ask.
		h.heartbeat = h.ask.Sent.Add(2 * Renewal)
	}
	h.granted = grant.Sent.Add(StandsFor)
	h.standOn(now, grant)
	return true
}

// prolongLeave takes an answer that is not its session's newest, and reports whether the node stands on it.
func (h *Holder) prolongLeave(now mono.Time, grant *Grant) bool {
	timely := now < grant.Sent.Add(grant.For)
	if !timely || grant.Leave <= 0 || h.waiting == 0 || !h.canStand(now) {
		return false
	}
	h.standOn(now, grant)
	return true
}

// standOn has the node do without the lease in an answer that gives it leave.
func (h *Holder) standOn(now mono.Time, grant *Grant) {
	h.stands = max(h.stands, grant.Sent.Add(StandsFor))
	h.declined = max(h.declined, grant.Sent.Add(min(grant.For, Term-Drift)))
	h.expiry = min(h.expiry, now)
	h.lapse(now)
}

// waitStanding sets when a standing node is to repeat the ask that it is making. It waits longer for a server that is slow or has missed a repeat,
// but for at most two fifths of the leave that is left. After a heartbeat that makes repeats with 0.63, 0.38, 0.23 and 0.08 s left.
func (h *Holder) waitStanding(now mono.Time) {
	h.tries++
	most, spread := askAgain+h.pace, 2
	if h.route.Strain >= Slow || h.tries > 1 {
		spread = 8
	}
	left := h.stands.Sub(now)
	h.waitFrom(now, min(most, max(left*2/5, leastRepeat)), spread)
}

// goOnWaiting takes the answer of another server that finds the node's own up. If it prolongs the leave, the next ask is put off,
// unless it finds that server sound. The ask was then probably lost, and the server would take a longer wait for silence.
func (h *Holder) goOnWaiting(now mono.Time, from site.ControllerID, grant *Grant) {
	h.takeWord(from, &grant.Route)
	if !h.prolongLeave(now, grant) {
		return
	}
	h.tries = 0
	if grant.Route.Strain >= Slow {
		h.prolonged = true
		h.waitFrom(grant.Sent, Heartbeat, heartbeatJitter)
	}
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

// addressHeartbeat says whom a standing node asks: its server at first, and then the standby too. As its last resort it asks a
// controller in place of its server, which has two of its asks already and will call it if it resumes.
func (h *Holder) addressHeartbeat(now mono.Time) {
	overdue := h.waiting != 0 && now.Sub(h.waiting) >= askAgain/2
	runsOut := h.stands.Sub(now) < lastResort
	if !overdue || h.serverCalls && !runsOut {
		return
	}
	standbyAsked := h.ask.Sent.Sub(h.waiting) >= askAgain/2
	switch {
	case h.route.Standby.ID == 0:
		h.includeNext()
	case standbyAsked && runsOut:
		if !h.serverCalls {
			h.to = h.to[:0]
		}
		h.include(h.route.Standby.ID)
		h.includeNext()
	default:
		h.include(h.route.Standby.ID)
	}
}
