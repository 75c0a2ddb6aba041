package controller

import (
	"splay/internal/base/mono"
	"splay/internal/power/battery"
	"splay/internal/power/telemetry"
)

// StoreFeed returns what the store's meter says of the site's draw. It says nothing unless this controller leads a site that has a store.
func (c *Controller) StoreFeed(now mono.Time) telemetry.Feed {
	status, has := c.StoreStatus(now)
	if !has {
		return telemetry.Feed{}
	}
	if status.Heard {
		c.lead.storeHeard = now
		return telemetry.Feed{Watts: max(status.Reading.Feed, 0)}
	}
	// A store that is not heard gets no new order. But the last one may still hold, and so may an earlier leader's.
	mayWork := now.Sub(max(c.lead.storeHeard, c.lead.elected)) < battery.Transit+battery.Term
	return telemetry.Feed{Hidden: mayWork && !c.state.Store().ReadOnly}
}
