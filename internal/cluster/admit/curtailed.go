package admit

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/tidwall/btree"

	"splay/internal/base/site"
	"splay/internal/cluster/shed"
	"splay/internal/cluster/state"
)

// No job is given a place with which a curtailment could not be met. Forecasts and preemptions ask for places too, so nothing is
// preempted for a job that would then be held. A curtailment may be days away, and most jobs behind a held one will have ended
// by then, or can be shed. So the invariant of this file is
//
//	A job that a curtailment holds keeps no other waiting.
//
// It leaves the queue, and returns to its old place once it would no longer be held. A job that only a part of the site is
// closed to stays in the queue, and waits for room in the rest.

// curtailTries is how many placements are tried for a job in one go. Each keeps out of one more curtailed part of the site.
const curtailTries = 8

// curtailed is what the Admitter knows of the curtailments.
type curtailed struct {
	gate *shed.Plan // nil while there are none
	held *btree.BTreeG[heldJob]
	// reviewed is when the held jobs were last looked at, and resume is where that stopped, or zero.
	reviewed site.Time
	resume   heldJob
}

// A heldJob has all that decides whether a curtailment holds it, and the one that last did.
type heldJob struct {
	parking
	timeLimit, grace time.Duration
	by               state.Shedding
}

// heldOrder keeps together the jobs that can return together.
func heldOrder(a, b heldJob) int {
	return cmp.Or(kindOrder(a.parking, b.parking), cmp.Compare(a.timeLimit, b.timeLimit), cmp.Compare(a.grace, b.grace),
		cmp.Compare(strconv.FormatBool(a.preemptible), strconv.FormatBool(b.preemptible)))
}

func (a heldJob) less(b heldJob) bool {
	order := heldOrder(a, b)
	return order < 0 || order == 0 && sooner(a.entry, b.entry)
}

func heldJobOf(e entry, job *state.Job) heldJob {
	return heldJob{parking: parking{e, job.Demand()}, timeLimit: job.TimeLimit, grace: job.Grace}
}

// A closure is why a placement met the obstacle curtailment.
type closure struct {
	by state.Shedding
	// nodes are those that the job must keep off, or nil if no others would do either.
	nodes []site.NodeID
}

// SetCurtailments takes the leader's latest plan for them, or nil. The Admitter counts its starts in that.
func (a *Admitter) SetCurtailments(now site.Time, plan *shed.Plan) {
	a.gate = plan
	for i := 0; plan != nil && i < len(a.steps); i++ {
		if step := &a.steps[i]; a.pending(step) { // the state, and so the plan, has yet to show it
			plan.Started(now, a.state.Job(step.Job), step.Placement)
		}
	}
}

// placeCurtailed is [round.placePowered] within the curtailments. With the obstacle curtailment, it sets r.closure.
func (r *round) placeCurtailed(w want, mostNodes int) ([]state.Piece, obstacle) {
	r.closure = closure{}
	for try := range curtailTries {
		pieces, obstacle := r.placePowered(w, mostNodes)
		if r.gate == nil || obstacle == fragments || obstacle != none && try == 0 {
			return pieces, obstacle
		}
		if obstacle != none {
			break
		}
		outlook, fitting := r.gate.Obstacle(r.now, w.job, pieces)
		if outlook == nil {
			return pieces, none
		}
		r.unplace(w, pieces)
		r.closure.by = state.Shedding{For: outlook.ID}
		if !outlook.Scope.OnFeeder && outlook.Scope.Limit == "" {
			r.closure.nodes = nil
			break
		}
		closed := r.beneath(outlook, pieces[:fitting])
		r.closure.nodes = append(r.closure.nodes, closed...)
		defer r.pool.withhold(wholeNodes(closed))()
	}
	slices.Sort(r.closure.nodes)
	r.closure.nodes = slices.Compact(r.closure.nodes)
	return nil, curtailment
}

// beneath returns the nodes that a curtailment bounds, but for those of some pieces.
func (r *round) beneath(outlook *shed.Outlook, except []state.Piece) (nodes []site.NodeID) {
	spared := map[site.NodeID]bool{}
	for _, piece := range except {
		spared[piece.Node] = true
	}
	for node := range r.state.Nodes(0) {
		if !spared[node.ID] && r.state.IsBeneath(node, outlook.Scope) {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

// hold takes a job whose placement has just met the obstacle curtailment out of the queue,
// unless it could wait for room elsewhere. It reports whether it did.
func (r *round) hold(e entry) bool {
	job := r.state.Job(e.id)
	without := slices.Concat(r.closure.nodes, r.entry(job).user.withBarred(idsIn(r.state, job.Exclude)))
	slices.Sort(without)
	if r.closure.nodes != nil && r.couldRun(job.Demand(), r.pool.options(r.state, job.Demand()), slices.Compact(without)) {
		if e == r.front.entry {
			r.front.closed = r.closure
		}
		return false
	}
	h := heldJobOf(e, job)
	h.by = r.closure.by
	r.held.Set(h)
	r.queue.remove(e)
	delete(r.waits, e.id)
	r.changed = true
	return true
}

// holdBehind holds a job if one of its kind that goes before it is held, and reports whether it did.
// One review returns only so many, and the rest must keep their turn.
func (r *round) holdBehind(e entry) bool {
	if r.held.Len() == 0 {
		return false
	}
	h := heldJobOf(e, r.state.Job(e.id))
	behind := false
	r.held.Descend(h, func(earlier heldJob) bool {
		behind = heldOrder(earlier, h) == 0
		r.closure = closure{by: earlier.by}
		return false
	})
	return behind && r.hold(e)
}

// meetsCurtailment reports whether that is a job's obstacle as the pool stands. If it has another, there is no telling.
func (r *round) meetsCurtailment(e entry) (meets, known bool) {
	w := r.wantOf(e)
	if r.gate == nil || !r.gate.MayHold(r.now, w.job) {
		return false, true
	}
	pieces, obstacle := r.place(w, w.size)
	r.unplace(w, pieces)
	return obstacle == curtailment, obstacle == curtailment || obstacle == none
}

// vacateAll makes the pool look as if every placed job had ended, and returns a function that undoes it.
func (r *round) vacateAll() (undo func()) {
	jobs := r.startedBetween(0, math.MaxInt64)
	r.vacate(+1, jobs...)
	return func() { r.vacate(-1, jobs...) }
}

// holdAhead holds the front job if it lacks room, and would be held once it had some. It does the same for those that
// then come to the front, and reports whether it held any.
func (r *round) holdAhead() (held bool) {
	f := &r.front
	if r.gate == nil || f.obstacle == curtailment || !r.gate.MayHold(r.now, r.state.Job(f.id)) {
		return false
	}
	defer r.vacateAll()()
	for steps := 0; f.id != 0 && steps < maxSteps; steps++ {
		meets, _ := r.meetsCurtailment(f.entry)
		if !meets || !r.hold(f.entry) {
			break
		}
		held = true
		r.choose()
	}
	return held
}

// wantBesideCurtailments is [round.wantOf] for a job behind the front one that room is to be kept for. That room
// is kept out of the curtailed parts of the site. If no other would do, the job is held.
func (r *round) wantBesideCurtailments(e entry) want {
	w := r.wantOf(e)
	meets, known := r.meetsCurtailment(e)
	if !known {
		undo := r.vacateAll()
		meets, _ = r.meetsCurtailment(e)
		undo()
	}
	if meets && !r.hold(e) {
		w.keepOff(r.closure)
	}
	return w
}

func (w *want) keepOff(closed closure) {
	w.closed, w.avoided = closed, append(w.avoided, wholeNodes(closed.nodes)...)
}

// reviewHeld queues again the jobs that would no longer be held. One job speaks for its kind.
// Those that could start are looked for whenever another job might take their room, and the rest only now and then.
func (r *round) reviewHeld() {
	due := r.gate == nil || r.now.Sub(r.reviewed).Abs() >= lookEvery
	if r.held.Len() == 0 || !due && r.queue.oldest().id == 0 {
		return
	}
	if due {
		r.reviewed = r.now
	}
	var roomless []heldJob
	for _, h := range r.nextHeldKinds() {
		switch meets, known := r.meetsCurtailment(h.entry); {
		case !known:
			roomless = append(roomless, h)
		case !meets || r.closure.by != h.by: // it is then held anew, with the true reason
			r.release(h)
		}
	}
	if len(roomless) == 0 || !due {
		return
	}
	defer r.vacateAll()()
	for _, h := range roomless {
		if meets, _ := r.meetsCurtailment(h.entry); !meets || r.closure.by != h.by {
			r.release(h)
		}
	}
}

// nextHeldKinds returns the first job of each of up to maxSteps kinds, from where the last call stopped.
func (r *round) nextHeldKinds() (firsts []heldJob) {
	from, _ := r.held.Min()
	if r.resume.id != 0 {
		from, r.resume = r.resume, heldJob{}
	}
	for range maxSteps {
		next := r.heldFrom(from, 1)
		if len(next) == 0 {
			return firsts
		}
		firsts, from = append(firsts, next[0]), next[0]
		from.priority = math.MinInt32 // after all of its kind
	}
	r.resume = from
	return firsts
}

// heldFrom returns up to count held jobs, from the place of one on.
func (r *round) heldFrom(from heldJob, count int) (jobs []heldJob) {
	r.held.Ascend(from, func(h heldJob) bool {
		jobs = append(jobs, h)
		return len(jobs) < count
	})
	return jobs
}

// release queues again the first jobs of a kind. There may be room for only one, so it takes no more than one Plan can hold again.
func (r *round) release(first heldJob) {
	for _, h := range r.heldFrom(first, maxSteps) {
		if heldOrder(h, first) != 0 {
			break
		}
		r.held.Delete(h)
		r.enqueue(h.entry)
		r.restorePlace(h.entry)
	}
	r.changed = true
}

// whyHeld gives the reason of a job that a curtailment holds, or returns "".
func (a *Admitter) whyHeld(job *state.Job) string {
	h, held := a.held.Get(heldJobOf(a.entry(job), job))
	if !held {
		return ""
	}
	if a.gate != nil && a.gate.AwaitsRamp(job, h.by.For) {
		return "power: a protected job cannot be given its peak until the ramp of " + h.by.Cause() + " has ended"
	}
	return "power: " + h.by.Cause() + " could not be met if it started"
}
