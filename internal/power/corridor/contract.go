package corridor

import (
	"errors"
	"fmt"
	"math"
	"time"

	"splay/internal/base/site"
)

// The limits that may be set.
const (
	MaxLimits      = 8
	ShortestWindow = time.Second
	LongestWindow  = 10 * time.Minute
	// HighestHz is the highest frequency that a meter with ten samples a second can show.
	HighestHz = 5
)

// Limit is one of a grid's limits on the site's draw. With no band, Watts bounds the highest less the lowest
// draw in any window. With one, it bounds the amplitude of each bin in the band of a window's Hann-weighted spectrum.
type Limit struct {
	Window time.Duration `cbor:"115,keyasint,omitempty"`
	FromHz float64       `cbor:"116,keyasint,omitempty"`
	ToHz   float64       `cbor:"117,keyasint,omitempty"`
	Watts  site.Watts    `cbor:"118,keyasint,omitempty"`
}

// Banded reports whether the limit is on an amplitude.
func (l Limit) Banded() bool { return l.FromHz != 0 || l.ToHz != 0 }

// SameMeasure reports whether two limits differ at most in their watts.
func (l Limit) SameMeasure(other Limit) bool {
	other.Watts = l.Watts
	return l == other
}

// Bins returns the first and the last bin of the band. Bin k has k cycles in a window.
func (l Limit) Bins() (first, last int) {
	const rounding = 1e-9
	seconds := l.Window.Seconds()
	first = max(int(math.Ceil(float64(l.FromHz*seconds)-rounding)), 1)
	last = min(int(float64(l.ToHz*seconds)+rounding), int(float64(HighestHz*seconds)+rounding)-1)
	return first, last
}

// Check returns an error unless the limit may be set. One of no watts may: it removes a limit.
func (l Limit) Check() error {
	switch {
	case l.Window < ShortestWindow || l.Window > LongestWindow:
		return fmt.Errorf("the window must be from %v to %v, not %v", ShortestWindow, LongestWindow, l.Window)
	case l.Watts < 0 || l.Watts >= 1e13:
		return fmt.Errorf("%v is not between 0 and 10 TW", l.Watts)
	case !l.Banded():
		return nil
	case !(l.FromHz >= 0 && l.FromHz <= l.ToHz && l.ToHz <= HighestHz):
		return fmt.Errorf("a band must rise, and lie between 0 and %d Hz, which %g to %g Hz does not", HighestHz, l.FromHz, l.ToHz)
	}
	if first, last := l.Bins(); first > last {
		return errors.New("no frequency in the band has a whole number of cycles in the window: widen the band, or lengthen the window")
	}
	return nil
}

// Measure says in words what the limit bounds.
func (l Limit) Measure() string {
	if l.Banded() {
		return fmt.Sprintf("amplitude from %g to %g Hz in %g s", l.FromHz, l.ToHz, l.Window.Seconds())
	}
	return fmt.Sprintf("swing in %g s", l.Window.Seconds())
}

// Gain returns the most that the limit's measure can be, for each watt that the draw moves within a window.
//
// A draw that stays within W is worst as a square wave, whose amplitude is 2/π × W. Sampling raises that to at most
// 0.64 W while a cycle has twenty samples, and 0.65 W while it has ten. In the first bin, into which the mean leaks,
// and above 1 Hz, it is under W.
func (l Limit) Gain() float64 {
	switch first, _ := l.Bins(); {
	case !l.Banded() || first <= 1 || l.ToHz > 1:
		return 1
	case l.ToHz > 0.5:
		return 0.65
	}
	return 0.64
}

// Bound returns the bound that keeps the limit.
func (l Limit) Bound() Bound { return Bound{l.Window, site.Watts(float64(l.Watts) / l.Gain())} }

// Bound is the most by which the draw may move within any window of some length.
type Bound struct {
	Window time.Duration `wire:"1"`
	Watts  site.Watts    `wire:"2"`
}

// Contract is what the leader tells every keeper.
type Contract struct {
	// Bounds are the site's.
	Bounds []Bound `wire:"1"`
	// Sealed says that the corridor keeps them. If not, feedback does what it can.
	Sealed bool `wire:"2"`
	// Adopting says that some nodes run work which splay does not start, so that a silent one may have begun some.
	Adopting bool `wire:"3"`
	// Clearance is the part of its peak by which any node's allocation is about to fall: see clearance.go.
	Clearance float64 `wire:"475"`
	// Cleared says that all the least draws keep it.
	Cleared bool `wire:"510"`
	// NoBallast says that the operator forbids it.
	NoBallast bool `wire:"511"`
	// Stands says that the site is so large that its feeders are to rest, and its nodes to stand: see standing.go.
	Stands bool `wire:"60"`
	// RenewsPerCore is how many nodes one core of a server can renew the leases of.
	RenewsPerCore int `wire:"2460"`
	// Lending is as in the leader's state when the version of its lease table was AsOf: see room.go.
	Lending Lending `wire:"1900"`
	AsOf    uint64  `wire:"1901"`
	// Store is nil unless the site has one that a corridor can use: see allowance.go.
	Store *StoreTerms `wire:"75"`
	// Bridged are the giants whose accelerators keep their place in the corridor between two attempts: see restart.go.
	Bridged []site.JobID `wire:"1902"`
}

// Giant reports whether a job can move the draw by a quarter of a swing budget.
func Giant(accelerators int, hw *site.Hardware, budget site.Watts) bool {
	return 4*site.Watts(accelerators)*(hw.Peak-hw.Idle) >= budget
}

// QuickCycle is the cycle under which jobs that stall together have all stopped before feedback can answer, as one giant would.
const QuickCycle = time.Second

// Narrowest returns the least of the bounds' watts, which no corridor may be wider than.
func Narrowest(bounds []Bound) site.Watts {
	narrowest := site.Watts(math.MaxInt64)
	for _, b := range bounds {
		narrowest = min(narrowest, b.Watts)
	}
	return narrowest
}

// memory returns for how long sums count against a window. The extra is for clocks that drift, and for a meter's interval.
func memory(window time.Duration) time.Duration { return window + window/200 + 100*time.Millisecond }

// Memory returns for how long sums count against any of the bounds.
func Memory(bounds []Bound) (longest time.Duration) {
	for _, b := range bounds {
		longest = max(longest, memory(b.Window))
	}
	return longest
}
