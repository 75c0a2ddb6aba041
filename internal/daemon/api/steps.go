package api

import (
	"context"
	"time"

	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
)

// longestStep is about how long one read may hold the state's loop at a time.
const longestStep = 2 * time.Millisecond

// inSteps does something for each of so many items on the state's loop, and lets other work in between.
// If the loop fails it, it stops early.
func (s *service) inSteps(ctx context.Context, items int, do func(c *controller.Controller, item int)) {
	done := 0
	step := func(_ mono.Time, c *controller.Controller) {
		for began := time.Now(); done < items && time.Since(began) < longestStep; done++ {
			do(c, done)
		}
	}
	for done < items {
		resume, err := s.onLoop(ctx, step)
		resume()
		if err != nil || ctx.Err() != nil {
			return
		}
	}
}
