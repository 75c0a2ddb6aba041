package datagram

import (
	"encoding/binary"

	"splay/internal/base/site"
)

// HailBody is the body of a [Hail].
//
// A node's key depends on its era, which a cluster that has no record of the node cannot know.
// So the era follows the sealed datagram in the clear. A wrong one gives a key that opens nothing.
type HailBody struct {
	// The node as it was enrolled.
	Name     string        `wire:"1"`
	Feeder   site.FeederID `wire:"2"`
	Mode     site.Mode     `wire:"3"`
	Hardware site.Hardware `wire:"4"`
	// SettledIn is the founding of the cluster that has disowned the node, once no task has a process, and otherwise 0.
	SettledIn uint64 `wire:"5"`
	// OutOfService are its accelerators that are out of service now, and so may be above their floors.
	OutOfService site.Slots `wire:"6"`
}

const eraSize = 8

// WithEra completes a sealed Hail.
func WithEra(sealed []byte, era uint64) []byte { return binary.BigEndian.AppendUint64(sealed, era) }

// CutEra undoes WithEra, on a packet that [Peek] has accepted.
func CutEra(packet []byte) (sealed []byte, era uint64) {
	end := len(packet) - eraSize
	return packet[:end], binary.BigEndian.Uint64(packet[end:])
}
