// Package registers says where a battery plant is on the network, and which of its Modbus registers hold what.
// It turns registers into figures and back, and has no socket.
package registers

import (
	"encoding/binary"
	"fmt"
	"math"
)

// Point names one figure of a plant.
type Point string

// The points that are read.
const (
	// Charge is the state of charge of the whole plant, in percent.
	Charge Point = "charge"
	// Power is the watts that the plant gives. It is negative while the plant charges.
	Power Point = "power"
	// Heartbeat is a counter that the plant changes at least once a second.
	Heartbeat Point = "heartbeat"
	// Units is how many of the plant's units work.
	Units Point = "units"
	// Fault is 0 unless the plant is out of service.
	Fault Point = "fault"
	// Health is the part of its rated energy that the plant can still hold, in percent.
	Health Point = "health"
	// Feed is the watts that the site takes from the grid, by the plant's own meter.
	Feed Point = "feed"
	// Remaining is the seconds that are left of the order's term. It is 0 once the order has lapsed.
	Remaining Point = "remaining"
)

// The points of an order, which are written together.
const (
	// Low and High are the band in which the plant is to hold the feed, in watts.
	Low  Point = "low"
	High Point = "high"
	// Target is the charge that the plant moves toward while the feed is inside the band, in percent.
	Target Point = "target"
	// Term is the seconds for which the order holds, from the moment that it is written.
	Term Point = "term"
	// Serial changes with every order, for a plant whose watchdog restarts only on a change.
	Serial Point = "serial"
)

// Type is how a number lies in registers of 16 bits.
type Type string

// The types.
const (
	Uint16  Type = "uint16"
	Int16   Type = "int16"
	Uint32  Type = "uint32"
	Int32   Type = "int32"
	Float32 Type = "float32"
)

// Words returns how many registers the type takes, or 0 if it is no type.
func (t Type) Words() int {
	switch t {
	case Uint16, Int16:
		return 1
	case Uint32, Int32, Float32:
		return 2
	}
	return 0
}

// span returns the lowest and the highest number that the type holds.
func (t Type) span() (lowest, highest float64) {
	switch t {
	case Uint16:
		return 0, math.MaxUint16
	case Int16:
		return math.MinInt16, math.MaxInt16
	case Uint32:
		return 0, math.MaxUint32
	case Int32:
		return math.MinInt32, math.MaxInt32
	default:
		return -math.MaxFloat32, math.MaxFloat32
	}
}

// Register says where one point is, and in what form.
type Register struct {
	Point Point `cbor:"1,keyasint,omitempty" since:"5"`
	// Address is that of its first register as it goes on the wire, which counts from 0.
	Address uint16 `cbor:"2,keyasint,omitempty" since:"5"`
	Type    Type   `cbor:"3,keyasint,omitempty" since:"5"`
	// Scale is what one count is worth in the point's unit. A negative one reverses the plant's sign.
	Scale float64 `cbor:"4,keyasint,omitempty" since:"5"`
	// Input says that it is an input register, and not a holding register.
	Input bool `cbor:"5,keyasint,omitempty" since:"5"`
	// LowWordFirst says that the less significant of two registers comes first.
	LowWordFirst bool `cbor:"6,keyasint,omitempty" since:"5"`
}

// End returns the address after its last register.
func (r Register) End() int { return int(r.Address) + r.Type.Words() }

// String gives its place and form, such as "holding 100 int32 x 1000".
func (r Register) String() string {
	table, order := "holding", ""
	if r.Input {
		table = "input"
	}
	if r.LowWordFirst {
		order = ", low word first"
	}
	return fmt.Sprintf("%s %d %s x %g%s", table, r.Address, r.Type, r.Scale, order)
}

// Decode returns the figure in the register's bytes, as they came off the wire. A float32 may give NaN.
func (r Register) Decode(data []byte) float64 {
	bits := uint32(binary.BigEndian.Uint16(data))
	if r.Type.Words() == 2 {
		bits = r.inOrder(binary.BigEndian.Uint32(data))
	}
	switch r.Type {
	case Int16:
		return float64(int16(bits)) * r.Scale
	case Int32:
		return float64(int32(bits)) * r.Scale
	case Float32:
		return float64(math.Float32frombits(bits)) * r.Scale
	default:
		return float64(bits) * r.Scale
	}
}

// Encode returns the bytes of the count that is nearest to a figure. It refuses a figure that the register cannot hold.
func (r Register) Encode(figure float64) ([]byte, error) {
	count := figure / r.Scale
	if r.Type != Float32 {
		count = math.Round(count)
	}
	lowest, highest := r.Type.span()
	if fits := lowest <= count && count <= highest; !fits {
		return nil, fmt.Errorf("%s: %g does not fit the register (%v)", r.Point, figure, r)
	}
	bits := uint32(int64(count))
	if r.Type == Float32 {
		bits = math.Float32bits(float32(count))
	}
	if r.Type.Words() == 1 {
		return binary.BigEndian.AppendUint16(nil, uint16(bits)), nil
	}
	return binary.BigEndian.AppendUint32(nil, r.inOrder(bits)), nil
}

// Step returns the least difference that the register can show between two figures that are near a given one.
func (r Register) Step(near float64) float64 {
	if r.Type == Float32 {
		return math.Abs(near) / (1 << 23)
	}
	return math.Abs(r.Scale)
}

// inOrder swaps two words if the low one comes first. It is its own inverse.
func (r Register) inOrder(bits uint32) uint32 {
	if r.LowWordFirst {
		return bits<<16 | bits>>16
	}
	return bits
}
