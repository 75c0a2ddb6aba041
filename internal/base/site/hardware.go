package site

import (
	"math"
	"time"
)

// Hardware is what an operator configures about a node. It says nothing of how
// fast a job runs under a limit, which splay learns.
type Hardware struct {
	Accelerators int   `cbor:"Accelerators" json:"Accelerators" wire:"1"`
	Base         Watts `cbor:"Base" json:"Base" wire:"2"` // the node's constant draw beside its accelerators

	Peak  Watts `cbor:"Peak" json:"Peak" wire:"3"`   // an accelerator's highest limit
	Floor Watts `cbor:"Floor" json:"Floor" wire:"4"` // its lowest limit
	Idle  Watts `cbor:"Idle" json:"Idle" wire:"5"`   // its draw with no job

	Overshoot     float64       `cbor:"Overshoot" json:"Overshoot" wire:"6"`         // a device really obeys (1 + Overshoot) × its limit
	Actuation     time.Duration `cbor:"Actuation" json:"Actuation" wire:"7"`         // a new limit takes effect at most this much later
	SensorLag     time.Duration `cbor:"SensorLag" json:"SensorLag" wire:"8"`         // a reading is this old
	SensorAverage time.Duration `cbor:"SensorAverage" json:"SensorAverage" wire:"9"` // the watts read are a mean over this long
	SensorNoise   float64       `cbor:"SensorNoise" json:"SensorNoise" wire:"10"`    // relative standard deviation of a reading

	// The fields below are left out of what is stored while they are zero, so
	// that a release which does not know them can still read it.

	// SensorError is the part by which all readings may be wrong in one direction.
	SensorError float64 `cbor:"SensorError,omitempty" json:"SensorError,omitzero" since:"1,optional" wire:"11"`
	// Ballast is true if the accelerators take a least draw.
	Ballast bool `cbor:"Ballast,omitempty" json:"Ballast,omitzero" since:"1,optional" wire:"12"`
	// NodeIdle is the most that the whole node draws with no job and no ballast, or 0 if that is not stated.
	NodeIdle Watts `cbor:"210,keyasint,omitempty" json:"NodeIdle,omitzero" since:"3,optional" wire:"13"`
	// ByFiller is true if the least draw is kept by a kernel that gives way to jobs, and so fills no exchange.
	// An agent finds that out at each start, and leaves it out of its files, which the last release must be able to read.
	ByFiller bool `cbor:"1620,keyasint,omitempty" json:"-" since:"5,optional" wire:"1620"`
}

// IdleAfter is how long after its last job a node is down to [Hardware.NodeIdle].
const IdleAfter = 5 * time.Second

// NodeFloor is the allocation reserved for the node whether or not it has a lease.
func (h *Hardware) NodeFloor() Watts {
	return h.Base + h.Cost(Watts(h.Accelerators)*h.Floor)
}

// Gap is the part of its floor that the node cannot draw while it is idle.
func (h *Hardware) Gap() Watts {
	if h.NodeIdle == 0 {
		return 0
	}
	return max(h.NodeFloor()-h.NodeIdle, 0)
}

// SameFloor reports whether other has the same accelerators and costs as much at
// each limit. The rest, which says how the cards are timed and read, may change
// on an enrolled node.
func (h *Hardware) SameFloor(other *Hardware) bool {
	return h.Accelerators == other.Accelerators && h.Base == other.Base &&
		h.Peak == other.Peak && h.Floor == other.Floor && h.Overshoot == other.Overshoot
}

// NodePeak is the most that the node can draw.
func (h *Hardware) NodePeak() Watts {
	return h.Base + h.Cost(Watts(h.Accelerators)*h.Peak)
}

// Cost returns the watts that cover a sum of limits, overshoot included.
func (h *Hardware) Cost(limits Watts) Watts {
	return limits + Watts(math.Ceil(float64(float64(limits)*h.Overshoot)-1e-9)) // the conversion makes arm64 round as amd64 does
}

// Afford returns the largest sum of limits that watts cover.
func (h *Hardware) Afford(watts Watts) Watts {
	limits := Watts(float64(watts) / (1 + h.Overshoot))
	if h.Cost(limits) > watts {
		limits--
	}
	return limits
}

// longestBallastAverage is the longest that a sensor may average for ballast to be used.
const longestBallastAverage = 200 * time.Millisecond

// Burns reports whether the node is asked for ballast. A sensor that averages cannot tell
// ballast from a job, and there it would make the swing wider.
func (h *Hardware) Burns() bool { return h.Ballast && h.SensorAverage <= longestBallastAverage }

// Stated returns the limit of an accelerator whose job states a power level, which is the peak if the level is 0.
func (h *Hardware) Stated(level Watts) Watts {
	if level == 0 {
		return h.Peak
	}
	return min(max(level, h.Floor), h.Peak)
}
