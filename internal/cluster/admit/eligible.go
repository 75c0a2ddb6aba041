package admit

import (
	"fmt"
	"time"

	"github.com/tidwall/btree"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// A queued job competes for a start only once it is eligible. Until then no room is kept for it, no ballast holds its
// place, and it costs a round nothing. It passes these stages in order:
//
//	held or dependent (in no index) → early → dated → beyond its array's limit → backing off → the queue

// eligibility holds the queued jobs that wait for a time, or for others of their array.
type eligibility struct {
	early agenda
	// dated holds the jobs whose date has come by the site clock alone, and dateAhead is how far the wall clocks are ahead of that.
	dated     agenda
	dateAhead time.Duration

	arrays map[site.JobID]*window
	// stirred are the arrays that may have room for more of their jobs.
	stirred btree.Set[site.JobID]
}

// window lets no more of an array's jobs compete or run than its limit.
type window struct {
	limit        int
	open, beyond btree.Set[site.JobID]
}

// offer lets a queued job compete for a start, once it is eligible.
func (a *Admitter) offer(job *state.Job) {
	switch {
	case job.Withheld():
	case job.AttemptNumber == 0 && job.EarliestStart() != 0:
		a.early.mark(a.queue.user(a.state, job.User), timed{job.EarliestStart(), job.ID}, +1)
	default:
		a.offerOnTime(job)
	}
}

func (a *Admitter) offerOnTime(job *state.Job) {
	if w := a.windowOf(job); w != nil && !w.open.Contains(job.ID) {
		w.beyond.Insert(job.ID)
	} else if !a.followRestart(job) {
		a.offerToQueue(job)
	}
}

// offerToQueue queues an eligible job that holds no room, once any back-off is over.
func (a *Admitter) offerToQueue(job *state.Job) {
	if until, failed := backoff(job); failed {
		a.backingOff.Set(until)
	} else {
		a.enqueue(a.entry(job))
	}
}

// windowOf returns that of the job's array for a change, or nil if the job has no limit.
func (a *Admitter) windowOf(job *state.Job) *window {
	if job.ArrayLimit == 0 {
		return nil
	}
	if a.arrays[job.Array] == nil {
		a.arrays[job.Array] = &window{limit: job.ArrayLimit}
	}
	a.stirred.Insert(job.Array)
	return a.arrays[job.Array]
}

// followWindow takes a job's new record. One that is queued again keeps its place in the window.
func (a *Admitter) followWindow(job *state.Job) {
	switch w := a.windowOf(job); {
	case w == nil:
	case job.State.Placed():
		w.beyond.Delete(job.ID)
		w.open.Insert(job.ID)
	case job.State.Finished() || job.Withheld():
		w.beyond.Delete(job.ID)
		w.open.Delete(job.ID)
	}
}

// fillWindows lets the next jobs of the arrays compete. It is called once the Admitter has caught up with the state.
func (a *Admitter) fillWindows() {
	for _, array := range a.stirred.Keys() {
		w := a.arrays[array]
		a.narrow(w)
		for w.open.Len() < w.limit && w.beyond.Len() > 0 {
			id, _ := w.beyond.PopMin()
			w.open.Insert(id)
			a.offerOnTime(a.state.Job(id))
		}
		if w.open.Len() == 0 {
			delete(a.arrays, array)
		}
	}
	a.stirred.Clear()
}

// narrow takes jobs out of a window that is over its limit. That happens on a follower, whose leader may have had others in its own.
func (a *Admitter) narrow(w *window) {
	for i := w.open.Len() - 1; i >= 0 && w.open.Len() > w.limit; i-- {
		id, _ := w.open.GetAt(i)
		if job := a.state.Job(id); job.State == state.Queued {
			w.open.Delete(id)
			a.followJob(job, -1, 0)
			a.followJob(job, +1, 0)
		}
	}
}

// SetDateAhead says how far most of the controllers' wall clocks are ahead of the site clock. Either may be right,
// so a job that was given a date waits for both. Wall clocks that are over [state.MostDoubt] behind hold no job back.
func (a *Admitter) SetDateAhead(ahead time.Duration) {
	a.dateAhead = ahead
	if ahead < -state.MostDoubt {
		a.dateAhead = 0
	}
}

// date returns the time by the wall clocks.
func (a *Admitter) date(now site.Time) site.Time { return now.Add(a.dateAhead) }

// beginDate returns the date that the wall clocks must reach for a job. A step back by years takes the date with it.
func beginDate(job *state.Job) timed { return timed{min(job.Begin, job.EarliestStart()), job.ID} }

// untilBegin returns how long a job has yet to wait for the time that it was told to begin. It is not positive once that has come.
func (a *Admitter) untilBegin(now site.Time, job *state.Job) time.Duration {
	if job.AttemptNumber > 0 {
		return 0
	}
	return max(job.EarliestStart().Sub(now), beginDate(job).at.Sub(a.date(now)))
}

// endEarliness lets the jobs compete whose time to begin has come.
func (r *round) endEarliness() {
	r.early.takeDue(r.now, func(u *user, id site.JobID) { r.dated.mark(u, beginDate(r.state.Job(id)), +1) })
	r.dated.takeDue(r.date(r.now), func(_ *user, id site.JobID) {
		r.offerOnTime(r.state.Job(id))
		r.changed = true
	})
	r.fillWindows()
}

// whyIneligible says why a queued job does not compete yet, or returns "".
func (a *Admitter) whyIneligible(now site.Time, job *state.Job) string {
	switch w := a.arrays[job.Array]; {
	case job.Held == state.HeldByOperator:
		return "held: an operator has held it"
	case job.PrologFailures >= state.MaxPrologFailures:
		return fmt.Sprintf("held: a prolog has failed for it %d times in a row, and `splay logs` says how; it is tried again after `splay release %d`", job.PrologFailures, job.ID)
	case job.Held == state.HeldByUser && job.OutOfEpilogLosses():
		return fmt.Sprintf("held: it and an epilog have both failed %d times, and `splay logs` says how; it is tried again after `splay release %d`", job.EpilogLosses, job.ID)
	case job.Held == state.HeldByUser:
		return fmt.Sprintf("held: until `splay release %d`", job.ID)
	case len(job.Awaits) > 0:
		d := job.Awaits[0]
		text := fmt.Sprintf("dependency: it waits for %s to %s", d.Jobs(), [...]string{"succeed", "end", "fail"}[d.On])
		if len(job.Awaits) > 1 {
			text += fmt.Sprintf(", and for %d more", len(job.Awaits)-1)
		}
		return text
	case a.untilBegin(now, job) > 0:
		return fmt.Sprintf("begin: it may start in %v", roundUp(a.untilBegin(now, job)))
	case w != nil && w.beyond.Contains(job.ID):
		return fmt.Sprintf("array: only %d of its array's jobs may run at once", w.limit)
	}
	return ""
}
