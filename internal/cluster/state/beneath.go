package state

import (
	"cmp"
	"iter"
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/bounds"
)

// This file answers for what is beneath a named limit: its nodes, and the watts that their jobs were admitted on.

// poolTally sums up the enrolled nodes of one pool.
type poolTally struct {
	Exposure
	// gone is the part of that which is of nodes that the limit does not carry: see [State.goneFrom].
	gone Exposure
	// nodePeaks is the sum of their racks' NodePeak, of which the pool has its limit's firm Part.
	nodePeaks site.Watts
	// The rest are as in [Tally], except that least counts measured jobs at the stated level: none gives way under a named limit.
	// And leastFull counts protected jobs at their peaks.
	least, leastFull, peaks, reserved, waiting site.Watts
	// unsound are its nodes that have suspect accelerators, in order. The slice is replaced, never changed.
	unsound []unsoundNode
}

// unsoundNode is a node for which the named limits keep more than its floor.
type unsoundNode struct {
	id site.NodeID
	// rackPeak is its rack's NodePeak, fixed is its [State.possiblyFixed], and need its [State.suspectNeed].
	rackPeak, floor, fixed, need site.Watts
	// doubted is the part of fixed that the slices may not have made room for yet.
	doubted site.Watts
}

// countUnsound enters a node in a pool's list, or with sign -1 takes it out.
func (p *poolTally) countUnsound(node unsoundNode, sign int) {
	i, _ := slices.BinarySearchFunc(p.unsound, node, func(a, b unsoundNode) int { return cmp.Compare(a.id, b.id) })
	if sign > 0 {
		p.unsound = slices.Concat(p.unsound[:i], []unsoundNode{node}, p.unsound[i:])
	} else {
		p.unsound = slices.Concat(p.unsound[:i], p.unsound[i+1:])
	}
}

// tallyPools sums up every pool afresh.
func (s *State) tallyPools() {
	s.pools, s.tightPools = make([]poolTally, len(s.wired.Pools)), 0
	for node := range s.Nodes(0) {
		s.addToPools(node, s.PoolsOf(node), +1)
	}
	for pool := range s.pools {
		s.countTight(pool, +1)
	}
	for r := range s.Reservations("") {
		s.reserveInPools(r, +1)
	}
}

func (s *State) reserveInPools(r *Reservation, sign site.Watts) {
	for limit, watts := range s.LoadOf(r.Pending) {
		if pool, named := limit.Pool(); named {
			s.pools[pool].least += sign * watts
			s.pools[pool].reserved += sign * watts
		}
	}
}

// forgetSharesOn follows the removal of a node, after which no share that is reserved on it can be traced to its pools.
func (s *State) forgetSharesOn(node *Node) {
	if slices.ContainsFunc(s.PoolsOf(node), func(pool int) bool { return s.pools[pool].reserved > 0 }) {
		s.tallyPools()
	}
}

func (s *State) countInPools(node *Node, sign int) {
	pools := s.PoolsOf(node)
	for _, pool := range pools {
		s.countTight(pool, -1)
	}
	s.addToPools(node, pools, sign)
	for _, pool := range pools {
		s.countTight(pool, +1)
	}
}

// addToPools enters a node in the sums of its pools, or with sign -1 takes it out. It leaves tightPools to the caller.
func (s *State) addToPools(node *Node, pools []int, sign int) {
	if len(pools) == 0 {
		return
	}
	var own Tally
	s.addNode(&own, node, sign)
	own.Waiting = site.Watts(sign) * s.WaitingWatts(node)
	peak, fixed := s.wired.racks[s.RackNumber(node)].NodePeak, s.possiblyFixed(node)
	for _, at := range pools {
		p := &s.pools[at]
		p.nodePeaks += site.Watts(sign) * peak
		p.Exposure = p.Plus(own.Exposure, +1)
		if s.goneFrom(at, node) {
			p.gone = p.gone.Plus(own.Exposure, +1)
		}
		if fixed > node.Reserved() {
			p.countUnsound(unsoundNode{node.ID, peak, node.Reserved(), fixed, s.suspectNeed(node), fixed - s.surelyFixed(node)}, sign)
		}
		p.least += own.Least + own.Saved
		p.leastFull += own.LeastFull + own.Protected
		p.peaks += own.Peaks
		p.waiting += own.Waiting
	}
}

func (s *State) countTight(pool, sign int) {
	if s.PoolBinds(pool) {
		s.tightPools += sign
	}
}

// PoolBinds is [State.CapsBind] for one pool.
func (s *State) PoolBinds(pool int) bool {
	return s.RoomUnder(PoolCap(pool), bounds.ForJobs) < s.pools[pool].leastFull
}

// LimitsBind is [State.CapsBind] for the named limits alone.
func (s *State) LimitsBind() bool { return s.tightPools > 0 }

// PoolsOf returns the pools that a node is in, as indexes of the [State.Tree]'s. The caller must not change them.
func (s *State) PoolsOf(node *Node) []int {
	if !s.wired.limited {
		return nil
	}
	rack, listed := s.RackIndex(node)
	if !listed {
		return nil
	}
	return s.wired.Joined(rack)
}

// PoolRoom is what one pool of a named limit has above its nodes' floors, and what their jobs need at the least level
// and could use at their peaks. It leaves out the reserve and the watts of suspect accelerators, on which no job is admitted.
type PoolRoom struct{ AboveFloors, Least, Peaks site.Watts }

// PoolRoom returns that of one of the [State.Tree]'s pools.
func (s *State) PoolRoom(pool int) PoolRoom {
	return PoolRoom{s.RoomUnder(PoolCap(pool), bounds.ForJobs), (*poolSums)(s).Sum(pool, bounds.Needs), s.pools[pool].peaks}
}

// limitsAfford is [State.affords] for the named limits.
func (s *State) limitsAfford(pieces []Piece, protected bool) bool {
	needs := map[int]site.Watts{}
	for i := 0; (protected || s.LimitsBind()) && i < len(pieces); i++ {
		node := s.Node(pieces[i].Node)
		if node == nil {
			return false
		}
		for _, pool := range s.PoolsOf(node) {
			needs[pool] += site.Watts(pieces[i].Slots.Count()) * s.StartNeed(&node.Hardware, protected)
			if pieces[i].Slots != 0 && needs[pool] > s.HeadroomUnder(PoolCap(pool)) {
				return false
			}
		}
	}
	return true
}

// Parts deals a job's accelerators out to one node after another.
type Parts struct {
	// Short is how many are left. Nodes is how many nodes they are for, or 0 if the job may be split.
	Short, Nodes int
}

// Take returns how many accelerators go to a node that offers so many. An even gang's parts differ by one at most.
func (p *Parts) Take(offered int) int {
	count := max(min(offered, p.Short), 0)
	if p.Nodes > 0 {
		if count < p.Short/p.Nodes {
			return 0
		}
		count = min(count, (p.Short+p.Nodes-1)/p.Nodes)
		p.Nodes--
	}
	p.Short -= count
	return count
}

// LimitsCouldPower reports whether the named limits would power a job if no other ran, beside some watts that are kept.
// offers returns how many accelerators a node has for it.
func (s *State) LimitsCouldPower(d Demand, layout Layout, kept Load, offers func(*Node) int) bool {
	return !s.limitsMayBind(d) || s.limitsPower(1, Parts{d.Accelerators, layout.Nodes}, NoTier, d.Protected, kept, offers)
}

// limitsMayBind is [State.LimitsBind] for one job. A protected one can fill a limit that the least level never could.
func (s *State) limitsMayBind(d Demand) bool {
	return d.Accelerators > 0 && (s.LimitsBind() || d.Protected && len(s.pools) > 0)
}

// limitsPower reports whether the limits would power so many segments, each within one domain of a tier.
// It takes no account of a limit that two domains share.
func (s *State) limitsPower(segments int, segment Parts, tier Tier, protected bool, kept Load, offers func(*Node) int) bool {
	type inDomain struct {
		domain string
		pool   int
	}
	begun, spent := map[string]Parts{}, map[inDomain]site.Watts{}
	for node := range s.Nodes(0) {
		count := offers(node)
		if count == 0 {
			continue
		}
		domain, each, pools := s.Position(node)[tier], s.StartNeed(&node.Hardware, protected), s.PoolsOf(node)
		for _, pool := range pools {
			if left := s.RoomUnder(PoolCap(pool), bounds.ForJobs) - kept[PoolCap(pool)] - spent[inDomain{domain, pool}]; left < site.Watts(count)*each {
				count = int(max(left, 0) / max(each, 1))
			}
		}
		parts := cmp.Or(begun[domain], segment)
		count = parts.Take(count)
		begun[domain] = parts
		if parts.Short == 0 {
			segments--
		}
		if segments == 0 {
			return true
		}
		for _, pool := range pools {
			spent[inDomain{domain, pool}] += site.Watts(count) * each
		}
	}
	return false
}

// BeyondLimits reports whether the named limits, as they are now, could not power a job even if no other ran.
func (s *State) BeyondLimits(d Demand) bool {
	if !s.limitsMayBind(d) {
		return false
	}
	layouts := []Layout{{}}
	if d.Shape == Even {
		layouts = s.Layouts(d)
	}
	nodes, _ := s.NodesIn(d.NodeList)
	listed := map[site.NodeID]bool{}
	for _, node := range nodes {
		listed[node.ID] = true
	}
	return !slices.ContainsFunc(layouts, func(layout Layout) bool {
		confined := len(listed) >= max(layout.Nodes, 1)
		allows := d.Allower()
		offers := func(node *Node) int {
			suits := allows(node.ModelName()) && (layout.Nodes == 0 || node.ModelName() == layout.Model)
			if node.Mode != site.Schedule || !suits || confined && !listed[node.ID] {
				return 0
			}
			return node.Hardware.Accelerators
		}
		if d.Within != NoTier && layout.Nodes > 0 {
			nodes := d.SegmentOf(layout.Nodes)
			if !s.limitsPower(layout.Nodes/nodes, Parts{nodes * layout.Each, nodes}, d.Within, d.Protected, nil, offers) {
				return false
			}
		}
		return s.LimitsCouldPower(d, layout, nil, offers)
	})
}

// overLimits refuses a job that the named limits could never power. While any has less than it usually does, the job waits instead.
func (s *State) overLimits(d Demand) *Refusal {
	division := &s.head.Division
	if len(division.Lowered)+len(division.Down)+len(division.Holdouts)+len(division.Metered)+s.total.Passing > 0 || !s.BeyondLimits(d) {
		return nil
	}
	if slices.ContainsFunc(s.pools, func(p poolTally) bool { return len(p.unsound) > 0 }) {
		return nil
	}
	if s.version >= V4 && s.head.Book.Wiring.Fitting() && !s.dividedAfresh().BeyondLimits(d) {
		return nil
	}
	return refuse(NeverFits, "the job needs %d accelerators, and the wiring's limits cannot power them at %.0f%% of peak even with no other job", d.Accelerators, 100*s.LevelFor(d))
}

// dividedAfresh returns a view of the State, not to be changed, whose pools have the room that they will have once a Fit has ended
// the change that is under way. Until then the slices may still make room for accelerators that have recovered: see [State.followFloor].
func (s *State) dividedAfresh() *State {
	view := *s
	lowered, excess := s.limitOrders()
	view.head.Division.Shares = s.wired.Divide(lowered, excess, s.Fixed())
	return &view
}

// NamedLimit is how a limit or a rack stands.
type NamedLimit struct {
	// Cap is Hard, unless it has been lowered. InForce is [State.Confirmed].
	Hard, Cap, InForce site.Watts
	// Floors is the least that it can be lowered to. That includes its other load, and what its holdouts have.
	Floors site.Watts
}

// Limit returns a limit or a rack that has a hard figure.
func (s *State) Limit(name string) (NamedLimit, bool) {
	if s.wired.hard(name) == 0 {
		return NamedLimit{}, false
	}
	i, _ := s.wired.Find(name)
	d := &s.head.Division
	return NamedLimit{s.wired.hard(name), d.Shares[i].Cap, s.Confirmed(i), d.Shares[i].Least}, true
}

// NodesBeneath yields the enrolled nodes whose load can reach a limit or a rack, in order.
func (s *State) NodesBeneath(name string) iter.Seq[*Node] {
	return func(yield func(*Node) bool) {
		limit, known := s.wired.Find(name)
		if !known {
			return
		}
		for node := range s.Nodes(0) {
			rack, listed := s.RackIndex(node)
			if listed && slices.Contains(s.wired.Above(rack), limit) && !yield(node) {
				return
			}
		}
	}
}
