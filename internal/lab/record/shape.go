package record

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
)

// This file says whether an even job is sure to fit on nodes that other jobs use.

// shape returns on how many nodes of one kind an even job runs, and the most that it takes of each.
func (r *Run) shape(g *scenario.Group) (nodes, size int) {
	for nodes := r.fewest(g); nodes <= int(r.mostNodes(g)); nodes++ {
		if g.Accelerators%nodes == 0 {
			return nodes, g.Accelerators / nodes
		}
	}
	return r.fewest(g), (g.Accelerators-1)/r.fewest(g) + 1
}

// placed reports whether the records say where each of some jobs is.
func placed(jobs []*Job) bool {
	return !slices.ContainsFunc(jobs, func(job *Job) bool { return job.On == nil })
}

// fitsBesidePlaced reports whether enough nodes have the room and the watts for an even job's parts, beside jobs whose places are known.
func (r *Run) fitsBesidePlaced(g *scenario.Group, v vacancy) bool {
	nodes, size := r.shape(g)
	need := map[bool]site.Watts{false: r.needOf(false), true: r.needOf(true)}
	total := need[g.Protected] * site.Watts(g.Accelerators)
	for _, job := range v.running {
		total += need[job.Group.Protected] * site.Watts(job.Group.Accelerators)
	}
	tiers := r.bindingTiers(need[true])
	taken := occupy(tiers, v.running, need)
	for node := range r.Scenario.Site.Nodes { // a node takes one part at most
		taken[node] = max(taken[node], r.Scenario.Site.AcceleratorsPerNode-size)
	}
	return total <= r.capAround(v.at)-r.Scenario.Floors() && nodes <= r.partsWithin(tiers, size, need[g.Protected], taken)
}

// fitsInGaps reports whether enough nodes have room for an even job's parts, wherever the running jobs are.
// [Run.hasWatts] must have found the watts, which it does for no particular node if only feeders' caps bind.
func (r *Run) fitsInGaps(g *scenario.Group, v vacancy) bool {
	nodes, size := r.shape(g)
	spoilt := (r.Scenario.Accelerators() - v.accelerators) / (r.Scenario.Site.AcceleratorsPerNode - size + 1)
	return r.Scenario.Site.FeederCapW == 0 && (nodes == 1 || len(r.Scenario.Kinds) == 0) && nodes <= r.Scenario.Site.Nodes-spoilt
}
