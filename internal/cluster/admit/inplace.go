package admit

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// A job restarts in place: each rank has the node and the accelerators that it had, and only a rank whose node
// will not do gets another. So a checkpoint on a node's own disk or in its memory is where its rank looks for it.

// enoughChoices is how many nodes that would do for a rank are compared, unless one is as near as can be.
const enoughChoices = 256

// distance is how far a node is from another, or from a job.
type distance uint8

const (
	sameNVLink distance = iota
	sameLeaf
	sameFeeder
	farAway
)

// former is the placement that a job had, with all that decides which other nodes can stand in for those.
type former struct {
	state  *state.State
	job    *state.Job
	demand state.Demand
	// listed is its nodelist, or nil.
	listed map[site.NodeID]bool
	// model is that of its first node which is still known.
	model string
}

func (p *pool) formerOf(s *state.State, job *state.Job, pieces []state.Piece) *former {
	f := &former{state: s, job: job, demand: job.Demand()}
	if job.NodeList != "" {
		f.listed = setOf(idsIn(s, job.NodeList))
	}
	i := slices.IndexFunc(pieces, func(piece state.Piece) bool { return p.known(piece.Node) })
	if i >= 0 {
		f.model = p.nodes.at(pieces[i].Node).group.model
	}
	return f
}

func setOf(ids []site.NodeID) map[site.NodeID]bool {
	set := make(map[site.NodeID]bool, len(ids))
	for _, id := range ids {
		set[id] = true
	}
	return set
}

func nodesOf(pieces []state.Piece) []site.NodeID {
	ids := make([]site.NodeID, len(pieces))
	for i, piece := range pieces {
		ids[i] = piece.Node
	}
	return ids
}

// runsOn reports whether the job can run on a group's nodes, beside its others.
func (f *former) runsOn(g *group) bool {
	sameModel := g.model == f.model || f.job.Shape != state.Even
	awaitsLoans := g.unlent && borrows(f.demand)
	return sameModel && !awaitsLoans && f.demand.Allows(g.model) && f.demand.RunsOn(g.resources)
}

// stays returns the accelerators that a rank can have on the node that it had, or false if that node will not do.
// Those of its own that it has yet to leave count as free.
func (p *pool) stays(f *former, piece state.Piece) (site.Slots, bool) {
	if !p.known(piece.Node) {
		return 0, false
	}
	n := p.nodes.at(piece.Node)
	if !n.offered() || !f.runsOn(n.group) {
		return 0, false
	}
	free, count := n.free, piece.Slots.Count()
	leaving := f.job.State == state.Stopping && f.state.Node(piece.Node).Holds(f.job.ID, f.job.AttemptNumber)
	if leaving {
		free |= piece.Slots &^ n.out
	}
	if free.Count() < count || !leaving && !n.left.Covers(f.demand.Request) {
		return 0, false
	}
	same := piece.Slots & free
	return same | lowest(free&^same, count-same.Count()), true
}

// A refit is a former placement as far as its nodes have been kept or replaced.
type refit struct {
	*pool
	*former
	// pieces are by rank. That of a rank which lacks a node has the node 0.
	pieces []state.Piece
	// lacking are the ranks that cannot stay where they were.
	lacking []int
	used    map[site.NodeID]bool
}

// newRefit keeps each rank that can stay. It takes nothing out of the pool.
func (p *pool) newRefit(f *former) *refit {
	k := &refit{pool: p, former: f, pieces: make([]state.Piece, len(f.job.Placement))}
	for rank, piece := range f.job.Placement {
		if slots, stays := p.stays(f, piece); stays {
			k.pieces[rank] = state.Piece{Node: piece.Node, Slots: slots}
		} else {
			k.lacking = append(k.lacking, rank)
		}
	}
	if len(k.lacking) > 0 {
		k.used = setOf(nodesOf(k.job.Placement))
	}
	return k
}

// replace gives a rank the best node that has room for it now, and reports whether there is one.
func (k *refit) replace(rank int) bool {
	count := k.job.Placement[rank].Slots.Count()
	id := k.standIn(rank, count)
	if id != 0 {
		k.pieces[rank] = state.Piece{Node: id, Slots: lowest(k.nodes.at(id).free, count)}
		k.used[id] = true
	}
	return id != 0
}

// standIn returns the best node for a rank of those that have at least so many accelerators free, or 0.
// A spare is best, and then the nearest to the rank's neighbours. Among equals it is the one whose room is closest to the rank's size.
func (k *refit) standIn(rank, leastFree int) (best site.NodeID) {
	count := k.job.Placement[rank].Slots.Count()
	anchor := k.anchor(rank)
	bestDistance := farAway + 1
	consider := func(id site.NodeID) (suits bool) {
		if !k.suits(rank, id, anchor) || k.nodes.at(id).free.Count() < leastFree {
			return false
		}
		if leastFree >= count && (!k.nodes.at(id).left.Covers(k.demand.Request) || k.affordable(id, count) < count) {
			return false
		}
		if d := k.between(anchor, k.state.Node(id)); d < bestDistance {
			best, bestDistance = id, d
		}
		return true
	}
	for _, id := range k.job.SpareNodes {
		consider(id)
	}
	choices := 0
	for _, free := range roomsFor(count, leastFree, k.widest) {
		if best != 0 && (choices == 0 || free < count) { // it is a spare, or no emptier node follows
			break
		}
		for _, g := range k.groupsFrom(anchor) {
			for _, id := range g.byFree[free] {
				if consider(id) {
					choices++
				}
				if bestDistance == sameNVLink || choices == enoughChoices {
					return best
				}
			}
		}
	}
	return best
}

// roomsFor returns the numbers of free accelerators that a node may have for a rank of count, the best first.
func roomsFor(count, leastFree, widest int) (rooms []int) {
	for free := count; free <= widest; free++ {
		rooms = append(rooms, free)
	}
	for free := count - 1; free >= leastFree; free-- {
		rooms = append(rooms, free)
	}
	return rooms
}

// groupsFrom returns the groups that the job can run on, with those on a node's feeder first.
func (k *refit) groupsFrom(anchor *state.Node) []*group {
	var near, far []*group
	for _, g := range k.groups {
		switch {
		case !k.runsOn(g):
		case anchor != nil && g.feeder == anchor.Feeder:
			near = append(near, g)
		default:
			far = append(far, g)
		}
	}
	return append(near, far...)
}

// anchor returns the node that a rank's stand-in should be near, or nil. For a job that must keep
// within domains, it is one of the rank's segment if any has a node. Otherwise it is the node that the rank had.
func (k *refit) anchor(rank int) *state.Node {
	if k.demand.Within != state.NoTier {
		size := k.demand.SegmentOf(len(k.pieces))
		for _, piece := range k.pieces[rank-rank%size:][:size] {
			if piece.Node != 0 {
				return k.state.Node(piece.Node)
			}
		}
	}
	if node := k.state.Node(k.job.Placement[rank].Node); node != nil {
		return node
	}
	return k.state.Node(k.pieces[(rank+1)%len(k.pieces)].Node)
}

// suits reports whether a node could take a rank if it were empty.
func (k *refit) suits(rank int, id site.NodeID, anchor *state.Node) bool {
	if !k.known(id) || k.used[id] {
		return false
	}
	n, old := k.nodes.at(id), k.job.Placement[rank]
	if !n.offered() || !k.runsOn(n.group) || n.group.size < old.Slots.Count() {
		return false
	}
	// A list that is shorter than the job names nodes that it must have, and a longer one all that it may have.
	confined := len(k.listed) >= len(k.pieces)
	if confined && !k.listed[id] || !confined && k.listed[old.Node] {
		return false
	}
	tier := k.demand.Within
	return tier == state.NoTier || anchor != nil && k.state.Position(k.state.Node(id))[tier] == k.state.Position(anchor)[tier]
}

func (f *former) between(a, b *state.Node) distance {
	if a == nil {
		return farAway
	}
	here, there := f.state.Position(a), f.state.Position(b)
	switch {
	case here[state.NVLink] != "" && here[state.NVLink] == there[state.NVLink]:
		return sameNVLink
	case here[state.Leaf] != "" && here[state.Leaf] == there[state.Leaf]:
		return sameLeaf
	case a.Feeder == b.Feeder:
		return sameFeeder
	}
	return farAway
}

// placeAsBefore is [pool.placeOn] for a restart in place.
func (p *pool) placeAsBefore(f *former) ([]state.Piece, obstacle) {
	k := p.newRefit(f)
	for _, rank := range k.lacking {
		if !k.replace(rank) {
			return nil, accelerators
		}
	}
	if !f.state.Suits(k.pieces, f.demand) { // the wiring has changed, or a listed node has been removed
		return nil, shape
	}
	for _, piece := range k.pieces {
		p.take(piece, +1)
	}
	short := func(piece state.Piece) bool { return p.affordable(piece.Node, 0) < 0 }
	if f.job.Accelerators > 0 && (p.headroom < 0 || slices.ContainsFunc(k.pieces, short)) {
		p.release(k.pieces)
		return nil, watts
	}
	return k.pieces, none
}
