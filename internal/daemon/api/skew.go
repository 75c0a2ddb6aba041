package api

import (
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"splay/internal/cluster/state"
)

// The site clock and a wall clock count as one within leastSkew. mostSkew allows for a clock that was set in the wrong zone.
const leastSkew, mostSkew = 250 * time.Millisecond, 24 * time.Hour

// coverSkew has an order's dates hold by the wall clock too, which the site clock is ahead of by skew.
// Nothing shows which of the two is right. If it is this machine's that is far out, another controller can take the order.
func coverSkew(order *state.Curtail, skew time.Duration) error {
	dated := slices.ContainsFunc(order.Intervals, func(i state.Interval) bool { return i.By != 0 || i.Until != 0 })
	switch {
	case skew.Abs() < leastSkew:
	case skew.Abs() <= mostSkew:
		order.Skew = skew
	case dated:
		return connect.Errorf(connect.CodeUnavailable, "the site's clock and this controller's differ by %v, so no date can be kept: give the times from now, "+
			"or put the machines' clocks right, and if the site's is still wrong, stop all the controllers and start them again", skew.Abs().Round(time.Second))
	}
	return nil
}
