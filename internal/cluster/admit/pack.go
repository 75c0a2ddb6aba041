package admit

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// packing is one attempt to place an even gang in few domains. It takes nodes out of the pool as it goes. The
// survey is not brought up to date meanwhile, so a roster can be walked while its nodes are taken.
type packing struct {
	*pool
	option
	size   int
	pieces []state.Piece
	short  int // accelerators that it has yet to take
	// pinned holds the nodes that it had to take first.
	pinned map[site.NodeID]bool
	// leaves holds those that it has nodes on.
	leaves map[*domain]bool
	// cheapest is the fewest watts that any accelerator needs.
	cheapest site.Watts
	// starved says that a cap has kept it from some node. It then tries again, thrifty:
	// the nodes that need the fewest watts go first, and among those, the ones whose feeders have most left.
	starved, thrifty bool
}

// A bin is the nodes that a gang could take in one domain.
type bin struct {
	*domain
	// room is at least how many there are. It counts only accelerators until an attempt shows it to be too high.
	room int
	// free counts the domain's free accelerators. Only largeEnough sets it.
	free int
	// only, if set, limits them to these.
	only []site.NodeID
}

// pack takes an even gang's nodes out of the pool: in the tightest domain that holds it, or else in the fewest.
func (p *pool) pack(size int, o option) ([]state.Piece, obstacle) {
	k := p.newPacking(size, o)
	k.cheapest = o.leastEach()
	switch {
	case size > 0 && p.headroom < site.Watts(size)*k.cheapest:
		return nil, watts
	case k.run():
		return k.pieces, none
	}
	k.undo(0)
	if !k.starved {
		return nil, shape
	}
	k.thrifty, k.pinned = true, nil
	if k.run() {
		return k.pieces, none
	}
	k.undo(0)
	if k.takeUnequal() {
		return k.pieces, none
	}
	return nil, watts
}

func (p *pool) newPacking(size int, o option) *packing {
	p.resurvey()
	p.searches++
	for _, g := range o.groups {
		g.search = p.searches
	}
	return &packing{pool: p, option: o, size: size, short: size}
}

func (k *packing) run() bool {
	switch {
	case k.confined() && k.segment == 0 && k.thrifty:
		return k.takeFrom(slices.Values(k.listed), k.Nodes) == k.Nodes
	case k.confined():
		return k.spread(k.binsOf(k.listed, k.within))
	case k.listed != nil:
		if k.takeFrom(slices.Values(k.listed), len(k.listed)) < len(k.listed) {
			return false
		}
		k.pinned = map[site.NodeID]bool{}
		for _, id := range k.listed {
			k.pinned[id] = true
		}
		k.fillBeside(k.listed)
	case k.size == 0 && k.unit() == 1 && k.within == state.NoTier:
		return k.takeFrom(slices.Values(k.fullest()), k.Nodes) == k.Nodes
	default:
		if best, found := k.tightest(); found && k.fill(best, k.Nodes) == k.Nodes {
			return true
		}
		k.undo(0)
	}
	return len(k.pieces) == k.Nodes || k.spread(k.allBins(k.Each, k.unit()))
}

// fillBeside takes what it can in the blocks of some nodes, and pins that too.
func (k *packing) fillBeside(nodes []site.NodeID) {
	filled := map[*domain]bool{}
	for _, id := range nodes {
		if block := k.survey.nodes.at(id).block; !filled[block] {
			filled[block] = true
			k.fill(bin{domain: block}, k.Nodes-len(k.pieces))
			k.noteLeaf(block)
		}
	}
	for _, piece := range k.pieces {
		k.pinned[piece.Node] = true
	}
}

func (k *packing) noteLeaf(d *domain) {
	if k.leaves == nil {
		k.leaves = map[*domain]bool{}
	}
	k.leaves[d.leaf] = true
}

// fullest returns nodes for a job with no accelerator. Those with the fewest free come first, so that it strands none.
func (k *packing) fullest() (nodes []site.NodeID) {
	var found []vacancy
	for _, g := range k.option.groups {
		enough := len(found) + k.Nodes
		for v := range g.roster.fitting(0, k.request) {
			found = append(found, v)
			if len(found) == enough && !k.thrifty {
				break
			}
		}
	}
	slices.SortFunc(found, tighter)
	for _, v := range found {
		nodes = append(nodes, v.id)
	}
	return nodes
}

// shelves yields those whose domains the gang is packed into.
func (k *packing) shelves(yield func(*shelf) bool) {
	for _, s := range k.survey.shelves {
		suits := s.block && (k.within == state.NoTier || s.tier == state.NVLink)
		if k.within == state.Leaf {
			suits = !s.block
		}
		if suits && s.model == k.Model && !yield(s) {
			return
		}
	}
}

// tightest returns the domain that seems to hold the whole gang best. That is the one with watts to spare, then the
// one that it fills best, which leaves whole domains for others, and then the one whose feeder is least full.
func (k *packing) tightest() (best bin, found bool) {
	each := k.Each
	if k.Nodes == 1 && k.within == state.NoTier { // there was no hole for it, so it breaks into an empty node
		each = k.option.widest()
	}
	bestStrain, bestLoad := math.MaxInt, 0.0
	for s := range k.shelves {
		looked := 0
		s.ranking(each).Ascend(standing{room: k.Nodes}, func(d standing) bool {
			looked++
			strain, load := k.strain(d.domain.first, k.size), k.feeders[s.feeder].load(k.size)
			if cmp.Or(cmp.Compare(strain, bestStrain), cmp.Compare(d.room, best.room), cmp.Compare(load, bestLoad)) < 0 {
				best, bestStrain, bestLoad = bin{domain: d.domain, room: d.room}, strain, load
			}
			// A shelf's domains have one feeder, but each may have a limit of its own.
			return looked < maxStrained && k.limits.strain(d.domain.first, site.Watts(k.size)*k.nodes.at(d.domain.first).group.peak) > 0
		})
	}
	return best, best.domain != nil
}

// allBins returns the domains that have at least least nodes with so many accelerators free.
func (k *packing) allBins(each, least int) (bins []bin) {
	for s := range k.shelves {
		s.ranking(each).Ascend(standing{room: least}, func(d standing) bool {
			bins = append(bins, bin{domain: d.domain, room: d.room})
			return true
		})
	}
	return bins
}

// binsOf sorts those of some nodes that have room into the domains of a tier, or at NoTier into their blocks.
func (k *packing) binsOf(nodes []site.NodeID, tier state.Tier) []bin {
	return k.sortInto(slices.DeleteFunc(slices.Clone(nodes), func(id site.NodeID) bool { return !k.hasRoom(id) }), tier)
}

func (k *packing) sortInto(nodes []site.NodeID, tier state.Tier) (bins []bin) {
	at := map[*domain]int{}
	for _, id := range nodes {
		n := k.survey.nodes.at(id)
		if tier != state.NoTier && n.position[tier] == "" {
			continue
		}
		d := n.block
		if tier == state.Leaf {
			d = n.leaf
		}
		if _, known := at[d]; !known {
			at[d] = len(bins)
			bins = append(bins, bin{domain: d})
		}
		b := &bins[at[d]]
		b.room, b.only = b.room+1, append(b.only, id)
	}
	return bins
}

// suits reports whether the gang could use a node if it were empty.
func (k *packing) suits(id site.NodeID) bool {
	n := k.nodes.at(id)
	return n.offered() && n.group.search == k.searches && !k.pinned[id]
}

func (k *packing) hasRoom(id site.NodeID) bool {
	n := k.nodes.at(id)
	return k.suits(id) && n.free.Count() >= k.Each && n.left.Covers(k.request)
}

// spread takes the rest of the gang from the fewest bins. It keeps to one leaf if that costs no bin more.
func (k *packing) spread(bins []bin) bool {
	taken := len(k.pieces)
	need := k.Nodes - taken
	k.order(bins)
	if onLeaf, count := oneLeaf(bins, need, k.unit()); onLeaf != nil {
		got, used := k.fewest(onLeaf, need, k.unit())
		if got == need && used == count {
			return true
		}
		k.undo(taken)
	}
	got, _ := k.fewest(bins, need, k.unit())
	return got == need
}

// order puts the roomiest bins first. Among equals, those with watts to spare go first, and then those of the roomiest leaf.
// Leaves that tie, or bins that have none, are taken from each feeder in turn, so that other jobs there can offset the gang's swing.
func (k *packing) order(bins []bin) {
	type ranked struct {
		bin
		key [6]int
	}
	type tally struct{ room, turn int }
	leaves, turns := map[*domain]*tally{}, make([]int, len(k.feeders))
	for _, b := range slices.Backward(bins) { // each feeder's roomiest is last
		leaf := cmp.Or(b.leaf, b.domain)
		if leaves[leaf] == nil {
			leaves[leaf] = &tally{turn: turns[b.shelf.feeder]}
			turns[b.shelf.feeder]++
		}
		leaves[leaf].room += b.room
	}
	all := make([]ranked, len(bins))
	for i, b := range bins {
		leaf := cmp.Or(b.leaf, b.domain)
		all[i] = ranked{b, [...]int{-b.room, k.strain(b.first, b.room*k.Each), -leaves[leaf].room, leaves[leaf].turn, leaf.id, b.id}}
	}
	slices.SortFunc(all, func(a, b ranked) int { return slices.Compare(a.key[:], b.key[:]) })
	for i := range all {
		bins[i] = all[i].bin
	}
}

// oneLeaf returns the bins of the tightest leaf that holds need nodes in as few bins as the whole site does, or nil,
// and how many that takes. The roomiest come first.
func oneLeaf(bins []bin, need, unit int) ([]bin, int) {
	type sum struct{ room, bins int }
	add := func(s sum, b bin) sum {
		if s.room < need {
			s.bins++
		}
		s.room += b.room - b.room%unit
		return s
	}
	all, leaves := sum{}, map[*domain]sum{}
	for _, b := range bins {
		all, leaves[b.leaf] = add(all, b), add(leaves[b.leaf], b)
	}
	var best *domain
	for _, b := range bins {
		if s := leaves[b.leaf]; b.leaf != nil && s.room >= need && s.bins == all.bins && (best == nil || s.room < leaves[best].room) {
			best = b.leaf
		}
	}
	if best == nil {
		return nil, 0
	}
	return slices.DeleteFunc(slices.Clone(bins), func(b bin) bool { return b.leaf != best }), all.bins
}

// fewest takes up to want nodes from bins, the roomiest of which come first, and a whole number of units from each.
// It returns how many it took, and from how many bins.
//
// It empties the roomiest bin until one holds all the rest, and then takes the tightest that does. No other choice uses fewer.
// A bin that gives less than its room has what it gave taken back, and returns to the line with its true room.
func (k *packing) fewest(bins []bin, want, unit int) (got, used int) {
	misses := 0
	for got < want && len(bins) > 0 && bins[0].room >= unit {
		if misses < maxMisses {
			moveTo(bins, k.lastBin(bins, want-got), 0)
		}
		b := &bins[0]
		hoped, before := min(b.room-b.room%unit, want-got), len(k.pieces)
		gave := k.fill(*b, hoped)
		if gave == hoped {
			k.noteLeaf(b.domain)
			got, used, bins = got+gave, used+1, bins[1:]
			continue
		}
		k.undo(before)
		b.room = gave
		misses++
		if gave < unit {
			bins = bins[1:]
			continue
		}
		place, _ := slices.BinarySearchFunc(bins[1:], gave, func(other bin, room int) int { return room - other.room })
		moveTo(bins, 0, place)
	}
	return got, used
}

// moveTo moves one bin, and leaves the others in their order.
func moveTo(bins []bin, from, to int) {
	moved := bins[from]
	if from < to {
		copy(bins[from:], bins[from+1:to+1])
	} else {
		copy(bins[to+1:], bins[to:from])
	}
	bins[to] = moved
}

// lastBin returns the index of the best bin for the gang's last nodes, or 0 if none holds them.
func (k *packing) lastBin(bins []bin, need int) (best int) {
	var bestKey [3]int
	for i := 0; i < len(bins) && bins[i].room >= need; i++ {
		key := [...]int{1, k.strain(bins[i].first, need*k.Each), bins[i].room}
		if k.leaves[bins[i].leaf] {
			key[0] = 0
		}
		if i == 0 || slices.Compare(key[:], bestKey[:]) < 0 {
			best, bestKey = i, key
		}
	}
	return best
}

// members yields the nodes of a bin that had so many accelerators and a request's resources when the survey was made, and perhaps others.
func (b bin) members(each int, request state.Resources) iter.Seq[site.NodeID] {
	if b.only != nil {
		return slices.Values(b.only)
	}
	return func(yield func(site.NodeID) bool) {
		b.fitting(each, request)(func(v vacancy) bool { return yield(v.id) })
	}
}

// fill takes up to want nodes from a bin, and returns how many it took. On a leaf, it takes the fewest blocks, unless it is thrifty.
func (k *packing) fill(b bin, want int) int {
	nodes := b.members(k.Each, k.request)
	if b.shelf.block || k.thrifty {
		return k.takeFrom(nodes, want)
	}
	blocks := k.binsOf(slices.Collect(nodes), state.NoTier)
	k.order(blocks)
	got, _ := k.fewest(blocks, want, 1)
	return got
}

func (k *packing) takeFrom(nodes iter.Seq[site.NodeID], want int) (got int) {
	if k.thrifty {
		nodes = slices.Values(slices.SortedStableFunc(nodes, func(a, b site.NodeID) int {
			g, h := k.nodes.at(a).group, k.nodes.at(b).group
			return cmp.Or(cmp.Compare(g.each, h.each), cmp.Compare(k.feeders[h.feeder].headroom, k.feeders[g.feeder].headroom))
		}))
	}
	for id := range nodes {
		if got == want {
			break
		}
		if k.hasRoom(id) && k.takeNode(id) {
			got++
		}
	}
	return got
}

// takeNode takes the gang's next part on a node that has room for it, unless a cap forbids that.
// Where the parts differ by one, it takes a larger one if it can, and a smaller one only while any of those is left.
func (k *packing) takeNode(id site.NodeID) bool {
	if k.size == 0 {
		return k.takeBare(id)
	}
	nodes := k.Nodes - len(k.pieces)
	count := k.affordable(id, (k.short+nodes-1)/nodes)
	if count < k.short/nodes {
		k.starved = true
		return false
	}
	piece := state.Piece{Node: id, Slots: lowest(k.nodes.at(id).free, count)}
	k.take(piece, +1)
	k.pieces, k.short = append(k.pieces, piece), k.short-count
	if k.headroom < site.Watts(k.short)*k.cheapest {
		k.undo(len(k.pieces) - 1)
		k.starved = true
		return false
	}
	return true
}

// takeBare is takeNode for a job with no accelerator. The node's floor covers that, so
// it needs watts only where it takes back the gap of an idle node, and other jobs count on that.
func (k *packing) takeBare(id site.NodeID) bool {
	f := &k.feeders[k.nodes.at(id).group.feeder]
	siteHad, feederHad := k.headroom, f.headroom
	k.take(state.Piece{Node: id}, +1)
	k.pieces = append(k.pieces, state.Piece{Node: id})
	if k.headroom < min(siteHad, 0) || f.headroom < min(feederHad, 0) {
		k.undo(len(k.pieces) - 1)
		k.starved = true
		return false
	}
	return true
}

// undo gives back all but the first so many pieces.
func (k *packing) undo(keep int) {
	for _, piece := range k.pieces[keep:] {
		k.short += piece.Slots.Count()
	}
	k.release(k.pieces[keep:])
	k.pieces = k.pieces[:keep]
}

// rank puts a gang's pieces in order along the topology, so that neighbouring ranks share a block, and then a leaf.
// The nodes of each of its domains at the tier within stay together, even if an NVLink domain spans two leaves.
func (p *pool) rank(pieces []state.Piece, within state.Tier) {
	if len(pieces) == 1 {
		return
	}
	p.resurvey()
	// A forecast can free accelerators on a node that is withheld for another job. If no survey has seen it offered, it has no domains yet.
	for _, piece := range pieces {
		if p.survey.nodes.at(piece.Node).block == nil {
			p.survey.locate(piece.Node, p.nodes.at(piece.Node).group)
		}
	}
	leafOf := func(n *surveyed) int {
		leaf := n.block.leaf
		if within == state.Leaf {
			leaf = n.leaf
		}
		if leaf == nil {
			return 0
		}
		return leaf.id
	}
	slices.SortFunc(pieces, func(a, b state.Piece) int {
		m, n := p.survey.nodes.at(a.Node), p.survey.nodes.at(b.Node)
		return cmp.Or(leafOf(m)-leafOf(n), m.block.id-n.block.id, cmp.Compare(m.position[state.Leaf], n.position[state.Leaf]),
			b.Slots.Count()-a.Slots.Count(), cmp.Compare(a.Node, b.Node))
	})
}
