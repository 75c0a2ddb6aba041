package controllerd

import (
	"context"
	"errors"
	"log/slog"

	"splay/internal/allocator"
	"splay/internal/consensus"
	"splay/internal/controller"
	"splay/internal/daemon/codec"
	"splay/internal/daemon/loop"
	"splay/internal/daemon/peer"
	"splay/internal/mono"
	"splay/internal/site"
	"splay/internal/state"
	"splay/internal/store"
	"splay/internal/wire"
)

// The first byte of a frame between controllers says what the rest is.
const (
	consensusFrame = iota + 1
	telemetryFrame
)

const (
	controlBacklog = 8192
	// controlBatch is how many inputs may share one round of Raft.
	controlBatch = 256
)

// controlPlane drives the Controller: its loop, its disk and its streams.
type controlPlane struct {
	*process
	controller *controller.Controller
	inbox      *loop.Loop
	disk       *store.Disk
	halt       context.CancelCauseFunc
	standing   Standing // belongs to the loop
}

// Standing is what a controller believes of itself and its leader.
type Standing struct {
	Ready  bool // it has caught up since it started
	Leader site.ControllerID
	Term   uint64
}

// Do implements [splay/internal/api.Backend].
func (c *controlPlane) Do(ctx context.Context, step func(now mono.Time, c *controller.Controller)) error {
	return c.inbox.Do(ctx, func(now mono.Time) { step(now, c.controller) })
}

func (c *controlPlane) Next() mono.Time { return c.controller.Next() }

func (c *controlPlane) Tick(now mono.Time) {
	c.controller.Tick(now)
	c.followMembers(now)
}

// Send implements [controller.Ports].
func (c *controlPlane) Send(m *consensus.Message) {
	if c.directory.address(m.To) == "" {
		c.directory.set(m.To, m.Address)
	}
	send := func(lane peer.Lane) {
		data, err := m.MarshalBinary()
		if err != nil {
			c.Halt(err)
			return
		}
		c.peers.Send(m.To, lane, append([]byte{consensusFrame}, data...))
	}
	if m.Bulky() {
		go send(peer.Snapshots)
	} else {
		send(peer.Consensus)
	}
}

// Write implements [controller.Ports].
func (c *controlPlane) Write(b *consensus.Batch) {
	go func() {
		c.faults.awaitDisk()
		err := c.disk.Write(b)
		if errors.Is(err, store.ErrBroken) {
			c.Halt(err)
			return
		}
		if err != nil {
			slog.Error("cannot write to the disk", "error", err)
		}
		c.inbox.Must(func(now mono.Time) { c.controller.Written(now, b, err) })
	}()
}

// Update implements [controller.Ports].
func (c *controlPlane) Update(update allocator.Update) {
	standing := c.standing
	standing.Ready = standing.Ready || update.Ready
	if role := update.Role; role != nil {
		standing.Leader, standing.Term = role.Leader, role.Term
	}
	c.updates.Send(update)
	if standing != c.standing {
		c.standing = standing
		slog.Info("standing", "ready", standing.Ready, "leader", standing.Leader, "term", standing.Term)
		c.report(standing)
	}
}

// Capture implements [controller.Ports].
func (c *controlPlane) Capture(index uint64, frozen *state.State) {
	go func() {
		snapshot := frozen.Encode()
		c.inbox.Must(func(mono.Time) { c.controller.Captured(index, snapshot) })
	}()
}

// Halt implements [controller.Ports].
func (c *controlPlane) Halt(err error) { c.halt(err) }

// Met implements [peer.Receiver].
func (c *controlPlane) Met(from site.ControllerID, address string) { c.directory.set(from, address) }

// Frame implements [peer.Receiver].
func (c *controlPlane) Frame(from site.ControllerID, frame []byte) {
	c.faults.carry(party{controller: from}, c.self(), func() { c.take(from, frame) })
}

// take decodes a frame and queues it. Raft outranks telemetry and the API.
func (c *controlPlane) take(from site.ControllerID, frame []byte) {
	if len(frame) == 0 {
		return
	}
	var err error
	switch frame[0] {
	case consensusFrame:
		var m consensus.Message
		if err = m.UnmarshalBinary(frame[1:]); err == nil && m.From == from {
			c.inbox.Must(func(now mono.Time) { c.controller.Receive(now, &m) })
		}
	case telemetryFrame:
		var telemetry wire.Telemetry
		if err = codec.Decode(frame[1:], &telemetry); err == nil {
			c.inbox.Offer(func(now mono.Time) { c.controller.Telemetry(now, &telemetry) })
		}
	}
	if err != nil {
		slog.Warn("cannot read a controller's message", "controller", from, "error", err)
	}
}
