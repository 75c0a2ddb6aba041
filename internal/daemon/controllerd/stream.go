package controllerd

import (
	"encoding/binary"
	"log/slog"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/daemon/codec"
	"splay/internal/power/wire"
)

// The first byte of a frame between controllers says what the rest is.
const (
	consensusFrame = 1
	// foundingFrame names the cluster that the telemetry after it is about.
	foundingFrame  = 3
	telemetryFrame = 4
)

func encodeFounding(founding uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{foundingFrame}, founding)
}

// stream takes what one process sends on one connection. That shows only that
// the process holds the key, as one that is left over from before a restore does too.
type stream struct {
	control  *controlPlane
	origin   string
	founding uint64 // 0 until it has said
}

// Met implements [splay/internal/daemon/peer.Receiver].
func (s *stream) Met(address string) { s.origin = address }

// Frame implements [splay/internal/daemon/peer.Receiver].
func (s *stream) Frame(from site.ControllerID, frame []byte) {
	switch {
	case len(frame) == 0:
	case frame[0] == foundingFrame && len(frame) == 9:
		s.founding = binary.BigEndian.Uint64(frame[1:])
	case s.founding == 0 || s.founding == s.control.roster.Load().Edition.Founding:
		s.control.arrive(from, func() { s.control.take(from, s.origin, frame) })
	}
}

// take decodes a frame and queues it for its loop.
func (c *controlPlane) take(from site.ControllerID, origin string, frame []byte) {
	var err error
	switch frame[0] {
	case consensusFrame:
		var m consensus.Message
		if err = m.UnmarshalBinary(frame[1:]); err == nil && m.From == from {
			m.Origin = origin
			c.raft.deliver(func(now mono.Time, n *consensus.Node) { n.Receive(now, &m) })
		}
	case telemetryFrame:
		var telemetry wire.Telemetry
		err = codec.Decode(frame[1:], &telemetry)
		if err == nil {
			c.inbox.Offer(func(now mono.Time) { c.controller.Telemetry(now, &telemetry) })
		}
	}
	if err != nil {
		slog.Warn("cannot read a controller's message", "controller", from, "error", err)
	}
}
