package controller

import (
	"maps"
	"time"

	"splay/internal/base/mono"
)

// turnsLast is how long a stamp serves another scheduler's request, and so how long the last one must be remembered.
const turnsLast = 10 * time.Second

// turns has the instant of the stamp on each other scheduler's latest request.
type turns map[string]mono.Time

// TakeTurn reports whether a scheduler's request with this stamp is its latest, and if so rules out all earlier ones.
// A new leader does not know what the last has heard, so it takes only stamps of its own.
func (c *Controller) TakeTurn(now mono.Time, scheduler string, stamp Stamp) bool {
	expired := func(_ string, at mono.Time) bool { return now.Sub(at) > turnsLast }
	if !c.GaveInThisLead(now, stamp) || expired(scheduler, stamp.At) || stamp.At < c.lead.turns[scheduler] {
		return false
	}
	maps.DeleteFunc(c.lead.turns, expired)
	c.lead.turns[scheduler] = stamp.At
	return true
}
