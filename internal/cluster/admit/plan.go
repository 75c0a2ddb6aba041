package admit

import (
	"cmp"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// front is the job that others wait behind. What comes free is kept for it, and
// it stays at the front until it starts, a job of a higher priority comes, or a victim returns ahead of it.
type front struct {
	entry
	senior   bool // it is there by age, and only a job that preempts displaces it
	obstacle obstacle

	since  site.Time
	looked site.Time // when jobs to preempt or backfill were last looked for
	// scattered is since when fragments alone have been in its way, and stranded since
	// when too few nodes have been up for it. Each is 0 otherwise.
	scattered, stranded site.Time
	// due is the latest that it will have room, or 0 if that is not known. Otherwise room is where that will be.
	due  site.Time
	room []state.Piece
	// thenPreempts says that some of that room is held by jobs which it will preempt at due.
	thenPreempts bool
	// lendFrom is when any job may begin to take its room unless more comes free first, or 0 for never.
	lendFrom site.Time
	// awaitsLike says that smaller jobs may pass it for now, as it waits for the end of one of its own size.
	awaitsLike bool
	// lack says what it lacked when jobs were last looked for.
	lack lack
	// closed is the part of the site that a curtailment keeps it out of.
	closed closure
}

// A vainWait is the latest wait for compact room that brought none. The jobs that were queued
// throughout it have waited as long, so they wait no more until such room is seen again.
type vainWait struct {
	from site.Time // 0 if there is none
	size int
}

// A planStep is one of the last plan's starts, and whose turn it was just before.
type planStep struct {
	state.Start
	front front
	tally tally
}

// A tally counts the accelerators of the jobs that have been started, and one for a job that has none.
type tally struct {
	started int
	byElder int // what started was once an oldest job had last started
}

// Ramp reports whether a job may start so now, and if so counts it as started.
type Ramp func(job *state.Job, placement []state.Piece) bool

// Plan is what to do next.
type Plan struct {
	Starts      []state.Start
	Preemptions []state.Preemption
	Nominations []state.Nominate
	Recovery    state.Recovery
}

// Empty reports whether there is nothing to do.
func (p Plan) Empty() bool { return len(p.Starts)+len(p.Preemptions) == 0 && p.Recovers() == nil }

// Recovers returns the plan's Recovery, or nil if that is empty.
func (p Plan) Recovers() *state.Recovery {
	if len(p.Recovery.Evictions)+len(p.Recovery.Spares) == 0 {
		return nil
	}
	return &p.Recovery
}

// round is the work of one Plan.
type round struct {
	*Admitter
	now    site.Time
	ramp   Ramp
	spread state.Spread
	plan   Plan
	pieces int
	// deferrals counts the jobs that were taken from the front to let others pass.
	deferrals int
	// refused reports that the ramp has turned down a job from behind the front.
	refused bool
	// closure is that of the last placement.
	closure closure
	// claimable is the state's, once it is needed, and vacated is what [round.vacate] has added to it.
	claimable, vacated state.Load
	overspent          state.Load // as the round began: see [Admitter.overspending]
	// holding are the jobs that hold their room in this round.
	holding map[site.JobID]bool
	// keeper is the first of those that waits and keeps some room idle, or 0.
	keeper site.JobID
	// spareOf says whose spare a node is, and spared how many accelerators each user's jobs have so far been given as spares.
	spareOf map[site.NodeID]site.JobID
	spared  map[string]int
	// teamSpared is the same for each team.
	teamSpared map[*team]int
	// loans are as in [round.allLoans], or nil.
	loans []loan
	// gone is above 0 for the jobs that [round.vacate] has taken to have ended, if they have spares or are stopping.
	gone map[site.JobID]int
	// short is [state.State.ShortBaselines], once shortKnown is set.
	short      []state.Baseline
	shortKnown bool
}

// Plan returns the next jobs to start or to preempt. It does not assume that they
// will: apply the plan, or give it up, before planning again.
func (a *Admitter) Plan(now site.Time, ramp Ramp) Plan {
	a.rewind()
	if a.awake {
		a.SortLanes()
	}
	idle := a.state.Count(state.Queued)+a.restarts.Len()+a.spareSearches.Len() == 0
	if !a.awake || idle || a.pool.total.capacity == 0 {
		return Plan{}
	}
	a.awake = false
	a.pool.setHeadroom(a.state, a.KeptFromStarts())
	if now.Sub(a.ranked).Abs() >= rankEvery {
		a.ranked = now
		a.queue.renew(now)
	}
	a.queue.followTeams()
	r := round{Admitter: a, now: now, ramp: ramp, spread: a.state.Spread(), overspent: a.overspending()}
	r.spared, r.gone = map[string]int{}, map[site.JobID]int{}
	r.teamSpared = map[*team]int{}
	r.keepGuaranteesForPreemptors()
	r.readSpares()
	giveBack := r.restartAll()
	r.tendSpares()
	r.run()
	giveBack()
	defer a.queue.batch()()
	for _, start := range r.plan.Starts {
		job := a.state.Job(start.Job)
		e := a.entry(job)
		a.account(e, start.Placement, -1, now)
		r.unplace(want{request: job.Request(), protected: job.Protected}, start.Placement)
		if !r.holding[job.ID] {
			a.queue.add(e)
		}
	}
	return r.plan
}

// rewind gives the turn back to the first job of the last plan that has not started.
func (a *Admitter) rewind() {
	for _, step := range a.steps {
		if a.pending(&step) {
			a.front, a.tally = step.front, step.tally
			break
		}
	}
	a.steps = a.steps[:0]
}

// pending reports whether a planned start has yet to be applied.
func (a *Admitter) pending(step *planStep) bool {
	job := a.state.Job(step.Job)
	return job != nil && job.State == state.Queued && job.NextAttempt() == step.Attempt
}

func (r *round) run() {
	end := r.queue.batch()
	r.unpark()
	r.reviewHeld()
	r.endEarliness()
	r.endBackoffs()
	r.endDeferrals()
	end()
	f := &r.front
	defer r.queue.resume()
	for steps, parked, spent := 0, 0, 0; ; steps++ {
		if r.chooseUndeferred(); f.id == 0 || steps == maxSteps || r.pieces >= maxPieces {
			return
		}
		demand := r.state.Job(f.id).Demand()
		if r.parkFront() {
			parked++
			spent += demand.Listed()
			if parked >= maxParked || spent >= maxEffort { // the user may have any number more, which must hold nobody else back
				r.queue.suspend(f.user)
			}
			continue
		}
		f.closed = closure{}
		f.obstacle = r.start(f.entry)
		if f.obstacle != none && r.queue.has(f.entry) {
			break
		}
	}
	switch f.obstacle {
	case fragments:
		f.scattered = cmp.Or(f.scattered, r.now)
	case ramp:
		r.paced = r.now
	default:
		if f.obstacle < watts || f.obstacle == quota {
			f.scattered = 0
		}
		if f.lack == (lack{}) {
			f.lack = r.describeLack(f.entry, r.wantOf(f.entry))
		}
		// The forecast knows only of jobs whose start has been applied.
		if since := r.now.Sub(f.looked).Abs(); r.plan.Empty() && (since >= lookEvery && r.changed || since >= lookAnyway) {
			f.looked = r.now
			r.lookAhead()
		}
	}
}

// lookAhead makes room for the front job, or else uses the room that is kept for it.
func (r *round) lookAhead() {
	if r.holdAhead() {
		return
	}
	r.hurryPacking()
	f, w, ending := &r.front, r.wantOf(r.front.entry), r.ending()
	f.lack = r.describeLack(f.entry, w)
	clear(r.behind)
	r.foresee(w, ending)
	r.followWait(w)
	f.awaitsLike = f.due == 0 && w.takesAnyNodes() && r.awaitsItsLike()
	if claims := r.preempt(ending); r.plan.Empty() {
		r.backfill(claims)
	}
	r.changed = r.refused        // so that the job is tried again soon
	if r.spent() && !r.refused { // more may fit, and the front job may be there for days
		f.looked = 0
	}
}

// choose settles who is at the front.
func (r *round) choose() {
	f, next := &r.front, r.queue.fairest()
	senior, waiting := false, r.queue.ready(f.entry)
	switch oldest, reclaimer := r.elder(), r.firstReclaimer(); {
	case reclaimer.id != 0:
		next = reclaimer
	case waiting && f.senior && !r.passesSenior(next, f.entry):
		if !r.owesPreemptor(f.entry) {
			return
		}
	case waiting && (next.id == 0 || f.standing() >= next.standing()):
		next = f.entry
	case !waiting && oldest.id != 0 && !r.passesSenior(next, oldest):
		next, senior = oldest, true
	}
	if !senior && next.id != 0 && !next.guaranteed() && r.filling() {
		if largest := r.queue.largest(r.queue.bySize, r.pool.total.free/2, next.priority); largest.size > next.size {
			next = largest
		}
	}
	if next != f.entry || !waiting {
		*f = front{entry: next, senior: senior, since: r.now}
		clear(r.behind)
	}
}

// passesSenior reports whether a job goes before one that is at the front by its age.
func (r *round) passesSenior(e, senior entry) bool {
	return e.standing() > senior.standing() && (e.guaranteed() && !senior.guaranteed() || r.preempts(e))
}

// owesPreemptor reports whether a job that outranks the oldest is waiting for its victims. The oldest would take their room.
func (r *round) owesPreemptor(senior entry) bool {
	for id, h := range r.hurried {
		if e := r.entry(r.state.Job(id)); e.standing() > senior.standing() && r.queue.ready(e) && r.now.Sub(h.by) < turnaround {
			return true
		}
	}
	return false
}

// restorePlace has the front chosen again if it was chosen while a victim that goes before it was still stopping.
// That costs the front job no turn of long standing, since the victim's preemptor was ahead of it.
func (a *Admitter) restorePlace(victim entry) {
	f := &a.front
	if f.id != 0 && !f.senior && f.priority == victim.priority && a.queue.ready(victim) &&
		fairness(victim.turnAt(victim.user.use()), f.turnAt(f.user.use())) < 0 {
		*f = front{}
	}
}

// elder returns the oldest job if its turn has come, or else none.
func (r *round) elder() entry {
	oldest := r.queue.oldest()
	passed := r.tally.started - max(r.tally.byElder, r.arrivals[oldest.id].started)
	if oldest.id == 0 || passed < passedBy*oldest.size || r.now.Sub(r.state.Job(oldest.id).Submitted) < seniority {
		return entry{}
	}
	return oldest
}

// parkFront parks the front job if it could not start even on an empty site, and reports whether it did.
// A short outage of nodes does not cost a job the room that has been kept for it.
func (r *round) parkFront() bool {
	f := &r.front
	if r.possible(r.parking(f.entry)) {
		f.stranded = 0
		return false
	}
	f.stranded = cmp.Or(f.stranded, r.now)
	if f.obstacle != none && r.now.Sub(f.stranded).Abs() < outagePatience && r.state.NeverFits(r.state.Job(f.id).Demand()) == nil {
		return false
	}
	r.park(f.entry)
	return true
}

// filling reports whether the ramp is holding up a site that is half empty. Large
// jobs then go first: the swing allowed, and so the ramp's pace for all who
// follow, grows with the square of a job's size.
func (r *round) filling() bool {
	return r.paced != 0 && r.now.Sub(r.paced) < pacedFor && 2*r.pool.total.free > r.pool.total.capacity
}

// mostNodes returns how many nodes a job that may be split may take now.
func (r *round) mostNodes(e entry) int {
	fewest := r.state.Fewest(e.size)
	allowed := func(s state.Spread, share float64) int { return int(share*float64(s.Fewest+fewest)) - s.Nodes }
	waited := r.now.Sub(cmp.Or(r.front.scattered, r.now))
	limit := allowed(r.spread, mostSpread)
	switch {
	case r.hasPreempted(e) || e.guaranteed() || waited >= scatteredFor || r.vain.from != 0 && r.state.Job(e.id).Since() <= r.vain.from:
		return e.size
	case r.front.stalled(r.now.Add(-scatteredFor)): // those behind it may never come to the front, where that wait is counted
		return e.size
	case waited < easyFor:
		limit = min(limit, allowed(r.running, easySpread))
	}
	return max(limit, int(mostSpread*float64(fewest)))
}

// noteSpread takes the number of nodes on which a job starts.
func (r *round) noteSpread(e entry, nodes int) {
	switch since := r.front.scattered; {
	case nodes <= int(mostSpread*float64(r.state.Fewest(e.size))):
		if e.size >= r.vain.size {
			r.vain = vainWait{}
		}
	case e == r.front.entry && since != 0 && r.now.Sub(since) >= scatteredFor:
		r.vain = vainWait{since, e.size}
	}
}

// want is a queued job, and where it may go.
type want struct {
	job       *state.Job
	size      int
	options   []option
	request   state.Resources
	protected bool
	replaces  bool // see [Admitter.replaces]
	// needsVictims says that the jobs which it has preempted so far, if any, leave it no room.
	needsVictims bool
	// overdraft is by how much it may pass the caps that a cut has left short.
	overdraft state.Load
	// avoided are whole nodes. The first so many are those that it excludes.
	avoided  []state.Piece
	excluded int
	// closed has those of them that a curtailment keeps it off.
	closed closure
	// loose, if set, are the options that it will have once it stops waiting for a block.
	loose []option
}

// groups returns the groups in any of the options, some perhaps twice.
func (w want) groups() (groups []*group) {
	for _, o := range w.options {
		groups = append(groups, o.groups...)
	}
	return groups
}

// takesAnyNodes reports whether the nodes of any other job of its size are likely to do for the job.
func (w want) takesAnyNodes() bool {
	return w.size > 0 && !slices.ContainsFunc(w.options, func(o option) bool { return o.listed != nil || o.within != state.NoTier })
}

func (r *round) wantOf(e entry) want {
	job := r.state.Job(e.id)
	excluded := idsIn(r.state, job.Exclude)
	w := want{job: job, size: e.size, options: r.pool.options(r.state, job.Demand()), request: job.Request(), protected: job.Protected && e.size > 0, excluded: len(excluded)}
	w.replaces = r.replaces(e)
	w.overdraft = r.overdraftOf(e)
	excluded = e.user.withBarred(excluded)
	if r.yields(r.now, job) {
		excluded = withOthers(excluded, &r.troubled.nodes)
	}
	avoided := slices.Concat(excluded, r.avoided(r.now, job, w.options, excluded))
	w.avoided = wholeNodes(avoided)
	r.keepTogether(e, &w, avoided)
	if e == r.front.entry {
		w.keepOff(r.front.closed)
	}
	return w
}

// place takes a job's room out of the pool.
func (r *round) place(w want, mostNodes int) ([]state.Piece, obstacle) {
	defer r.pool.withhold(r.closedTo(w))()
	return r.placeCurtailed(w, mostNodes)
}

// placePowered is [round.place] by the caps alone.
func (r *round) placePowered(w want, mostNodes int) ([]state.Piece, obstacle) {
	defer r.overdraw(w)()
	defer r.overdraw(want{overdraft: r.besideSpares(w)})() // which is negative
	if w.protected {
		return r.placeProtected(w, mostNodes)
	}
	if w.replaces || r.firm(w) {
		r.hideUnborrowable(w, +1)
		defer r.hideUnborrowable(w, -1)
	}
	return r.pool.place(w.size, w.options, mostNodes)
}

// start plans a job's start, or says what is in its way. A job that a curtailment holds leaves the queue.
func (r *round) start(e entry) obstacle { return r.startAs(e, r.wantOf(e)) }

func (r *round) startAs(e entry, w want) obstacle {
	if !e.withinLimits() {
		return quota
	}
	if r.holdBehind(e) {
		return curtailment
	}
	job := r.state.Job(e.id)
	pieces, obstacle := r.placeAnew(job, w, r.mostNodes(e))
	if obstacle == curtailment {
		r.hold(e)
	}
	if obstacle != none {
		r.notePacking(e, w)
		return obstacle
	}
	return r.launch(e, w, pieces)
}

// launch plans the start of a job whose room has been taken out of the pool. If the ramp turns it down, it gives the room back.
func (r *round) launch(e entry, w want, pieces []state.Piece) obstacle {
	job := r.state.Job(e.id)
	if e.size > 0 && !r.ramp(job, pieces) {
		r.unplace(w, pieces)
		return ramp
	}
	if r.gate != nil {
		r.gate.Started(r.now, job, pieces)
	}
	start := state.Start{Job: e.id, Attempt: job.NextAttempt(), Placement: pieces}
	r.steps = append(r.steps, planStep{start, r.front, r.tally})
	r.tally.started += max(e.size, 1)
	if e == r.queue.oldest() {
		r.tally.byElder = r.tally.started
	}
	r.noteSpread(e, len(pieces))
	r.queue.remove(e)
	e.lane.subqueue.notePassing(e)
	r.account(e, pieces, +1, r.now)
	r.spread.Nodes += len(pieces)
	r.spread.Fewest += r.state.Fewest(e.size)
	r.pieces += len(pieces) + (w.excluded+e.user.barred.Len()+len(w.options[0].listed))/listedPerPiece
	if e.user.quota != state.NoQuota { // all of its lanes have been ranked
		r.pieces += len(e.user.lanes) / listedPerPiece
	}
	r.plan.Starts = append(r.plan.Starts, start)
	if job.Spares > 0 { // before the next job can take them
		r.chooseSpares(r.homeOf(job, pieces), start.Attempt, true)
	}
	return none
}
