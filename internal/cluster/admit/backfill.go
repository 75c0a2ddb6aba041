package admit

import (
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// backfill starts jobs from behind the front job. Room is kept for that job, and for those with claims.
//
// The running jobs' time limits may say when and where the front job will fit. If they do not, its room
// is as nearest.go guesses. Jobs may then take that only on the terms that lend.go sets out.
func (r *round) backfill(claims []claim) {
	f, w := &r.front, r.wantOf(r.front.entry)
	if r.pool.total.free < r.queue.bySize.firstFrom(0).size {
		return
	}
	r.startClaims(claims, w)
	if !r.plan.Empty() {
		// A claimant may have started on other nodes than it claimed, and on a later claim's. That
		// one then needs the nodes that the first has left, so the claims must be worked out again.
		return
	}
	ahead := []entry{f.entry}
	for _, c := range claims {
		ahead = append(ahead, c.entry)
	}
	others := slices.DeleteFunc(r.line(), func(t turn) bool { return slices.Contains(ahead, t.entry) })
	if elder := r.elder(); elder.id != 0 && elder != f.entry && r.hasPreempted(f.entry) {
		// Each new victim would let one more job pass the oldest.
		others = slices.DeleteFunc(others, func(t turn) bool { return t.preemptible && t.priority >= elder.priority })
	}
	pass := func(jobs []turn, allowed func(entry) bool) {
		r.startAny(jobs, func(e entry) bool { return allowed(e) && r.leavesQuota(e, ahead) && r.leavesLimits(e, ahead) })
	}

	spare := r.now.Sub(f.since) / lendDivisor
	if f.due != 0 {
		spare = f.due.Sub(r.now)
	}
	if len(claims) > 0 {
		soonest := spare
		for _, c := range claims {
			soonest = min(soonest, c.due.Sub(r.now))
		}
		pass(others, func(e entry) bool { return r.endsWithin(e, soonest) })
	}
	for _, c := range claims {
		if c.entry == f.entry {
			defer r.pool.withholdFor(c.want, c.pieces)()
		} else {
			defer r.keep(c.want, c.pieces)()
		}
	}
	if len(claims) > 0 { // a job that took these watts would only be preempted for them
		for _, blocked := range claims[len(claims)-1].behind {
			defer r.keep(blocked, nil)()
		}
	}
	lend := func(jobs []turn) {
		pass(jobs, func(e entry) bool {
			return r.endsWithin(e, spare) || f.due == 0 && r.soonRepaid(e) || f.awaitsLike && e.priority >= f.priority && e.size < f.size
		})

		undo := r.keep(w, r.frontRoom(w))
		pass(jobs, func(entry) bool { return true })
		undo()

		r.lendStalled(jobs)
	}
	if r.narrow(w) || f.stalled(r.now) {
		defer r.keepForNext(w, others, lend)()
	}
	lend(others)
}

// frontRoom returns the room that is kept for the front job.
func (r *round) frontRoom(w want) []state.Piece {
	kept := r.front.room
	if r.front.due == 0 {
		kept = r.mayNeed(w)
	}
	return kept
}

// startClaims starts the jobs behind the front job whose victims have left them room. One that must still wait keeps its claim from the later ones.
func (r *round) startClaims(claims []claim, front want) {
	reclaiming := slices.ContainsFunc(claims, func(c claim) bool { return c.guaranteed() }) // which the front job's room does not hold up
	if r.front.due != 0 && !reclaiming {
		defer r.keep(front, r.front.room)()
	}
	for _, c := range claims {
		switch {
		case c.entry == r.front.entry: // these may differ from its room, which a later claim may then count on
			defer r.pool.withholdFor(c.want, c.pieces)()
		case !r.spent():
			obstacle := r.startAs(c.entry, c.want)
			if r.refused = obstacle == ramp; obstacle != none {
				defer r.keep(c.want, c.pieces)()
			}
		}
	}
}

// endsWithin reports whether a job's time limit makes sure that, started now, it has gone within d.
// Its epilog is left out, as that of the jobs which d is worked out from is.
func (r *round) endsWithin(e entry, d time.Duration) bool {
	job := r.state.Job(e.id)
	prolog := r.prologs.expected(r.state.LongestScripts().Prolog)
	return job.TimeLimit > 0 && prolog+job.WarnAfter()+job.GracePeriod()+turnaround <= d
}

// leavesQuota reports whether a job fits its user's quota beside the user's next job, and those of theirs that it passes.
func (r *round) leavesQuota(e entry, passed []entry) bool {
	need := e.size
	if next, _ := e.lane.jobs.Min(); next != e && !slices.Contains(passed, next) {
		need += next.size
	}
	if !slices.Contains(passed, e.lane.ahead) {
		need += e.user.keptFrom(e)
	}
	for _, other := range passed {
		if other.user == e.user && r.queue.has(other) {
			need += other.size
		}
	}
	return e.size == 0 || e.user.affords(need)
}

// spent reports whether the round may start no more jobs.
func (r *round) spent() bool {
	return r.refused || len(r.plan.Starts) >= maxSteps || r.pieces >= maxPieces
}

// startAny starts those of the jobs that are allowed and fit.
func (r *round) startAny(jobs []turn, allowed func(entry) bool) {
	type sort struct {
		*user
		state.Demand
		retry, guest bool
	}
	noRoom := map[sort]bool{}
	for _, t := range jobs {
		if r.spent() {
			return
		}
		if t.size > r.pool.total.free || !allowed(t.entry) || !r.queue.ready(t.entry) {
			continue
		}
		job := r.state.Job(t.id)
		if its := (sort{t.user, job.Demand(), len(job.FailedOn) > 0, job.MayUseSpares()}); !noRoom[its] {
			obstacle := r.start(t.entry)
			// A curtailment goes by more than a job's demand.
			noRoom[its], r.refused = obstacle != none && obstacle != curtailment, obstacle == ramp
		}
	}
}

// keep sets aside what is free of the pieces, and a job's watts, and returns a function that undoes it.
func (r *round) keep(w want, pieces []state.Piece) (undo func()) {
	return r.setAside(w, pieces, func(need, _ site.Watts) site.Watts { return need })
}

// keepFree is keep for all that is free and that a job could use. What comes free afterwards is not kept.
func (r *round) keepFree(w want) (undo func()) {
	return r.setAside(w, r.roomFor(w, 1<<mostDoublings), func(need, left site.Watts) site.Watts { return min(need, max(left, 0)) })
}

// wattsMayLack reports whether a job could have accelerators and yet lack watts. Silent nodes can leave even a loose cap short.
func (r *round) wattsMayLack() bool {
	return r.state.CapsBind() || r.state.Total().Protected > 0 || r.silencesBind()
}

// setAside withholds the pieces, and takes some of what a job needs from the watts that are left. It is
// not known which of the feeders that it could use will be asked for them, so all are.
func (r *round) setAside(w want, pieces []state.Piece, part func(need, left site.Watts) site.Watts) (undo func()) {
	taken := map[*site.Watts]site.Watts{}
	if w.protected || r.wattsMayLack() {
		for _, g := range w.groups() {
			for _, limit := range [...]state.Cap{state.WholeSite, state.Cap(g.feeder)} {
				left, need := r.pool.headroomUnder(limit), site.Watts(w.size)*g.need(w.protected)
				if w.protected {
					need += r.unborrowable(w, limit)
				}
				taken[left] = max(taken[left], part(need, *left))
			}
		}
	}
	for left, need := range r.pool.limitsNeeded(w, pieces) {
		taken[left] = part(need, *left)
	}
	for left, watts := range taken {
		*left -= watts
	}
	giveBack := r.pool.withholdFor(w, pieces)
	return func() {
		giveBack()
		for left, watts := range taken {
			*left += watts
		}
	}
}
