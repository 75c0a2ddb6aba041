package controller

import (
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/rhythm"
	"splay/internal/power/wire"
)

// After a step back of the site clock, an allocator or a node may date one more message by the old clock. All that takes in
// telemetry keeps the latest date, and drops what is dated before it. One message that is two hours ahead would so freeze
// the leader's picture of its feeder for two hours, and that picture would be shown as fresh.

// A date that is further ahead of the leader's clock than these is by another clock. An allocator follows the leader's
// clock to within half of a round trip, and passes on a node's report only if that is under 10 s ahead of its own.
const (
	mostAllocatorLead = 2 * time.Second
	mostNodeLead      = mostAllocatorLead + 10*time.Second
)

// withoutFuture returns telemetry without the reports that are dated by another clock, or nil if all of it is.
func withoutFuture(now site.Time, t *wire.Telemetry) *wire.Telemetry {
	ahead := func(r wire.Report) bool { return r.At.Sub(now) > mostNodeLead }
	switch {
	case t.At.Sub(now) > mostAllocatorLead:
		return nil
	case !slices.ContainsFunc(t.Reports, ahead):
		return t
	}
	rest := *t
	rest.Reports = slices.DeleteFunc(slices.Clone(t.Reports), ahead)
	return &rest
}

// notInFuture returns a stored order to fall back as the planner is to know it. An order never changes once it can have been
// read, so it keeps the date of a clock that was fast. The planner would wait until that date before it gave the job another.
func notInFuture(now site.Time, order rhythm.Offset) rhythm.Offset {
	const mostNotice = 10 * time.Minute // far more than any order is given ahead
	if order.From.Sub(now) > mostNotice {
		order.From = now
	}
	return order
}
