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

// summonPatience bounds the calls that wait for a dead witness, since each order is soon repeated.
const summonPatience = 2 * time.Second

// summon takes the controller's orders to the witnesses of silent nodes, until ctx ends.
func (c *controlPlane) summon(ctx context.Context, server *api.Server) {
	for wait.For(ctx, controller.SummonEvery) {
		var orders []controller.Summons
		if c.Do(ctx, func(now mono.Time, c *controller.Controller) { orders = c.Summonses(now) }) != nil {
			continue
		}
		for _, order := range orders {
			go c.deliver(ctx, server, order)
		}
	}
}

func (c *controlPlane) deliver(ctx context.Context, server *api.Server, order controller.Summons) {
	calling, cancel := context.WithTimeout(ctx, summonPatience)
	defer cancel()
	answer, err := server.Summon(calling, order)
	if err != nil {
		slog.Debug("cannot reach a witness", "node", order.Witness.Name, "job", order.Panel.Job, "error", err)
		return
	}
	_ = c.Do(ctx, func(now mono.Time, c *controller.Controller) { c.Testify(now, order, answer) }) // the next answer makes up for it
}
