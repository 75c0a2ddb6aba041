package controllerd

import (
	"context"
	"log/slog"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/controller"
	"splay/internal/daemon/loop"
	"splay/internal/power/allocator"
)

const (
	controlBacklog = 8192
	// controlBatch is how many inputs may share one round of Raft.
	controlBatch = 256
)

// controlPlane drives the Controller.
type controlPlane struct {
	*process
	controller *controller.Controller
	inbox      *loop.Loop
	raft       *raftPlane
	stir       *loop.Signal // wakes Raft's loop
	store      *storeLoop
	halt       context.CancelCauseFunc

	// These belong to the loop.
	standing Standing
	ticked   mono.Time // when the latest tick began
	owed     bool      // Raft has been given work, and its loop has yet to be woken
}

// Standing is what a controller believes of itself and its leader.
type Standing struct {
	Ready  bool // it has caught up since it started
	Leader site.ControllerID
	Term   uint64
}

// Do implements [splay/internal/daemon/api.Backend].
func (c *controlPlane) Do(ctx context.Context, step func(now mono.Time, c *controller.Controller)) error {
	return c.inbox.Do(ctx, func(now mono.Time) { step(now, c.controller) })
}

// Next implements [loop.Machine].
func (c *controlPlane) Next() mono.Time {
	if c.owed {
		return 0
	}
	return c.controller.Next()
}

// Tick implements [loop.Machine].
func (c *controlPlane) Tick(now mono.Time) {
	c.ticked = now
	c.stirRaft()
	c.controller.Tick(now)
	c.followMembers(now)
	c.stirRaft()
}

// Raft implements [controller.Ports]. Raft's loop is not woken before the end
// of the batch, so that all that the batch proposes shares one round.
func (c *controlPlane) Raft(use func(*consensus.Node)) {
	c.raft.use(func(n *consensus.Node) {
		due := n.Next()
		use(n)
		c.owed = c.owed || n.Next() < due
	})
}

func (c *controlPlane) stirRaft() {
	if c.owed {
		c.owed = false
		c.stir.Raise()
	}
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

// Aside implements [controller.Ports].
func (c *controlPlane) Aside(work, done func()) {
	go func() {
		work()
		c.inbox.Must(func(mono.Time) { done() })
	}()
}

// Halt implements [controller.Ports].
func (c *controlPlane) Halt(err error) { c.halt(err) }
