package runner

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/wait"
	"splay/internal/daemon/clock"
)

// The leader counts a time limit from the task's claim, and a slow disk, link or agent may begin the
// command much later. So a claim that has grown old is repeated, which the leader counts from anew.

const (
	// lateStart is how old a claim may be when its command begins.
	lateStart = time.Second
	// repeatPatience is how long a command that is ready waits for the answer to a repeat.
	repeatPatience = 2 * time.Second
)

func stale(asked mono.Time) bool { return clock.Now().Sub(asked) > lateStart }

// repeatClaim returns errUnwanted if the task has been told to stop.
func (t *task) repeatClaim(ctx context.Context, patience time.Duration) error {
	ctx, done := context.WithTimeout(ctx, patience)
	defer done()
	spec, err := t.runner.config.Fetch(ctx, t.Job, t.Attempt, t.claim)
	if err != nil {
		return err
	}
	if t.noteCount(spec); spec.Abandoned {
		return errUnwanted
	}
	return nil
}

// keepClaiming repeats the claim until ready is called, so that a short limit does not pass while the task is readied.
func (t *task) keepClaiming(ctx context.Context, spec Spec) (ready func()) {
	ctx, ready = context.WithCancel(ctx)
	if spec.StopAfter > 0 {
		t.runner.workers.Go(func() {
			for wait.For(ctx, max(lateStart, spec.StopAfter/4)) && t.wanted.Err() == nil {
				_ = t.repeatClaim(ctx, fetchTimeout) // handOver asks last
			}
		})
	}
	return ready
}

// handOver calls begin, unless the task has a time limit and was told to stop while it was being readied.
func (t *task) handOver(ctx context.Context, spec Spec, begin func() error) error {
	if spec.StopAfter == 0 || !stale(spec.asked) {
		return begin()
	}
	asked := clock.Now()
	failure := t.repeatClaim(ctx, repeatPatience)
	if errors.Is(failure, errUnwanted) || t.wanted.Err() != nil {
		return errUnwanted
	}
	if err := begin(); err != nil || failure == nil && !stale(asked) {
		return err
	}
	t.runner.workers.Go(func() {
		ctx, done := context.WithTimeout(ctx, spec.StopAfter)
		defer done()
		for t.wanted.Err() == nil {
			if err := t.repeatClaim(ctx, fetchTimeout); err == nil || !wait.For(ctx, lateStart) {
				return
			}
		}
	})
	return nil
}

// tellHeld lets the controllers date the job's running time from a command that begins long after its claim.
// If they do not answer at once, it keeps the delay on the disk for the next agent.
func (t *task) tellHeld(ctx context.Context, held time.Duration) {
	tell := t.runner.config.Held
	if tell == nil || held < t.runner.config.heldAfter {
		return
	}
	t.runner.workers.Go(func() {
		patience, keep := repeatPatience, sync.OnceFunc(func() { _ = t.dir.save(heldFile, held) }) // without it, only this agent tells them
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
