package plant

import (
	"math"
	"slices"

	"splay/internal/lab/scenario"
	"splay/internal/power/wire"
)

// Break stops the progress of a group's running job for good, at the instant advanced to. Each rank draws as in an
// exchange until it is stopped. A crash and the loss of a node each pick a rank that no earlier fault has picked. Break
// returns the node of that rank if it is on this plant. A rank that crashes exits at once, but it is for the caller to
// take a lost node's power. Plants that share the job must each be given the fault, and they all pick the same rank.
func (p *Plant) Break(fault scenario.JobFault) (node int, picked bool) {
	place := slices.IndexFunc(p.running, func(g *gang) bool { return g != nil && g.job.Group.Name == fault.Group })
	if place < 0 {
		return 0, false
	}
	g := p.running[place]
	if !g.broken {
		g.settle()
		g.loseUnsaved()
		g.broken = true
		g.update()
	}
	if fault.Do == scenario.Hang {
		return 0, false
	}
	victim := g.pick(fault.Pick)
	if victim == nil {
		return 0, false
	}
	if fault.Do == scenario.Crash {
		victim.leave(wire.TaskFailed)
	}
	return victim.node.index, true
}

// pick chooses a rank that has not fallen yet. It returns nil if that rank is on another plant, or if none is left.
func (g *gang) pick(random uint32) *task {
	ranks := uint32(len(g.ceilings))
	if len(g.fallen) == len(g.ceilings) {
		return nil
	}
	rank := random % ranks
	for slices.Contains(g.fallen, rank) {
		rank = (rank + 1) % ranks
	}
	g.fallen = append(g.fallen, rank)
	for _, t := range g.tasks {
		if t.Rank == rank {
			return t
		}
	}
	return nil
}

// lingers reports whether the gang is broken, and a member on this plant has yet to end.
func (g *gang) lingers() bool { return g.broken && g.plant.attempts[g.key].live > 0 }

// loseUnsaved undoes the work since the last save of a gang that has just been settled. An attempt always
// begins from saved work, so its saves are counted from its own start.
func (g *gang) loseUnsaved() {
	every := g.job.Group.CheckpointS
	if every == 0 {
		return
	}
	o := g.outcome
	worked := o.WorkS - o.Stints[len(o.Stints)-1].WorkS
	lost := math.Mod(worked, every)
	g.plant.attempts[g.key].LostS = lost
	o.lostS += lost
}
