package allocator

import (
	"slices"
	"time"

	"splay/internal/base/mono"
)

// RequestTimeEdges are the upper edges of the buckets of [RequestTimes]. A busy server gathers requests
// for 2 ms, and a node asks again after 100.
var RequestTimeEdges = [...]time.Duration{
	time.Millisecond, 2 * time.Millisecond, 3 * time.Millisecond, 5 * time.Millisecond,
	10 * time.Millisecond, 20 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond,
}

// RequestTimes is a histogram of how long nodes' datagrams have been inside one server since it started:
// from their arrival in the kernel until their replies were sent, or they were dropped.
type RequestTimes struct {
	Counts [len(RequestTimeEdges) + 1]uint64 `wire:"1"` // the last has no upper edge
	// Seconds is their sum. A time.Duration would overflow within years.
	Seconds float64 `wire:"2"`
}

// CountRequestTime counts one datagram. Only the driver can time it.
func (h *Host) CountRequestTime(took time.Duration) {
	bucket, _ := slices.BinarySearch(RequestTimeEdges[:], took)
	h.counters.RequestTimes.Counts[bucket]++
	h.counters.RequestTimes.Seconds += took.Seconds()
}

// sendRequestTimes gives an allocator's histogram to the controllers, since it serves no metrics itself.
func (h *Host) sendRequestTimes(now mono.Time) {
	times := h.counters.RequestTimes
	if h.replica == nil || times == (RequestTimes{}) {
		return
	}
	for _, id := range h.controllers {
		h.send(now, id, Message{RequestTimes: &times})
	}
}

// heardTimes is an allocator's histogram, with the Boot and Sent of the Message that brought it.
type heardTimes struct {
	RequestTimes
	boot uint64
	sent mono.Time
}

// take ignores a message that was overtaken, since a count that fell would be read as a restart.
func (t *heardTimes) take(m *Message) {
	if m.Boot != t.boot || m.Sent > t.sent {
		*t = heardTimes{*m.RequestTimes, m.Boot, m.Sent}
	}
}
