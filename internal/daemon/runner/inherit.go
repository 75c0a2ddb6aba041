package runner

import (
	"context"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/wait"
	"splay/internal/daemon/clock"
)

// A task that began before the cluster's format allowed it has a supervisor that knows of no time limit, and the
// leader cannot count an outage against it. So the agent keeps that limit, as soon as the controllers tell it one.

// askLimitEvery is how often such a task asks for its limit.
const askLimitEvery = 5 * time.Second

// keepLimit stops the task at its time limit, unless ctx is done or it is told to stop first.
func (t *task) keepLimit(ctx context.Context, started start) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.wanted, cancel)()
	began, alive := startTime(started.Supervisor)
	if !alive {
		return
	}
	limit := t.askLimit(ctx)
	if limit == 0 {
		return
	}
	gangEnds := make(chan mono.Time)
	if t.Nodes != 1 { // it is 0 for a task that was found on the disk
		t.runner.workers.Go(func() {
			t.keepReporting(ctx, began, func(end mono.Time) error {
				select {
				case gangEnds <- end:
				case <-ctx.Done():
				}
				return nil
			})
		})
	}
	if !waitUntil(ctx, began.Add(limit), gangEnds) || t.wanted.Err() != nil {
		return
	}
	t.overran.Store(true)
	started.Overran = true
	_ = t.dir.save(startFile, started) // without it, an agent that restarts just now has the job queued again
	t.stop()
}

// askLimit returns the task's [Spec.StopAfter] once that is known, or 0 if it has none or ctx is done.
func (t *task) askLimit(ctx context.Context) time.Duration {
	for again := true; again; again = wait.For(ctx, askLimitEvery) {
		try, done := context.WithTimeout(ctx, fetchTimeout)
		spec, err := t.runner.config.Fetch(try, t.Job, t.Attempt, 0)
		if done(); err == nil && !spec.LimitUntold {
			return spec.StopAfter
		}
	}
	return 0
}

// waitUntil reports whether the machine's clock reached a task's own end, or the latest word of its gang's, before ctx was done.
func waitUntil(ctx context.Context, own mono.Time, gangEnds <-chan mono.Time) bool {
	for now, deadline := clock.Now(), own; now < deadline; now = clock.Now() {
		select {
		case <-time.After(clock.Sleep(now, deadline)):
		case end := <-gangEnds:
			deadline = min(own, end)
		case <-ctx.Done():
			return false
		}
	}
	return ctx.Err() == nil
}
