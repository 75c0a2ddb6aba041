package agent

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/guard"
)

// This file is the agent's part in the loans of a sealed site: see loan.go in package corridor.

// aheadOfGuard is how long before the guard would end a permit or a lease that the agent does so itself.
const aheadOfGuard = 5 * time.Millisecond

// permitLead returns how long before an instant the agent must order what is to hold by then, with the guard to fall back on.
func (a *Agent) permitLead() time.Duration {
	return a.hw.Actuation + a.writing() + guard.Margin + aheadOfGuard
}

// orderPermit tells the guard what to go back to after a loan, and reports whether the permit's end is new.
func (a *Agent) orderPermit(now mono.Time) (changed bool) {
	node, was := a.seal.node, a.order.Permit.Ends
	a.order.Permit, a.order.Standing = guard.Permit{}, a.order.Standing[:0]
	for slot := range a.hw.Accelerators {
		a.order.Standing = append(a.order.Standing, node.Standing(slot).Limit)
	}
	if ends := node.PermitEnds(now); ends != 0 {
		// The guard's driver may keep this slice.
		a.order.Permit = guard.Permit{Ends: ends.Add(aheadOfGuard), Least: make([]site.Watts, a.hw.Accelerators)}
		for slot := range a.hw.Accelerators {
			a.order.Permit.Least[slot] = node.Standing(slot).Least
		}
	}
	due := node.Next(now)
	for i := range a.tasks {
		a.tasks[i].due = min(a.tasks[i].due, due)
	}
	if node.Asks(now) {
		a.holder.Hurry()
	}
	return a.order.Permit.Ends != was
}
