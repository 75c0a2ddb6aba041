package admit

import (
	"reflect"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// cancelPause is how long the next page of a cancellation is waited for. A page may take away the job that kept
// the rest waiting, and no order of the pages rules that out, since any job can be at the front.
const cancelPause = time.Minute

// A pause holds back the jobs that a cancellation's page has left for the next. The last page needs
// to end no pause, since it leaves none of those jobs queued.
type pause struct {
	named state.Selection
	from  site.Time
}

// over reports whether a pause has run out, or the clock has been set back since it began.
func (p *pause) over(now site.Time) bool { return now.Sub(p.from).Abs() >= cancelPause }

// followPauses takes a command's changes. A page's pause replaces that of the page before.
func (a *Admitter) followPauses(changes *state.Changes) {
	next := changes.CancelsNext
	if next == nil {
		return
	}
	a.pauses = slices.DeleteFunc(a.pauses, func(p pause) bool {
		p.named.To = next.To // which falls as the newest jobs go
		return p.over(changes.At) || reflect.DeepEqual(&p.named, next)
	})
	a.pauses = append(a.pauses, pause{*next, changes.At})
}

// pausedUntil returns until when a job waits for a cancellation's next page, or 0.
func (a *Admitter) pausedUntil(now site.Time, job *state.Job) site.Time {
	for i := range a.pauses {
		p := &a.pauses[i]
		wasQueued := job.AttemptNumber == 0 || job.Since() <= p.from
		if wasQueued && !p.over(now) && p.named.Has(job) {
			return p.from.Add(cancelPause)
		}
	}
	return 0
}
