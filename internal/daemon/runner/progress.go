package runner

import (
	"context"
	"os"
	"sync"
	"time"

	"splay/internal/base/wait"
	"splay/internal/power/wire"
)

// tellHeld lets the controllers date the job's running time from a command that begins after a prolog, or long after its claim.
// If they do not answer at once, it keeps the delay on the disk for the next agent.
func (t *task) tellHeld(ctx context.Context, held time.Duration) {
	tell := t.runner.config.Held
	if tell == nil || held < t.runner.config.heldAfter && len(t.runner.config.Prolog) == 0 {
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
	if tell := t.runner.config.Overran; tell != nil {
		t.keepTelling(ctx, func(ctx context.Context) error { return tell(ctx, t.Job, t.Attempt) })
	}
}

// tellEnding has the controllers stop the rest of a gang whose rank has gone wrong, before that rank's accelerators are free.
func (t *task) tellEnding(ctx context.Context, ending result) {
	tell := t.runner.config.Ending
	if tell == nil || t.toldHow || t.Nodes == 1 || ending.State == 0 || ending.State == wire.TaskDone {
		return
	}
	t.toldHow = true
	t.keepTelling(ctx, func(ctx context.Context) error { return tell(ctx, ending.status(key{t.Job, t.Attempt})) })
}

// keepTelling makes a call in the background until it succeeds, or the task has been told to stop.
func (t *task) keepTelling(ctx context.Context, tell func(context.Context) error) {
	t.runner.workers.Go(func() {
		for pause := pollEvery; t.wanted.Err() == nil; pause = min(2*pause, fetchTimeout) {
			try, done := context.WithTimeout(ctx, fetchTimeout)
			err := tell(try)
			done()
			if err == nil || !wait.For(ctx, pause) {
				return
			}
		}
	})
}
