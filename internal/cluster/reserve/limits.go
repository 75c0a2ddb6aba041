package reserve

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// A claim that names its nodes has a load under each named limit, as under any cap. One that does not cannot be kept
// to a rack, so it waits until the limits could power it on some of the free accelerators, beside the other gangs like it.
// If its scheduler then puts a part of it beneath a spent limit, that part waits there, as any adopted job would.

// limits is what a round knows of that.
type limits struct {
	// onNode counts the reserved accelerators whose nodes are known, and unplaced the other governed ones by their feeder.
	onNode   map[site.NodeID]int
	unplaced map[site.FeederID]int
	reaches  map[area]reach
}

// An area is the governed nodes that other schedulers have on one feeder or the whole site, as they are or with no job.
type area struct {
	feeder site.FeederID
	empty  bool
}

// A reach is how many accelerators the named limits could power in an area. crowded is one of those that fall short, or 0 if none does.
type reach struct {
	powered int
	crowded state.Cap
}

func newLimits() limits {
	return limits{map[site.NodeID]int{}, map[site.FeederID]int{}, map[area]reach{}}
}

func (l *limits) promise(share state.Share) {
	switch {
	case l.reaches == nil || share.Shadow:
	case share.Node != 0:
		l.onNode[share.Node] += share.Count
		clear(l.reaches)
	default:
		l.unplaced[share.Feeder] += share.Count
	}
}

// ahead returns how many accelerators the gangs that are not placed yet may take in an area.
func (l *limits) ahead(in area) (count int) {
	for feeder, reserved := range l.unplaced {
		if feeder == in.feeder || feeder == state.WholeSite || in.feeder == state.WholeSite {
			count += reserved
		}
	}
	return count
}

// beneathLimits is [round.choose] for the named limits, given the choice by the caps.
func (r *round) beneathLimits(claim *Claim, c choice) (_ choice, possible bool) {
	in := area{feeder: c.shares[0].Feeder}
	if ever := r.reach(area{state.WholeSite, true}); ever.crowded != 0 && ever.powered < c.governed() {
		c.crowded = ever.crowded
		return c, false
	}
	adds := choice{shares: r.state.Pending(claim.Gang, c.shares)}.governed()
	if held := r.state.Reservation(claim.Gang); held != nil {
		adds -= choice{shares: held.Pending}.governed()
	}
	if now := r.reach(in); now.crowded != 0 && now.powered-r.limits.ahead(in) < adds {
		c.crowded, c.later = now.crowded, true
	}
	return c, true
}

func (r *round) reach(in area) reach {
	found, known := r.limits.reaches[in]
	if known {
		return found
	}
	taken := state.Load{}
	room := func(limit state.Cap) site.Watts {
		if in.empty {
			return r.whenEmpty(limit) - taken[limit]
		}
		return r.state.SpareUnder(limit) - r.Silent[limit] - r.spent[limit] - taken[limit]
	}
	for node := range r.state.Nodes(0) {
		if node.Mode != site.Adopt || in.feeder != state.WholeSite && in.feeder != node.Feeder {
			continue
		}
		count, free := r.accelerators(node)
		if !in.empty {
			count = max(free-r.limits.onNode[node.ID], 0) + r.arriving(node)
		}
		each := r.state.LeastWatts(&node.Hardware)
		for _, pool := range r.state.PoolsOf(node) {
			if left := max(room(state.PoolCap(pool)), 0); left < site.Watts(count)*each {
				count, found.crowded = int(left/each), state.PoolCap(pool)
			}
		}
		for _, pool := range r.state.PoolsOf(node) {
			taken[state.PoolCap(pool)] += site.Watts(count) * each
		}
		found.powered += count
	}
	r.limits.reaches[in] = found
	return found
}

// arriving counts a node's accelerators on which a gang that was reserved for with no nodes has begun, but is not yet admitted.
// No named limit counts them yet, and [limits.ahead] still does, so a reach must include them as it did while they were free.
func (r *round) arriving(node *state.Node) (count int) {
	unplaced := func(share state.Share) bool { return share.Node == 0 }
	for _, work := range node.Work {
		held := r.state.Reservation(work.Gang)
		if held == nil || !slices.ContainsFunc(held.Pending, unplaced) {
			continue
		}
		var admitted site.Slots
		if _, task := r.state.GangTask(node.ID, work.Gang); task != nil {
			admitted = task.Slots &^ task.Unadmitted
		}
		count += (work.Slots &^ admitted).Count()
	}
	return count
}
