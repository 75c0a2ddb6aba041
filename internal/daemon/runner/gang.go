package runner

import (
	"context"
	"time"

	"splay/internal/base/wait"
	"splay/internal/daemon/clock"
)

// A gang's time limit counts from its first command, so a rank that begins late has less of it left. The
// controllers count from the oldest claim, and start anew if that task turns out to have been held up.
// So a late rank goes on asking, and its supervisor keeps the latest answer.

// leastNotice is the soonest that an answer stops a task. It leaves time for
// another, since one that is given just as the site's clock steps is wrong.
const leastNotice = 3 * time.Second

// followGang tells the supervisor when the gang's limit ends, until the task is found not to be late or ctx is done.
func (t *task) followGang(ctx context.Context) {
	began := clock.Now()
	for pause := lateStart; t.wanted.Err() == nil; {
		try, done := context.WithTimeout(ctx, fetchTimeout)
		spec, err := t.runner.config.Fetch(try, t.Job, t.Attempt, 0)
		done()
		now, left := clock.Now(), max(spec.StopAfter-spec.Counted, leastNotice)
		switch age := now.Sub(began); {
		case err != nil || spec.StopAfter == 0 || t.tellTime(limitMessage, now.Add(left)) != nil:
			pause = min(2*pause, askLimitEvery)
		case spec.Counted <= age+lateStart:
			return
		default:
			pause = max(min(age, left/2), lateStart)
		}
		if !wait.For(ctx, pause) {
			return
		}
	}
}
