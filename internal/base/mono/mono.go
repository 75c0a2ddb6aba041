// Package mono names instants on one process's monotonic clock.
//
// It reads no clock: drivers do, and pass the reading in. Instants of different
// machines cannot be compared; [splay/internal/base/site.Time] is for that, and
// nothing that protects the cap depends on it.
package mono

import (
	"math"
	"time"
)

// Time is nanoseconds since an arbitrary origin, on a clock that counts suspend
// and that all processes of one machine share. Drivers keep it positive, so the
// zero Time is earlier than every reading.
type Time int64

// Never is later than every reading, and far enough from overflow to add to.
const Never Time = math.MaxInt64 / 2

// Add returns the instant d after t.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns the time from u to t.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }
