package admit

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tidwall/btree"

	"splay/internal/cluster/guarantee"
	"splay/internal/cluster/state"
)

// team is the queue's side of one [guarantee.Account]. Its Held counts, within a round, the planned starts and the jobs that hold their room too.
type team struct {
	guarantee.Account
	// The firm jobs wait apart, since the guarantee may hold those back while the preemptible ones can still borrow.
	firm, preemptible *subqueue
	// lowest is the lowest priority that may use what is left of the guarantee: see [round.keepGuaranteesForPreemptors].
	lowest int32
	// serial tells a project's team from its earlier ones, in whose lanes some jobs may still stand. Those teams are disbanded.
	serial    int
	disbanded bool
}

// subqueue holds the lanes of the jobs that one of a team's limits holds back together.
type subqueue struct {
	team        *team
	preemptible bool
	turns       *btree.BTreeG[turn]  // each lane's first
	elders      *btree.BTreeG[entry] // each lane's oldest
	bySize      sizeIndex            // which is empty in the common team
	// turn and elder are as they stand in the queue's trees of those names.
	turn  turn
	elder entry
	// passed is how many accelerators have started ahead of its oldest job, which is passing, and kept that over the team's limit.
	passing entry
	passed  int
}

// newTeam returns a team that holds nothing yet.
func newTeam(account guarantee.Account) *team {
	t := &team{Account: guarantee.Account{Project: account.Project, Limits: account.Limits}, lowest: math.MinInt32}
	t.firm, t.preemptible = newSubqueue(t, false), newSubqueue(t, true)
	return t
}

func newSubqueue(t *team, preemptible bool) *subqueue {
	return &subqueue{team: t, preemptible: preemptible, turns: newTree(fairer), elders: newTree(older), bySize: sizeIndex{newTree(smaller)}}
}

func (q *queue) teamOf(job *state.Job) *team { return cmp.Or(q.teams[job.Project], q.common) }

// subqueueOf returns the one in which a job waits. A job with no accelerators waits where no limit can hold it back.
func (q *queue) subqueueOf(job *state.Job) *subqueue {
	switch {
	case len(q.teams) == 0:
		return q.common.firm
	case job.Accelerators == 0:
		return q.common.preemptible
	case job.Preemptible:
		return q.teamOf(job).preemptible
	}
	return q.teamOf(job).firm
}

func (s *subqueue) compare(other *subqueue) int {
	switch {
	case s.team != other.team:
		return cmp.Or(cmp.Compare(s.team.Project, other.team.Project), cmp.Compare(s.team.serial, other.team.serial))
	case s == other:
		return 0
	case s.preemptible:
		return +1
	}
	return -1
}

// most returns how many accelerators the subqueue's jobs may hold.
func (s *subqueue) most() int {
	if s.preemptible {
		return s.team.Most.All
	}
	return s.team.Most.Firm
}

func (q *queue) rankTeam(t *team) {
	q.rankSubqueue(t.firm)
	q.rankSubqueue(t.preemptible)
}

// rankSubqueue puts forward a subqueue's fairest job and its oldest, as far as the team's limits admit them.
//
// If the fairest would borrow, a smaller job that is still within the guarantee goes first. It could reclaim from any
// borrower that started before it, and that borrower would start again as soon as it had gone, without end.
func (q *queue) rankSubqueue(s *subqueue) {
	lead := s.lead()
	var next turn
	if lead.id != 0 && s.team.lets(lead.entry) {
		next = lead.turnAt(lead.use)
	}
	if left := s.team.Guaranteed - s.team.Held.All; next.id != 0 && !next.guaranteed && left > 0 {
		if within := q.withinGuarantee(s); within.id != 0 {
			next = within.turnAt(within.lane.turn.use)
		}
	}
	elder, _ := s.elders.Min()
	if elder.id != 0 && !s.team.lets(elder) {
		elder = entry{}
	}
	replace(q.turns, &s.turn, next)
	replace(q.elders, &s.elder, elder)
}

// lets reports whether the team's limits admit a queued job, and are not kept from it for another.
func (t *team) lets(e entry) bool { return t.Admits(e.ask()) && t.holderOf(e).id == 0 }

func (e entry) team() *team { return e.lane.subqueue.team }

func (e entry) ask() guarantee.Ask {
	return guarantee.Ask{Accelerators: e.size, Preemptible: e.preemptible}
}

// withinLimits reports whether the job's user and its team may hold its accelerators too.
func (e entry) withinLimits() bool { return e.user.affords(e.size) && e.team().Admits(e.ask()) }

// permitted is withinLimits for a user and a team that hold nothing.
func (e entry) permitted() bool { return e.size <= e.user.quota && e.team().Permits(e.ask()) }

// guaranteed reports whether the job would now start within its project's guarantee.
func (e entry) guaranteed() bool {
	return e.id != 0 && e.team().Covers(e.size) && e.priority >= e.team().lowest
}

// standingOf returns a priority that puts every job within its guarantee over all the others.
func standingOf(guaranteed bool, priority int32) int32 {
	if guaranteed {
		return priority + 2*state.MaxPriority + 1
	}
	return priority
}

func (e entry) standing() int32 { return standingOf(e.guaranteed(), e.priority) }

// turnAt returns the job's turn, given its user's use.
func (e entry) turnAt(use float64) turn {
	account := e.team().Account
	account.Running = account.Held
	return turn{e, use, e.guaranteed(), account.Share()}
}

// followGuarantees takes any change of a project's terms, and of what the guarantees leave of the site.
func (a *Admitter) followGuarantees(project string) {
	if project != "" {
		a.regroup(project)
		a.followLimits(a.queue.teams[project])
	}
	a.followLimits(a.queue.common)
}

// regroup makes or ends a project's team, if it has gained or lost its guarantee, and has the jobs moved that then wait elsewhere.
func (a *Admitter) regroup(project string) {
	q, account := &a.queue, a.state.Account(project)
	had, has := q.teams[project] != nil, account.Project != ""
	if had == has {
		return
	}
	firstOrLast := has && len(q.teams) == 0 || had && len(q.teams) == 1
	a.unsort(func(u *user) bool {
		concerned := u.queuedOf[project] > 0 || firstOrLast && u.queuedApart > 0
		if concerned {
			u.sorting.regrouping, u.sorting.after = true, 0
		}
		return concerned
	})
	if has {
		q.founded++
		t := newTeam(account)
		t.Held, t.serial = account.Held, q.founded
		q.teams[project] = t
	} else {
		a.disband(q.teams[project])
	}
	q.common.Held = a.state.Account("").Held
	q.rankTeam(q.common)
	a.followLimits(q.common)
	a.front, a.steps = front{}, nil
}

// disband forgets a team. A user keeps lanes in it only until the jobs there have been moved.
func (a *Admitter) disband(t *team) {
	delete(a.queue.teams, t.Project)
	t.disbanded = true
	for _, u := range a.queue.users {
		if !u.sorting.regrouping {
			delete(u.lanes, t.firm)
			delete(u.lanes, t.preemptible)
		}
	}
}

func (u *user) dropDisbanded() {
	maps.DeleteFunc(u.lanes, func(s *subqueue, _ *lane) bool { return s.team.disbanded })
}

// followLimits brings a team's limits up to date. The jobs that they no longer permit are to be parked, since the others would wait behind them.
func (a *Admitter) followLimits(t *team) {
	if t == nil {
		return
	}
	was, limits := t.Limits, a.state.Account(t.Project).Limits
	if limits == was {
		return
	}
	t.Limits = limits
	a.outlook, a.changed = outlook{}, true
	lowered := limits.Most.Firm < was.Most.Firm || limits.Most.All < was.Most.All
	if largest, _ := a.queue.bySize.Max(); lowered && largest.size > limits.Most.Firm {
		a.unsort((*user).hasOversized)
	}
	a.queue.rankTeam(t)
}

// leavesLimits is [round.leavesQuota] for the job's team. It must also leave within the guarantee those that it passes.
func (r *round) leavesLimits(e entry, passed []entry) bool {
	if len(r.queue.teams) == 0 || e.size == 0 {
		return true
	}
	if lead := e.lane.subqueue.turn.entry; !slices.Contains(passed, lead) {
		passed = append(slices.Clip(passed), lead)
	}
	after := e.team().Account
	after.Held.Add(e.ask(), +1)
	for _, other := range passed {
		if other == e || !r.queue.has(other) || other.team() != e.team() {
			continue
		}
		if !after.Admits(other.ask()) || other.guaranteed() && !after.Covers(other.size) {
			return false
		}
		after.Held.Add(other.ask(), +1)
	}
	return true
}

// unusedGuarantee is [round.unusedQuota] for the job's team. A spare keeps firm jobs off its node, and so counts as a firm job does.
// A project's preemptible jobs count against its spares too, since nobody can reclaim what those hold within its guarantee.
func (r *round) unusedGuarantee(job *state.Job) int {
	t := r.queue.teamOf(job)
	return max(leftForSpares(t.Account)-r.teamSpared[t], 0)
}

func leftForSpares(a guarantee.Account) int {
	return max(a.Most.Firm-max(a.Held.Firm, min(a.Held.All, a.Guaranteed)), 0)
}

// whyLimited says how its project's limits keep a job waiting, or returns "".
func (a *Admitter) whyLimited(e entry) string {
	s := e.lane.subqueue
	if next, _ := e.lane.jobs.Min(); e.size > 0 && e.id != a.front.id && !e.user.affords(next.size+e.user.keptFrom(next)) {
		return "quota: an earlier job of its user's is ahead, and needs what is left of the quota"
	}
	if !s.team.Admits(e.ask()) {
		return "project: it " + s.team.limit(e.ask())
	}
	if holder := s.team.holderOf(e); holder.id != 0 {
		return fmt.Sprintf("project: job %d is ahead; that needs %d accelerators, and project %s holds %d, with a guarantee of %d",
			holder.id, holder.size, s.team.Project, s.team.Held.All, s.team.Guaranteed)
	}
	if s.turn.id != 0 || e.id == a.front.id {
		return ""
	}
	ahead, _ := s.turns.Min()
	if ahead.id != 0 && s.team.holderOf(ahead.entry).id != 0 {
		return a.whyLimited(ahead.entry)
	}
	if s.team.Admits(ahead.ask()) {
		ahead.entry, _ = s.elders.Min()
	}
	if s.team.Admits(ahead.ask()) {
		return ""
	}
	return fmt.Sprintf("project: job %d is ahead; that %s", ahead.id, s.team.limit(ahead.ask()))
}

// limit names the one that does not admit a job.
func (t *team) limit(ask guarantee.Ask) string {
	needs := fmt.Sprintf("needs %d accelerators", ask.Accelerators)
	switch {
	case t.Held.All+ask.Accelerators > t.Most.All:
		return fmt.Sprintf("%s, and project %s holds %d, with a guarantee of %d and a borrowing limit of %d", needs, t.Project, t.Held.All, t.Guaranteed, t.Most.All-t.Guaranteed)
	case t.Project != "":
		return fmt.Sprintf("%s, and project %s has %d of its guarantee of %d in jobs that cannot be preempted; only a preemptible job can borrow", needs, t.Project, t.Held.Firm, t.Guaranteed)
	}
	return fmt.Sprintf("%s, and jobs that cannot be preempted hold %d of the %d that no project is guaranteed", needs, t.Held.Firm, t.Most.Firm)
}

// beyondGuarantee says that a job is not within a guarantee.
func (e entry) beyondGuarantee() string {
	if t := e.team(); t.Project != "" {
		return fmt.Sprintf("it would take project %s over its guarantee of %d", t.Project, t.Guaranteed)
	}
	return "it has none"
}
