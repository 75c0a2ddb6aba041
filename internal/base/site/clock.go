package site

import (
	"slices"
	"time"

	"splay/internal/base/mono"
)

// Time is nanoseconds on the site clock, which the leader sets, other
// controllers follow from its pings, and agents follow from their replies.
// It dates phases and measures the age of telemetry. No lease depends on it.
type Time int64

// Add returns the instant d after t.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns the time from u to t.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// Clock translates between one process's monotonic clock and the site clock.
// The zero Clock reads the same as the monotonic one.
type Clock struct{ offset int64 }

// Set records that the site clock read at at the local instant local.
func (c *Clock) Set(local mono.Time, at Time) { c.offset = int64(at) - int64(local) }

// Site returns the site time of a local instant.
func (c *Clock) Site(local mono.Time) Time { return Time(int64(local) + c.offset) }

// Local returns the local instant of a site time.
func (c *Clock) Local(at Time) mono.Time { return mono.Time(int64(at) - c.offset) }

// ClockAt returns a Clock that reads at at the local instant local.
func ClockAt(local mono.Time, at Time) (c Clock) {
	c.Set(local, at)
	return c
}

// Medians returns the middle two of what some clocks read at a local instant. Of an odd number, they are the same.
// There must be at least one clock.
func Medians(local mono.Time, clocks []Clock) (earlier, later Time) {
	readings := make([]Time, len(clocks))
	for i := range clocks {
		readings[i] = clocks[i].Site(local)
	}
	slices.Sort(readings)
	return readings[(len(readings)-1)/2], readings[len(readings)/2]
}
