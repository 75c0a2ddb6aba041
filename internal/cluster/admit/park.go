package admit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// parking is a queued job that could not start even if every other job ended. It holds nobody back.
type parking struct {
	entry
	demand state.Demand
}

// kindOrder keeps together the parked jobs that can leave together.
func kindOrder(a, b parking) int {
	return cmp.Or(a.demand.Compare(b.demand), cmp.Compare(a.user.name, b.user.name), a.lane.subqueue.compare(b.lane.subqueue))
}

// less keeps each user's jobs together, and has those of one kind in the order of their turns.
func (a parking) less(b parking) bool {
	if a.user != b.user {
		return a.user.name < b.user.name
	}
	order := kindOrder(a, b)
	return order < 0 || order == 0 && sooner(a.entry, b.entry)
}

// beforeKind returns the place just before all the jobs of this one's kind, and afterKind that just after.
func (a parking) beforeKind() parking {
	a.priority = math.MaxInt32
	return a
}

func (a parking) afterKind() parking {
	a.priority = math.MinInt32
	return a
}

// beforeUser returns the place just before all of a user's parked jobs.
func (a *Admitter) beforeUser(u *user) parking {
	return parking{entry: entry{user: u, lane: &lane{subqueue: a.queue.common.firm}}}.beforeKind()
}

// outlook is all that decides which jobs are parked, but for the quotas.
type outlook struct {
	edition uint64
	// watts is what the caps would leave on an empty site: each feeder's, and the site's. The silent nodes' peaks come last, and the stopped ones'.
	watts []site.Watts
}

// possible reports whether a job could start if every other job ended.
func (r *round) possible(p parking) bool {
	without := p.user.withBarred(idsIn(r.state, p.demand.Exclude))
	return p.permitted() && r.couldRun(p.demand, r.pool.options(r.state, p.demand), without) &&
		!r.unpoweredThere(p.demand) && !r.uncovers(p.entry, p.demand)
}

// unpoweredThere reports whether the caps rule out a job's nodelist or its domains, of which couldPower knows nothing.
func (a *Admitter) unpoweredThere(d state.Demand) bool {
	return (d.NodeList != "" || d.Within != state.NoTier) && a.state.CapsBind() && (a.state.NeverFits(d) != nil || a.state.BeyondLimits(d))
}

// couldRun reports whether a job would have accelerators and watts if every other ended, without some of the nodes.
func (a *Admitter) couldRun(d state.Demand, options []option, without []site.NodeID) bool {
	return a.pool.couldHold(d.Accelerators, options, without) && a.couldPower(d, options, without)
}

// unparking is a look at one user's parked jobs. It first passes over all their kinds, and gives back the first jobs of each
// that has become possible. The kinds that have more then take turns, so that a large kind does not take the others' room.
type unparking struct {
	// asked says that the outlook has changed since the latest pass began.
	asked bool
	// from is where the pass goes on, or nil if none is under way.
	from *parking
	// returning are the kinds that were possible, and have more jobs parked.
	returning []parking
}

// unpark queues again some of the parked jobs that have become possible.
func (r *round) unpark() {
	empty := r.whenEmpty(nil, false)
	now := outlook{r.pool.edition, append(empty.Feeders, empty.Site, r.silent().peaks[state.WholeSite], r.silent().stopped)}
	if now.edition != r.outlook.edition || !slices.Equal(now.watts, r.outlook.watts) {
		r.outlook = now
		r.askParkers()
	}
	r.parkers.serve(r.unparkSome)
}

// askParkers has each user's parked jobs looked at.
func (a *Admitter) askParkers() {
	for p, some := a.parked.Min(); some; p, some = a.parkedFrom(p) {
		p.user.unparking.asked = true
		a.parkers.add(p.user)
		p.demand = state.Demand{Accelerators: math.MaxInt} // after all of this user's
	}
}

// unparkSome is one turn of a user's.
func (r *round) unparkSome(u *user) (spent int, more bool) {
	look := &u.unparking
	for spent < turnEffort {
		if look.from == nil && look.asked {
			*look = unparking{from: new(r.beforeUser(u))}
		}
		switch {
		case look.from != nil:
			p, some := r.parkedFrom(*look.from)
			look.from = nil
			if some && p.user == u {
				look.from = new(p.afterKind())
				spent += r.unparkKind(p)
			}
		case len(look.returning) > 0:
			kind := look.returning[0]
			look.returning = look.returning[1:]
			spent += r.unparkKind(kind)
		default:
			return spent, false
		}
	}
	return spent, true
}

// unparkKind gives back the first jobs of a kind if they have become possible, and returns the effort.
func (r *round) unparkKind(kind parking) (spent int) {
	first, some := r.firstOfKind(kind)
	if !some {
		return lookEffort
	}
	spent = judgeEffort + listedEffort*kind.demand.Listed()
	if !r.possible(first) {
		return spent
	}
	for moved := 0; some && moved < turnEffort/moveEffort; moved++ {
		r.parked.Delete(first)
		r.queue.add(first.entry)
		spent += moveEffort
		first, some = r.firstOfKind(kind)
	}
	if some {
		kind.user.unparking.returning = append(kind.user.unparking.returning, kind)
	}
	return spent
}

// firstOfKind returns the first parked job of a kind.
func (a *Admitter) firstOfKind(kind parking) (parking, bool) {
	first, some := a.parkedFrom(kind.beforeKind())
	return first, some && kindOrder(first, kind) == 0
}

// parkedFrom returns the first parked job that is not before a place in their order.
func (a *Admitter) parkedFrom(place parking) (first parking, some bool) {
	a.parked.Ascend(place, func(p parking) bool {
		first, some = p, true
		return false
	})
	return first, some
}

// followQuota takes a change of a user's quota, or with no name of the default. The jobs that are larger than their user's
// are to be parked, since they would never get their turn, and the user's other jobs would wait behind them.
func (a *Admitter) followQuota(name string) {
	a.outlook = outlook{}
	follow := func(u *user) (oversized bool) {
		most := a.state.Allowance(u.name).Accelerators
		if most == u.quota {
			return false
		}
		u.quota = most
		a.queue.rank(u)
		return u.hasOversized()
	}
	if name == "" {
		a.unsort(follow)
	} else if u := a.queue.users[name]; u != nil && follow(u) {
		a.unsortUser(u)
	}
}

func (a *Admitter) parking(e entry) parking { return parking{e, a.state.Job(e.id).Demand()} }

func (a *Admitter) park(e entry) {
	a.queue.remove(e)
	a.parked.Set(a.parking(e))
}

// enqueue lets a job compete for a start.
func (a *Admitter) enqueue(e entry) {
	if !e.permitted() || a.parksAlike(e) && !a.replaces(e) {
		a.park(e)
	} else {
		a.queue.add(e)
	}
}

// parksAlike reports whether a job of the same kind is parked. The two become possible together.
func (a *Admitter) parksAlike(e entry) bool {
	if a.parked.Len() == 0 {
		return false
	}
	_, alike := a.firstOfKind(a.parking(e))
	return alike
}

// timed is a job and a time.
type timed struct {
	at site.Time
	id site.JobID
}

func (a timed) less(b timed) bool { return a.at < b.at || a.at == b.at && a.id < b.id }

// backoff returns when a queued job may be tried again, or false if its last attempt did not fail.
func backoff(job *state.Job) (timed, bool) {
	wait := backoffOf(job)
	return timed{job.Since().Add(wait), job.ID}, wait > 0
}

// backoffOf returns how long a job waits after its last attempt. One that failed after running for a good while does not wait.
func backoffOf(job *state.Job) (wait time.Duration) {
	_, stumbles := job.Stumbles()
	epilogLosses := job.EpilogLosses % state.MaxEpilogLosses
	switch {
	case job.PrologFailures > 1 && job.PrologFailures < state.MaxPrologFailures:
		wait = min(firstPrologBackoff<<min(job.PrologFailures-2, 20), longestPrologBackoff)
	case job.EpilogFailed && epilogLosses > state.MaxLosses:
		wait = min(firstEpilogBackoff<<(epilogLosses-state.MaxLosses-1), longestEpilogBackoff)
	case job.ExitCode != 0 && job.Failures > 0 && stumbles > 0:
		wait = min(firstBackoff<<min(min(job.Failures, stumbles)-1, 20), longestBackoff)
	}
	return wait
}

// endBackoffs queues the jobs whose back-off is over, or would be too long because the clock was set back.
func (r *round) endBackoffs() {
	for range backlogEffort / moveEffort {
		t, ok := nextDue(r.backingOff, r.now, max(longestBackoff, longestEpilogBackoff))
		if !ok {
			return
		}
		r.backingOff.Delete(t)
		r.enqueue(r.entry(r.state.Job(t.id)))
	}
}

// nextDue returns a job whose wait is over, or would be well over the longest that there is.
func nextDue(waits *btree.BTreeG[timed], now site.Time, longest time.Duration) (timed, bool) {
	if t, some := waits.Min(); !some || t.at <= now {
		return t, some
	}
	t, _ := waits.Max()
	return t, t.at.Sub(now) > longest+time.Minute
}
