package guard

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// unknownLeast stands for a least draw that the card may or may not have.
const unknownLeast = -1

// replaced is a limit that was lowered, and may still be in force until a time.
type replaced struct {
	watts site.Watts
	until mono.Time
}

// card is what the guard knows of one accelerator. A lowering is taken to hold once
// its time has passed and the card shows it. Most cards show it at once, and so prove nothing.
// The card is assumed to apply its writes in order.
type card struct {
	want, wantLeast site.Watts // as ordered, within the hardware's range
	standing        site.Watts // what want becomes when the node takes its allocation; 0 if it stays

	// limit is the last one written. If unsure is set, the last write failed or
	// there has been none, and limit is the highest that the card may have.
	limit  site.Watts
	least  site.Watts
	unsure bool
	// unread says that the last write was not read back. No earlier limit is forgotten until it has been.
	unread bool
	// settled is when the last limit written must be in force.
	settled mono.Time

	// falling[:falls] are above limit, with watts descending and until ascending.
	falling [maxFalling]replaced
	falls   int

	lag lag

	// vacant is since when it has been seen with no job, or 0, and looks says that the next Check is to see again.
	vacant mono.Time
	looks  bool

	// busy says that call, begun at started, has not returned.
	busy    bool
	call    Call
	started mono.Time
	// timed says that no other write was waiting when this one began.
	timed bool

	hung, unreadable, changed bool
	// A least draw that fails is no danger, so it neither makes the card bad nor
	// delays a limit.
	limitRetry, leastRetry retry
}

// retry spaces out the writes of one kind while they fail.
type retry struct {
	gap time.Duration // 0 unless the last one failed
	at  mono.Time
}

func (r *retry) note(now mono.Time, failed bool) {
	if !failed {
		*r = retry{}
		return
	}
	r.gap = min(max(2*r.gap, firstRetry), lastRetry)
	r.at = now.Add(r.gap)
}

func (r *retry) next(now mono.Time) mono.Time {
	if r.at > now {
		return r.at
	}
	return mono.Never
}

func (c *card) bad() bool { return c.hung || c.unreadable || c.changed || c.limitRetry.gap > 0 }

// asOrdered reports whether the card needs no write, under a ceiling on all limits.
func (c *card) asOrdered(ceiling site.Watts) bool {
	return c.limit == c.want && c.want <= ceiling && c.least == c.wantLeast && !c.unsure && !c.lag.behind()
}

func (c *card) writing() bool { return c.busy && c.call.Op != Check }

// ready reports whether a write may begin.
func (c *card) ready(now mono.Time, op Op) bool {
	if op == SetLeast {
		return !c.busy && now >= c.leastRetry.at
	}
	return !c.busy && now >= c.limitRetry.at
}

// charge returns the highest limit that can be in force, now or later.
func (c *card) charge() site.Watts {
	charge := c.limit
	if c.falls > 0 {
		charge = c.falling[0].watts
	}
	if c.busy && c.call.Op == SetLimit {
		charge = max(charge, c.call.Watts)
	}
	return max(charge, c.lag.highest())
}

// due returns when a card that is behind or unread is next to be read.
func (c *card) due() mono.Time {
	if c.busy {
		return mono.Never
	}
	if c.unread && c.falls > 0 {
		return min(c.falling[0].until, c.lag.next(c.settled))
	}
	return c.lag.next(c.settled)
}

// next returns when expire has something to do, or a failed write may be repeated.
func (c *card) next(now mono.Time) mono.Time {
	next := min(c.limitRetry.next(now), c.leastRetry.next(now), c.due())
	if c.falls > 0 && !c.unread {
		next = min(next, c.falling[0].until)
	}
	if c.busy && !c.hung {
		next = min(next, c.started.Add(hungAfter))
	}
	return next
}

// expire forgets the limits that are no longer in force, and notices a call that hangs.
func (c *card) expire(now mono.Time) {
	for c.falls > 0 && !c.unread && now >= c.falling[0].until {
		c.falls = copy(c.falling[:], c.falling[1:c.falls])
	}
	c.hung = c.busy && now.Sub(c.started) >= hungAfter
}

// returned takes the result of the call. A limit that it wrote, or found, is in force by settled.
func (c *card) returned(now, settled mono.Time, floor site.Watts, result *Result) {
	c.busy, c.hung, c.unreadable = false, false, result.Limit == 0 && !result.Unread
	switch {
	case result.Limit == 0:
	case result.Limit == c.limit || c.limit != c.lag.last() || !c.lag.explains(result.Limit):
		c.readBack(settled, result.Limit, floor)
	case c.started >= c.settled:
		// The write is overdue. It is made again, since a reset may have swallowed it.
		c.changed, c.unsure = true, true
	}
	c.lag.read(now, result.Limit)
	switch watts := c.call.Watts; c.call.Op {
	case Check:
	case SetLimit, WriteLimit:
		c.lag.wrote(now, watts, result)
		if c.unsure = result.Failed; c.unsure {
			watts = max(watts, c.limit)
		}
		c.replace(watts, settled)
		c.limitRetry.note(now, result.Failed)
		if result.LeastMoved && c.least > 0 {
			c.least = unknownLeast
		}
	case SetLeast:
		if c.least = watts; result.Failed || result.Unfinished {
			c.least = unknownLeast
		}
		c.leastRetry.note(now, result.Failed)
	}
	awaited := c.unread
	c.unread = result.Unread
	if awaited {
		c.expire(now)
	}
}

// readBack looks for somebody else's hand in the limit that the card shows. The floor is no
// sign of one, since the agent and the backstop set it whenever the guard is late.
func (c *card) readBack(settled mono.Time, shown, floor site.Watts) {
	switch {
	case shown == c.limit:
		c.changed = c.changed && c.started < c.settled
	case c.unsure:
		c.replace(max(c.limit, shown), settled)
	default:
		c.replace(shown, settled)
		c.changed = c.changed || shown != floor
	}
}

// replace records a new limit, which is in force by settled.
func (c *card) replace(watts site.Watts, settled mono.Time) {
	for c.falls > 0 && c.falling[c.falls-1].watts <= watts {
		c.falls--
	}
	if watts < c.limit {
		// With no room, the lowest of the older limits stands for this one too.
		if c.falls < maxFalling {
			c.falling[c.falls].watts = c.limit
			c.falls++
		}
		c.falling[c.falls-1].until = settled
	}
	c.limit, c.settled = watts, settled
}
