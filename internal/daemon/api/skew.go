package api

import (
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"splay/internal/cluster/state"
)

// leastSkew is the difference within which the site clock and the wall clocks count as one.
const leastSkew = 250 * time.Millisecond

// coverSkew has an order's dates hold by most of the controllers' wall clocks too, which the site clock is ahead of by skew.
// Either may be right, since the site clock may have started from clocks that have been set since.
func coverSkew(order *state.Curtail, skew time.Duration) error {
	dated := slices.ContainsFunc(order.Intervals, func(i state.Interval) bool { return i.By != 0 || i.Until != 0 })
	switch {
	case skew.Abs() < leastSkew:
	case skew.Abs() <= state.MostDoubt:
		order.Skew = skew
	case dated:
		return connect.Errorf(connect.CodeUnavailable, "the site's clock and the controllers' wall clocks differ by %v, so no date can be kept: give the times from now, "+
			"or put the machines' clocks right, and if the site's is still wrong, stop all the controllers and start them again", skew.Abs().Round(time.Second))
	}
	return nil
}
