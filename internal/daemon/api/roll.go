package api

import (
	"context"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/wait"
	"splay/internal/cluster/controller"
)

// lookAfterRollCall is look for what depends on which nodes are heard. A new leader does not know that at once.
func lookAfterRollCall[T any](ctx context.Context, s *service, see func(mono.Time, *controller.Controller) T) (T, error) {
	var found T
	for {
		left, err := look(ctx, s, func(now mono.Time, c *controller.Controller) time.Duration {
			left := c.RollCall(now)
			if left == 0 {
				found = see(now, c)
			}
			return left
		})
		if err != nil || left == 0 {
			return found, err
		}
		resume := taskOf(ctx).Pause()
		waited := wait.For(ctx, left)
		resume()
		if !waited {
			return found, errNotServing.WithCause(ctx.Err())
		}
	}
}
