package record

import (
	"math"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
)

// This file says whether a job is sure to have its watts where named limits bind, or protected jobs need their peaks.
//
// Where the records do not say where the running jobs are, they are taken to be where they are most in the way. The empty site is filled
// with parts of the waiting job, as far as every limit allows. Each running accelerator then spoils as many of those accelerators as
// it takes to free its watts. Among nested limits that is enough once, from the innermost that has any. But levels and sources cut
// across each other, so it counts twice where both of those families bind.
//
// Take two racks that each have 4 kW for jobs, whose accelerators need 400 W, or 1,400 W if they are protected:
//
//	on the empty site                    20 accelerators fit
//	beside 12 ordinary ones              8 are sure to
//	beside 2 protected ones              20 − 2 × ⌈1,400 ÷ 400⌉ = 12 are sure to

// A tier divides the site's nodes among some limits, and each limit among its feeders, as splay does.
type tier struct {
	// family is empty for the feeders' own caps, within which the pools of every family are nested.
	family string
	poolOf func(node int) pool
	// room is what each pool has above its nodes' floors.
	room map[pool]site.Watts
}

// A pool is the nodes of one feeder beneath one limit. It has the same part of that limit as of its nodes' peaks.
type pool struct {
	limit  int
	feeder site.FeederID
}

// needOf returns what the costliest accelerator needs above its floor for a job to start.
func (r *Run) needOf(protected bool) site.Watts {
	need, rules := site.Watts(1), state.New(state.DefaultLeast)
	for node := range r.Scenario.Site.Nodes {
		hardware := r.Scenario.HardwareOf(node)
		need = max(need, rules.StartNeed(&hardware, protected))
	}
	return need
}

// newTier returns the tier whose limits each allow some part of their nodes' peaks.
func (r *Run) newTier(family string, limitOf func(node int) int, allowed func(peaks float64) float64) tier {
	sc := r.Scenario
	t := tier{family, func(node int) pool { return pool{limitOf(node), sc.Feeder(node)} }, map[pool]site.Watts{}}
	ofLimit, ofPool := map[int]float64{}, map[pool]float64{}
	for node := range sc.Site.Nodes {
		hardware, p := sc.HardwareOf(node), t.poolOf(node)
		t.room[p] -= hardware.NodeFloor()
		ofLimit[p.limit] += float64(hardware.NodePeak())
		ofPool[p] += float64(hardware.NodePeak())
	}
	for p, peaks := range ofPool {
		t.room[p] += site.Watts(allowed(ofLimit[p.limit]) * peaks / ofLimit[p.limit])
	}
	return t
}

// bindingTiers returns the tiers in which some pool could not give each of its accelerators so many watts.
func (r *Run) bindingTiers(each site.Watts) (tiers []tier) {
	sc := r.Scenario
	if sc.Site.FeederCapW > 0 {
		tiers = append(tiers, r.newTier("", func(node int) int { return int(sc.Feeder(node)) }, func(float64) float64 { return sc.Site.FeederCapW }))
	}
	for _, level := range sc.Site.Wiring {
		tiers = append(tiers, r.newTier("levels", func(node int) int { return node / level.Nodes }, func(float64) float64 { return level.HardW }))
	}
	if sources := sc.Site.Sources; sources != nil {
		worst := r.mostOnASource()
		tiers = append(tiers, r.newTier("sources", sources.Pair, func(peaks float64) float64 { return peaks * sources.HardW / worst }))
	}
	return slices.DeleteFunc(tiers, func(t tier) bool {
		full := map[pool]site.Watts{}
		for node := range sc.Site.Nodes {
			p := t.poolOf(node)
			full[p] += each * site.Watts(sc.Site.AcceleratorsPerNode)
			if full[p] > t.room[p] {
				return false
			}
		}
		return true
	})
}

// mostOnASource returns the most that any source would carry after the loss of another, with every node at its peak.
func (r *Run) mostOnASource() (worst float64) {
	sources := r.Scenario.Site.Sources
	pairs := sources.Pairs()
	peaks, carried := make([]float64, len(pairs)), make([]float64, sources.Count)
	for node := range r.Scenario.Site.Nodes {
		hardware, pair := r.Scenario.HardwareOf(node), sources.Pair(node)
		peaks[pair] += float64(hardware.NodePeak())
		for _, source := range pairs[pair] {
			carried[source] += float64(hardware.NodePeak()) / 2
		}
	}
	for i, pair := range pairs {
		worst = max(worst, max(carried[pair[0]], carried[pair[1]])+peaks[i]/2)
	}
	return worst
}

// partsWithin returns how many parts of some accelerators, each of which needs so many watts, fit beside those that are taken
// on each node. It uses up the tiers' room.
func (r *Run) partsWithin(tiers []tier, size int, each site.Watts, taken map[int]int) (parts int) {
	need := site.Watts(size) * each
	for node := range r.Scenario.Site.Nodes {
		count := site.Watts(max(r.Scenario.Site.AcceleratorsPerNode-taken[node], 0) / size)
		for _, t := range tiers {
			count = min(count, max(t.room[t.poolOf(node)], 0)/need)
		}
		for _, t := range tiers {
			t.room[t.poolOf(node)] -= count * need
		}
		parts += int(count)
	}
	return parts
}

// hasWatts reports whether the named limits are sure to power a job beside the running ones, and the caps with protected jobs at their peaks.
func (r *Run) hasWatts(g *scenario.Group, running []*Job, at time.Duration) bool {
	need := map[bool]site.Watts{false: r.needOf(false), true: r.needOf(true)}
	each, size, parts := need[g.Protected], 1, g.Accelerators
	if g.Even {
		size, parts = min(g.Accelerators, r.Scenario.Site.AcceleratorsPerNode), r.fewest(g)
	}
	if g.Even && parts > 1 && (parts*size > g.Accelerators || len(r.Scenario.Kinds) > 0) {
		parts = r.evenNodes(g)
	}
	total, costliest, spoilt, allDisplaced := each*site.Watts(g.Accelerators), each, 0, 0
	for _, job := range running {
		own := need[job.Group.Protected]
		total, costliest = total+own*site.Watts(job.Group.Accelerators), max(costliest, own)
		displaced := job.Group.Accelerators * int(math.Ceil(float64(own)/float64(each)))
		allDisplaced += displaced
		spoilt += (displaced + job.Nodes*(size-1)) / size // on each of its nodes that is rounded up to whole parts
	}
	if total > r.capAround(at)-r.Scenario.Floors() {
		return false
	}
	tiers, families := r.bindingTiers(costliest), map[string]bool{}
	for _, t := range tiers {
		families[t.family] = true
	}
	delete(families, "")
	if len(tiers) == 0 || len(families) == 0 && costliest == need[false] { // [Run.powerable] has counted the feeders at the least level
		return true
	}
	if placed(running) {
		return parts <= r.partsWithin(tiers, size, each, occupy(tiers, running, need))
	}
	if len(tiers) == 1 {
		spoilt = min(spoilt, r.mostSpoilt(tiers[0], size, each, allDisplaced))
	}
	return parts+spoilt*max(len(families), 1) <= r.partsWithin(tiers, size, each, nil)
}

// mostSpoilt returns how many parts of some size so many displaced accelerators could spoil beneath one tier. A pool loses
// a part only once its spare watts or its spare places have gone, so they are all counted at the best rate that any pool offers.
func (r *Run) mostSpoilt(t tier, size int, each site.Watts, displaced int) (most int) {
	width, places := r.Scenario.Site.AcceleratorsPerNode, map[pool]int{}
	for node := range r.Scenario.Site.Nodes {
		places[t.poolOf(node)] += width / size
	}
	for p, count := range places {
		powered := int(max(t.room[p], 0) / each)
		parts := min(count, powered/size)
		for lost := 1; lost <= parts; lost++ {
			byWatts, byPlaces := powered-(parts-lost+1)*size+1, (count-parts+lost)*(width%size+1)
			most = max(most, displaced*lost/min(byWatts, byPlaces))
		}
	}
	return most
}

// occupy takes the watts of some jobs from the tiers' room, and returns their accelerators on each node.
func occupy(tiers []tier, jobs []*Job, need map[bool]site.Watts) map[int]int {
	taken := map[int]int{}
	for _, job := range jobs {
		for _, part := range job.On {
			taken[int(part.Node)] += int(part.Accelerators)
			for _, t := range tiers {
				t.room[t.poolOf(int(part.Node))] -= site.Watts(part.Accelerators) * need[job.Group.Protected]
			}
		}
	}
	return taken
}
