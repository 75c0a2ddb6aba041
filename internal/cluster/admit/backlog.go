package admit

import (
	"cmp"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// One command, or one instant, can concern all of a user's 800,000 queued jobs: a quota or a guarantee changes, a node
// returns, or their time to begin comes. To move them all takes seconds, in which the leader would serve nobody. The invariant is
//
//	A turn of the leader moves a bounded number of jobs, and no user's jobs wait for the moving of another's.
//
// So such a change only notes which users it concerns. Each round then gives those users turns, until its effort is spent.
// A user with a few jobs is done in the first turn, before the round chooses any job.

// The efforts here are in units of about half a microsecond.
const (
	// backlogEffort is what a round spends on one kind of backlog, and turnEffort is one user's turn.
	backlogEffort = 32 << 10
	turnEffort    = 512
	// lookEffort is that of reading a job, moveEffort of taking it into or out of the queue, and judgeEffort of judging a demand with no lists.
	lookEffort  = 1
	moveEffort  = 8
	judgeEffort = 32
	// listedEffort is what each node in a demand's lists adds.
	listedEffort = backlogEffort / maxEffort
)

// rota holds the users who have some kind of backlog, in the order of their turns.
type rota struct {
	users []*user
	has   map[*user]bool
}

func (r *rota) add(u *user) {
	if r.has == nil {
		r.has = map[*user]bool{}
	}
	if !r.has[u] {
		r.has[u] = true
		r.users = append(r.users, u)
	}
}

// serve gives turns until [backlogEffort] is spent. A turn returns its effort, and whether its user has more to do.
func (r *rota) serve(turn func(*user) (spent int, more bool)) {
	for total := 0; len(r.users) > 0 && total < backlogEffort; {
		u := r.users[0]
		r.users = r.users[1:]
		delete(r.has, u)
		spent, more := turn(u)
		total += lookEffort + spent
		if more {
			r.add(u)
		}
	}
}

// sorting is what is yet to be done before a user's lanes are right again. The user has no turn in the queue until then, since a job
// in the wrong lane would be judged by the wrong limits, and one that is too large would hold back the jobs of its whole team.
type sorting struct {
	due bool
	// regrouping says that the queued jobs after this id may stand in the lanes of other teams than their own.
	regrouping bool
	after      site.JobID
}

// unsort takes note that the lanes of the users for whom concerned holds are to be sorted.
func (a *Admitter) unsort(concerned func(*user) bool) {
	a.queue.visits += len(a.queue.users)
	var users []*user
	for _, u := range a.queue.users {
		if concerned(u) {
			users = append(users, u)
		}
	}
	slices.SortFunc(users, func(a, b *user) int { return cmp.Compare(a.name, b.name) })
	for _, u := range users {
		a.unsortUser(u)
	}
}

func (a *Admitter) unsortUser(u *user) {
	a.unsorted.add(u)
	if !u.sorting.due {
		u.sorting.due = true
		a.queue.rank(u)
	}
}

// SortLanes does a part of the work that changes of quotas and guarantees have left. [Admitter.Plan] calls it.
// A controller that does not plan calls it about ten times a second, so that it has none left if it comes to lead.
func (a *Admitter) SortLanes() {
	defer a.queue.batch()()
	a.unsorted.serve(func(u *user) (spent int, more bool) {
		if u.sorting.regrouping {
			spent = a.regroupSome(u)
		}
		if !u.sorting.regrouping {
			spent += a.parkOversized(u)
		}
		if u.sorting.regrouping || u.hasOversized() {
			return spent, true
		}
		u.sorting.due = false
		a.queue.rank(u)
		a.awake, a.changed = true, true
		return spent + moveEffort, false
	})
}

// regroupSome moves the next of a user's queued jobs into the lanes of their present teams, and returns the effort.
func (a *Admitter) regroupSome(u *user) (spent int) {
	defer a.fillWindows()
	for job := range a.state.UserQueuedAfter(u.name, u.sorting.after) {
		if spent >= turnEffort {
			return spent
		}
		u.sorting.after = job.ID
		spent += lookEffort
		if a.entry(job).lane.subqueue != a.queue.subqueueOf(job) {
			a.followJob(job, -1, 0)
			a.followJob(job, +1, 0)
			a.followNomination(job)
			spent += 3 * moveEffort
		}
	}
	u.sorting.regrouping = false
	u.dropDisbanded()
	return spent
}

// parkOversized parks some of a user's jobs that their quota or their team's limits do not permit, and returns the effort.
func (a *Admitter) parkOversized(u *user) (spent int) {
	var lanes []*lane
	for _, l := range u.lanes {
		if l.oversized().id != 0 {
			lanes = append(lanes, l)
		}
	}
	slices.SortFunc(lanes, func(a, b *lane) int { return a.subqueue.compare(b.subqueue) })
	for _, l := range lanes {
		for e := l.oversized(); e.id != 0 && spent < turnEffort; e = l.oversized() {
			a.park(e)
			spent += moveEffort
		}
	}
	return spent + len(u.lanes)*lookEffort
}

// oversized returns the lane's largest job if that could never start by its user's quota or its team's limits, and otherwise none.
func (l *lane) oversized() entry {
	if largest, some := l.bySize.Max(); some && !largest.permitted() {
		return largest
	}
	return entry{}
}

func (u *user) hasOversized() bool {
	for _, l := range u.lanes {
		if l.oversized().id != 0 {
			return true
		}
	}
	return false
}

// countQueued enters a queued job in the counts by which a change of guarantees finds its users, or with sign -1 takes it out.
func (u *user) countQueued(job *state.Job, sign int) {
	u.queuedOf[job.Project] += sign
	if u.queuedOf[job.Project] == 0 {
		delete(u.queuedOf, job.Project)
	}
	if job.Preemptible || job.Accelerators == 0 {
		u.queuedApart += sign
	}
}
