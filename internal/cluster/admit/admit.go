// Package admit decides which queued job starts next, and where. It only
// proposes: package state checks each start again.
//
// Jobs within their project's guarantee go first. Apart from that, the front of the queue is the job of the highest
// priority whose project borrows least and whose user has used the least, except that the oldest job gets a turn once enough others have passed it.
// If the front job does not fit, it preempts what it may. Otherwise what comes free
// is kept for it, and lent only to jobs that will not delay it, until it seems that it may never fit.
package admit

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// Admitter mirrors one State, which it must be told every change of.
type Admitter struct {
	state *state.State
	pool  pool
	queue queue
	// parked, backingOff, deferred and inDoubt hold the queued jobs that are not in the queue.
	parked     *btree.BTreeG[parking]
	backingOff *btree.BTreeG[timed]
	deferred   deferrals
	inDoubt    btree.Set[site.JobID]
	eligibility
	curtailed
	// placed holds the placed jobs by their start, and ends those that are sure to end by the latest time that they will.
	placed, ends *btree.BTreeG[timed]
	victims      *btree.BTreeG[victim]
	turnover     turnover
	// running is how widely the running jobs are spread.
	running state.Spread
	covered uint64        // the lease book's, as last seen
	version state.Version // the state's, as last seen
	young   []site.NodeID // nodes whose floor is not covered yet

	front    front
	steps    []planStep
	waits    map[site.JobID]*wait // of the queued jobs for which room has been kept
	hurried  map[site.JobID]hurry // of the queued jobs that have preempted others
	harmless timed                // the latest job that was found to preempt nothing, and when
	tally    tally
	arrivals map[site.JobID]arrival // of the queued jobs
	paced    site.Time              // when the front job last waited for the ramp, or 0
	vain     vainWait
	never    map[state.Demand]string  // see whyNever
	behind   map[site.JobID]lack      // of the jobs that keepForNext last found no room for
	drained  btree.Set[site.NodeID]   // those with free accelerators
	failing  btree.Set[site.NodeID]   // those that have a part in [state.State.FailedWatts]
	packing  map[site.JobID]site.Time // since when each has waited for a block: see keepTogether
	ranked   site.Time                // when the users' use was last renewed
	outlook  outlook                  // as it was when the parked jobs were last looked at
	parkers  rota                     // the users whose parked jobs are being looked at
	unsorted rota                     // the users whose lanes are being sorted
	awake    bool
	changed  bool // some job or node has, since jobs to preempt or backfill were last looked for

	ballastWait time.Duration // as in SetBallastWait

	unheard     unheard
	misfits     misfits
	walk        walk
	suspects    suspects
	failedPulls map[site.NodeID]*failedPulls
	prologs     prologs
	troubled    troubled
	bars        map[site.NodeID][]*user // who is barred from each
	losses      map[site.JobID][]loss   // of the jobs that have not finished

	// restarts are the stopping and queued jobs that may hold their room. None of them is in the queue.
	restarts btree.Map[site.JobID, *restart]
	roll     rollCall
	// evicting says by when the jobs that each of those has evicted will have gone.
	evicting map[site.JobID]site.Time
	// spareSearches has the running jobs that have asked for spares.
	spareSearches btree.Map[site.JobID, *spareSearch]
}

// New returns an Admitter that has heard of no node being alive.
func New(s *state.State) *Admitter {
	a := &Admitter{
		state: s, pool: pool{classes: map[class]*group{}}, queue: newQueue(s), covered: s.Book().Covered, version: s.Version(),
		waits: map[site.JobID]*wait{}, hurried: map[site.JobID]hurry{}, arrivals: map[site.JobID]arrival{}, placed: newTree(timed.less),
		parked: newTree(parking.less), backingOff: newTree(timed.less), ends: newTree(timed.less), victims: newTree(victim.less),
		evicting: map[site.JobID]site.Time{},
		behind:   map[site.JobID]lack{},
		packing:  map[site.JobID]site.Time{},
		losses:   map[site.JobID][]loss{},
		bars:     map[site.NodeID][]*user{},
		deferred: deferrals{newTree(timed.less), map[site.JobID]site.Time{}},
		troubled: troubled{needed: map[state.Demand]bool{}},
		suspects: suspects{map[site.NodeID]*streak{}, map[site.NodeID]*streak{}, map[site.NodeID]bool{}, map[site.NodeID]bool{}},
	}
	a.early, a.arrays = newAgenda(), map[site.JobID]*window{}
	a.failedPulls = map[site.NodeID]*failedPulls{}
	a.dated = newAgenda()
	a.held = newTree(heldJob.less)
	defer a.queue.batch()()
	a.pool.rewire(s)
	for node := range s.Nodes(0) {
		a.followNode(node)
	}
	for name, use := range s.PastUse() {
		a.queue.user(s, name).past = use
	}
	for job := range s.Jobs(state.Queued, state.Running, state.Stopping) {
		a.followJob(job, +1, job.Started)
		a.followNomination(job)
		a.followWindow(job)
		a.followSpares(job)
		a.prologs.follow(job)
	}
	a.fillWindows()
	return a
}

// arrival is how a job came to be queued.
type arrival struct {
	started int // the tally's
	lane    *lane
}

// entry returns a job's entry. A queued job keeps the lane of its arrival until [Admitter.regroupSome] moves it.
func (a *Admitter) entry(job *state.Job) entry {
	e := a.queue.entry(a.state, job)
	if e.user.sorting.regrouping && job.State == state.Queued {
		e.lane = cmp.Or(a.arrivals[job.ID].lane, e.lane)
	}
	return e
}

// Follow takes what a command changed. It returns the effort that [state.Changes.Effort] cannot know of.
func (a *Admitter) Follow(changes state.Changes) (effort int) {
	before := a.queue.visits
	end := a.queue.batch()
	a.follow(changes)
	end()
	return a.queue.visits - before
}

func (a *Admitter) follow(changes state.Changes) {
	a.awake, a.changed = true, a.changed || len(changes.Nodes)+len(changes.Jobs) > 0
	a.never = nil
	clear(a.troubled.needed)
	for _, node := range changes.Nodes {
		a.followNode(node)
	}
	a.followVersion()
	if changes.Slices { // a parked job may have become possible
		a.pool.edition++
	}
	if changes.Wiring {
		a.pool.rewire(a.state)
		a.forgetHomes()
		a.unheard = unheard{}
	}
	for _, lost := range changes.Losses {
		a.followLoss(changes.At, lost)
	}
	for _, c := range changes.Jobs {
		a.prologs.followChange(c)
		a.followNomination(c.New)
		a.followWindow(c.New)
		a.followSpares(c.New)
		if c.Old != nil && indexedAlike(c.Old, c.New) {
			continue
		}
		if updatedInQueue(c.Old, c.New) {
			a.followUpdate(c.Old, c.New)
			continue
		}
		if c.Old != nil {
			a.followJob(c.Old, -1, c.New.HeldUntil(changes.At))
			if c.Old.State == state.Running && c.New.State != state.Running {
				a.turnover.ended(changes.At, c.Old)
			}
			if c.Old.State.Placed() && !c.New.State.Placed() {
				a.followAttempt(changes.At, c.Old, c.New)
			}
		}
		if a.followJob(c.New, +1, changes.At); c.New.State.Finished() {
			delete(a.losses, c.New.ID)
		}
		if c.Old != nil && c.Old.State == state.Stopping && c.Old.Preempted && c.New.State == state.Queued {
			a.restorePlace(a.entry(c.New))
		}
	}
	if a.inDoubt.Len() > 0 && a.state.Total().Unsettled == 0 {
		for _, id := range a.inDoubt.Keys() {
			a.offer(a.state.Job(id))
		}
		a.inDoubt.Clear()
	}
	a.fillWindows()
	if changes.Quotas {
		a.followQuota(changes.QuotaOf)
	}
	a.followGuarantees(changes.Guarantee)
	if len(a.young) > 0 && a.state.Book().Coverings() != a.covered {
		young := a.young
		a.covered, a.young = a.state.Book().Coverings(), nil
		for _, id := range young {
			if node := a.state.Node(id); node != nil {
				a.followNode(node)
			}
		}
	}
}

// updatedInQueue reports whether two records are of a queued job whose terms have changed. The old one may be nil.
func updatedInQueue(old, job *state.Job) bool {
	return old != nil && old.State == state.Queued && job.State == state.Queued && !old.SameTerms(&job.Spec)
}

// followUpdate takes a change of a queued job's terms. The job keeps the count of those that have passed it.
// Unless the change moves it in the queue, it keeps its place at the front too, and the room that has been kept for it.
func (a *Admitter) followUpdate(old, job *state.Job) {
	started, first, waiting := a.arrivals[job.ID].started, a.front, a.waits[job.ID]
	a.followJob(old, -1, 0)
	a.followJob(job, +1, 0)
	a.arrivals[job.ID] = arrival{started, a.entry(job).lane}
	if e := a.entry(job); first.entry == e && a.queue.has(e) {
		a.front = first
		if waiting != nil {
			a.waits[job.ID] = waiting
		}
	}
}

// indexedAlike reports whether two records of a job have the same places in the Admitter's queues and sums.
func indexedAlike(old, job *state.Job) bool {
	sameTimes := old.Skipped == job.Skipped && old.ClockMoved == job.ClockMoved && old.Submitted == job.Submitted
	return sameTimes && old.SameTerms(&job.Spec) && old.State == job.State && old.Withheld() == job.Withheld()
}

// followVersion takes an upgrade, after which the nodes that have stated no resources may offer none.
func (a *Admitter) followVersion() {
	if a.version == a.state.Version() {
		return
	}
	a.version = a.state.Version()
	for node := range a.state.Nodes(0) {
		if node.Resources == (state.Resources{}) {
			a.pool.update(a.state, node)
		}
	}
}

func (a *Admitter) followNode(node *state.Node) {
	a.pool.update(a.state, node)
	if !a.Alive(node.ID) {
		a.unheard = unheard{}
	}
	a.suspects.followNode(node)
	a.followBar(node)
	a.troubled.follow(node)
	if node.Drained && !node.Removed && node.Usable() != 0 {
		a.drained.Insert(node.ID)
	} else {
		a.drained.Delete(node.ID)
	}
	if node.Unsound() != 0 && !node.Removed && node.Exposure().Suspect > 0 {
		a.failing.Insert(node.ID)
	} else {
		a.failing.Delete(node.ID)
	}
	if !a.state.Covered(node) {
		a.young = append(a.young, node.ID)
	}
}

// followJob enters a job as it stands from a given time, or with sign -1 takes it out.
func (a *Admitter) followJob(job *state.Job, sign int, at site.Time) {
	if sign > 0 && job.State == state.Stopping {
		a.followRestart(job)
	} else if sign < 0 {
		a.restarts.Delete(job.ID)
	}
	switch e := a.entry(job); {
	case job.State == state.Queued:
		a.followQueued(e, job, sign)
	case job.State.Placed():
		a.account(e, job.Placement, sign, at)
		mark(a.placed, timed{job.Started, job.ID}, sign)
		if end, sure := latestEnd(job); sure {
			mark(a.ends, end, sign)
		}
		if job.State == state.Running && job.Preemptible {
			mark(a.victims, victim{job.Priority, timed{job.Started, job.ID}}, sign)
		}
	}
}

func (a *Admitter) followQueued(e entry, job *state.Job, sign int) {
	e.user.countQueued(job, sign)
	a.arrivals[e.id] = arrival{a.tally.started, e.lane}
	switch {
	case sign > 0 && a.state.InDoubt(job):
		a.inDoubt.Insert(job.ID)
	case sign > 0:
		a.offer(job)
	default:
		if until, failed := backoff(job); failed {
			a.backingOff.Delete(until)
		}
		a.inDoubt.Delete(job.ID)
		a.deferred.remove(job.ID)
		a.early.mark(e.user, timed{job.EarliestStart(), job.ID}, -1)
		a.dated.mark(e.user, beginDate(job), -1)
		a.queue.remove(e)
		a.parked.Delete(parking{e, job.Demand()})
		a.held.Delete(heldJobOf(e, job))
		delete(a.hurried, e.id)
		delete(a.waits, e.id)
		delete(a.packing, e.id)
		delete(a.behind, e.id)
		delete(a.arrivals, e.id)
		if a.front.id == e.id { // it may come back, and must then wait its turn
			a.front = front{}
		}
	}
}

// mark enters an item in a tree, or with sign -1 takes it out.
func mark[T any](tree *btree.BTreeG[T], item T, sign int) {
	if sign > 0 {
		tree.Set(item)
	} else {
		tree.Delete(item)
	}
}

// account enters a running job in the sums from a given time, or with sign -1 takes it out.
func (a *Admitter) account(e entry, pieces []state.Piece, sign int, at site.Time) {
	if e.size == 0 {
		e.user.bare += sign * len(pieces)
	}
	a.queue.charge(e, sign, at)
	a.pool.count(e.size, pieces, sign)
	a.running.Nodes += sign * len(pieces)
	a.running.Fewest += sign * a.state.Fewest(e.size)
}

// TakeOver forgets what was heard and decided in an earlier term in the lead.
func (a *Admitter) TakeOver() {
	for id, n := range a.pool.nodes.all() {
		if n.alive {
			a.pool.edit(id, func(n *node) { n.alive = false })
		}
	}
	a.front, a.steps, a.never, a.gate = front{}, nil, nil, nil
	a.unheard = unheard{}
	clear(a.waits)
	clear(a.behind)
	a.misfits.after = 0
	a.walk = walk{}
	a.roll = newRollCall()
	a.recallHurries()
}

// Wake makes the next Plan try again although nothing has changed but the time.
func (a *Admitter) Wake() { a.awake = true }

// Defer takes note that some of the last plan's preemptions were not yet due, so that they are soon planned again.
func (a *Admitter) Defer(now site.Time) { a.front.looked = now.Add(lookAgain - lookAnyway) }

// SetAlive records whether a node is heard from. Jobs go only to those that are.
func (a *Admitter) SetAlive(id site.NodeID, alive bool) {
	if a.state.Node(id) != nil {
		a.pool.edit(id, func(n *node) { n.alive = alive })
		a.roll.note(id, alive)
		a.awake, a.changed, a.never, a.unheard = true, true, nil, unheard{}
		clear(a.troubled.needed)
	}
}

// Alive reports whether a node is heard from.
func (a *Admitter) Alive(id site.NodeID) bool {
	return a.pool.nodes.has(id) && a.pool.nodes.at(id).alive
}

// Down returns the nodes that are not heard from, in order of id.
func (a *Admitter) Down() (ids []site.NodeID) {
	if a.pool.alive == a.state.Total().Nodes {
		return nil
	}
	for id, n := range a.pool.nodes.all() {
		if n.group != nil && !n.alive {
			ids = append(ids, id)
		}
	}
	return ids
}

// FeederAlive reports whether any of a feeder's nodes is heard from.
func (a *Admitter) FeederAlive(id site.FeederID) bool {
	return int(id) < len(a.pool.feeders) && a.pool.feeders[id].alive > 0
}

// AliveNodes returns how many nodes are heard from.
func (a *Admitter) AliveNodes() int { return a.pool.alive }

// Fill starts every queued job of a site that is being founded, whatever the
// watts. It takes the largest first, which packs them best. Even gangs that find no room stay queued.
func Fill(s *state.State, at site.Time) error {
	a := New(s)
	for _, node := range slices.Backward(slices.Collect(s.Nodes(0))) {
		a.SetAlive(node.ID, true)
	}
	a.pool.setHeadroom(s, nil)
	jobs := slices.Collect(s.Jobs(state.Queued))
	slices.SortStableFunc(jobs, func(a, b *state.Job) int { return cmp.Compare(b.Accelerators, a.Accelerators) })
	for _, job := range jobs {
		pieces, _ := a.pool.place(job.Accelerators, a.pool.options(s, job.Demand()), job.Accelerators)
		if pieces == nil && job.Shape == state.Even {
			continue
		}
		if !s.Place(at, &state.Start{Job: job.ID, Attempt: 1, Placement: pieces}) {
			return fmt.Errorf("jobs: those running at the start need more than the site's %d accelerators", s.Total().Accelerators)
		}
		a.pool.count(job.Accelerators, pieces, +1)
	}
	return nil
}
