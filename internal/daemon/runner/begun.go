package runner

import (
	"context"
	"time"
)

// TellBegun says of each running rank of a gang that its command has begun. A cluster that was restored from
// a backup which has the gang at its barrier would otherwise keep the other ranks waiting for this one.
func (r *Runner) TellBegun() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for k, t := range r.tasks {
		begun := r.inherited[k] || t.phase.Load() == handedOver
		if r.config.Held != nil && begun && t.listed && t.gang && t.result.State == 0 {
			t.keepTelling(r.ctx, t.tellBegun)
		}
		// Such a cluster also awaits each task's word on its witnesses.
		if begun {
			t.rereadPanel()
		}
	}
}

// tellBegun says that the command was hardly held up, which says nothing else of a gang that has a barrier.
func (t *task) tellBegun(ctx context.Context) error {
	if started := new(start); t.dir.load(startFile, started) == nil && started.SharedLimit { // it has none, and that would move its limit
		return nil
	}
	return t.runner.config.Held(ctx, t.Job, t.Attempt, time.Millisecond)
}
