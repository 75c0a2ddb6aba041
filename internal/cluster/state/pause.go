package state

import (
	"reflect"
	"slices"
	"time"

	"splay/internal/base/site"
)

// CancelPause is how long the next page of a cancellation is waited for. A page may take away the job that kept
// the rest waiting, and no order of the pages rules that out, since any job can be at the front.
const CancelPause = time.Minute

// A pause holds back the jobs that a cancellation's page has left for the next. The last page needs
// to end no pause, since it leaves none of those jobs queued.
type pause struct {
	Named Selection `cbor:"1,keyasint"`
	From  site.Time `cbor:"2,keyasint" clock:"moves"`
}

// over reports whether a pause has run out, or the clock has been set back since it began.
func (p *pause) over(now site.Time) bool { return now.Sub(p.From).Abs() >= CancelPause }

// pauseFor takes what a page leaves for the next, if anything, and replaces the pause of the page before.
func (s *State) pauseFor(now site.Time, next *Selection) {
	if next == nil {
		return
	}
	kept := slices.DeleteFunc(slices.Clone(s.head.Pauses), func(p pause) bool {
		return p.over(now) || p.isOf(next)
	})
	s.head.Pauses = append(kept, pause{*next, now})
}

// isOf reports whether a pause was left by an earlier page of the cancellation that names these jobs.
func (p *pause) isOf(named *Selection) bool {
	own := p.Named
	own.To, own.Reached = named.To, named.Reached // which change from page to page
	return reflect.DeepEqual(&own, named)
}

// Reached returns the [Selection.Reached] of the latest page of a cancellation, or 0. Jobs above it may have been queued since.
func (s *State) Reached(named *Selection) site.JobID {
	for i := range s.head.Pauses {
		if p := &s.head.Pauses[i]; p.isOf(named) {
			return p.Named.Reached
		}
	}
	return 0
}

// PausedUntil returns until when a job waits for a cancellation's next page, or 0.
func (s *State) PausedUntil(now site.Time, job *Job) site.Time {
	for i := range s.head.Pauses {
		p := &s.head.Pauses[i]
		wasQueued := job.AttemptNumber == 0 || job.Since() <= p.From
		if wasQueued && !p.over(now) && p.Named.Has(job) {
			return p.From.Add(CancelPause)
		}
	}
	return 0
}
