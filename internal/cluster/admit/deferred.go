package admit

import (
	"slices"

	"github.com/tidwall/btree"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// One command can give a million queued jobs a reason to let the others pass for a while. So they are not taken
// out of the queue then. Each is taken out when it comes near the front.

// deferrals holds the jobs that have been taken out, by when each is looked at again.
type deferrals struct {
	byTime *btree.BTreeG[timed]
	until  map[site.JobID]site.Time
}

func (d *deferrals) add(id site.JobID, until site.Time) {
	d.byTime.Set(timed{until, id})
	d.until[id] = until
}

func (d *deferrals) remove(id site.JobID) {
	d.byTime.Delete(timed{d.until[id], id})
	delete(d.until, id)
}

// deferral returns why a queued job lets the others pass, and until when at least. It returns 0 for one that does not.
func (a *Admitter) deferral(now site.Time, job *state.Job) (until site.Time, why string) {
	if until := a.state.PausedUntil(now, job); until != 0 {
		return until, "queue: it is among many jobs that are being cancelled"
	}
	if a.yieldsItsTurn(now, job) {
		return now.Add(lookEvery), "back-off: prologs keep failing for it, so its user's other jobs are tried first"
	}
	return 0, ""
}

// deferJob takes a job out of the queue if it is to let the others pass, and reports whether it did.
func (r *round) deferJob(e entry) bool {
	until, _ := r.deferral(r.now, r.state.Job(e.id))
	if until != 0 {
		r.queue.remove(e)
		r.deferred.add(e.id, until)
	}
	return until != 0
}

// chooseUndeferred is [round.choose] among the jobs that let no others pass.
func (r *round) chooseUndeferred() {
	for r.choose(); r.front.id != 0 && r.deferJob(r.front.entry); r.choose() {
		r.deferrals += len(r.front.user.lanes) // each of which may have been ranked
		if r.deferrals >= maxDeferred {        // the user may have any number more, which must hold nobody else back
			r.queue.suspend(r.front.user)
		}
	}
}

// line is [queue.first] without the jobs that let the others pass.
func (r *round) line() []turn {
	defer r.queue.batch()()
	return slices.DeleteFunc(r.queue.first(), func(t turn) bool { return r.deferJob(t.entry) })
}

// endDeferrals looks again at the jobs whose time is up, or is too far off because the clock was set back.
func (r *round) endDeferrals() {
	for range maxDeferred {
		t, due := nextDue(r.deferred.byTime, r.now, state.CancelPause)
		if !due {
			return
		}
		r.deferred.remove(t.id)
		if e := r.entry(r.state.Job(t.id)); !r.deferJob(e) {
			r.enqueue(e)
			r.changed = true
		}
	}
}
