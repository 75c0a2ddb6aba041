package admit

import (
	"maps"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// takeUnequal is the last try for a gang that has a nodelist or must lie in one domain, and whose parts differ by one.
// To take the larger part wherever it fits can leave a feeder too little for another node that the gang needs there.
// So this asks [state.Supply.Pack], as the check of a submission does.
func (k *packing) takeUnequal() bool {
	if k.size%k.Nodes == 0 || k.listed == nil && k.within == state.NoTier {
		return false
	}
	k.pinned = nil
	nodes, required := k.listed, []site.NodeID(nil)
	if !k.confined() {
		nodes, required = nil, k.listed
		for _, piece := range k.allFree(option{groups: k.option.groups}) {
			nodes = append(nodes, piece.Node)
		}
	}
	if k.segment == 0 {
		return k.takeCheapest(nodes, required)
	}
	return required == nil && k.segment == k.Nodes && slices.ContainsFunc(k.binsOf(nodes, k.within), func(b bin) bool { return k.takeCheapest(b.only, nil) })
}

// takeCheapest takes the whole gang from some nodes, with a part on each of those that are required.
func (k *packing) takeCheapest(nodes, required []site.NodeID) bool {
	if slices.ContainsFunc(required, func(id site.NodeID) bool { return !k.hasRoom(id) }) {
		return false
	}
	isRequired, byLot := map[site.NodeID]bool{}, map[state.Lot][]site.NodeID{}
	for _, id := range required {
		isRequired[id] = true
	}
	others := slices.DeleteFunc(slices.Clone(nodes), func(id site.NodeID) bool { return isRequired[id] || !k.hasRoom(id) })
	for _, id := range slices.Concat(required, others) {
		g := k.nodes.at(id).group
		lot := state.Lot{Feeder: g.feeder, Size: g.size, Each: g.need(k.atPeak)}
		byLot[lot] = append(byLot[lot], id)
	}
	supply, members := state.Supply{Site: k.headroom}, [][]site.NodeID{}
	for i := range k.feeders {
		supply.Feeders = append(supply.Feeders, k.feeders[i].headroom)
	}
	for _, lot := range slices.SortedFunc(maps.Keys(byLot), state.Cheaper) {
		ids := byLot[lot]
		lot.Nodes = len(ids)
		for lot.Required < len(ids) && isRequired[ids[lot.Required]] {
			lot.Required++
		}
		supply.Lots, members = append(supply.Lots, lot), append(members, ids)
	}
	for _, part := range supply.Pack(k.size, k.Layout) {
		id := members[part.Lot][0]
		members[part.Lot] = members[part.Lot][1:]
		piece := state.Piece{Node: id, Slots: lowest(k.nodes.at(id).free, part.Count)}
		k.take(piece, +1)
		k.pieces, k.short = append(k.pieces, piece), k.short-part.Count
	}
	return k.short == 0
}
