package admit

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// prologSpan is the least time for which a slow prolog is remembered.
const prologSpan = 30 * time.Minute

// prologs is how long jobs have lately waited from their placement to their commands. A prolog's timeout
// is minutes where it takes a second, and backfill that allowed for the timeout would find no gap long enough.
type prologs struct {
	// longest is of the waits that have ended from since on, and earlier of those in the span before. since is 0 until one has.
	since            site.Time
	longest, earlier time.Duration
}

func (p *prologs) followChange(c state.JobChange) {
	if c.Old != nil && c.Old.Begun != c.New.Begun {
		p.follow(c.New)
	}
}

// follow takes the wait of a job whose start has been dated.
func (p *prologs) follow(job *state.Job) {
	if job.State != state.Running || job.Begun == 0 {
		return
	}
	if p.since == 0 || job.Begun.Sub(p.since).Abs() > prologSpan {
		*p = prologs{since: job.Begun, earlier: p.longest}
	}
	p.longest = max(p.longest, job.Begun.Sub(job.Started))
}

// expected returns the time to allow for a prolog: half as much again as the slowest of late.
func (p *prologs) expected(timeout time.Duration) time.Duration {
	if p.since == 0 {
		return timeout
	}
	return min(timeout, max(p.longest, p.earlier)*3/2)
}
