package admit

import (
	"maps"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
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
	return e.id != 0 && (ok && lowest.priority < e.priority || e.guaranteed() || a.hasPreempted(e))
}

// anyUrgent reports whether the front job or the fairest is urgent, or any job has preempted.
func (a *Admitter) anyUrgent() bool {
	return a.urgent(a.front.entry) || a.urgent(a.queue.fairest()) || len(a.hurried) > 0
}

// preempts reports whether a queued job has preempted others, or would do so at the front:
// it lacks room, and the jobs that it may preempt hold enough.
func (r *round) preempts(e entry) bool {
	switch {
	case r.hasPreempted(e):
		return true
	case !r.urgent(e) || r.harmless.id == e.id && r.now.Sub(r.harmless.at).Abs() < lookEvery:
		return false
	}
	gone := r.leaving(r.ending())
	r.vacate(+1, gone...)
	defer r.vacate(-1, gone...)
	if count, pieces := r.forecast(r.wantOf(e), r.preemptable(e, e.guaranteed(), gone)); count > 0 && pieces != nil {
		return true
	}
	r.harmless = timed{r.now, e.id}
	return false
}

func (a *Admitter) hasPreempted(e entry) bool {
	_, found := a.hurried[e.id]
	return found
}

// A fence holds the groups that a job may not preempt on, because what came free there would be kept for a job ahead of it.
type fence map[*group]bool

func (f fence) add(groups []*group) {
	for _, g := range groups {
		f[g] = true
	}
}

// outside returns where the job may go without crossing a fence.
func (w want) outside(closed fence) want {
	var options []option
	for _, o := range w.options {
		if o.groups = slices.DeleteFunc(slices.Clone(o.groups), func(g *group) bool { return closed[g] }); len(o.groups) > 0 {
			options = append(options, o)
		}
	}
	w.options = options
	return w
}

// leaving returns those of the ending jobs that there is no need to preempt. They are
// stopping, or are on a node that an urgent job waits for and will leave it no later than its victims.
func (r *round) leaving(ending []*state.Job) []*state.Job {
	by := map[site.NodeID]site.Time{}
	for _, h := range r.hurried {
		for _, piece := range h.pieces {
			by[piece.Node] = max(by[piece.Node], h.by)
		}
	}
	return slices.DeleteFunc(ending, func(job *state.Job) bool {
		end, _ := latestEnd(job)
		return job.State == state.Running && !slices.ContainsFunc(job.Placement, func(piece state.Piece) bool { return end.at <= by[piece.Node] })
	})
}

// A claim is the room that stopping jobs will leave to a queued one. due is the latest that the first of them ends.
type claim struct {
	entry
	want   want
	pieces []state.Piece
	due    site.Time
	// behind holds the jobs ahead of it that cannot make room. Its victims had to leave their watts too.
	behind []want
}

// preempt makes room for the front job, and then for the next few, so that their victims' grace periods
// run side by side. It counts on the jobs that are stopping already, and stops none unless that is enough.
// It returns the claims of the front job, of those that have preempted, and of those that have the right to their room first.
func (r *round) preempt(ending []*state.Job) (claims []claim) {
	f := &r.front
	if !r.anyUrgent() {
		return nil
	}
	gone := r.leaving(slices.Clone(ending))
	r.vacate(+1, gone...)
	var taken []state.Piece
	defer func() {
		r.pool.release(taken)
		r.vacate(-1, gone...)
	}()
	line := r.withReclaimersFirst(r.line())
	entitled := r.aheadOfPreemptors(line)
	line = slices.DeleteFunc(line, func(t turn) bool { return t.id == f.id || !r.urgent(t.entry) && !entitled[t.id] })
	promised, closed, tried := map[*user]int{}, fence{}, 0
	reclaims := newReclaims()
	blocked := blockers{round: r}
	defer blocked.giveBack()
	var awaited []state.Piece // nodes that are closed as by a fence, for jobs that take no others
	var behindSenior []*group // closed only to the jobs that do not outrank it
	for _, t := range slices.Insert(line, 0, turn{entry: f.entry}) {
		h, hurried := r.hurried[t.id]
		if t.priority <= f.priority {
			closed.add(behindSenior)
		}
		admitted, reclaiming := reclaims.judge(t.entry)
		if !admitted {
			continue
		}
		blocked.keepFrom(reclaiming)
		var w want
		w, h.closed = r.wantInLine(t.entry, reclaiming, closed, awaited)
		if t.id != f.id && !r.urgent(t.entry) && r.try(w) == nil {
			continue // it can make no room, so it fences none
		}
		if promised[t.user] += t.size; !t.user.affords(promised[t.user]) || len(w.options) == 0 {
			continue
		}
		if reclaiming && !hurried && reclaims.vain[w.job.Demand()] {
			continue
		}
		if tried++; tried > maxUrgent {
			break
		}
		victims, enough := r.victimsOf(t.entry, w, reclaiming, gone)
		if enough && r.queue.heldBackWithout(t.entry, slices.Concat(gone, victims)) {
			r.vacate(-1, victims...)
			continue
		}
		reclaims.note(t.entry, w, reclaiming, enough)
		if !enough {
			switch {
			case f.stalled(r.now):
			case w.size == 0: // it holds back no accelerators
			case w.options[0].confined():
				if t.id != f.id || !f.senior {
					awaited = append(awaited, wholeNodes(w.options[0].listed)...)
				}
				blocked.add(w, false)
			case t.id == f.id && f.senior: // a job of a higher priority leaves it what is free, but may make room of its own
				behindSenior = w.groups()
				blocked.add(w, true)
			default:
				closed.add(w.groups())
				blocked.add(w, false)
			}
			continue
		}
		gone = append(gone, victims...)
		pieces := r.claimRoom(t.entry, w, gone, ending)
		taken = append(taken, pieces...)
		defer r.pool.reserve(pieces, w.request, -1)
		defer r.protect(w, pieces, -1)
		h.pieces = pieces
		r.nominate(t.id, h, victims)
		if hurried || reclaiming || t.id == f.id || entitled[t.id] {
			claims = append(claims, claim{t.entry, w, pieces, r.firstEnd(pieces, gone), blocked.wants})
		}
	}
	return claims
}

// blockers are the jobs in a line that can make no room. Their watts are kept from the later jobs, but for those that reclaim.
type blockers struct {
	*round
	wants []want
	// senior says that the first is at the front by its age, and keeps only what is free.
	senior bool
	// undos has one function for each of the first so many, whose watts are kept now.
	undos []func()
}

func (b *blockers) add(w want, senior bool) {
	b.wants, b.senior = append(b.wants, w), b.senior || senior
}

// keepFrom leaves the pool what is there for the next job in the line.
func (b *blockers) keepFrom(reclaiming bool) {
	if reclaiming {
		b.giveBack()
		return
	}
	for _, w := range b.wants[len(b.undos):] {
		if b.senior && len(b.undos) == 0 {
			b.undos = append(b.undos, b.keepFree(w))
		} else {
			b.undos = append(b.undos, b.keep(w, nil))
		}
	}
}

func (b *blockers) giveBack() {
	for _, undo := range slices.Backward(b.undos) {
		undo()
	}
	b.undos = nil
}

// wantInLine returns where a job may make room, and the fence that it is held to, given what the jobs ahead of it have closed.
func (r *round) wantInLine(e entry, reclaiming bool, closed fence, awaited []state.Piece) (want, fence) {
	h, hurried := r.hurried[e.id]
	own := r.fenceFor(e, h, closed)
	if reclaiming { // no job that waits ahead of it may keep it from its guarantee
		own = fence{}
	}
	w := r.wantOf(e).outside(own)
	if hurried && r.try(w) != nil {
		return w, own
	}
	// It has preempted nobody, or the room that it made has gone to others, and its right to pass the fence with it.
	if !reclaiming {
		own = closed
		w = w.outside(closed)
		w.avoided = slices.Concat(w.avoided, awaited)
	}
	w.needsVictims = true
	return w, own
}

// nominate plans the preemption of a job's victims, if it has any, and remembers the room that they and any earlier ones leave it.
func (r *round) nominate(id site.JobID, h hurry, victims []*state.Job) {
	for _, job := range victims {
		h.by = max(h.by, r.now.Add(job.GracePeriod()))
		r.plan.Preemptions = append(r.plan.Preemptions, state.Preemption{Job: job.ID, Attempt: job.AttemptNumber, For: id})
	}
	if len(victims) > 0 {
		room := state.Nomination{Pieces: h.pieces, By: h.by}
		r.plan.Nominations = append(r.plan.Nominations, state.Nominate{Job: id, Room: room, TakesBaselines: true})
	}
	if _, hurried := r.hurried[id]; hurried || len(victims) > 0 {
		r.hurried[id] = hurry{maps.Clone(h.closed), h.pieces, h.by}
	}
}

// firstEnd returns the latest that the first of the jobs on the pieces' nodes ends, or now if there is none.
func (r *round) firstEnd(pieces []state.Piece, jobs []*state.Job) site.Time {
	i := slices.IndexFunc(jobs, onNodesOf(pieces))
	if i < 0 {
		return r.now
	}
	end, _ := latestEnd(jobs[i])
	return end.at
}

// claimRoom takes out of the pool the room that a job will have once some of the ending jobs are gone.
func (r *round) claimRoom(e entry, w want, gone, ending []*state.Job) []state.Piece {
	f := &r.front
	if e.id != f.id || !f.roomLeftBy(gone, ending) {
		pieces, _ := r.place(w, w.size)
		return pieces
	}
	for _, piece := range f.room { // backfill keeps that room, so no later claim may count on it
		r.pool.take(piece, +1)
	}
	r.pool.reserve(f.room, w.request, +1)
	r.protect(w, f.room, +1)
	return f.room
}

// roomLeftBy reports whether the front job's room is known, and needs none of the ending jobs to end but those that are gone.
func (f *front) roomLeftBy(gone, ending []*state.Job) bool {
	return f.due != 0 && !f.thenPreempts && !slices.ContainsFunc(without(ending, gone), func(job *state.Job) bool {
		end, _ := latestEnd(job)
		return end.at <= f.due
	})
}

// aheadOfPreemptors returns the jobs of a line that go before one whose victims are leaving. They may
// claim room with no victim of their own, or it would pass them. The oldest job, in its turn, yields to none of them.
func (r *round) aheadOfPreemptors(line []turn) map[site.JobID]bool {
	ahead, found := map[site.JobID]bool{}, false
	for _, t := range slices.Backward(line) {
		if found && !r.front.senior {
			ahead[t.id] = true
		}
		h, hurried := r.hurried[t.id]
		found = found || hurried && t.id != r.front.id && r.now.Sub(h.by) < r.overdue()
	}
	return ahead
}

// below returns the preemptible jobs under a priority, the cheapest
// first. It leaves out those that are gone, and those whose nodes are all silent.
func (r *round) below(priority int32, gone []*state.Job) (jobs []*state.Job) {
	r.victims.Scan(func(v victim) bool {
		if job := r.state.Job(v.id); v.priority < priority && r.heard(job) {
			jobs = append(jobs, job)
		}
		return v.priority < priority
	})
	return without(jobs, gone)
}

// heard reports whether any of a placed job's nodes is.
func (a *Admitter) heard(job *state.Job) bool {
	return slices.ContainsFunc(job.Placement, func(piece state.Piece) bool { return a.Alive(piece.Node) })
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
