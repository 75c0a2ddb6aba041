package agent

import (
	"math"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/battery"
	"splay/internal/power/corridor"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// allowance is the latest that a store has given a sealed node: see allowance.go in package corridor.
type allowance struct {
	corridor.Allowance
	// until is when the accelerators must be back at their settings.
	until mono.Time
	// called says that a standing node has been made to ask for the next.
	called bool
}

// takeAllowance takes that of a reply. One with none leaves the last to run out, since a standby's has none.
// A cut ends it at once, so that none is left by the time that the lower cap is in force.
func (a *Agent) takeAllowance(reply *wire.Reply) {
	switch grant := reply.Corridor; {
	case reply.Cutting || a.seal.node == nil:
		a.seal.allowance = allowance{}
	case grant != nil && grant.Allowance != nil:
		lasts := min(grant.Allowance.For, battery.Term)
		a.seal.allowance = allowance{Allowance: *grant.Allowance, until: reply.Lease.Sent.Add(lasts - lasts/200)}
		a.seal.allowance.called = lasts < lease.Heartbeat // To ask again would bring no later one.
	}
}

// aid widens the settings by the allowance, for an order with some expiry. The node holds usable above its floor, and the limits may
// add up to no more than most. aid returns the cover under which the limits pass those watts.
//
// The guard has the accelerators back at their settings by an order's expiry. So an order has the allowance only if that lasts longer,
// and by an Actuation more, since the guard then writes the least draws as well as the limits.
func (a *Agent) aid(expiry mono.Time, usable, most site.Watts) (cover level.Cover) {
	s, hw := &a.seal, &a.hw
	var allowed battery.Allowance
	if expiry.Add(hw.Actuation) <= s.allowance.until {
		allowed = s.allowance.Allowance.Allowance
	}
	// A standing node's heartbeat usually comes in time. If it would not, the node asks early.
	if ends := expiry.Add(hw.Actuation + 2*lease.Renewal); allowed.Take > 0 && ends > s.allowance.until && !s.allowance.called {
		s.allowance.called = true
		a.holder.Call()
	}
	if s.relief.allowed {
		allowed.Give = 0
	}
	if surge := a.holder.Surge(); allowed.Give > 0 && s.allowance.Beyond && surge.Rated() && !a.standing.uncovered {
		cover = level.Cover{Ratio: math.Nextafter32(float32(surge.Ratio-1), 0), Credit: hw.NodePeak()}
	}
	budget := cover.Limits(usable, hw.NodeFloor()) - a.excess()
	s.unsent = s.node.Aid(allowed, min(a.limitsFor(budget), most)) || s.unsent

	var settings, aided site.Watts
	a.order.Unaided = a.order.Unaided[:0]
	for slot := 0; allowed != (battery.Allowance{}) && slot < hw.Accelerators; slot++ {
		setting := a.asWritten(slot, s.node.Setting(slot))
		a.order.Unaided = append(a.order.Unaided, guard.Setting{Limit: setting.Limit, Least: setting.Least})
		settings += setting.Limit
		aided += s.node.Aided(slot).Limit
	}
	// The settings themselves are always granted, so the node passes its grant by no more than the store gives.
	cover.Credit = min(cover.Credit, hw.Cost(aided)-hw.Cost(settings))
	return cover
}

// limitsFor returns what the limits may add up to on some watts above the floor.
func (a *Agent) limitsFor(watts site.Watts) site.Watts {
	return a.hw.Afford(a.hw.NodeFloor() - a.hw.Base + max(watts, 0))
}

// asWritten returns a setting with what the curtailments leave of an idle accelerator's ballast.
func (a *Agent) asWritten(slot int, setting corridor.Setting) corridor.Setting {
	if a.burner.cards[slot].idle {
		setting.Least = a.highestBallast(setting.Least)
	}
	return setting
}

// plannedCover returns the cover that may be counted on until the next request. A sealed node keeps just what its keeper has planned
// for it. One that kept a margin would hold watts that another needs for its settings.
func (a *Agent) plannedCover() level.Cover {
	switch cover := a.demand.Cover; {
	case !a.order.Sealed:
		return cover.Planned()
	case a.seal.relief.allowed:
		return level.Cover{Ratio: cover.Ratio, Credit: min(a.seal.relief.watts, cover.Credit)}
	default:
		return cover
	}
}
