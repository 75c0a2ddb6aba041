package admit

import (
	"slices"

	"splay/internal/site"
	"splay/internal/state"
)

// backfill starts jobs from behind the front job, if they end before its room is needed or keep off that room.
//
// The running jobs' time limits may say when and where it will fit. If they do not, any node that it could
// use may be the one that it needs. The room is then lent only to jobs that are sure to give it back soon:
// those that it may preempt, and those with a time limit that is short beside its wait so far.
func (r *round) backfill() {
	f, w, ending := &r.front, r.wantOf(r.front.entry), r.ending()
	count, kept := r.forecast(w, ending)
	if f.due = 0; kept != nil && count > 0 {
		end, _ := latestEnd(ending[count-1])
		f.due = end.at
	}
	if r.pool.total.free == 0 {
		return
	}
	spare := r.now.Sub(f.since) / lendDivisor
	if f.due != 0 {
		spare = f.due.Sub(r.now)
	}
	others := slices.DeleteFunc(r.queue.first(), func(t turn) bool { return t.id == f.id })
	// Room that is coming free for another urgent job must not go back to its victims.
	for i, t := range slices.Backward(others) {
		if r.hurried[t.id] {
			others = others[:i+1]
			break
		}
	}
	brief := func(e entry) bool {
		job := r.state.Job(e.id)
		return job.TimeLimit > 0 && job.WarnAfter()+job.GracePeriod()+turnaround <= spare ||
			f.due == 0 && e.preemptible && e.priority < f.priority
	}
	if !r.startAny(others, brief) {
		return
	}
	if f.due == 0 {
		kept = r.allUsable(w)
	}
	defer r.pool.withhold(kept)()
	r.keepWatts(w)
	r.startAny(others, func(entry) bool { return true })
}

// startAny starts those of the jobs that are allowed and fit, and reports whether more may start.
func (r *round) startAny(jobs []turn, allowed func(entry) bool) bool {
	type sort struct {
		*user
		state.Demand
		retry bool
	}
	noRoom := map[sort]bool{}
	for _, t := range jobs {
		if len(r.plan.Starts) == maxSteps || r.pieces >= maxPieces {
			return false
		}
		if t.size > r.pool.total.free || !allowed(t.entry) || !r.queue.ready(t.entry) {
			continue
		}
		job := r.state.Job(t.id)
		its := sort{t.user, job.Demand(), len(job.FailedOn) > 0}
		if noRoom[its] {
			continue
		}
		obstacle := r.start(t.entry)
		if noRoom[its] = obstacle != none; obstacle == ramp {
			r.changed = true // so that it is tried again soon
			return false
		}
	}
	return true
}

// allUsable returns every free accelerator that a job might come to need.
func (r *round) allUsable(w want) (pieces []state.Piece) {
	defer r.pool.withhold(w.avoided)()
	for _, o := range w.options {
		for _, g := range o.groups {
			for free := 1; free <= g.size; free++ {
				for _, id := range g.byFree[free] {
					slots := r.pool.nodes[id].free
					if o.Each > 0 {
						slots = lowest(slots, o.Each)
					}
					pieces = append(pieces, state.Piece{Node: id, Slots: slots})
				}
			}
		}
	}
	return pieces
}

// keepWatts sets aside a job's watts for the rest of the round, unless the caps can power every accelerator.
// It is not known which feeders will be asked for them, so all are.
func (r *round) keepWatts(w want) {
	if r.outlook.powerable == r.state.Total().Accelerators {
		return
	}
	var need site.Watts
	for _, o := range w.options {
		for _, g := range o.groups {
			need = max(need, site.Watts(w.size)*g.each)
		}
	}
	r.pool.headroom -= need
	for id := range r.pool.feeders {
		r.pool.feeders[id].headroom -= need
	}
}
