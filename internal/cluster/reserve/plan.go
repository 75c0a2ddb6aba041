package reserve

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"splay/internal/base/site"
	"splay/internal/cluster/shed"
	"splay/internal/cluster/state"
)

// World is what the leader knows beside the state.
type World struct {
	// Alive reports whether a node is heard from.
	Alive func(site.NodeID) bool
	// Silent is what is kept for the nodes that are not, beyond what their tasks need.
	Silent state.Load
	// SilentPeaks is the rest of what those nodes could draw at their peaks. It is kept from every gang that has no watts yet.
	// A gang that has them may still replace a member, as when that was on a silent node.
	SilentPeaks state.Load
	// WhyKept ends a sentence about too few watts with what those two are kept for.
	WhyKept string
	// Restarts is kept from the same gangs, for jobs of splay's own that hold their room until they restart.
	Restarts state.Load
	// AwaitsLoans, if set, reports whether a node's jobs would need a loan that cannot be made.
	AwaitsLoans func(*state.Node) bool
	// Ramp reports whether a gang of so many accelerators like this node's may start now, and if so counts it as started.
	Ramp func(gang string, accelerators int, like *state.Node) bool
	// Front is the job at the front of splay's own queue if it waits for watts, or for the ramp if FrontPaced is set.
	// FrontWatts is about what it needs.
	Front      *state.Job
	FrontWatts site.Watts
	FrontPaced bool
	// Curtailments returns their plan. It is nil if there are none.
	Curtailments func() *shed.Plan
}

// keptFromStarts returns all that is kept from a gang that has no watts yet, or nil if nothing is.
func (w *World) keptFromStarts() state.Load {
	if len(w.SilentPeaks)+len(w.Restarts) == 0 {
		return maps.Clone(w.Silent)
	}
	kept := state.Load{}
	for _, load := range []state.Load{w.Silent, w.SilentPeaks, w.Restarts} {
		add(kept, load)
	}
	return kept
}

// keptForSilent returns what a cap keeps for silent nodes from a gang, which may be one that has no watts yet.
func (w *World) keptForSilent(limit state.Cap, starting bool) site.Watts {
	if starting {
		return w.Silent[limit] + w.SilentPeaks[limit] + w.Restarts[limit]
	}
	return w.Silent[limit]
}

// place is a place in the line.
type place struct {
	priority int32
	since    site.Time
}

// running is the place of the adopted jobs that wait, which is ahead of every job that has yet to start.
var running = place{priority: math.MaxInt32}

func (a place) compare(b place) int {
	return cmp.Or(cmp.Compare(b.priority, a.priority), cmp.Compare(a.since, b.since))
}

// A keep is what one in the line keeps from those behind: watts, and the ramp's next turn if paced is set.
type keep struct {
	place
	load  state.Load
	paced bool
}

// round is the work of one Plan.
type round struct {
	*Planner
	World
	now   site.Time
	state *state.State
	plan  state.Admission
	// spent is what has been given out so far, and kept what is kept for those who have been passed.
	spent, kept state.Load
	paced       bool
	// starting says that the claim at hand is for a gang that has not started.
	starting bool
	// claimable is the state's, once it is needed. No reservation is made on those watts.
	claimable state.Load
	// triedLandings is set by [round.awaitsOnlyLandings].
	triedLandings bool
	// unheld counts the accelerators of the claims that wait.
	unheld int
	// heldBack is set by [round.holdBack], by gang.
	heldBack map[string][]state.Share
	// These are nil until a claim needs them.
	survey       *survey
	curtailments *shed.Plan
}

// Plan returns the next decisions, or nil if there are none. Apply it, or give it up, before planning again.
func (p *Planner) Plan(now site.Time, s *state.State, world World) *state.Admission {
	if p.began == 0 {
		p.began = now
		p.guessLandings(now, s)
	}
	p.judged, p.keeps, p.contending = map[string]Judgement{}, nil, 0
	p.places = map[string][]state.Share{}
	maps.DeleteFunc(p.landings, func(gang string, _ landing) bool { return s.Reservation(gang) == nil })
	p.followShortage(now, s)
	r := &round{Planner: p, World: world, now: now, state: s, spent: state.Load{}, kept: state.Load{}, heldBack: map[string][]state.Share{}}
	r.release(now)
	r.admitWaiting()
	r.reserve(now)
	plan := &r.plan
	if s.Total().Waiting > 0 {
		plan.Silent = world.keptFromStarts()
	}
	if len(plan.Releases)+len(plan.Disowns)+len(plan.Admits)+len(plan.Reserves) == 0 && !s.CeilingsStale(plan.Silent) {
		return nil
	}
	return plan
}

// release ends the reservations that are not wanted, and takes the watts from tasks that a silent node's scheduler has given up.
func (r *round) release(now site.Time) {
	for _, scheduler := range r.inOrder() {
		if now.Sub(scheduler.heard).Abs() >= ReservationsLast {
			delete(r.schedulers, scheduler.Scheduler)
			continue
		}
		for _, gang := range slices.Concat(scheduler.Released, scheduler.Ended) {
			if r.state.Reservation(gang) != nil && len(r.plan.Releases) < mostDecisions {
				r.plan.Releases = append(r.plan.Releases, gang)
			}
		}
		for _, gang := range slices.Sorted(maps.Keys(scheduler.leaving)) {
			if state.CountOf(r.state.Admitted(gang)) == 0 {
				delete(scheduler.leaving, gang)
			}
			r.disownSilent(gang)
		}
	}
	if now.Sub(r.began).Abs() < ReservationsLast { // a new leader has yet to hear from them all
		return
	}
	names := slices.Collect(maps.Keys(r.schedulers))
	for held := range r.state.Reservations("") {
		wanted := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(held.Gang, name) })
		if !wanted && len(r.plan.Releases) < mostDecisions {
			r.plan.Releases = append(r.plan.Releases, held.Gang)
		}
	}
}

func (r *round) disownSilent(gang string) {
	tasks := r.state.TasksOf(gang)
	tasks.Nodes = slices.DeleteFunc(tasks.Nodes, func(id site.NodeID) bool {
		_, task := r.state.GangTask(id, gang)
		return r.Alive(id) || task.Unadmitted == task.Slots
	})
	if len(tasks.Nodes) > 0 {
		r.plan.Disowns = append(r.plan.Disowns, tasks)
	}
}

// admitWaiting takes the adopted jobs that wait: those with a reservation, and then the rest by priority and age.
// They run already, so the ramp has counted them.
func (r *round) admitWaiting() {
	type waiter struct {
		state.Tasks
		priority int32
	}
	var waiters []waiter
	for job, nodes := range r.state.Waiting() {
		w := waiter{state.Tasks{Gang: job.Gang, Nodes: slices.DeleteFunc(nodes, func(id site.NodeID) bool { return !r.Alive(id) })}, job.Priority}
		if len(w.Nodes) == 0 {
			continue
		}
		if r.state.Reservation(job.Gang) != nil {
			w.priority = running.priority
		}
		waiters = append(waiters, w)
	}
	slices.SortStableFunc(waiters, func(a, b waiter) int { return cmp.Compare(b.priority, a.priority) })
	for _, w := range waiters {
		need, reserved := r.state.Lacking(w.Tasks), r.state.Reserved(w.Gang)
		starting := r.state.Reservation(w.Gang) == nil && state.CountOf(r.state.Admitted(w.Gang)) == 0
		room := func(limit state.Cap) site.Watts {
			watts := r.state.RoomFor(w.Gang, limit, reserved[limit], need[limit]) - r.spent[limit] - r.kept[limit]
			if need[limit] > reserved[limit] {
				watts -= r.keptForSilent(limit, starting)
			}
			return watts
		}
		if _, short := shortOf(r.state.Wanting(w.Tasks), room); !short {
			add(r.spent, less(need, reserved))
			if len(r.plan.Admits) < mostDecisions {
				r.plan.Admits = append(r.plan.Admits, w.Tasks)
			}
			continue
		}
		if r.outgrown(w.Tasks) { // its scheduler has replaced what it had on silent nodes
			r.disownSilent(w.Gang)
		}
		whole := r.state.LoadOf(r.state.Admitted(w.Gang))
		add(whole, need)
		if _, never := shortOf(whole, r.whenEmpty); !never {
			r.keep(keep{place: running, load: less(need, reserved)})
		}
	}
}

// outgrown reports whether a gang has tasks that wait although all its reservation is in use.
func (r *round) outgrown(tasks state.Tasks) bool {
	held := r.state.Reservation(tasks.Gang)
	return held != nil && len(held.Pending) == 0
}

// reserve takes the claims in turn.
func (r *round) reserve(now site.Time) {
	type turn struct {
		place
		claim *Claim // nil for the front of splay's own queue
	}
	var line []turn
	for _, scheduler := range r.inOrder() {
		if now.Sub(scheduler.heard).Abs() >= claimsLast {
			continue
		}
		ahead := running
		for i := range scheduler.Claims {
			claim := &scheduler.Claims[i]
			if scheduler.leaving[claim.Gang] && r.Judge(r.state, claim).Verdict == Held { // it starts again under its name
				delete(scheduler.leaving, claim.Gang)
			}
			r.holdBack(claim)
			if !claim.Started && !claim.Probe && r.state.Reservation(claim.Gang) == nil {
				r.unheld += claim.size()
			}
			at := place{claim.Priority, scheduler.since[claim.Gang]}
			switch {
			case claim.Started || claim.Probe:
				at = running
			case at.compare(ahead) < 0: // its scheduler's order stands
				at = ahead
			default:
				ahead = at
			}
			line = append(line, turn{at, claim})
		}
	}
	if r.Front != nil {
		line = append(line, turn{place: placeOf(r.Front)})
	}
	slices.SortStableFunc(line, func(a, b turn) int { return a.compare(b.place) })
	for _, t := range line {
		r.starting = t.claim != nil && !t.claim.Started
		switch {
		case t.claim == nil:
			r.kept.Add(state.WholeSite, r.FrontWatts)
			r.paced = r.paced || r.FrontPaced
		case r.mayPlace(t.claim):
			r.judged[t.claim.Gang] = r.place(t.claim, r.state.Reservation(t.claim.Gang))
		case r.placeBeforeGrowing(t.claim):
		case r.Judge(r.state, t.claim).Verdict != Held:
			r.judged[t.claim.Gang] = r.try(t.place, r.withLeftover(r.state, t.claim))
		}
	}
}

// placeOf returns that of one of splay's own jobs. One that has preempted others is ahead of every claim that has
// yet to start. Otherwise an older claim would take its victims' watts, and it would preempt again.
func placeOf(job *state.Job) place {
	if job.Nominated != nil {
		return place{running.priority, job.Submitted}
	}
	return place{job.Priority, job.Submitted}
}

// try plans a claim's reservation, or says what is in its way.
func (r *round) try(at place, claim *Claim) Judgement {
	held := r.state.Reservation(claim.Gang)
	if held != nil && !claim.Started && !claim.Probe && (!funded(r.state, held) || claim.outlived(held)) {
		r.plan.Releases = append(r.plan.Releases, claim.Gang)
		return Judgement{}
	}
	chosen, possible := r.choose(claim)
	limit, short := shortOf(chosen.load, r.left)
	free := len(chosen.load) == 0 // it is in the shadow, or has its watts already
	if chosen.later && !short {
		limit = chosen.crowded
	}
	switch {
	case !possible:
		return r.tooLarge(claim, chosen.load)
	case claim.Probe && !chosen.curtailed:
		return Judgement{Verdict: Possible}
	case r.state.QueueHeld() && !free:
		return Judgement{Verdict: Restore}
	case chosen.curtailed:
		return Judgement{Verdict: Curtailed}
	case short || chosen.later:
		judgement := Judgement{Verdict: Watts, Limit: limit}
		if r.kept[limit] > 0 {
			judgement.Verdict = Turn
		}
		if !fits(chosen, func(limit state.Cap) site.Watts { return r.whenEmpty(limit) - r.keptForSilent(limit, r.starting) }) {
			return judgement // no running job's end would help it, so it keeps nothing
		}
		r.contending += state.CountOf(chosen.shares)
		r.keep(keep{place: at, load: chosen.load})
		r.paced = r.paced || !short && r.awaitsOnlyLandings(claim)
		return judgement
	}
	if feeder, found := r.unlending(claim, chosen); found && !claim.Started && !free {
		return Judgement{Verdict: Watts, Limit: feeder}
	}
	// Once one must wait for the ramp, all behind it do.
	paces := !claim.Started && chosen.like != nil
	if len(r.plan.Reserves) == mostDecisions || paces && (r.paced || !r.Ramp(claim.Gang, chosen.governed(), chosen.like)) {
		r.contending += state.CountOf(chosen.shares)
		r.paced = true
		r.keep(keep{place: at, load: chosen.load, paced: true})
		return Judgement{Verdict: Ramp}
	}
	r.take(claim, chosen)
	return Judgement{}
}

// keep keeps watts for one who must wait. If one of its feeders is all kept for others already, it keeps none of the site's watts.
// Otherwise a long line on one spent feeder would keep them all. If a named limit is so spent, it keeps watts only where they are spent too.
func (r *round) keep(k keep) {
	k.load = maps.Clone(k.load)
	spent := func(limit state.Cap) bool { return r.kept[limit] > 0 && r.left(limit) < 0 }
	for _, limit := range slices.Collect(maps.Keys(k.load)) {
		if limit == state.WholeSite || !spent(limit) {
			continue
		}
		delete(k.load, state.WholeSite)
		if _, named := limit.Pool(); named {
			maps.DeleteFunc(k.load, func(other state.Cap, _ site.Watts) bool { return !spent(other) })
		}
	}
	add(r.kept, k.load)
	r.keeps = append(r.keeps, k)
}

// left returns the watts under a cap that the next in the line may have.
func (r *round) left(limit state.Cap) site.Watts {
	if r.claimable == nil {
		r.claimable = r.state.Claimable()
	}
	return r.state.SpareUnder(limit) - max(r.claimable[limit], 0) - r.keptForSilent(limit, r.starting) - r.spent[limit] - r.kept[limit]
}

// whenEmpty returns the watts that a cap would have to spare if no job ran and none was reserved for.
func (r *round) whenEmpty(limit state.Cap) site.Watts {
	return r.state.SpareUnder(limit) + r.state.Under(limit).Least
}

// whenAlone returns the watts that each cap would have for a claim's load once every other job had ended.
// That frees neither what the gang has already, nor what is kept for silent nodes or is beyond the corridor.
//
// A gang that has started is never set aside, and may be waiting for a member of its own to end. So it is measured by the caps alone.
func (r *round) whenAlone(claim *Claim) func(state.Cap) site.Watts {
	if claim.Started {
		return r.whenEmpty
	}
	own := r.staying(claim)
	return func(limit state.Cap) site.Watts {
		return max(r.whenEmpty(limit)-own[limit]-r.Silent[limit]-r.SilentPeaks[limit], 0)
	}
}

// staying returns the watts that a claim's gang has, and would run on with. The claim's load comes on top of them.
func (r *round) staying(claim *Claim) state.Load {
	return less(holding(r.state, claim.Gang), r.state.LoadOf(claim.leftover))
}

// tooLarge says what is in the way of a claim that no job's end would help. It blames a cap itself if it can, and the site's first.
func (r *round) tooLarge(claim *Claim, load state.Load) Judgement {
	first := func(room func(state.Cap) site.Watts) (state.Cap, bool) {
		if load[state.WholeSite] > room(state.WholeSite) {
			return state.WholeSite, true
		}
		return shortOf(load, room)
	}
	own := r.staying(claim)
	byCap, capped := first(func(limit state.Cap) site.Watts { return r.whenEmpty(limit) - own[limit] })
	if limit, short := first(r.whenAlone(claim)); short && (!capped || limit == state.WholeSite && byCap != limit) {
		return Judgement{Verdict: TooLarge, Limit: limit, Cause: r.WhyKept}
	}
	return Judgement{Verdict: TooLarge, Limit: byCap}
}

// Yields reports whether a job of splay's own queue must wait for those who were ahead of it in the last plan. The load is its own,
// together with that of the starts which are planned before it.
func (p *Planner) Yields(s *state.State, job *state.Job, load state.Load) bool {
	kept := state.Load{}
	for _, k := range p.keeps {
		if k.compare(placeOf(job)) >= 0 {
			break
		}
		if k.paced {
			return true
		}
		add(kept, k.load)
	}
	_, short := shortOf(load, func(limit state.Cap) site.Watts { return s.SpareUnder(limit) - kept[limit] })
	return short && len(kept) > 0
}

// Keeps reports whether the last plan kept anything for anybody.
func (p *Planner) Keeps() bool { return len(p.keeps) > 0 }

// shortOf returns a cap that has too little room for a load, if there is one. Feeders and named limits come before the site.
func shortOf(load state.Load, room func(state.Cap) site.Watts) (limit state.Cap, short bool) {
	limit = state.WholeSite
	for under, watts := range load {
		if watts <= room(under) {
			continue
		}
		short = true
		if limit == state.WholeSite || under != state.WholeSite && under < limit {
			limit = under
		}
	}
	return limit, short
}

func add(sum, load state.Load) {
	for limit, watts := range load {
		sum[limit] += watts
	}
}

// less returns by how much a load is more than another, under the caps where it is.
func less(load, other state.Load) state.Load {
	rest := state.Load{}
	for limit, watts := range load {
		if watts > other[limit] {
			rest[limit] = watts - other[limit]
		}
	}
	return rest
}

// Idle reports whether no other scheduler is known and no node takes its work. A plan then reads none of its [World]'s watts.
func (p *Planner) Idle(s *state.State) bool {
	return len(p.schedulers) == 0 && s.Total().Adopting == 0 && s.Total().Waiting == 0
}
