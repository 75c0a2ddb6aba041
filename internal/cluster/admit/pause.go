package admit

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// cancelPause is how long the next page of a cancellation is waited for. A page may take away the job that kept
// the rest waiting, and no order of the pages rules that out, since any job can be at the front.
const cancelPause = 10 * time.Second

// paused reports whether a user's jobs wait for such a page. They do not if the clock has been set back.
func (a *Admitter) paused(now site.Time, name string) bool {
	until := a.pauses[name]
	return now < until && until.Sub(now) <= 2*cancelPause
}

// followPauses takes the jobs that one command has changed.
func (a *Admitter) followPauses(changes *state.Changes) {
	var users []string // one for each cancelled job
	for _, c := range changes.Jobs {
		if c.Old != nil && c.Old.State == state.Queued && c.New.State == state.Cancelled {
			users = append(users, c.New.User)
		}
	}
	var until site.Time
	if len(users) >= state.CancelPage {
		until = changes.At.Add(cancelPause)
	}
	for _, name := range users {
		a.pauses[name] = until
	}
}

// suspendPaused takes the users who are paused out of this round. The front job keeps its
// turn and its room: it waits for no queued job, so no page can have let it start.
func (r *round) suspendPaused() {
	r.queue.spared = r.front.id
	for name := range r.pauses {
		if r.paused(r.now, name) {
			r.queue.suspend(r.queue.user(r.state, name))
		} else {
			delete(r.pauses, name)
			r.changed = true
		}
	}
}
