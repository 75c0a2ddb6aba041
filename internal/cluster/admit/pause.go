package admit

import (
	"fmt"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// cancelPause is how long the next page of a cancellation is waited for. A page may take away the job that kept
// the rest waiting, and no order of the pages rules that out, since any job can be at the front.
const cancelPause = 10 * time.Second

// pause keeps all of a user's jobs from starting. Each field is when one of its causes ends.
type pause struct {
	scripts, cancelling site.Time
}

// timeLeft returns how long a cause that lasts for span has yet to run. It has ended if the clock has been set back.
func timeLeft(now, until site.Time, span time.Duration) time.Duration {
	if until <= now || until.Sub(now) > 2*span {
		return 0
	}
	return until.Sub(now)
}

// why returns the reason of a job that the pause keeps waiting, or "" if it is over.
func (p pause) why(now site.Time) string {
	switch scripts := timeLeft(now, p.scripts, state.ScriptPause); {
	case scripts > 0:
		return fmt.Sprintf("back-off: prologs or epilogs keep failing for its user's jobs, which are tried again in %v", roundUp(scripts))
	case timeLeft(now, p.cancelling, cancelPause) > 0:
		return "queue: many of its user's jobs are being cancelled"
	}
	return ""
}

// followPauses takes the jobs that one command has changed.
func (a *Admitter) followPauses(changes *state.Changes) {
	cancelled := map[string]int{}
	for _, c := range changes.Jobs {
		switch {
		case c.Old == nil:
		case c.Old.State == state.Queued && c.New.State == state.Cancelled:
			cancelled[c.New.User]++
		case c.Old.State.Placed():
			a.followScriptPause(c.New.User)
		}
	}
	total := 0
	for _, count := range cancelled {
		total += count
	}
	for name := range cancelled {
		p := a.paused[name]
		p.cancelling = 0
		if total >= state.CancelPage {
			p.cancelling = changes.At.Add(cancelPause)
		}
		a.paused[name] = p
	}
}

func (a *Admitter) followScriptPause(name string) {
	if until := a.state.User(name).PausedUntil; until != 0 {
		a.paused[name] = pause{until, a.paused[name].cancelling}
	}
}

// suspendPaused takes the users who are paused out of this round.
func (r *round) suspendPaused() {
	for name, p := range r.paused {
		if p.why(r.now) == "" {
			delete(r.paused, name)
			r.changed = true
		} else {
			r.queue.suspend(r.queue.user(r.state, name))
		}
	}
}
