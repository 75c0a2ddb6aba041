package lease

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A node of a standing feeder has no lease to save by asking again. A large site's servers have room for only a few asks of each
// node in a second, and an overload ends by itself only if
//
//	A node that is not answered asks less often than one that is.
//
// So such a node doubles its wait, and adds one other address to only some of its asks. A call still has it ask at once.

const (
	// longestWait is the most that it leaves between two asks. A server takes an agent that is silent for 2 s to have ended.
	longestWait = 1900 * time.Millisecond
	// Once it has asked the standby and a controller, it leaves otherGap between two asks of servers other than its own.
	otherGap = 2 * time.Second
	// Where machines stall, it takes itself to be cut off from a sound server only after longestPatience with no answer.
	longestPatience = 6 * time.Second
	// LongestUnheard is the longest that a running agent asks no server but one that may be dead.
	LongestUnheard = otherGap + longestWait
	// Regroup is the time in which all of a standing feeder's nodes find its new primary.
	Regroup = LongestUnheard + Heartbeat
)

// waiter is the part of a Holder that waits for a slow server.
type waiter struct {
	rests      bool // as in the latest [Grant] of a server with a majority
	tries      int  // asks since the last timely answer
	others     int  // how many of those went to another server too
	askedOther mono.Time
}

// patient reports whether a node with no leave is to wait for its server. Until that is known to be slow, a missing answer may be
// a lost packet or a death, so a node that has a lease tries to keep it.
func (h *Holder) patient() bool {
	slow := h.pace > 0 || h.route.Strain >= Slow
	return h.canWait(h.route.Strain) && (slow || !h.leased)
}

// canWait reports whether the node's feeder rests, and it has nothing to lose. So it is with a lease too, if it holds
// no more than its allocation and has an overloaded server. One stall must not cost it that lease.
func (h *Holder) canWait(strain Strain) bool {
	allotted := h.holds() <= h.highest && h.imported.watts == 0
	return h.rests && (!h.leased || allotted && (strain == Overloaded || h.pace > Renewal))
}

// Rests reports whether the node's feeder stands, as far as it has heard.
func (h *Holder) Rests() bool { return h.rests }

// takeRest takes an answer's word on the node's feeder.
func (h *Holder) takeRest(grant *Grant) {
	if grant.For > 0 {
		h.rests = grant.Rests
	}
}

// takeWord takes another server's word that the node's own is up. A standby with the time to say so is asked
// again with the next repeat, since a primary that seems to have stalled may be dead.
func (h *Holder) takeWord(from site.ControllerID, route *Route) {
	h.route.Strain, h.route.Standby = route.Strain, route.Standby
	if from == route.Standby.ID && route.Strain != Overloaded {
		h.others = 0
	}
}

// waitLonger sets when a patient node is to repeat the ask that it is making.
func (h *Holder) waitLonger(now mono.Time) {
	wait, spread := askAgain+h.pace, 2
	if h.tries > 0 {
		wait, spread = min(wait<<min(h.tries, 3), longestWait), 4
	}
	h.tries++
	h.waitFrom(now, wait, spread)
}

// waitFrom has the node ask again a while after some instant, or sooner by up to 1/spread of that while.
func (h *Holder) waitFrom(from mono.Time, wait time.Duration, spread int) {
	early := time.Duration(h.random.Int64N(int64(wait) / int64(spread)))
	h.backOff, h.resume = wait, from.Add(wait-early)
}

// repeatGap returns the least time from an unanswered ask of a standing node to one that a call or its own news brings forward.
// News lasts until it is answered, so the gap doubles.
func (h *Holder) repeatGap() time.Duration {
	gap := h.ask.Sent.Sub(h.waiting)
	if h.route.Strain >= Slow {
		return max(gap, askAgain/2)
	}
	return gap
}

// addressPatiently adds to the server whom else a patient node asks: nobody at first, then the standby and a controller in turn.
func (h *Holder) addressPatiently(now mono.Time) {
	overdue := h.waiting != 0 && now.Sub(h.waiting) >= askAgain/2
	if !overdue || h.others >= 2 && within(now, h.askedOther, otherGap) {
		return
	}
	had := len(h.to)
	if h.others%2 == 0 {
		h.include(h.route.Standby.ID)
	}
	if len(h.to) == had {
		h.includeNext()
	}
	h.others, h.askedOther = h.others+1, now
}
