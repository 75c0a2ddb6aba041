// Package device is the whole of what splay asks of a node's accelerators. NVML
// and the simulated plant both implement it.
package device

import (
	"time"

	"splay/internal/base/site"
)

// Reading is one accelerator's sensors, as late and as noisy as they are.
type Reading struct {
	Watts   float64 // NaN if the read failed; may be nonsense even if not
	Limited bool    // the power limit is holding the accelerator back
}

// Sensors reads accelerators. Read returns at once, with the latest that is known.
type Sensors interface {
	Read(accelerator int) Reading
}

// Counters reads the accelerators' own counts of their energy, which go on while nothing reads them.
type Counters interface {
	// Millijoules returns at once with a count that is at most CounterAge old, or 0 if there is none. A reset starts it again.
	Millijoules(accelerator int) int64
}

// CounterAge is as in [Counters].
const CounterAge = 400 * time.Millisecond

// Limits sets power limits. The guard is its only user while it lives.
// A limit stays until somebody sets another. Any call may block, even for good,
// and calls on different accelerators may be made at once.
type Limits interface {
	// SetLimit asks for a limit, which takes effect some time later.
	SetLimit(accelerator int, limit site.Watts) error
	// SetLeast asks for a least draw, or with 0 for none. While the accelerator
	// would draw less it burns the difference, up to its limit.
	SetLeast(accelerator int, least site.Watts) error
	// Limit returns the limit that was last set, which may not be in effect yet.
	Limit(accelerator int) (site.Watts, error)
}

// Relative is Limits whose least draws may be kept as parts of the limits.
type Relative interface {
	// LeastFollowsLimit reports whether a least draw must be set again after each new limit.
	LeastFollowsLimit() bool
}

// Verifying is Limits whose SetLimit also reads the limit back, which takes time.
type Verifying interface {
	// WriteLimit is SetLimit without that read.
	WriteLimit(accelerator int, limit site.Watts) error
}

// Stepwise is Limits whose SetLeast may make several writes, and so block for longer than a limit can wait.
type Stepwise interface {
	// StepLeast makes one of those writes, and reports whether it must be called again. A least draw of 0 takes one.
	StepLeast(accelerator int, watts site.Watts) (unfinished bool, err error)
}

// Tenanted is Limits that can tell whether an accelerator has a job.
type Tenanted interface {
	// Vacant reports whether it is sure to have none. Ballast is no job.
	Vacant(accelerator int) bool
}

// Simulated is Limits that knows whether a call would block, so that one which
// would not needs no goroutine.
type Simulated interface {
	Blocks(accelerator int, write bool) bool
}
