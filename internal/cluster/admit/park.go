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

func (a parking) less(b parking) bool { return cmp.Or(kindOrder(a, b), cmp.Compare(a.id, b.id)) < 0 }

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

// unpark queues again the parked jobs that have become possible. It reads only as many lists of nodes as [maxEffort]
// allows, and goes on in the next round. A change that comes meanwhile is seen by the pass after that.
func (r *round) unpark() {
	if r.unparking == nil {
		empty := r.whenEmpty(nil, false)
		now := outlook{r.pool.edition, append(empty.Feeders, empty.Site, r.silent().peaks[state.WholeSite], r.silent().stopped)}
		if now.edition == r.outlook.edition && slices.Equal(now.watts, r.outlook.watts) {
			return
		}
		r.outlook = now
		if first, some := r.parked.Min(); some {
			r.unparking = &first
		}
	}
	for spent := 0; r.unparking != nil && spent < maxEffort; {
		p, some := r.parkedFrom(*r.unparking)
		if !some {
			r.unparking = nil
			return
		}
		spent += p.demand.Listed()
		if r.possible(p) {
			r.parked.Delete(p)
			r.queue.add(p.entry)
		} else {
			p.id = math.MaxUint64 // so are all of its kind
		}
		r.unparking = &p
	}
}

// parkedFrom returns the first parked job that is not before a place in their order.
func (a *Admitter) parkedFrom(place parking) (first parking, some bool) {
	a.parked.Ascend(place, func(p parking) bool {
		first, some = p, true
		return false
	})
	return first, some
}

// followQuotas takes a change of the quotas. A job that is larger than its user's is parked at
// once, since it would never get its turn, and the user's other jobs would wait behind it.
func (a *Admitter) followQuotas() {
	a.outlook = outlook{}
	for _, u := range a.queue.users {
		most := a.state.Allowance(u.name).Accelerators
		if most == u.quota {
			continue
		}
		u.quota = most
		for _, l := range u.lanes {
			for _, e := range slices.DeleteFunc(l.jobs.Items(), func(e entry) bool { return e.size <= most }) {
				a.park(e)
			}
		}
		a.queue.rank(u)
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
func (a *Admitter) parksAlike(e entry) (alike bool) {
	if a.parked.Len() == 0 {
		return false
	}
	kind := a.parking(e)
	kind.id = 0
	a.parked.Ascend(kind, func(p parking) bool {
		alike = kindOrder(kind, p) == 0
		return false
	})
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
	for {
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
