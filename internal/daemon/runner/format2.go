package runner

import (
	"cmp"
	"context"
	"errors"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/wait"
	"splay/internal/daemon/clock"
)

// This file keeps the time limit of an attempt that was placed before format 3. Such an attempt has no barrier.
// A disk or a backup of such a format may hold some that still run.

// The leader counts a time limit from the task's claim, and a slow disk, link or agent may begin the
// command much later. So a claim that has grown old is repeated, which the leader counts from anew.

// lateStart is how old a claim may be when its command begins.
const lateStart = time.Second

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
	if spec.Format2 && spec.StopAfter > 0 {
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
	if !spec.Format2 || spec.StopAfter == 0 || !stale(spec.asked) {
		return begin()
	}
	asked := clock.Now()
	failure := t.repeatClaim(ctx, briefPatience)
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

// A gang's time limit counts from its first command, so a rank that begins late has less of it left. Every rank
// tells the controllers how long it has run, and they answer with the longest. They lose that count when they
// all restart, until the first rank tells them again. So each rank goes on asking, and its supervisor keeps the latest answer.

// leastNotice is the soonest that an answer stops a task. It leaves time for
// another, since one that is given just as the site's clock steps is wrong.
const leastNotice = 3 * time.Second

// noteCount takes the end of the gang's limit from an answer that has just come.
func (t *task) noteCount(spec Spec) {
	end := mono.Never
	if spec.Counted > 0 {
		end = clock.Now().Add(spec.StopAfter - spec.Counted)
	}
	t.gangEnd.Store(int64(end))
}

// tellGangEnd passes the latest answer on to the supervisor. Repeating an answer does not renew the notice.
func (t *task) tellGangEnd() error { return t.passGangEnd(t.tellLimit) }

func (t *task) tellLimit(end mono.Time) error { return t.tellTime(limitMessage, end) }

func (t *task) passGangEnd(tell func(mono.Time) error) error {
	end := max(mono.Time(t.gangEnd.Load()), min(cmp.Or(t.toldEnd, mono.Never), clock.Now().Add(leastNotice)))
	err := tell(end)
	if err == nil {
		t.toldEnd = end
	}
	return err
}

// pauseAfter returns the wait before the next report. One that took long was out of date, so
// another follows soon. That is not done twice running, since the controllers may be overloaded.
func pauseAfter(lastPause, took, usual time.Duration) time.Duration {
	if took > lateStart && lastPause > lateStart {
		return lateStart
	}
	return max(usual, lateStart)
}

// followGang keeps the controllers and the supervisor up to date, until the task is to end or ctx is done.
func (t *task) followGang(ctx context.Context) {
	var counted result
	if _ = t.dir.load(draftFile, &counted); t.tell(nil) == nil { // with no count, it is taken to have just begun
		t.keepReporting(ctx, clock.Now().Add(-counted.Ran), t.tellLimit)
	}
}

// keepReporting says how long ago the command began, and tells each answer to whatever keeps the task's limit.
func (t *task) keepReporting(ctx context.Context, began mono.Time, tell func(mono.Time) error) {
	config := &t.runner.config
	if config.Report == nil {
		return
	}
	var soonest mono.Time // of the ends that were told and have not passed
	for pause := lateStart; t.wanted.Err() == nil; {
		try, done := context.WithTimeout(ctx, fetchTimeout)
		asked := clock.Now()
		spec, err := config.Report(try, t.Job, t.Attempt, max(asked.Sub(began), 1))
		if done(); err == nil {
			t.noteCount(spec)
			err = t.passGangEnd(tell)
		}
		if now := clock.Now(); err != nil {
			pause = min(2*pause, longestPause)
		} else {
			if end := min(t.toldEnd, began.Add(spec.StopAfter)); end < soonest || soonest < now {
				soonest = end
			}
			pause = pauseAfter(pause, now.Sub(asked), min(now.Sub(began), soonest.Sub(now)/4))
		}
		if !wait.For(ctx, pause) {
			return
		}
	}
}

// longestPause is the most that a rank waits between two tries to report.
const longestPause = 5 * time.Second
