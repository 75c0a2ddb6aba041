package admit

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// option is one way to run a job: on these groups, and if it is even, in this layout.
type option struct {
	state.Layout
	groups []*group
	// request is what it needs on each node, beside accelerators.
	request state.Resources
	// listed, if not nil, is its nodelist: see confined.
	listed []site.NodeID
	// Each run of segment ranks must lie in one domain of the tier within, or at NoTier in one block. A segment of 0 asks nothing.
	within  state.Tier
	segment int
	// packs says that the topology of its nodes is known.
	packs bool
	// compact holds the layouts that a job which may be split tries first, if it packs.
	compact []state.Layout
	// former, if set, makes this the option to restart in place. Only request is then used beside it.
	former *former
}

// confined reports whether the job takes only listed nodes. If they are too few, it takes all of them and some others.
func (o *option) confined() bool { return o.listed != nil && len(o.listed) >= o.Nodes }

// unit returns how many nodes the job takes at a time from a domain.
func (o *option) unit() int { return max(o.segment, 1) }

func (o *option) widest() (size int) {
	for _, g := range o.groups {
		size = max(size, g.size)
	}
	return size
}

// leastEach returns the fewest watts that any of its accelerators needs.
func (o *option) leastEach() site.Watts {
	return slices.MinFunc(o.groups, func(a, b *group) int { return int(a.each - b.each) }).each
}

// in returns the option narrowed to a layout.
func (o option) in(layout state.Layout) option {
	o.Layout, o.compact = layout, nil
	o.groups = slices.DeleteFunc(slices.Clone(o.groups), func(g *group) bool { return g.model != layout.Model || g.size < layout.Each })
	return o
}

// options returns the ways in which a job could run if the nodes were free and up. They leave its Exclude aside.
func (p *pool) options(s *state.State, d state.Demand) (options []option) {
	all := option{request: d.Request, listed: idsIn(s, d.NodeList), within: d.Within}
	allows := d.Allower()
	all.groups = slices.DeleteFunc(slices.Clone(p.groups), func(g *group) bool {
		return g.usable == 0 || g.size == 0 && d.Accelerators > 0 || g.unlent && borrows(d) || !allows(g.model) || !d.RunsOn(g.resources)
	})
	if d.Shape != state.Even {
		all.packs = len(p.survey.named) > 0
		if all.packs {
			d.Shape = state.Even
			all.compact = slices.DeleteFunc(s.Layouts(d), func(l state.Layout) bool {
				return !p.survey.named[l.Model] || all.listed != nil && l.Nodes > len(all.listed)
			})
		}
		return []option{all}
	}
	for _, layout := range s.Layouts(d) {
		o := all.in(layout)
		o.packs = p.survey.named[layout.Model] || feedersAreRacks(s, o.groups)
		if d.Within != state.NoTier {
			o.segment = d.SegmentOf(layout.Nodes)
		}
		options = append(options, o)
	}
	return options
}

// feedersAreRacks reports whether the groups' feeders are several, and so small that each is taken for a rack where the wiring names none.
func feedersAreRacks(s *state.State, groups []*group) bool {
	feeders := s.Feeders()
	return len(feeders) > 1 && !slices.ContainsFunc(groups, func(g *group) bool { return feeders[g.feeder].Accelerators > rackAccelerators })
}

// idsIn returns the nodes in one of a job's lists, or nil if it has none.
func idsIn(s *state.State, list string) []site.NodeID {
	if list == "" {
		return nil
	}
	nodes, _ := s.NodesIn(list)
	ids := make([]site.NodeID, len(nodes))
	for i, node := range nodes {
		ids[i] = node.ID
	}
	return ids
}

// couldHold reports whether a job would fit if every other ended, without some of the nodes.
func (p *pool) couldHold(size int, options []option, without []site.NodeID) bool {
	return slices.ContainsFunc(options, func(o option) bool {
		sum := p.sum(o.groups)
		for _, id := range without {
			if n := p.nodes.at(id); n.usable() && slices.Contains(o.groups, n.group) {
				sum.usable--
				sum.capacity -= n.group.size
			}
		}
		if sum.capacity < size || sum.usable < o.Nodes {
			return false
		}
		if o.listed == nil && o.segment == 0 {
			return true
		}
		defer p.withhold(wholeNodes(without))()
		return p.newPacking(size, o).couldHold()
	})
}

// couldHold reports whether the job's list and its domains would have room for it if every other job ended.
func (k *packing) couldHold() bool {
	if k.listed != nil {
		nodes, capacity := k.suitable(slices.Values(k.listed)), 0
		for _, id := range nodes {
			capacity += k.nodes.at(id).group.size
		}
		switch {
		case !k.confined():
			return len(nodes) == len(k.listed)
		case k.segment == 0:
			return len(nodes) >= k.Nodes && capacity >= k.size
		}
	}
	short := k.Nodes
	for b := range k.largeEnough {
		nodes := 0
		for id := range b.members(0, state.Resources{}) {
			if k.suits(id) {
				nodes++
			}
			if nodes == short {
				return true
			}
		}
		short -= nodes - nodes%k.segment
	}
	return false
}

// largeEnough yields the domains that have a segment's nodes, free or not.
func (k *packing) largeEnough(yield func(bin) bool) {
	if k.listed != nil {
		for _, b := range k.sortInto(k.suitable(slices.Values(k.listed)), k.within) {
			if b.room >= k.segment && !yield(b) {
				return
			}
		}
		return
	}
	more := true
	for s := range k.shelves {
		s.ranking(0).Ascend(standing{room: k.segment}, func(d standing) bool {
			more = yield(bin{domain: d.domain, room: d.room, free: d.free})
			return more
		})
		if !more {
			return
		}
	}
}
