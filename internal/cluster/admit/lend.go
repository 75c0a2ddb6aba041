package admit

import (
	"math"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// If the jobs in the front job's way have no time limits, nobody knows whether they will end in a minute or
// never, and the same goes for a job that borrows its room. To keep the room for ever can stop the whole queue,
// and to lend it freely can starve the front job. So it is lent in four cases:
//
//   - the front job has only just been queued, and the end of one job would do for it (awaitsItsLike);
//   - the loan will soon be made good (soonRepaid);
//   - it cannot matter, whichever job ends first (mayNeed);
//   - no room has come free for a long time (lendStalled).

// awaitsItsLike reports whether the front job should, for now, wait for the end of one running job that is as large as itself.
// That idles nothing, while gathering its room from small jobs idles half of it for as long as that takes. The wait counts
// from when the job was queued, so it has long been over by the time that a job comes to the front of a long queue.
func (r *round) awaitsItsLike() (found bool) {
	f := &r.front
	if r.now.Sub(r.state.Job(f.id).Since()).Abs() >= awaitLikeFor || r.turnover.at(r.now).freed >= float64(briskTimes*(f.size-r.pool.total.free)) {
		return false
	}
	r.placed.Scan(func(t timed) bool {
		job := r.state.Job(t.id)
		if job.Accelerators < f.size {
			return true
		}
		// A gang's accelerators come free node by node, and the first of them must be kept.
		found = job.State == state.Running && job.Tasks == len(job.Placement)
		return found
	})
	return found
}

// soonRepaid reports whether the front job may preempt a job, or has only just begun to
// wait on a site where jobs end so often that as much room comes free again within seconds.
func (r *round) soonRepaid(e entry) bool {
	f := &r.front
	if e.standing() < f.standing() {
		return e.preemptible && r.couldTakeBack(e)
	}
	return r.now.Sub(r.waits[f.id].began) < briskFor && r.turnover.at(r.now).held >= float64(briskTimes*f.size) &&
		r.pool.total.free*idleDivisor > r.pool.total.capacity
}

// turnover is of the jobs that have ended, each weighted by exp(−its time since then ÷ turnoverSpan).
type turnover struct {
	// freed is their accelerators, and held is the mean number that they held in their last turnoverSpan.
	freed, held float64
	updated     site.Time
}

func remembered(age time.Duration) float64 {
	return math.Exp(-age.Abs().Seconds() / turnoverSpan.Seconds())
}

func (t turnover) at(now site.Time) turnover {
	left := remembered(now.Sub(t.updated))
	return turnover{left * t.freed, left * t.held, now}
}

func (t *turnover) ended(at site.Time, job *state.Job) {
	ran := min(max(at.Sub(job.Started), 0), turnoverSpan)
	*t = t.at(at)
	t.freed += float64(job.Accelerators)
	t.held += float64(job.Accelerators) * ran.Seconds() / turnoverSpan.Seconds()
}

// mayNeed returns the free accelerators that the front job might come to need. If the end of any one
// of the jobs that it waits for would let it start, those are the ones that it would then take.
func (r *round) mayNeed(w want) (pieces []state.Piece) {
	waiting := r.waits[r.front.id]
	if waiting.blockers == 0 || waiting.blockers > maxPruned {
		return r.roomFor(w, r.keptTimes(r.front.entry))
	}
	for _, job := range r.startedBetween(0, waiting.since) {
		room := r.tryWithout(w, job)
		if room == nil {
			return r.roomFor(w, r.keptTimes(r.front.entry))
		}
		pieces = append(pieces, room...)
	}
	return pieces
}

// wait follows a job for which room is kept. It outlasts the times when a more urgent job is at the front.
type wait struct {
	// began is when room was first kept. The job waits for the blockers, which are
	// the placed jobs that started up to since. One of them last ended at grew.
	// began ≤ since ≤ grew.
	began, since, grew site.Time
	blockers           int
	// started is the tally's when it began.
	started int
	// room is the accelerators that are free or held by later jobs, of the site's capacity.
	room, capacity int
}

// patience is how long after grew the room stays idle. It is longer where room has been coming free slowly, and
// where little is idle. It has no bound once borrowers have been in the job's way, so it comes to outlast any jobs that do end.
func (w *wait) patience() time.Duration {
	stretch := min(max(muchIdle*float64(w.capacity)/float64(max(w.room, 1)), 1), mostStretch)
	return time.Duration(stretch*float64(firstPatience)) + (w.since.Sub(w.began)+min(w.grew.Sub(w.since), mostGrowth))/2
}

// lendable returns the part of the room that may be on loan. It rises from 0 to 1 over a second patience.
func (w *wait) lendable(now site.Time) float64 {
	return min(max(now.Sub(w.grew).Seconds()/w.patience().Seconds()-1, 0), 1)
}

// followWait brings the front job's wait up to date.
func (r *round) followWait(w want) {
	f := &r.front
	waiting := r.waits[f.id]
	if waiting == nil || waiting.grew > r.now { // or the clock was set back
		waiting = &wait{began: r.now, since: r.now, grew: r.now, blockers: r.placed.Len(), started: r.tally.started}
		r.waits[f.id] = waiting
	}
	later := r.startedBetween(waiting.since+1, math.MaxInt64)
	waiting.room, waiting.capacity = r.pool.total.free, r.pool.total.capacity
	for _, job := range later {
		waiting.room += job.Accelerators
	}
	if blockers := r.placed.Len() - len(later); blockers != waiting.blockers {
		waiting.grew, waiting.blockers = r.now, blockers
	}
	// Once only later jobs are in its way, it waits for those, and lends them no more.
	if len(later) > 0 && (waiting.grew == r.now || waiting.lendable(r.now) > 0) && r.tryWithout(w, later...) != nil {
		waiting.since, waiting.grew, waiting.blockers, waiting.room = r.now, r.now, r.placed.Len(), r.pool.total.free
	}
	if f.lendFrom = 0; f.due == 0 || f.due.Sub(r.now) > farOff {
		f.lendFrom = waiting.grew.Add(waiting.patience())
	}
}

// stalled reports whether the front job has waited in vain for so long that it no longer holds others back.
func (f *front) stalled(now site.Time) bool { return f.lendFrom != 0 && now > f.lendFrom }

// lendStalled lets any of the jobs take the lendable part of a stalled front job's room.
func (r *round) lendStalled(jobs []turn) {
	if !r.front.stalled(r.now) {
		return
	}
	waiting := r.waits[r.front.id]
	kept := (1 - waiting.lendable(r.now)) * float64(waiting.room)
	r.startAny(jobs, func(e entry) bool { return float64(r.pool.total.free-e.size) >= kept })
}

// startedBetween returns the placed jobs that started at from, at to, or in between.
func (r *round) startedBetween(from, to site.Time) (jobs []*state.Job) {
	r.placed.Ascend(timed{at: from}, func(t timed) bool {
		if t.at <= to {
			jobs = append(jobs, r.state.Job(t.id))
		}
		return t.at <= to
	})
	return jobs
}
