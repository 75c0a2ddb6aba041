package admit

import (
	"cmp"
	"maps"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// A spare is a whole node that is kept for one running job, in case one of that job's own fails. The invariant is
//
//	No job starts on another's spare unless it can be stopped at short notice.
//
// Those are its guests. A spare is ready while it has no other job. A job that is short of ready spares takes the
// nearest nodes that are ready, before the queue can. Failing that, it takes the emptiest, which are ready once their jobs have ended.
//
// A job that moves to a spare brings the watts of the node that it has lost. But the leases withhold that node's whole peak
// for as long as it is silent, and under a cap that binds the job could not restart beside that. So there a spare keeps a node's peak.

// spareSearch is what the leader remembers of an attempt at a job that has asked for spares.
type spareSearch struct {
	// looked is when the nodes that are in use were last searched.
	looked site.Time
	// home is where the attempt runs, or nil until that is needed.
	home *home
}

// home is where an attempt runs.
type home struct {
	*former
	nodes   map[site.NodeID]bool
	domains [state.Leaf + 1]map[string]bool
	feeders map[site.FeederID]bool
	// widest is the most accelerators that it has on one node.
	widest int
}

func (r *round) homeOf(job *state.Job, pieces []state.Piece) *home {
	h := &home{former: r.pool.formerOf(r.state, job, pieces), nodes: setOf(nodesOf(pieces)), feeders: map[site.FeederID]bool{}}
	h.domains[state.NVLink], h.domains[state.Leaf] = map[string]bool{}, map[string]bool{}
	for _, piece := range pieces {
		h.widest = max(h.widest, piece.Slots.Count())
		if node := r.state.Node(piece.Node); node != nil {
			position := r.state.Position(node)
			h.domains[state.NVLink][position[state.NVLink]] = position[state.NVLink] != ""
			h.domains[state.Leaf][position[state.Leaf]] = position[state.Leaf] != ""
			h.feeders[node.Feeder] = true
		}
	}
	return h
}

func (h *home) distanceTo(node *state.Node) distance {
	position := h.state.Position(node)
	switch {
	case h.domains[state.NVLink][position[state.NVLink]]:
		return sameNVLink
	case h.domains[state.Leaf][position[state.Leaf]]:
		return sameLeaf
	case h.feeders[node.Feeder]:
		return sameFeeder
	}
	return farAway
}

// followSpares takes a job's new record.
func (a *Admitter) followSpares(job *state.Job) {
	_, known := a.spareSearches.Get(job.ID)
	switch {
	case job.Spares == 0:
	case job.State != state.Running:
		a.spareSearches.Delete(job.ID)
	case !known:
		a.spareSearches.Set(job.ID, &spareSearch{})
	}
}

// forgetHomes takes a change of the wiring, which may have moved any node to other domains.
func (a *Admitter) forgetHomes() {
	for _, search := range a.spareSearches.Values() {
		search.home = nil
	}
}

// readSpares takes note of whose spare each node is. A job keeps its spares while it runs or holds its room.
func (r *round) readSpares() {
	r.spareOf = map[site.NodeID]site.JobID{}
	for _, id := range slices.Concat(r.spareSearches.Keys(), r.restarts.Keys()) {
		job := r.state.Job(id)
		if job.State != state.Running && !r.holdsRoom(r.now, job) {
			continue
		}
		for _, node := range job.SpareNodes {
			if r.pool.known(node) && r.spareOf[node] == 0 {
				r.spareOf[node] = id
			}
		}
	}
}

// runsOnASpare reports whether a job was placed as a guest. It holds no room if it fails, since the spare may be needed.
func (r *round) runsOnASpare(job *state.Job) bool {
	onSpare := func(piece state.Piece) bool { return r.spareOf[piece.Node] != 0 && r.spareOf[piece.Node] != job.ID }
	return len(r.spareOf) > 0 && job.MayUseSpares() && slices.ContainsFunc(job.Placement, onSpare)
}

// closedTo returns the whole nodes that a job keeps off. Those include the spares of other jobs that are not taken to have ended.
func (r *round) closedTo(w want) []state.Piece {
	if len(r.spareOf) == 0 || w.job.MayUseSpares() {
		return w.avoided
	}
	return r.avoidedAndSpares(w)
}

// avoidedAndSpares is closedTo for a job that may not be a guest.
func (r *round) avoidedAndSpares(w want) []state.Piece {
	return slices.Concat(w.avoided, wholeNodes(r.sparesBeside(w)))
}

// sparesBeside returns the other jobs' spares that would still be spares once a job had started, in order of id.
// It leaves out those that would then no longer fit the job's user's quota or its project's guarantee.
func (r *round) sparesBeside(w want) (spares []site.NodeID) {
	for node, owner := range r.spareOf {
		if owner != w.job.ID && r.gone[owner] == 0 {
			spares = append(spares, node)
		}
	}
	slices.Sort(spares)
	if len(spares) == 0 || w.size == 0 || r.holding[w.job.ID] {
		return spares
	}
	e := r.entry(w.job)
	after := e.team().Account
	after.Held.Add(e.ask(), +1)
	overQuota := r.spared[e.user.name] - max(e.user.quota-e.user.held-e.size, 0)
	overGuarantee := r.teamSpared[e.team()] - leftForSpares(after)
	if overQuota <= 0 && overGuarantee <= 0 {
		return spares
	}
	return slices.DeleteFunc(spares, func(id site.NodeID) bool {
		owner, size := r.state.Job(r.spareOf[id]), r.pool.nodes.at(id).group.size
		sameUser, sameTeam := owner.User == w.job.User, r.queue.teamOf(owner) == e.team()
		dropped := owner.State == state.Running && (sameUser && overQuota > 0 || sameTeam && overGuarantee > 0)
		if dropped && sameUser {
			overQuota -= size
		}
		if dropped && sameTeam {
			overGuarantee -= size
		}
		return dropped
	})
}

// besideSpares returns the change in each cap's headroom that other jobs' spares make for a job. What their guests need is part of what they keep.
func (r *round) besideSpares(w want) state.Load {
	capsBind := r.state.CapsBind() || r.state.Total().Protected > 0
	if len(r.spareOf) == 0 || !capsBind || w.size == 0 || r.holding[w.job.ID] {
		return nil
	}
	change := state.Load{}
	for _, id := range r.sparesBeside(w) {
		if node := r.state.Node(id); node != nil {
			change.Add(node.Feeder, min(r.state.NodeNeed(node)-node.Weight(), 0))
		}
	}
	return change
}

// tendSpares makes good the spares of the running jobs. Each round searches the nodes that are in use for one job at most.
func (r *round) tendSpares() {
	searched := false
	r.spareSearches.Scan(func(id site.JobID, search *spareSearch) bool {
		job := r.state.Job(id)
		if search.home == nil {
			search.home = r.homeOf(job, job.Placement)
		}
		thorough := !searched && r.now.Sub(search.looked).Abs() >= lookAnyway
		if thorough {
			search.looked, searched = r.now, true
		}
		r.chooseSpares(search.home, job.AttemptNumber, thorough)
		return true
	})
}

// A spareChoice is a node that could be a spare.
type spareChoice struct {
	id site.NodeID
	// busy counts its accelerators that are neither free nor a guest's. All count if it could not take a rank once its guests had gone.
	busy int
	// held says that it is the job's spare already.
	held     bool
	distance distance
	// crowd counts the better choices in its NVLink domain.
	crowd int
	free  int
}

// compare puts first the nodes that are ready, and then those that the job has, so that its spares change only for the better.
func (a spareChoice) compare(b spareChoice) int {
	first := func(x, y bool) int {
		switch {
		case x == y:
			return 0
		case x:
			return -1
		}
		return 1
	}
	return cmp.Or(first(a.busy == 0, b.busy == 0), first(a.held, b.held), cmp.Compare(a.busy, b.busy),
		cmp.Compare(a.distance, b.distance), cmp.Compare(a.crowd, b.crowd), cmp.Compare(b.free, a.free), cmp.Compare(a.id, b.id))
}

// chooseSpares plans any change to the spares of an attempt. Unless it is thorough, it looks only at nodes that have something free.
func (r *round) chooseSpares(h *home, attempt uint32, thorough bool) {
	job := h.job
	current := r.state.Job(job.ID).SpareNodes
	unused := min(r.unusedQuota(job), r.unusedGuarantee(job))
	wanted := min(job.Spares, len(h.nodes), unused/r.smallestSpare(h))
	closed := setOf(slices.Concat(r.entry(job).user.withBarred(idsIn(r.state, job.Exclude)), r.nominatedNodes()))
	choices := map[site.NodeID]spareChoice{}
	ready := 0
	consider := func(id site.NodeID) {
		if _, seen := choices[id]; seen || closed[id] {
			return
		}
		if choice, suits := r.asSpare(h, id); suits {
			choices[id] = choice
			if choice.busy == 0 {
				ready++
			}
		}
	}
	for _, id := range current {
		consider(id)
	}
	if ready < wanted && !r.wattsAreAwaited() {
		r.searchSpares(h, thorough, consider, func() bool { return len(choices) >= wanted+enoughChoices })
	}
	chosen := r.bestSpares(slices.Collect(maps.Values(choices)), wanted, unused)

	for _, id := range current {
		if r.spareOf[id] == job.ID {
			delete(r.spareOf, id)
		}
	}
	for _, id := range chosen {
		r.spareOf[id] = job.ID
		r.spared[job.User] += r.pool.nodes.at(id).group.size
		r.teamSpared[r.entry(job).team()] += r.pool.nodes.at(id).group.size
	}
	if attempt != job.AttemptNumber {
		current = nil // a new attempt begins with none
	}
	if !slices.Equal(chosen, current) {
		r.plan.Recovery.Spares = append(r.plan.Recovery.Spares, state.SetSpares{Job: job.ID, Attempt: attempt, Nodes: chosen})
	}
}

// unusedQuota returns how many accelerators a job's spares may have: what its user's jobs and their spares leave of the quota.
// A spare counts as its whole node, however little of one the job uses, since other jobs are kept off all of it.
func (r *round) unusedQuota(job *state.Job) int {
	user := r.entry(job).user
	return max(user.quota-user.held-r.spared[user.name], 0)
}

// smallestSpare returns the fewest accelerators that a spare of an attempt can have.
func (r *round) smallestSpare(h *home) int {
	smallest := max(r.pool.widest, h.widest)
	for _, g := range r.pool.groups {
		if g.size >= h.widest && h.runsOn(g) {
			smallest = min(smallest, g.size)
		}
	}
	return smallest
}

// wattsAreAwaited reports whether a job waits for its victims under a cap that binds. A new spare would keep their watts from it.
func (r *round) wattsAreAwaited() bool {
	for _, h := range r.hurried {
		if r.now.Sub(h.by) < turnaround {
			return r.wattsMayLack()
		}
	}
	return false
}

// nominatedNodes returns those that queued jobs have preempted others for.
func (a *Admitter) nominatedNodes() (nodes []site.NodeID) {
	for _, h := range a.hurried {
		nodes = append(nodes, nodesOf(h.pieces)...)
	}
	return nodes
}

// searchSpares offers the nodes that are empty, then those with guests if it is thorough, and then the emptiest of the rest until there are enough.
func (r *round) searchSpares(h *home, thorough bool, consider func(site.NodeID), enough func() bool) {
	groups := slices.DeleteFunc(slices.Clone(r.pool.groups), func(g *group) bool { return g.size < h.widest || !h.runsOn(g) })
	for _, g := range groups {
		for _, id := range g.byFree[g.size] {
			consider(id)
		}
	}
	if thorough {
		r.victims.Scan(func(v victim) bool {
			for _, piece := range r.state.Job(v.id).Placement {
				consider(piece.Node)
			}
			return true
		})
	}
	for free := r.pool.widest - 1; free > 0; free-- {
		for _, g := range groups {
			for _, id := range g.byFree[free] {
				if enough() {
					return
				}
				consider(id)
			}
		}
	}
}

// asSpare reports whether a node could stand in for one of a job's, and how well.
func (r *round) asSpare(h *home, id site.NodeID) (spareChoice, bool) {
	owner := r.spareOf[id]
	if !r.pool.known(id) || h.nodes[id] || owner != 0 && owner != h.job.ID {
		return spareChoice{}, false
	}
	n, node := r.pool.nodes.at(id), r.state.Node(id)
	if !n.offered() || !h.runsOn(n.group) || n.group.size < h.widest || len(h.listed) >= len(h.nodes) && !h.listed[id] {
		return spareChoice{}, false
	}
	if tier := h.demand.Within; tier != state.NoTier && !h.domains[tier][r.state.Position(node)[tier]] {
		return spareChoice{}, false
	}
	if owner == 0 && n.free != node.Free()&^n.out { // some of it is held, or has just been given out
		return spareChoice{}, false
	}
	yielding, left := n.free, n.left
	for i := range node.Assignment.Tasks {
		task := &node.Assignment.Tasks[i]
		switch job := r.state.Job(task.Job); {
		case job.MayUseSpares():
			yielding |= task.Slots &^ n.out
			left.MilliCPUs += job.Request().MilliCPUs
			left.MemoryBytes += job.Request().MemoryBytes
		case len(job.Placement) > 1 || job.Spares > 0: // such a job seldom ends soon, and must be able to restart there
			return spareChoice{}, false
		}
	}
	choice := spareChoice{id: id, busy: n.group.size - yielding.Count(), held: owner != 0, distance: h.distanceTo(node), free: n.free.Count()}
	if !left.Covers(h.demand.Request) || r.failsOn(h.job, id) { // a restart would not take it as it stands
		choice.busy = n.group.size
	}
	return choice, yielding != 0
}

// bestSpares returns the best so many of the choices that have no more accelerators than a budget, in order of id.
// Equal ones are spread over the NVLink domains, since any may need one.
func (r *round) bestSpares(choices []spareChoice, count, budget int) (ids []site.NodeID) {
	slices.SortFunc(choices, spareChoice.compare)
	if len(choices) > count {
		crowds := map[string]int{}
		for i := range choices {
			domain := r.state.Position(r.state.Node(choices[i].id))[state.NVLink]
			choices[i].crowd = crowds[domain]
			crowds[domain]++
		}
		slices.SortFunc(choices, spareChoice.compare)
	}
	for _, choice := range choices {
		size := r.pool.nodes.at(choice.id).group.size
		if len(ids) < count && size <= budget {
			ids = append(ids, choice.id)
			budget -= size
		}
	}
	slices.Sort(ids)
	return ids
}
