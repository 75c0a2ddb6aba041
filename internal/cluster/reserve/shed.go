package reserve

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// shortage returns by how much the jobs that run or are starting lack the least level under each cap that is too low for them.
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
	return lack
}

func (p *Planner) followShortage(now site.Time, s *state.State) {
	// The caps of a restored cluster are in doubt until an operator has confirmed them.
	if len(shortage(s)) == 0 || s.Book().Held {
		p.short = 0
	} else if p.short == 0 || p.short > now {
		p.short = now
	}
}

// holding returns the watts that would come free if a gang ended. One that started just after the cut has only its reservation.
func holding(s *state.State, gang string) state.Load {
	load := s.LoadOf(s.Admitted(gang))
	add(load, s.Reserved(gang))
	return load
}

// Short reports whether a cut has left the running jobs under the least level.
func (p *Planner) Short() bool { return p.short != 0 }

// Offers returns the gangs that the schedulers would stop for a curtailment, and those that they are stopping.
func (p *Planner) Offers(now site.Time) (offered, leaving map[string]bool) {
	offered, leaving = map[string]bool{}, map[string]bool{}
	for _, scheduler := range p.inOrder() {
		maps.Copy(leaving, scheduler.leaving)
		for _, gang := range scheduler.Sheddable {
			offered[gang] = now.Sub(scheduler.heard) < claimsLast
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
	offered, leaving := p.Offers(now)
	for job := range s.Jobs(state.Running) {
		due := job.Shedding.At != 0 && job.Shedding.At <= now
		if due && offered[job.Gang] && !leaving[job.Gang] && strings.HasPrefix(job.Gang, name) && !slices.Contains(gangs, job.Gang) {
			gangs = append(gangs, job.Gang)
		}
	}
	return gangs
}

// crowding returns the gangs that a scheduler should stop so that the rest can run at the least level. It takes those of the
// lowest priority from all the schedulers, counts those that are stopping already as gone, and spares any that it turns out not to need.
func (p *Planner) crowding(now site.Time, s *state.State, name string) (gangs []string) {
	if p.short == 0 || now.Sub(p.short) < ShedAfter {
		return nil
	}
	type victim struct {
		job  *state.Job
		load state.Load
	}
	lack := shortage(s)
	count := func(load state.Load, sign site.Watts) {
		for limit := range lack {
			lack[limit] -= sign * load[limit]
		}
	}
	var candidates, victims []victim
	for _, scheduler := range p.inOrder() {
		for gang := range scheduler.leaving {
			count(holding(s, gang), +1)
		}
		for _, gang := range scheduler.Sheddable {
			nodes := s.TasksOf(gang).Nodes
			if len(nodes) > 0 && !scheduler.leaving[gang] && now.Sub(scheduler.heard) < claimsLast {
				_, task := s.GangTask(nodes[0], gang)
				candidates = append(candidates, victim{s.Job(task.Job), holding(s, gang)})
			}
		}
	}
	slices.SortStableFunc(candidates, func(a, b victim) int { return cmp.Compare(a.job.Priority, b.job.Priority) })
	helps := func(v victim) bool {
		for limit := range v.load {
			if lack[limit] > 0 {
				return true
			}
		}
		return false
	}
	for _, v := range candidates {
		if helps(v) {
			count(v.load, +1)
			victims = append(victims, v)
		}
	}
	for _, v := range slices.Backward(victims) {
		count(v.load, -1)
		if !helps(v) {
			continue
		}
		count(v.load, +1)
		if strings.HasPrefix(v.job.Gang, name) {
			gangs = append(gangs, v.job.Gang)
		}
	}
	return gangs
}
