package device

import (
	"time"

	"splay/internal/base/mono"
)

// MeterSpec is what an operator states of a meter of a node's whole draw.
type MeterSpec struct {
	// Every is the time of which a reading is the mean. The meter replaces its reading at least that often.
	Every time.Duration
	// Lag is the longest from the end of that time until the meter shows the reading.
	Lag time.Duration
	// Error is the part by which the readings may be wrong, either way.
	Error float64
}

// PollEvery returns how often to ask the meter, so as to miss no reading and to date each one.
func (s MeterSpec) PollEvery() time.Duration { return max(s.Every/4, 10*time.Millisecond) }

// MeterReading is what a meter showed at some instant from Asked to Answered. The zero value is none.
type MeterReading struct {
	Watts           float64 // may be nonsense
	Asked, Answered mono.Time
}

// Meter is a meter of a node's whole draw, such as its BMC's.
type Meter struct {
	MeterSpec
	// Latest returns at once, with the latest answer.
	Latest func(now mono.Time) MeterReading
}
