package controller

import (
	"splay/internal/base/mono"
	"splay/internal/power/telemetry"
)

// Instant returns what the leader last heard the site draw. It is empty on another controller, and until every feeder has had time to speak.
func (c *Controller) Instant(now mono.Time) telemetry.Instant {
	if c.lead == nil || c.RollCall(now) > 0 {
		return telemetry.Instant{}
	}
	return c.lead.site.Instant()
}
