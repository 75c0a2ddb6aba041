package api

import (
	"context"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/cluster/controller"
)

// lookAfterRollCall is look for what depends on which nodes are heard. A new leader does not know that at once.
func lookAfterRollCall[T any](ctx context.Context, s *service, see func(mono.Time, *controller.Controller) T) (T, error) {
	return lookAfter(ctx, s, func(now mono.Time, c *controller.Controller) time.Duration { return c.RollCall(now) }, see)
}

// A roll is what the leader knows of some nodes.
type roll struct {
	heard []bool
	// listening says that the leader is too new to call any of the others silent.
	listening bool
}

// callRoll returns the zero roll on another controller. If it must be sure, it waits until the leader knows of each node.
func (s *service) callRoll(ctx context.Context, ids []site.NodeID, sure bool) (roll, error) {
	const lookEvery = 50 * time.Millisecond
	unknown := func(now mono.Time, c *controller.Controller) time.Duration {
		if sure && c.Listening(now) && slices.ContainsFunc(ids, func(id site.NodeID) bool { return !c.Alive(id) }) {
			return lookEvery
		}
		return c.RollCall(now)
	}
	return lookAfter(ctx, s, unknown, func(now mono.Time, c *controller.Controller) roll {
		if !c.Leading() {
			return roll{}
		}
		return roll{each(ids, c.Alive), c.Listening(now)}
	})
}

// lookAfter is look once delay returns 0.
func lookAfter[T any](ctx context.Context, s *service, delay func(mono.Time, *controller.Controller) time.Duration, see func(mono.Time, *controller.Controller) T) (T, error) {
	var found T
	for {
		left, err := look(ctx, s, func(now mono.Time, c *controller.Controller) time.Duration {
			left := delay(now, c)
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
