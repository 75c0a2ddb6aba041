package state

import (
	"maps"
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/wiring"
)

// A limit's Share depends only on its own orders and on what is fixed beneath it. So a change divides only the limits whose
// orders it alters, and those above the racks whose nodes, holdouts or raises it does. Only the racks beneath a new Share get new slices.
//
// Invariant: the result is what a division of every limit would give. A State with no divider, as after a snapshot, makes that one.

// divider is what the latest division was worked out from. It belongs to one State, and a clone has none.
type divider struct {
	wired    *wired
	version  Version
	lowered  map[int]wiring.Lowering
	excess   map[int]site.Watts
	holdouts []Holdout
	raises   []Raise
	// held has each node at its [State.held]. wanted also has it at the Watts of its raise, and taken at all that this takes.
	held, wanted, taken *wiring.Scale
	// outdated are the racks that are to be summed up again.
	outdated map[int]bool
	// owns says that no clone has the Division's Shares, InForce and Highest, or the outlets. They are then changed in place.
	owns bool
}

func newDivider(w *wired, version Version) *divider {
	scale := func() *wiring.Scale { return w.Scale(make(wiring.Fixed, len(w.Elements))) }
	v := &divider{wired: w, version: version, held: scale(), wanted: scale(), taken: scale(), outdated: map[int]bool{}}
	for i := range w.Elements {
		v.outdate(i)
	}
	return v
}

func (v *divider) outdate(rack int) {
	if v != nil {
		v.outdated[rack] = true
	}
}

// disown follows a [State.Clone].
func (v *divider) disown() {
	if v != nil {
		v.owns = false
	}
}

// divide brings the slices up to date. A higher cap is in force at once, and a lower one when the nodes have confirmed.
// regrouped says that the tree is a new one.
func (s *State) divide(regrouped bool) { s.divideWith(s.head.Division.Raises, regrouped) }

// divideWith is [State.divide] with other raises.
func (s *State) divideWith(raises []Raise, regrouped bool) {
	d, tree, v := &s.head.Division, s.wired.Tree, s.ownDivider()
	had, racks, limits := d.Raises, v.outdated, map[int]bool{}
	lowered, excess := s.limitOrders()
	markDiffering(limits, v.lowered, lowered)
	markDiffering(limits, v.excess, excess)
	markRacks(s, racks, v.holdouts, d.Holdouts, func(h Holdout) (site.NodeID, site.Watts) { return h.Node, h.Watts })
	markRacks(s, racks, v.raises, raises, Raise.entry)
	v.lowered, v.excess, v.holdouts, v.outdated = lowered, excess, d.Holdouts, map[int]bool{}
	s.sumUp(racks, raises, limits)

	if parts := v.affordable(limits, raises); len(racks)+len(parts) > 0 {
		shrunk := s.shrinkRaises(raises, parts)
		// Those racks stay outdated, since rounding may leave the next division something more to shrink.
		markRacks(s, v.outdated, raises, shrunk, Raise.entry)
		s.sumUp(v.outdated, shrunk, limits)
		raises = shrunk
	}
	d.Raises, v.raises = raises, raises

	moved := regrouped || !slices.Equal(had, d.Raises)
	for limit := range limits {
		if s.setShare(limit, v.share(limit, d.Raises)) {
			moved = true
			for i := range tree.Beneath(limit) {
				racks[i] = true
			}
		}
	}
	if !moved {
		return
	}
	s.head.Book.Rewire(tree.Digest(tree.Sources()), tree.ReportLasts(d.Shares))
	s.noteSlices(s.reconnect(racks), had)
	if regrouped {
		s.changes.Racks = nil
	}
}

// ownDivider returns a divider for the present wiring and format, which owns what it changes.
func (s *State) ownDivider() *divider {
	if v := s.divider; v == nil || v.wired != s.wired || v.version != s.version {
		s.divider = newDivider(s.wired, s.version)
	}
	d := &s.head.Division
	if len(d.Shares) == 0 {
		d.Shares, s.outlets = make([]wiring.Share, len(s.wired.Elements)), make([]wiring.Outlet, len(s.wired.Elements))
	}
	if !s.divider.owns {
		d.Shares, d.InForce, d.Highest, s.outlets = slices.Clone(d.Shares), slices.Clone(d.InForce), slices.Clone(d.Highest), slices.Clone(s.outlets)
	}
	s.divider.owns, s.redivide = true, false
	return s.divider
}

// sumUp enters some racks' nodes afresh, and marks the limits above them.
func (s *State) sumUp(racks map[int]bool, raises []Raise, limits map[int]bool) {
	v := s.divider
	for rack := range racks {
		v.held.Fixed[rack], v.wanted.Fixed[rack], v.taken.Fixed[rack] = nil, nil, nil
		for node := range s.NodesOfRack(rack) {
			held, raise := s.held(node), raiseOf(raises, node.ID)
			v.held.Fixed.Add(rack, held)
			v.wanted.Fixed.Add(rack, max(held, raise.Watts))
			v.taken.Fixed.Add(rack, max(held, raise.takes()))
		}
		for _, limit := range s.wired.Above(rack) {
			limits[limit] = true
		}
	}
}

// affordable returns how much of their raises some limits have room for, by each rack where that is not all.
func (v *divider) affordable(limits map[int]bool, raises []Raise) map[int]wiring.Part {
	if len(raises) == 0 {
		return nil
	}
	parts := map[int]wiring.Part{}
	for limit := range limits {
		own := v.held.Toward(v.wanted, limit, v.lowered[limit], v.excess[limit])
		if own == wiring.Whole {
			continue
		}
		for rack := range v.wired.Beneath(limit) {
			if part, short := parts[rack]; !short || own < part {
				parts[rack] = own
			}
		}
	}
	return parts
}

func (v *divider) share(limit int, raises []Raise) wiring.Share {
	share := v.held.Share(limit, v.lowered[limit], v.excess[limit])
	if len(raises) > 0 {
		beside := v.taken.Share(limit, v.lowered[limit], v.excess[limit])
		share.Aside, share.Firm, share.Sound = share.Firm-beside.Firm, beside.Firm, beside.Sound
		share.Over = beside.Least > max(share.Cap, share.Least)
	}
	return share
}

// setShare gives a limit a Share, and reports whether that needs a Fit.
func (s *State) setShare(limit int, share wiring.Share) (moved bool) {
	d := &s.head.Division
	countTight := func(sign int) {
		if s.pools == nil { // a new tree's are summed up afterwards
			return
		}
		for _, pool := range s.wired.PoolsUnder(limit) {
			s.countTight(pool, sign)
		}
	}
	moved = !s.sameShare(share, d.Shares[limit])
	countTight(-1)
	d.Shares[limit] = share
	countTight(+1)
	if d.InForce[limit] != 0 {
		d.InForce[limit] = max(d.InForce[limit], share.Cap, share.Least)
	}
	return moved
}

// reconnect gives some racks the slices of the present Shares, and returns those for which they are new.
func (s *State) reconnect(racks map[int]bool) map[int]bool {
	d, changed := &s.head.Division, map[int]bool{}
	for rack := range racks {
		ceiling, _ := s.wired.Ceiling(rack, d.Shares)
		d.Highest[rack] = max(d.Highest[rack], ceiling)
		was, outlet := s.outlets[rack], s.wired.Outlet(rack, d.Shares)
		if was.Surge != outlet.Surge || !slices.Equal(was.Slices, outlet.Slices) {
			s.outlets[rack], changed[rack] = outlet, true
		}
	}
	return changed
}

// noteSlices marks some racks as changed, with those in which a node's ceiling differs from what earlier raises gave it.
// Every allocator fetches the nodes of a marked rack again.
func (s *State) noteSlices(racks map[int]bool, raises []Raise) {
	if !s.changes.Slices {
		s.changes.Slices, s.changes.Racks = true, map[int]bool{}
	}
	if s.changes.Racks == nil { // all are
		return
	}
	maps.Copy(s.changes.Racks, racks)
	markRacks(s, s.changes.Racks, raises, s.head.Division.Raises, func(r Raise) (site.NodeID, site.Watts) { return r.Node, r.Ceiling })
}

func (r Raise) entry() (site.NodeID, Raise) { return r.Node, r }

// markDiffering marks the limits for which two maps have different orders.
func markDiffering[V comparable](limits map[int]bool, some, others map[int]V) {
	for _, orders := range []map[int]V{some, others} {
		for limit := range orders {
			if some[limit] != others[limit] {
				limits[limit] = true
			}
		}
	}
}

// markRacks marks the racks of the nodes for which two lists give different values. The lists are in order, and a node that one lacks has the zero value.
func markRacks[T any, V comparable](s *State, racks map[int]bool, some, others []T, read func(T) (site.NodeID, V)) {
	const end = ^site.NodeID(0)
	next := func(list []T) (id site.NodeID, value V) {
		if len(list) == 0 {
			return end, value
		}
		return read(list[0])
	}
	take := func(list *[]T, id site.NodeID) (none V) {
		first, value := next(*list)
		if first != id {
			return none
		}
		*list = (*list)[1:]
		return value
	}
	for len(some)+len(others) > 0 {
		a, _ := next(some)
		b, _ := next(others)
		id := min(a, b)
		if take(&some, id) != take(&others, id) && s.Node(id) != nil {
			racks[s.RackNumber(s.Node(id))] = true
		}
	}
}
