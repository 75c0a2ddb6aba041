package controllerd

import (
	"context"
	"log/slog"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/wait"
	"splay/internal/cluster/controller"
	"splay/internal/daemon/api"
)

// dismissPatience bounds the calls that wait for a dead witness, since each order is soon repeated.
const dismissPatience = 2 * time.Second

// dismiss takes the controller's orders to the witnesses of silent nodes, until ctx ends.
func (c *controlPlane) dismiss(ctx context.Context, server *api.Server) {
	for wait.For(ctx, controller.DismissEvery) {
		var orders []controller.Dismissal
		if c.Do(ctx, func(now mono.Time, c *controller.Controller) { orders = c.Dismissals(now) }) != nil {
			continue
		}
		for _, order := range orders {
			go c.deliver(ctx, server, order)
		}
	}
}

func (c *controlPlane) deliver(ctx context.Context, server *api.Server, order controller.Dismissal) {
	calling, cancel := context.WithTimeout(ctx, dismissPatience)
	defer cancel()
	refusal, err := server.Dismiss(calling, order)
	if err != nil {
		slog.Debug("cannot reach a witness", "node", order.Witness.Name, "job", order.Panel.Job, "error", err)
		return
	}
	_ = c.Do(ctx, func(now mono.Time, c *controller.Controller) { c.Refused(now, order, refusal) }) // the next answer makes up for it
}
