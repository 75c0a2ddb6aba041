package admit

import (
	"slices"

	"splay/internal/site"
	"splay/internal/state"
)

// victim is a running job that allows preemption.
type victim struct {
	priority int32
	timed    // its start
}

// less puts first the lowest priority, and then the job that would lose the least work.
func (a victim) less(b victim) bool {
	return a.priority < b.priority || a.priority == b.priority && b.timed.less(a.timed)
}

// urgent reports whether a queued job may preempt some job, or has done so.
func (a *Admitter) urgent(e entry) bool {
	lowest, ok := a.victims.Min()
	return e.id != 0 && (ok && lowest.priority < e.priority || a.hurried[e.id])
}

// preempt makes room for the front job, and then for the next few, so that their victims' grace periods
// run side by side. It counts on the jobs that are stopping already, and stops none unless that is enough.
func (r *round) preempt() {
	if !r.urgent(r.front.entry) {
		return
	}
	gone := slices.DeleteFunc(r.ending(), func(job *state.Job) bool { return job.State != state.Stopping })
	r.vacate(+1, gone...)
	var taken []state.Piece
	defer func() {
		r.pool.release(taken)
		r.vacate(-1, gone...)
	}()
	line := slices.DeleteFunc(r.queue.first(), func(t turn) bool { return t.id == r.front.id })
	line = slices.Insert(line[:min(len(line), maxUrgent-1)], 0, turn{entry: r.front.entry})
	promised := map[*user]int{}
	for _, t := range line {
		if promised[t.user] += t.size; !t.user.affords(promised[t.user]) {
			continue
		}
		w := r.wantOf(t.entry)
		victims, enough := r.victimsFor(w, r.below(t.priority, gone))
		if !enough {
			return
		}
		gone = append(gone, victims...)
		pieces, _ := r.place(w, w.size)
		taken = append(taken, pieces...)
		for _, job := range victims {
			r.hurried[t.id] = true
			r.plan.Preemptions = append(r.plan.Preemptions, state.Preemption{Job: job.ID, Attempt: job.Attempt, For: t.id})
		}
	}
}

// below returns the jobs that one of this priority may preempt, but for those that are gone, the cheapest first.
func (r *round) below(priority int32, gone []*state.Job) (jobs []*state.Job) {
	skip := map[site.JobID]bool{}
	for _, job := range gone {
		skip[job.ID] = true
	}
	r.victims.Scan(func(v victim) bool {
		if v.priority < priority && !skip[v.id] {
			jobs = append(jobs, r.state.Job(v.id))
		}
		return v.priority < priority
	})
	return jobs
}

// victimsFor picks from the candidates the jobs that must end for another to fit, and vacates them.
func (r *round) victimsFor(w want, candidates []*state.Job) (victims []*state.Job, enough bool) {
	count, pieces := r.forecast(w, candidates)
	if pieces == nil {
		return nil, false
	}
	victims = candidates[:count]
	r.vacate(+1, victims...)
	// spare lets some of the victims run on, if the job fits without their room and watts.
	spare := func(which func(*state.Job) bool) {
		spared := slices.DeleteFunc(slices.Clone(victims), func(job *state.Job) bool { return !which(job) })
		if r.vacate(-1, spared...); r.try(w) == nil {
			r.vacate(+1, spared...)
		} else {
			victims = slices.DeleteFunc(victims, which)
		}
	}
	inTheWay := onNodesOf(pieces)
	spare(func(job *state.Job) bool { return !inTheWay(job) })
	for _, dearest := range slices.Backward(slices.Clone(victims[max(0, len(victims)-maxPruned):])) {
		spare(func(job *state.Job) bool { return job == dearest })
	}
	return victims, true
}
