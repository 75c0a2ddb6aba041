package reserve

import (
	"maps"
	"slices"
	"strings"

	"splay/internal/cluster/state"
)

// A gang may be started again under its name while its earlier tasks are still stopping. The state takes all of a gang's admitted
// accelerators off its reservation, so the claim is made larger by those. Otherwise they would pay for the new ones.

// withLeftover returns a claim that also covers what is left of the gang's earlier start.
func (p *Planner) withLeftover(s *state.State, claim *Claim) *Claim {
	if claim.Started || claim.Probe {
		return claim
	}
	whole := *claim
	if scheduler := p.schedulerOf(claim.Gang); claim.Starting == 0 && scheduler != nil && scheduler.leaving[claim.Gang] {
		whole.Starting = claim.size()
	}
	if whole.Starting == 0 {
		return claim
	}
	admitted := s.Admitted(claim.Gang)
	count := max(state.CountOf(admitted)-max(claim.size()-whole.Starting, 0), 0)
	whole.leftover = firstOf(admitted, count)
	if claim.Accelerators > 0 {
		whole.Accelerators += count
	}
	return &whole
}

func (c *Claim) size() int {
	size := c.Accelerators
	for _, count := range c.Nodes {
		size += count
	}
	return size
}

// outlived reports whether a reservation is that of the gang's earlier start.
func (c *Claim) outlived(held *state.Reservation) bool {
	return len(c.leftover) > 0 && len(held.Pending) == 0
}

// fromNothing reports whether the scheduler says that none of the claim has started.
func (c *Claim) fromNothing() bool { return !c.Probe && !c.Started && c.Starting >= c.size() }

// followLeaving brings the gangs that are leaving up to date with a request, given the claims of the one before.
// All that runs of a gang that is claimed from nothing is leaving, for as long as that claim stands.
func (sch *scheduler) followLeaving(before []Claim) {
	for i := range before {
		if before[i].fromNothing() {
			delete(sch.leaving, before[i].Gang)
		}
	}
	for _, gang := range sch.Ended {
		sch.leaving[gang] = true
	}
	for i := range sch.Claims {
		switch claim := &sch.Claims[i]; {
		case claim.fromNothing():
			sch.leaving[claim.Gang] = true
		case claim.Started || claim.Starting != 0:
			delete(sch.leaving, claim.Gang)
		}
	}
}

// Stopping returns the gangs that a scheduler has ended, and that still have admitted accelerators.
func (p *Planner) Stopping(s *state.State, name string) []string {
	gangs := slices.Sorted(maps.Keys(p.schedulers[name].leaving))
	return slices.DeleteFunc(gangs, func(gang string) bool { return state.CountOf(s.Admitted(gang)) == 0 })
}

// schedulerOf returns a gang's scheduler, or nil if that has not been heard.
func (p *Planner) schedulerOf(gang string) *scheduler {
	for end := len(gang); end > 0; {
		end = strings.LastIndexByte(gang[:end], '/')
		if scheduler := p.schedulers[gang[:end+1]]; scheduler != nil {
			return scheduler
		}
	}
	return nil
}
