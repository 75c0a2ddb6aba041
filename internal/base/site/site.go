// Package site holds the vocabulary that every other package shares: watts,
// identities, and what an operator says about a node's hardware.
package site

import (
	"math/bits"
	"strconv"
)

// Watts is electrical power. It is an integer so that ledgers add up exactly.
type Watts int64

// String formats w in the largest unit that keeps it at or above one.
func (w Watts) String() string {
	value, unit := float64(w), " W"
	switch size := max(w, -w); {
	case size >= 1e6:
		value, unit = value/1e6, " MW"
	case size >= 1e3:
		value, unit = value/1e3, " kW"
	}
	return strconv.FormatFloat(value, 'g', 5, 64) + unit
}

type (
	// NodeID names an enrolled node. It counts from 1 and is never reused.
	NodeID uint32
	// FeederID names a power domain. It counts from 0.
	FeederID uint16
	// ControllerID names a controller across its restarts. It counts from 1.
	ControllerID uint32
	// JobID names an acknowledged job. It counts from 1 and is never reused.
	JobID uint64
)

// Fraction returns a number in [0, 1) that is particular to the job. Those of
// consecutive jobs are spread evenly, being multiples of the golden ratio.
func (id JobID) Fraction() float64 { return float64(id.Place(1<<24)) / (1 << 24) }

// Place is Fraction in whole numbers: it returns one in [0, n).
func (id JobID) Place(n uint64) uint64 {
	place, _ := bits.Mul64(uint64(id)*0x9E3779B97F4A7C15, n)
	return place
}

// MaxAccelerators is the most accelerators that one node may have.
const MaxAccelerators = 64

// Slots is a set of one node's accelerators: bit i stands for accelerator i.
type Slots uint64

// Count returns how many accelerators are in s.
func (s Slots) Count() int { return bits.OnesCount64(uint64(s)) }

// All yields the accelerators in s in rising order.
func (s Slots) All(yield func(int) bool) {
	for ; s != 0; s &= s - 1 {
		if !yield(bits.TrailingZeros64(uint64(s))) {
			return
		}
	}
}
