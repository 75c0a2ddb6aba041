package controllerd

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/wait"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/daemon/runner"
)

const (
	defaultFenceAfterS = 120
	// leastFenceAfterS outlasts an election and an agent's restart.
	leastFenceAfterS = 5
	fenceEvery       = 500 * time.Millisecond
	// maxFencing is how many fencing commands may run at once.
	maxFencing = 16
)

// fence runs the operator's command on each node that the controller orders powered off, until ctx ends.
func (c *controlPlane) fence(ctx context.Context) {
	after, running := time.Duration(c.config.FenceAfterS)*time.Second, make(chan struct{}, maxFencing)
	for wait.For(ctx, fenceEvery) {
		var orders []controller.Fence
		if c.Do(ctx, func(now mono.Time, c *controller.Controller) { orders = c.Fences(now, after, maxFencing-len(running)) }) != nil {
			continue
		}
		for _, order := range orders {
			running <- struct{}{}
			go func() {
				defer func() { <-running }()
				slog.Warn("fencing a silent node", "node", order.Node.Name)
				if err := c.config.powerOff(order.Node, order.Deadline).Run(ctx); err != nil {
					slog.Error("cannot fence a node, so its jobs wait", "node", order.Node.Name, "error", err)
					return
				}
				slog.Warn("a node is fenced, and its tasks are lost", "node", order.Node.Name)
				c.inbox.Must(func(now mono.Time) { c.controller.Fenced(now, order) })
			}()
		}
	}
}

// powerOff returns the command for a node. A node chooses its own name and address, so they go by the environment and never into a word.
func (c *Config) powerOff(node *state.Node, deadline mono.Time) runner.Errand {
	host, _, _ := net.SplitHostPort(node.Address) // a simulated node has no address
	return runner.Errand{
		Command: c.FenceCommand, Dir: c.Dir, Deadline: deadline,
		Env: []string{"SPLAY_NODE=" + node.Name, fmt.Sprint("SPLAY_NODE_ID=", node.ID), "SPLAY_NODE_HOST=" + host},
	}
}
