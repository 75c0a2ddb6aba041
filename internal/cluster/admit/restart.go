package admit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// A gang's ranks end one by one, and on a full site the queue would take each node as it came free. So a job that a
// fault has stopped holds its room, and goes before the whole queue. The invariant is
//
//	No other job starts on the accelerators or the watts of a job that holds its room, and no hold outlasts holdFor.
//
// Nothing is stored for a hold. Each round works the holds out from the jobs' records, takes their room out of the pool,
// and gives it back at its end. So every leader holds the same room, and none can be left held by mistake.
//
//	0 s    a node dies under a gang of 42
//	5 s    the gang is stopping; its 41 other nodes are held as their tasks end; the job on its spare is preempted
//	15 s   the dead node's task is known to be over, and the gang starts on the 41 and the spare
//
// A job whose hold ends without a start joins the queue in its old place.

const (
	// holdFor is how long after its grace period, and its span of silence, a job may hold its room. It outlasts a node's reboot.
	holdFor = 10 * time.Minute
	// A job holds nothing once more than maxStumbles attempts in a row have ended quickly, or if it must back off for over longestHeldBackoff.
	maxStumbles        = 4
	longestHeldBackoff = firstBackoff << (maxStumbles - 1)
	// swapPatience is how long a job waits for another node before it goes back to one that seems to be at fault.
	swapPatience = time.Minute
	// fencePatience is how soon after a job is given up a site that fences its dead nodes has begun to.
	fencePatience = 5 * time.Second
)

// restart is what the leader has found out about a job that may hold its room.
type restart struct {
	// obstacle is why it did not start in the last round, and lacking how many of its ranks then had no node.
	obstacle obstacle
	lacking  int
	// looked is when jobs to evict were last looked for. awaited are the nodes that it is to have once those have gone.
	looked  site.Time
	awaited []site.NodeID
	// stuck is since when it has been seen to wait for a silent node that only a person or a fence can answer for, or 0.
	stuck site.Time
}

// followRestart enters a job that is stopping or queued among those that may hold their room, and reports whether it did.
func (a *Admitter) followRestart(job *state.Job) bool {
	if job.AttemptNumber == 0 || job.Preempted || job.Next == state.Cancelled {
		return false
	}
	a.restarts.Set(job.ID, &restart{})
	return true
}

// holdsRoom reports whether a job holds its room now.
func (a *Admitter) holdsRoom(now site.Time, job *state.Job) bool {
	status, may := a.restarts.Get(job.ID)
	if !may || !job.Restarting() {
		return false
	}
	if status.stuck != 0 && now.Sub(status.stuck).Abs() > fencePatience && !a.awaitsFence(job) {
		return false
	}
	stopped, stumbles := job.Stumbles()
	if now.Sub(stopped).Abs() > job.GracePeriod()+job.SilenceSpan()+holdFor || stumbles > maxStumbles || backoffOf(job) > longestHeldBackoff {
		return false
	}
	// A job of one node has nothing to keep if that node may be at fault.
	nodeAtFault := stumbles > 0 || job.LostBy != 0 || a.lostTasks(job) > 0 || job.PullsElsewhere
	return len(job.Placement) > 1 || job.Spares > 0 || !nodeAtFault
}

// awaitsFence reports whether one of a job's nodes is being powered off.
func (a *Admitter) awaitsFence(job *state.Job) bool {
	return slices.ContainsFunc(job.Placement, func(piece state.Piece) bool {
		node := a.state.Node(piece.Node)
		return node != nil && node.BeingFenced()
	})
}

// Bridges reports whether a job's start would only end a short gap in its draw, which the site has not come down for.
// That is not so if half of its nodes have lost power, since no ballast burns on those.
func (a *Admitter) Bridges(now site.Time, job *state.Job, gap time.Duration) bool {
	lost := a.lostTasks(job)
	wentDark := 2*lost >= len(job.Placement) && lost > job.Spares
	return a.holdsRoom(now, job) && !wentDark && now.Sub(job.Since()).Abs() < gap
}

// Bridging returns the jobs that stopped less than a gap ago, and of which [Admitter.Bridges] holds.
func (a *Admitter) Bridging(now site.Time, gap time.Duration) []*state.Job {
	return slices.DeleteFunc(a.holders(now), func(job *state.Job) bool {
		stopped, _ := job.Stumbles()
		return now.Sub(stopped).Abs() >= gap || !a.Bridges(now, job, gap)
	})
}

// holders returns the jobs that hold their room, in the order in which they get nodes that come free.
func (a *Admitter) holders(now site.Time) (jobs []*state.Job) {
	for _, id := range a.restarts.Keys() {
		if job := a.state.Job(id); a.holdsRoom(now, job) {
			jobs = append(jobs, job)
		}
	}
	slices.SortStableFunc(jobs, func(x, y *state.Job) int { return cmp.Compare(y.Priority, x.Priority) })
	return jobs
}

// HeldAccelerators returns how many the jobs that hold their room are to restart on. Ballast holds their place.
func (a *Admitter) HeldAccelerators(now site.Time) (accelerators int) {
	for _, job := range a.holders(now) {
		accelerators += job.Accelerators
	}
	return accelerators
}

// HeldWatts returns the watts that the jobs which hold their room have left, and will need again.
func (a *Admitter) HeldWatts(now site.Time) state.Load {
	load := state.Load{}
	for _, job := range a.holders(now) {
		for _, piece := range job.Placement {
			node := a.state.Node(piece.Node)
			if node == nil || node.Holds(job.ID, job.AttemptNumber) {
				continue
			}
			need := site.Watts(piece.Slots.Count()) * a.state.StartNeed(&node.Hardware, job.Protected)
			for _, limit := range a.state.CapsOver(node) {
				load[limit] += need
			}
		}
	}
	return load
}

// restartAll starts the jobs that hold their room and can start. It keeps the others' room from the rest of the round, and returns a function that gives it back.
func (r *round) restartAll() (undo func()) {
	maps.DeleteFunc(r.evicting, func(_ site.JobID, by site.Time) bool { return r.now.Sub(by) > turnaround })
	r.roll.pass(r.now)
	jobs := slices.DeleteFunc(r.holders(r.now), r.runsOnASpare)
	jobs = slices.DeleteFunc(jobs, r.owesItsRoom)
	r.holding = make(map[site.JobID]bool, len(jobs))
	giveBack := make([]func(), len(jobs))
	for i, job := range jobs { // all come first, so that none is given another's node as a stand-in
		r.holding[job.ID] = true
		giveBack[i] = r.holdRoom(job)
	}
	for i, job := range jobs {
		giveBack[i]()
		giveBack[i] = r.restart(job)
	}
	for _, id := range r.restarts.Keys() {
		if job := r.state.Job(id); job.State == state.Queued && !r.holding[id] {
			r.restarts.Delete(id)
			r.offerToQueue(job)
			r.changed = true
		}
	}
	return func() {
		for _, undo := range slices.Backward(giveBack) {
			undo()
		}
	}
}

// holdRoom takes out of the pool all that a job has left: its accelerators, its processors and memory, its watts, and its part of its user's quota and its project's limits.
func (r *round) holdRoom(job *state.Job) (undo func()) {
	w := want{request: job.Request(), protected: job.Protected}
	var kept []state.Piece
	var homeless site.Watts // of the accelerators that it cannot have again
	shunned := r.shunnedForPulls(job)
	for _, piece := range job.Placement {
		if !r.pool.known(piece.Node) || job.State == state.Stopping && r.holds(piece.Node, job) {
			continue
		}
		n := r.pool.nodes.at(piece.Node)
		var slots site.Slots
		if n.usable() && !slices.Contains(shunned, piece.Node) {
			slots = piece.Slots & n.free
			kept = append(kept, state.Piece{Node: piece.Node, Slots: slots})
			r.pool.take(kept[len(kept)-1], +1)
		}
		homeless += site.Watts((piece.Slots &^ slots).Count()) * n.group.need(job.Protected)
	}
	r.pool.reserve(kept, w.request, +1)
	r.protect(w, kept, +1)
	r.pool.headroom -= homeless
	e, sign := r.entry(job), 0 // a job that is stopping is charged already
	if job.State == state.Queued {
		sign = +1
	}
	r.queue.charge(e, sign, r.now)
	return func() {
		r.queue.charge(e, -sign, r.now)
		r.pool.headroom += homeless
		r.unplace(w, kept)
	}
}

// shunnedForPulls returns the nodes that could not get a job's image, unless it could never run without them. It will not go back there.
func (r *round) shunnedForPulls(job *state.Job) []site.NodeID {
	if !job.PullsElsewhere {
		return nil
	}
	excluded := r.entry(job).user.withBarred(idsIn(r.state, job.Exclude))
	avoided := r.avoided(r.now, job, r.pool.options(r.state, job.Demand()), excluded)
	return slices.DeleteFunc(avoided, func(id site.NodeID) bool { return r.trusts(job, id) })
}

// restart starts a job that holds its room if it can, and otherwise makes room for the ranks that need other nodes.
// It returns a function that gives back all that it has kept for the job.
func (r *round) restart(job *state.Job) (undo func()) {
	status, _ := r.restarts.Get(job.ID)
	e, w := r.entry(job), r.wantAgain(job)
	status.obstacle = none
	if r.wouldBePreempted(job) {
		delete(r.holding, job.ID)
		return func() {}
	}
	if job.State == state.Stopping && job.Abandoned && job.SilenceSpan() == 0 && !job.CalledOff() {
		status.stuck = cmp.Or(status.stuck, r.now)
	}
	if r.awaitsRollCall(job) {
		return r.holdRoom(job)
	}
	if job.State == state.Queued && r.now.Sub(job.Since()).Abs() >= backoffOf(job) && !r.spent() {
		status.obstacle = r.startAgain(e, w)
		if status.obstacle == none {
			return func() {}
		}
	}
	_, awaitsVictims := r.evicting[job.ID]
	if status.obstacle == curtailment || status.obstacle == quota || status.obstacle != none && !awaitsVictims && r.outranked(job) {
		delete(r.holding, job.ID) // its room is of no use to it, or would be taken from it if it ran
		return func() {}
	}
	standIns := r.seekStandIns(w, status)
	free := r.pool.total.free
	giveBack := r.holdRoom(job)
	reopen := r.pool.withhold(standIns)
	if r.pool.total.free < free {
		r.keeper = cmp.Or(r.keeper, job.ID)
	}
	return func() {
		reopen()
		giveBack()
	}
}

// outranked reports whether a waiting job could preempt this one if it ran. No other project's could, if it ran within its guarantee.
func (r *round) outranked(job *state.Job) bool {
	first := r.queue.fairest()
	if !job.Preemptible || first.id == 0 || first.priority <= job.Priority {
		return false
	}
	return first.team() == r.queue.teamOf(job) || !r.restartsWithinGuarantee(job)
}

// wouldBePreempted reports whether a job that outranks a queued one needs the room that this one has left. That room must be in the pool.
func (r *round) wouldBePreempted(job *state.Job) bool {
	first := r.queue.fairest()
	if job.State != state.Queued || !r.outranked(job) || !first.user.affords(first.size) {
		return false
	}
	urgent := r.wantOf(first)
	giveBack := r.holdRoom(job)
	fitsBeside := r.try(urgent) != nil
	giveBack()
	return !fitsBeside && r.try(urgent) != nil
}

// wantAgain is [round.wantOf] for a job that holds its room. It may be placed afresh only if it cannot restart in place.
func (r *round) wantAgain(job *state.Job) want {
	e := r.entry(job)
	afresh := r.pool.options(r.state, job.Demand())
	inPlace := option{request: job.Request(), former: r.pool.formerOf(r.state, job, job.Placement)}
	w := want{job: job, size: e.size, options: append([]option{inPlace}, afresh...), request: job.Request(), protected: job.Protected && e.size > 0}
	w.replaces = len(r.silent().uncovering) > 0
	avoided := e.user.withBarred(idsIn(r.state, job.Exclude))
	patient := job.State == state.Stopping || r.now.Sub(job.Since()).Abs() < swapPatience && !wentBack(job)
	if patient || job.PullsElsewhere {
		suspects := slices.DeleteFunc(r.avoided(r.now, job, afresh, avoided), func(id site.NodeID) bool { return r.trusts(job, id) })
		avoided = slices.Concat(avoided, suspects)
	}
	if patient && r.awaitsItsModel(inPlace.former, afresh) {
		w.options = slices.DeleteFunc(w.options, func(o option) bool { return o.former == nil && o.Model != inPlace.former.model })
	}
	w.avoided = wholeNodes(avoided)
	return w
}

// awaitsItsModel reports whether a gang keeps off the other models for [swapPatience]. A move there would cost
// every rank its node, so it waits if one of those is sound and its own model has enough nodes up for it.
func (r *round) awaitsItsModel(f *former, afresh []option) bool {
	own := slices.DeleteFunc(slices.Clone(afresh), func(o option) bool { return o.Model != f.model })
	sound := func(piece state.Piece) bool {
		return r.pool.known(piece.Node) && r.pool.nodes.at(piece.Node).usable() && !r.accuses(f.job, piece.Node)
	}
	return len(own) < len(afresh) && slices.ContainsFunc(f.job.Placement, sound) && r.couldRun(f.demand, own, idsIn(r.state, f.job.Exclude))
}

// trusts reports whether a node is one of a job's own or of its spares, and does not seem to be at fault.
func (a *Admitter) trusts(job *state.Job, id site.NodeID) bool {
	placed := slices.ContainsFunc(job.Placement, func(piece state.Piece) bool { return piece.Node == id })
	return !a.accuses(job, id) && (placed || slices.Contains(job.SpareNodes, id))
}

// accuses reports whether a node seems to be at fault. Some rank is always the first to fail,
// so one failure says little of its node. Two in a row do, whether they were this job's or not.
func (a *Admitter) accuses(job *state.Job, id site.NodeID) bool {
	failed := job.ExitCode != 0 || job.Hung != state.Hung{}
	cannotPull := job.PullsElsewhere && len(job.FailedOn) > 0 && job.FailedOn[len(job.FailedOn)-1] == id
	return failed && failedTwiceOn(job, id) || cannotPull || a.failedTwoJobs(id)
}

// failsOn is [Admitter.accuses] for a job that runs, and has yet to end in any way.
func (a *Admitter) failsOn(job *state.Job, id site.NodeID) bool {
	return failedTwiceOn(job, id) || a.failedTwoJobs(id)
}

func failedTwiceOn(job *state.Job, id site.NodeID) bool {
	return slices.Equal(job.FailedOn[max(len(job.FailedOn)-2, 0):], []site.NodeID{id, id})
}

func (a *Admitter) failedTwoJobs(id site.NodeID) bool {
	run := a.suspects.streaks[id]
	return run != nil && run.count >= 2
}

// wentBack reports whether a job has failed again on a node that it went back to for want of another. To wait each time would idle its other nodes.
// That is not so after a quick failure, since a node that fails every job at once would use up the job's retries.
func wentBack(job *state.Job) bool {
	const inARow = 3
	failures := job.FailedOn[max(len(job.FailedOn)-inARow, 0):]
	_, stumbles := job.Stumbles()
	return stumbles == 0 && len(failures) == inARow && len(slices.Compact(slices.Clone(failures))) == 1
}

// accused returns those of a job's nodes that are up, and that it keeps off for [swapPatience] since they seem to be at fault.
func (a *Admitter) accused(job *state.Job) []site.NodeID {
	return slices.DeleteFunc(nodesOf(job.Placement), func(id site.NodeID) bool {
		return !a.accuses(job, id) || !a.pool.known(id) || !a.pool.nodes.at(id).usable()
	})
}

// doubted returns the nodes that a job leaves if others are free at once: those that have lost it, and one on which it has just failed quickly or yet again.
func (a *Admitter) doubted(job *state.Job) []site.NodeID {
	nodes := a.lostOn(job)
	if _, stumbles := job.Stumbles(); stumbles > 0 && job.ExitCode != 0 && len(job.FailedOn) > 0 || wentBack(job) {
		nodes = append(nodes, job.FailedOn[len(job.FailedOn)-1])
	}
	return slices.DeleteFunc(nodes, func(id site.NodeID) bool { return !a.pool.known(id) || !a.pool.nodes.at(id).usable() })
}

// startAgain is [round.startAs] for a job that holds its room.
func (r *round) startAgain(e entry, w want) obstacle {
	if !e.withinLimits() {
		return quota
	}
	if doubted := r.doubted(w.job); len(doubted) > 0 {
		away := w
		away.options, away.avoided = w.options[:1], slices.Concat(w.avoided, wholeNodes(doubted))
		if pieces, obstacle := r.place(away, e.size); obstacle == none {
			return r.launch(e, w, pieces)
		}
	}
	pieces, obstacle := r.place(w, e.size)
	if obstacle != none {
		return obstacle
	}
	return r.launch(e, w, pieces)
}

// seekStandIns returns the room to keep for the ranks of a job that need other nodes, and evicts jobs if that makes enough.
// It does so while the job is still stopping, so that their grace periods pass meanwhile.
func (r *round) seekStandIns(w want, status *restart) (room []state.Piece) {
	// Even a guest keeps no room on a spare. Its owner would choose another, and the guest might follow it there in the next round.
	reopen := r.pool.withhold(r.avoidedAndSpares(w))
	k := r.pool.newRefit(w.options[0].former)
	unmet := slices.DeleteFunc(slices.Clone(k.lacking), k.replace)
	for _, rank := range k.lacking {
		if k.pieces[rank].Node != 0 {
			room = append(room, k.pieces[rank])
		}
	}
	// Small jobs would fill each gap on a node as it came, so no node would ever have room for a rank.
	var emptiest []site.NodeID
	for _, rank := range unmet {
		id := k.standIn(rank, 1)
		if id == 0 {
			break
		}
		k.used[id] = true
		emptiest = append(emptiest, id)
	}
	reopen()

	due := len(unmet) != status.lacking || r.now.Sub(status.looked).Abs() >= lookEvery
	switch {
	case len(unmet) == 0 && status.obstacle != watts:
		status.awaited = nil
	case due && len(r.plan.Recovery.Evictions) > 0: // the next round knows of those, and so cannot count on the same room
		status.looked = 0
	case due:
		status.looked, status.awaited = r.now, r.evictFor(w)
	}
	status.lacking = len(unmet)
	if len(status.awaited) > 0 {
		return append(room, wholeNodes(status.awaited)...)
	}
	return append(room, wholeNodes(emptiest)...)
}

// evictFor plans the evictions that give a job room, if any do. It returns the nodes that the job will then have beside its own.
func (r *round) evictFor(w want) []site.NodeID {
	job := w.job
	gone := slices.DeleteFunc(r.ending(), func(other *state.Job) bool { return other.State == state.Running })
	if job.State == state.Stopping {
		gone = append(gone, job)
	}
	r.vacate(+1, gone...)
	defer r.vacate(-1, gone...)
	victims, enough := r.victimsFor(w, r.evictable(job))
	if !enough {
		return nil
	}
	defer r.vacate(-1, victims...)
	for _, victim := range victims {
		r.evicting[job.ID] = max(r.evicting[job.ID], r.now.Add(victim.GracePeriod()))
		r.plan.Recovery.Evictions = append(r.plan.Recovery.Evictions, state.Preemption{Job: victim.ID, Attempt: victim.AttemptNumber, For: job.ID})
	}
	own := setOf(nodesOf(job.Placement))
	return slices.DeleteFunc(nodesOf(r.try(w)), func(id site.NodeID) bool { return own[id] })
}

// evictable returns the jobs that may be stopped for a restart: those on its spares, and then the others as for any preemption.
func (r *round) evictable(job *state.Job) []*state.Job {
	var guests, others []*state.Job
	onSpares := onNodesOf(wholeNodes(job.SpareNodes))
	displaced := r.displacedBy(job)
	r.victims.Scan(func(v victim) bool {
		switch other := r.state.Job(v.id); {
		case !r.heard(other) || !job.Recalls(other) && !displaced[other.ID]:
		case onSpares(other):
			guests = append(guests, other)
		default:
			others = append(others, other)
		}
		return true
	})
	return append(guests, others...)
}

// whyRestarting gives the reason of a queued job that holds its room, or returns "".
func (a *Admitter) whyRestarting(now site.Time, job *state.Job) string {
	if !a.holdsRoom(now, job) {
		return ""
	}
	status, _ := a.restarts.Get(job.ID)
	stopped, _ := job.Stumbles()
	left := roundUp(stopped.Add(job.GracePeriod() + holdFor).Sub(now))
	keeps := fmt.Sprintf("it keeps its other nodes for up to %v more", left)
	if status.lacking == len(job.Placement) {
		keeps = fmt.Sprintf("it goes before the queue for up to %v more", left)
	}
	accused := a.accused(job)
	patience := job.Since().Add(swapPatience).Sub(now)
	switch {
	case status.obstacle == none, status.lacking == len(job.Placement) && a.whyNever(job) != "":
		return ""
	case status.obstacle == ramp:
		return "ramp: it has room to restart, but that would now raise the site's draw faster than the swing budget allows (see `splay swing`)"
	case status.obstacle == watts:
		return fmt.Sprintf("power: the caps have too few watts left for it to restart%s; %s", a.besideFailed()+a.besideSilent(), keeps)
	case len(status.awaited) > 0:
		return fmt.Sprintf("restart: %d of its nodes must be replaced, and the jobs on their stand-ins are stopping", status.lacking)
	case len(accused) > 0 && len(accused) == status.lacking && patience > 0 && !job.PullsElsewhere:
		return fmt.Sprintf("restart: node %s has failed twice in a row; the job goes back to it in %v, unless another node comes free",
			a.state.Node(accused[0]).Name, roundUp(patience))
	}
	return fmt.Sprintf("restart: %d of its nodes must be replaced, and it takes the first that suit it; %s", max(status.lacking, 1), keeps)
}
