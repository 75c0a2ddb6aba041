package guard

import (
	"time"

	"splay/internal/base/site"
)

const (
	// Margin is how much earlier than Expiry − Actuation the guard begins to
	// floor the limits, to allow for its own late wake-up.
	Margin = 25 * time.Millisecond
	// MaxActuation is the longest that a lease has room for. The rest of its 500 ms
	// goes to Margin, the 100 ms between renewals and a renewal's round trip.
	MaxActuation = 350 * time.Millisecond

	// Every limit is read back with the first order after auditAfter, so that a
	// busy guard needs no wake-up for it, and by AuditBy in any case.
	auditAfter = 200 * time.Millisecond
	AuditBy    = 350 * time.Millisecond

	// A write that has blocked for twice the usual time and lateBy more no longer
	// holds back the next card's. After hungAfter, any call makes its card bad.
	lateBy    = 5 * time.Millisecond
	hungAfter = 500 * time.Millisecond

	// A failed write is repeated after firstRetry, so that several tries fit in
	// Margin, and then at intervals that double up to lastRetry.
	firstRetry = 5 * time.Millisecond
	lastRetry  = 200 * time.Millisecond

	// Writes that have looked too slow for the lease for retimeAfter are timed afresh.
	retimeAfter = 500 * time.Millisecond

	// cheapWrite is the most that a write may block if a raise is to be made in stages.
	cheapWrite = time.Millisecond
	// smoothing is the number of writes that the usual time is a mean of.
	smoothing = 8
	// maxFalling is how many lowerings of one card free their watts separately.
	maxFalling = 4
)

// timing splits the operator's bound on lowering a whole node,
//
//	Actuation ≥ Accelerators × (longest write) + (longest delay after a write returns),
//
// into its two parts by timing the writes. Where they go side by side, 1 stands for Accelerators.
type timing struct {
	// usual is the smoothed time that a write blocks, of which reading goes on the reads around it.
	// lowest is the least that the rest has been: a busy machine makes writes look slower than the cards are.
	usual, reading, lowest time.Duration
	measured               bool
	// doubted says that the next write replaces usual, if it is quicker.
	doubted bool
	// parallel says that the cards are written side by side.
	parallel bool
}

// forAll returns how long the whole node takes over what takes each card a time.
func (t *timing) forAll(hw *site.Hardware, each time.Duration) time.Duration {
	if t.parallel {
		return each
	}
	return time.Duration(hw.Accelerators) * each
}

// perCard returns the time that writing every card takes, divided by their number.
func (t *timing) perCard(hw *site.Hardware) time.Duration {
	return t.forAll(hw, t.usual) / time.Duration(hw.Accelerators)
}

// add takes the time of one write. A late one, as after a pause, counts for little.
func (t *timing) add(took, reading time.Duration) {
	if !t.measured {
		t.usual, t.reading, t.lowest, t.measured = took, reading, took, true
	}
	if t.doubted {
		t.usual, t.doubted = min(t.usual, took), false
	}
	t.usual += (min(took, t.late()) - t.usual) / smoothing
	t.reading += (min(reading, t.usual) - t.reading) / smoothing
	t.lowest = min(t.lowest, max(t.usual-t.reading, 0))
}

// slowReads reports whether the reads around a whole node's writes would use up much of Margin.
// The operator's bound leaves them out.
func (t *timing) slowReads(hw *site.Hardware) bool {
	return t.forAll(hw, t.reading) > Margin/10
}

// late returns how long a write may hold back the next.
func (t *timing) late() time.Duration { return 2*t.usual + lateBy }

// delay returns how long after its write returns a lower limit is sure to hold.
// Since lowest ≤ the longest write, that is at most Actuation − Accelerators × lowest.
// Half of Actuation is kept in any case, for a bound that left the writes out.
func (t *timing) delay(hw *site.Hardware) time.Duration {
	delay := max(hw.Actuation-t.forAll(hw, t.lowest), hw.Actuation/2)
	// The extra 2,000 ppm covers a clock that runs as fast as a lease allows for.
	return delay + delay/500 + time.Microsecond
}

// lead returns how long before a lease ends the flooring must begin. It is longer
// than configured if the writes alone take longer than that.
func (t *timing) lead(hw *site.Hardware) time.Duration {
	return max(hw.Actuation, min(t.forAll(hw, t.usual), MaxActuation)) + Margin
}
