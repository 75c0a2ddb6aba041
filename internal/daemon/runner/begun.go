package runner

import (
	"context"
	"time"
)

// TellBegun says of each running rank of a gang that its command has begun. A cluster that was restored from
// a backup which has the gang at its barrier would otherwise keep the other ranks waiting for this one.
func (r *Runner) TellBegun() {
	tell := r.config.Held
	r.mu.Lock()
	defer r.mu.Unlock()
	for k, t := range r.tasks {
		begun := r.inherited[k] || t.phase.Load() == handedOver
		if tell != nil && begun && t.listed && t.gang && t.result.State == 0 {
			t.keepTelling(r.ctx, func(ctx context.Context) error { return tell(ctx, t.Job, t.Attempt, time.Millisecond) })
		}
	}
}
