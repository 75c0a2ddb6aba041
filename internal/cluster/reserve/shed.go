package reserve

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// shortage returns by how much the jobs that run or are reserved for lack the least level under each cap that is too low for them.
func shortage(s *state.State) state.Load {
	lack := state.Load{}
	note := func(limit state.Cap) {
		if watts := s.HeadroomUnder(limit); watts < 0 {
			lack[limit] = -watts
		}
	}
	note(state.WholeSite)
	for id := range s.Feeders() {
		note(state.Cap(id))
	}
	for pool := range s.Tree().Pools {
		note(state.PoolCap(pool))
	}
	return lack
}

// unused returns the watts that a gang's reservation keeps for accelerators on which it has not begun.
func unused(s *state.State, gang string) state.Load {
	return less(s.Reserved(gang), s.Lacking(s.TasksOf(gang)))
}

// ofRunning returns the part of a shortage that the jobs which run have by themselves.
func ofRunning(s *state.State, lack state.Load) state.Load {
	if len(lack) == 0 {
		return lack
	}
	idle := state.Load{}
	for held := range s.Reservations("") {
		if len(held.Pending) > 0 {
			add(idle, unused(s, held.Gang))
		}
	}
	return less(lack, idle)
}

func (p *Planner) followShortage(now site.Time, s *state.State) {
	since := func(began site.Time, lack state.Load) site.Time {
		// The caps of a restored cluster are in doubt until an operator has confirmed them.
		if len(lack) == 0 || s.Book().Held {
			return 0
		}
		return min(cmp.Or(began, now), now)
	}
	lack := shortage(s)
	p.short, p.crowded = since(p.short, lack), since(p.crowded, ofRunning(s, lack))
}

// holding returns the watts that would come free if a gang ended. One that started just after the cut has only its reservation.
func holding(s *state.State, gang string) state.Load {
	load := s.LoadOf(s.Admitted(gang))
	add(load, s.Reserved(gang))
	return load
}

// exited returns the watts of a running job's tasks whose work has gone. A node says that work has gone in one command,
// and ends its task in a later one. Meanwhile the caps count those watts, and [state.State.Admitted] does not.
func exited(s *state.State, job *state.Job) state.Load {
	var shares []state.Share
	for _, piece := range job.Placement {
		if node, task := s.GangTask(piece.Node, job.Gang); task != nil && task.Job == job.ID && node.InUse(job.Gang) == 0 {
			shares = append(shares, s.ShareOn(node, (task.Slots&^task.Unadmitted).Count()))
		}
	}
	return s.LoadOf(shares)
}

// finds reports whether a node has a gang's work.
func finds(s *state.State, id site.NodeID, gang string) bool {
	node := s.Node(id)
	return node != nil && node.InUse(gang) != 0
}

// adopted yields the running jobs of other schedulers.
func adopted(s *state.State) iter.Seq[*state.Job] {
	return func(yield func(*state.Job) bool) {
		if s.Total().Adopting == 0 {
			return
		}
		for job := range s.Jobs(state.Running) {
			if job.Adopted() && !yield(job) {
				return
			}
		}
	}
}

// Short reports whether a cut has left the jobs under the least level.
func (p *Planner) Short() bool { return p.short != 0 }

// Offers returns the gangs that the schedulers would stop for a curtailment, and those that they are stopping or that have just exited.
func (p *Planner) Offers(now site.Time, s *state.State) (offered, leaving map[string]bool) {
	offered, leaving = map[string]bool{}, map[string]bool{}
	if p.began == 0 || now.Sub(p.began) < ShedAfter { // until a new leader has heard a scheduler, its marked gangs stay so
		for job := range s.Jobs(state.Running) {
			if job.Adopted() && job.Shedding.At != 0 && p.schedulerOf(job.Gang) == nil {
				offered[job.Gang] = true
			}
		}
	}
	for _, scheduler := range p.inOrder() {
		maps.Copy(leaving, scheduler.leaving)
		for _, gang := range scheduler.Sheddable {
			offered[gang] = now.Sub(scheduler.heard) < claimsLast
		}
	}
	for job := range adopted(s) {
		if !slices.ContainsFunc(job.Placement, func(piece state.Piece) bool { return finds(s, piece.Node, job.Gang) }) { // see [exited]
			leaving[job.Gang] = true
		}
	}
	return offered, leaving
}

// Shed returns the gangs that a scheduler should stop: those whose time package shed has set, and those that crowd the others.
func (p *Planner) Shed(now site.Time, s *state.State, name string) []string {
	gangs := p.crowding(now, s, name)
	if len(s.Book().Cuts) == 0 {
		return gangs
	}
	offered, leaving := p.Offers(now, s)
	for job := range s.Jobs(state.Running) {
		due := job.Shedding.At != 0 && job.Shedding.At <= now
		if due && offered[job.Gang] && !leaving[job.Gang] && strings.HasPrefix(job.Gang, name) && !slices.Contains(gangs, job.Gang) {
			gangs = append(gangs, job.Gang)
		}
	}
	return gangs
}

// victim is a gang that its scheduler would stop.
type victim struct {
	gang     string
	priority int32
	load     state.Load
}

// crowding returns the gangs that a scheduler should stop so that the rest can run at the least level. It chooses among those of
// all the schedulers, and counts those that are stopping already as gone. No gang that runs is stopped for one that has not begun.
func (p *Planner) crowding(now site.Time, s *state.State, name string) (gangs []string) {
	if p.short == 0 || now.Sub(p.short) < ShedAfter {
		return nil
	}
	var begun, unbegun []victim
	gone, goneRunning := state.Load{}, state.Load{}
	for _, scheduler := range p.inOrder() {
		for gang := range scheduler.leaving {
			add(gone, holding(s, gang))
			add(goneRunning, less(holding(s, gang), unused(s, gang)))
		}
		for _, gang := range scheduler.Sheddable {
			switch nodes, held := s.TasksOf(gang).Nodes, s.Reservation(gang); {
			case scheduler.leaving[gang] || now.Sub(scheduler.heard) >= claimsLast:
			case len(nodes) > 0:
				_, task := s.GangTask(nodes[0], gang)
				begun = append(begun, victim{gang, s.Job(task.Job).Priority, less(holding(s, gang), unused(s, gang))})
			case held != nil:
				unbegun = append(unbegun, victim{gang, held.Priority, holding(s, gang)})
			}
		}
	}
	for job := range adopted(s) {
		load := exited(s, job)
		add(goneRunning, load)
		if scheduler := p.schedulerOf(job.Gang); s.Reservation(job.Gang) == nil || scheduler != nil && scheduler.leaving[job.Gang] {
			add(gone, load) // otherwise they return to its reservation
		}
	}
	var victims []victim
	lack := shortage(s)
	if p.crowded != 0 && now.Sub(p.crowded) >= ShedAfter {
		victims = fewest(begun, less(ofRunning(s, lack), goneRunning))
	}
	for _, v := range victims {
		add(gone, holding(s, v.gang))
	}
	for _, v := range append(victims, fewest(unbegun, less(lack, gone))...) {
		if strings.HasPrefix(v.gang, name) {
			gangs = append(gangs, v.gang)
		}
	}
	return gangs
}

// fewest takes candidates, those of the lowest priority first, until they make up for a lack. It spares any that it turns out not to need.
func fewest(candidates []victim, lack state.Load) (needed []victim) {
	count := func(v victim, sign site.Watts) {
		for limit, watts := range v.load {
			lack[limit] -= sign * watts
		}
	}
	helps := func(v victim) bool {
		for limit := range v.load {
			if lack[limit] > 0 {
				return true
			}
		}
		return false
	}
	slices.SortStableFunc(candidates, func(a, b victim) int { return cmp.Compare(a.priority, b.priority) })
	var taken []victim
	for _, v := range candidates {
		if helps(v) {
			count(v, +1)
			taken = append(taken, v)
		}
	}
	for _, v := range slices.Backward(taken) {
		count(v, -1)
		if helps(v) {
			count(v, +1)
			needed = append(needed, v)
		}
	}
	return needed
}
