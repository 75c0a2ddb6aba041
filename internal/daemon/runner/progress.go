package runner

import (
	"context"
	"os"
	"sync"
	"time"

	"splay/internal/base/wait"
)

// tellHeld lets the controllers date the job's running time from a command that begins long after its claim.
// If they do not answer at once, it keeps the delay on the disk for the next agent.
func (t *task) tellHeld(ctx context.Context, held time.Duration) {
	tell := t.runner.config.Held
	if tell == nil || held < t.runner.config.heldAfter {
		return
	}
	t.runner.workers.Go(func() {
		patience, keep := briefPatience, sync.OnceFunc(func() { _ = t.dir.save(heldFile, held) }) // without it, only this agent tells them
		for pause := pollEvery; t.wanted.Err() == nil; pause = min(2*pause, fetchTimeout) {
			try, done := context.WithTimeout(ctx, patience)
			err := tell(try, t.Job, t.Attempt, held)
			if done(); err == nil {
				_ = os.Remove(t.dir.path(heldFile)) // to tell them again does no harm
				return
			}
			patience = fetchTimeout
			if keep(); !wait.For(ctx, pause) {
				return
			}
		}
	})
}

// tellOverran has the controllers show the job as stopping and warn its other ranks at once. The limit holds without that.
func (t *task) tellOverran(ctx context.Context) {
	tell := t.runner.config.Overran
	if tell == nil {
		return
	}
	t.runner.workers.Go(func() {
		for pause := pollEvery; t.wanted.Err() == nil; pause = min(2*pause, fetchTimeout) {
			try, done := context.WithTimeout(ctx, fetchTimeout)
			err := tell(try, t.Job, t.Attempt)
			done()
			if err == nil || !wait.For(ctx, pause) {
				return
			}
		}
	})
}
