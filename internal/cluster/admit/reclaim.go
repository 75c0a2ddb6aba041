package admit

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/guarantee"
	"splay/internal/cluster/state"
)

// A job within its project's guarantee preempts as an urgent job does, but its victims are the borrowers, whatever their priority.
// A project's borrowers are its cheapest preemptible jobs, as many as it takes to cover what it has borrowed. With a guarantee of 16:
//
//	a firm job of 8, and preemptible jobs of 8, 4 and 4 that started in that order    both jobs of 4 are borrowers
//	the firm job ends                                                                 none is
//
// Those may be scattered over nodes that other jobs keep from coming free. Any other choice of the project's preemptible
// jobs will then do, as long as it would still be borrowing without the last of them.

// reclaims follows the teams through one search for jobs to preempt.
type reclaims struct {
	// promised is what each team's jobs earlier in the line are to have.
	promised map[*team]guarantee.Sum
	// vain has the demands for which a reclaim has found no room.
	vain map[state.Demand]bool
}

func newReclaims() reclaims { return reclaims{map[*team]guarantee.Sum{}, map[state.Demand]bool{}} }

// judge says whether the next job in the line is within its team's limits, and whether within the guarantee.
func (c reclaims) judge(e entry) (admitted, reclaiming bool) {
	account, promised := e.team().Account, c.promised[e.team()]
	account.Held.All += promised.All
	account.Held.Firm += promised.Firm
	return account.Admits(e.ask()) && e.team().holderOf(e).id == 0, account.Covers(e.size) && e.guaranteed()
}

// note takes the outcome of a job's search. One that is within the guarantee keeps its part of it even if it found no room.
func (c reclaims) note(e entry, w want, reclaiming, enough bool) {
	if reclaiming || enough {
		promised := c.promised[e.team()]
		promised.Add(e.ask(), +1)
		c.promised[e.team()] = promised
	}
	if reclaiming && !enough {
		c.vain[w.job.Demand()] = true
	}
}

// reclaimers returns the jobs that take their teams' guarantees and whose victims are leaving, those with the soonest first. They go before all
// others, so that each waits for one grace period, and not for another whenever a newer job of a higher priority takes its room.
func (r *round) reclaimers() (jobs []entry) {
	if len(r.queue.teams) == 0 {
		return nil
	}
	for id, h := range r.hurried {
		if e := r.entry(r.state.Job(id)); r.takesGuarantee(e) && r.queue.ready(e) && r.now.Sub(h.by) < turnaround {
			jobs = append(jobs, e)
		}
	}
	slices.SortFunc(jobs, func(a, b entry) int {
		return cmp.Or(cmp.Compare(r.hurried[a.id].by, r.hurried[b.id].by), cmp.Compare(a.id, b.id))
	})
	return jobs
}

// takesGuarantee reports whether a job's start would use what is left of its team's guarantee. One that would also borrow
// counts only while no job within a guarantee waits. Its victims may be its own team's, which no other team's job could have
// stopped. If such a job took their room they would reclaim it, and be stopped again, without end.
func (r *round) takesGuarantee(e entry) bool {
	account := r.state.Account(e.team().Project)
	left := account.Guaranteed - account.Running.All // once its victims have gone
	return e.guaranteed() || e.size > 0 && left > 0 && (e.size <= left || !r.queue.fairest().guaranteed())
}

// keepGuaranteesForPreemptors looks at the jobs that have preempted others, and will take their teams over their guarantees.
// Their victims may be of the same team, and would be within its guarantee again as soon as they had stopped.
// So until such a job has had time to start, none of its team's jobs of a lower priority counts as guaranteed.
func (r *round) keepGuaranteesForPreemptors() {
	before := r.queue.raised
	r.queue.raised = nil
	for _, t := range before {
		t.lowest = math.MinInt32
	}
	for id, h := range r.hurried {
		e := r.entry(r.state.Job(id))
		if t := e.team(); t.Project != "" && !t.Covers(e.size) && r.now.Sub(h.by) < r.overdue() {
			t.lowest = max(t.lowest, e.priority)
			r.queue.raised = append(r.queue.raised, t)
		}
	}
	for _, t := range slices.Concat(before, r.queue.raised) {
		r.queue.rankTeam(t)
	}
}

func (r *round) firstReclaimer() entry {
	if jobs := r.reclaimers(); len(jobs) > 0 {
		return jobs[0]
	}
	return entry{}
}

func (r *round) withReclaimersFirst(line []turn) []turn {
	reclaimers := r.reclaimers()
	var first []turn
	for _, e := range reclaimers {
		first = append(first, e.turnAt(e.user.use()))
	}
	return append(first, slices.DeleteFunc(line, func(t turn) bool { return slices.Contains(reclaimers, t.entry) })...)
}

// lenders are the teams' accounts as the applier will see them, once some jobs have been stopped.
type lenders struct {
	*Admitter
	accounts map[*team]guarantee.Account
}

func (a *Admitter) lendersWithout(gone []*state.Job) lenders {
	l := lenders{a, map[*team]guarantee.Account{}}
	for _, job := range gone {
		if job.State == state.Running && !job.Adopted() {
			l.stop(job)
		}
	}
	return l
}

func (l lenders) accountOf(job *state.Job) guarantee.Account {
	t := l.queue.teamOf(job)
	account, known := l.accounts[t]
	if !known {
		account = l.state.Account(t.Project)
		l.accounts[t] = account
	}
	return account
}

func (l lenders) stop(job *state.Job) {
	account := l.accountOf(job)
	account.Running.Add(job.Ask(), -1)
	l.accounts[l.queue.teamOf(job)] = account
}

// take stops a job if its team must yield it, and reports whether it did.
func (l lenders) take(job *state.Job, toReclaim bool) bool {
	if job.Accelerators == 0 { // which is no borrower
		return !toReclaim && l.accountOf(job).YieldsProcessors()
	}
	yields := l.accountOf(job).Yields(job.Accelerators, toReclaim)
	if yields {
		l.stop(job)
	}
	return yields
}

// preemptable returns the jobs that a queued job may preempt all together, the cheapest first. For a reclaim those are the
// borrowers, from the team with the highest share down, and then its own team's jobs of a lower priority and the others' that yield processors.
func (r *round) preemptable(e entry, reclaiming bool, gone []*state.Job) []*state.Job {
	if len(r.queue.teams) == 0 {
		return r.below(e.priority, gone)
	}
	if reclaiming {
		borrowers := r.firstBorrowers(math.MaxInt, gone)
		l := r.lendersWithout(slices.Concat(gone, borrowers))
		others := slices.DeleteFunc(r.below(state.MaxPriority+1, gone), func(job *state.Job) bool {
			outranked := job.Priority < e.priority
			if r.queue.teamOf(job) == e.team() {
				return !outranked
			}
			return job.Accelerators > 0 || !l.take(job, false) || !outranked && r.state.Version() < state.V6
		})
		return append(borrowers, others...)
	}
	l := r.lendersWithout(gone)
	return slices.DeleteFunc(r.below(e.priority, gone), func(job *state.Job) bool {
		return r.queue.teamOf(job) != e.team() && !l.take(job, false)
	})
}

// firstBorrowers returns up to so many of the borrowers that can still be reclaimed from once some jobs are gone.
func (r *round) firstBorrowers(count int, gone []*state.Job) (jobs []*state.Job) {
	l, isGone := r.lendersWithout(gone), map[site.JobID]bool{}
	for _, job := range gone {
		isGone[job.ID] = true
	}
	for _, loan := range r.allLoans() {
		if len(jobs) == count {
			break
		}
		if !isGone[loan.job.ID] && l.take(loan.job, true) {
			jobs = append(jobs, loan.job)
		}
	}
	return jobs
}

// loan is a borrower, and its team's share until it is stopped.
type loan struct {
	job   *state.Job
	share float64
}

// allLoans returns the borrowers that are heard from, in the order in which they give back. It works them out once in a round.
func (r *round) allLoans() []loan {
	if r.loans != nil {
		return r.loans
	}
	r.loans = []loan{}
	l := r.lendersWithout(nil)
	for _, job := range r.below(state.MaxPriority+1, nil) {
		if share := l.accountOf(job).Share(); l.take(job, true) {
			r.loans = append(r.loans, loan{job, share})
		}
	}
	slices.SortStableFunc(r.loans, func(a, b loan) int { return cmp.Compare(b.share, a.share) })
	return r.loans
}

// victimsOf is [round.victimsFor] among the jobs that a queued job may preempt.
func (r *round) victimsOf(e entry, w want, reclaiming bool, gone []*state.Job) (victims []*state.Job, enough bool) {
	if reclaiming { // the first few nearly always do, and a large site has tens of thousands
		if victims, enough = r.victimsFor(w, r.firstBorrowers(e.size+maxPruned, gone)); enough {
			return victims, true
		}
	}
	cheapest := r.preemptable(e, reclaiming, gone)
	victims, enough = r.victimsFor(w, cheapest)
	if enough || !reclaiming {
		return victims, enough
	}
	l := r.lendersWithout(gone)
	others := slices.DeleteFunc(without(r.below(state.MaxPriority+1, gone), cheapest), func(job *state.Job) bool {
		return r.queue.teamOf(job) == e.team() || !l.accountOf(job).Yields(job.Accelerators, true)
	})
	candidates := slices.Concat(cheapest, others)
	for tries := 0; len(others) > 0 && tries < maxReclaimTries; tries++ {
		victims, enough = r.victimsFor(w, slices.Clone(candidates))
		if !enough {
			break
		}
		// The applier takes them in order, and a team yields most if its largest job comes last.
		slices.SortStableFunc(victims, func(a, b *state.Job) int { return cmp.Compare(a.Accelerators, b.Accelerators) })
		trial := lenders{r.Admitter, maps.Clone(l.accounts)}
		excess := slices.DeleteFunc(slices.Clone(victims), func(job *state.Job) bool {
			return r.queue.teamOf(job) == e.team() || trial.take(job, true)
		})
		if len(excess) == 0 {
			return victims, true
		}
		r.vacate(-1, victims...)
		candidates = without(candidates, excess)
	}
	return nil, false
}

// couldTakeBack reports whether the front job could preempt a preemptible job of a lower standing, if that started now.
// One that has reclaimed already, and still waits, lends nothing on those terms: it might stop the same borrowers again and again.
func (r *round) couldTakeBack(e entry) bool {
	f, t := &r.front, e.team()
	switch {
	case f.guaranteed() && r.hasPreempted(f.entry):
		return false
	case t == f.team():
		return e.priority < f.priority
	case f.guaranteed():
		return !e.guaranteed()
	}
	return t.Held.All >= t.Guaranteed
}

// restartsWithinGuarantee reports whether a job's next attempt would borrow nothing. Its hold must not be charged to its team.
func (r *round) restartsWithinGuarantee(job *state.Job) bool {
	account := r.queue.teamOf(job).Account
	if job.State == state.Stopping {
		account.Held.Add(job.Ask(), -1)
	}
	return account.Covers(job.Accelerators)
}

// displacedBy returns the jobs that a restart may preempt by its priority or its guarantee.
func (r *round) displacedBy(job *state.Job) map[site.JobID]bool {
	var gone []*state.Job // the jobs that it recalls may go too, and leave their teams less to yield
	if len(r.queue.teams) > 0 {
		gone = slices.DeleteFunc(r.below(state.MaxPriority+1, nil), func(other *state.Job) bool { return !job.Recalls(other) })
	}
	displaced := map[site.JobID]bool{}
	for _, other := range r.preemptable(r.entry(job), r.restartsWithinGuarantee(job), gone) {
		displaced[other.ID] = true
	}
	return displaced
}

// owesItsRoom reports whether a job that is to restart had borrowed its room, and another project waits within its guarantee.
func (r *round) owesItsRoom(job *state.Job) bool {
	next := r.queue.fairest()
	return job.OverGuarantee && next.guaranteed() && next.team() != r.queue.teamOf(job)
}

// BorrowerMarks returns up to limit of the changes after which just the borrowers are marked [state.Attempt.OverGuarantee].
func (a *Admitter) BorrowerMarks(limit int) (marks []state.MarkBorrower) {
	if len(a.queue.teams) == 0 {
		return nil
	}
	l := a.lendersWithout(nil)
	a.victims.Scan(func(v victim) bool {
		job := a.state.Job(v.id)
		if borrows := l.take(job, true); borrows != job.OverGuarantee {
			marks = append(marks, state.MarkBorrower{Job: job.ID, Attempt: job.AttemptNumber, Undo: !borrows})
		}
		return len(marks) < limit
	})
	return marks
}
