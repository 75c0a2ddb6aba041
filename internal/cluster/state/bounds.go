package state

import (
	"cmp"

	"splay/internal/base/site"
	"splay/internal/power/bounds"
	"splay/internal/power/curtail"
	"splay/internal/power/lease"
	"splay/internal/power/wiring"
)

// This file makes the rows of the table of bounds. It takes the Book's, adds the named limits and the curtailments,
// and works out the terms that come from the records of nodes and jobs.

// Bound returns the row of the site's cap, of a feeder's, or of one pool's part of a named limit.
func (s *State) Bound(limit Cap) (row bounds.Row) {
	switch pool, named := limit.Pool(); {
	case named:
		watts := s.poolPart(pool).Of(s.pools[pool].nodePeaks)
		return bounds.Row{Kind: bounds.NamedLimit, Ordered: watts, Present: watts, Beneath: (*poolSums)(s), Place: pool}
	case limit == WholeSite:
		row = s.head.Book.Bound()
	default:
		row = s.head.Book.FeederBound(site.FeederID(limit))
	}
	row.Beneath = (*capSums)(s)
	return row
}

// RoomUnder is the Room of a [State.Bound], for a question that goes by its present figure. It does not make the row, and so is faster.
func (s *State) RoomUnder(limit Cap, q bounds.Question) site.Watts {
	switch pool, named := limit.Pool(); {
	case named:
		return bounds.PresentRoom(q, s.poolPart(pool).Of(s.pools[pool].nodePeaks), (*poolSums)(s), pool)
	case limit == WholeSite:
		return bounds.PresentRoom(q, s.head.Book.Cap, (*capSums)(s), WholeSite)
	}
	return bounds.PresentRoom(q, bounds.OrNone(s.head.Book.Feeders[limit].Cap), (*capSums)(s), int(limit))
}

// OutageBound returns the row of the outage cap.
func (s *State) OutageBound() bounds.Row {
	row := s.head.Book.OutageBound()
	row.Beneath = (*capSums)(s)
	return row
}

// LimitBound returns the row of an element of the [State.Tree], as it is divided now. One with no hard figure is not set.
func (s *State) LimitBound(limit int) bounds.Row {
	element := &s.wired.Elements[limit]
	row := bounds.Row{Kind: bounds.NamedLimit, Scope: curtail.Scope{Limit: element.Name}, Beneath: (*limitSums)(s), Place: limit}
	row.Ordered = bounds.OrNone(min(s.standingLimit(element.Name), element.Hard))
	row.Present = bounds.OrNone(s.head.Division.Shares[limit].Cap)
	return row
}

// Bound returns the row of a curtailment, in one of its scope's [State.Cases].
func (c *Curtailment) Bound(beneath bounds.Source) bounds.Row {
	return bounds.Row{Kind: bounds.Curtailment, Scope: c.Scope, ID: c.ID, Ordered: c.Course.Watts, Present: c.Course.Watts, Beneath: beneath}
}

// withRecords lets some rows that the Book has just made answer for the records too.
func (s *State) withRecords(rows bounds.Table) bounds.Table {
	for i := range rows {
		rows[i].Beneath = (*capSums)(s)
	}
	return rows
}

// boundsOver returns the standing bounds over a node.
func (s *State) boundsOver(node *Node) bounds.Table {
	rows := s.withRecords(s.head.Book.BoundsOver(node.Feeder))
	for _, limit := range s.Above(node) {
		rows = append(rows, s.LimitBound(limit))
	}
	return rows
}

// loweredBounds returns the only standing bounds that can be under their floors: the caps that the grants do not go by, and the limits that an operator has lowered.
func (s *State) loweredBounds() (rows bounds.Table) {
	book := &s.head.Book
	if book.Lowering != (lease.Lowering{}) {
		rows = s.withRecords(book.SiteBounds()).KeptBy(bounds.Recounts)
	}
	for id := range book.Feeders {
		if book.Feeders[id].Lowering.Ordered != 0 {
			rows = append(rows, s.Bound(Cap(id)))
		}
	}
	for _, order := range s.head.Division.Lowered {
		if limit, _ := s.wired.Find(order.Name); order.Cause == ByOperator {
			rows = append(rows, s.LimitBound(limit).IfOrdered(order.Watts))
		}
	}
	return rows
}

// boundsWith returns the bounds over a node, curtailments included, as they would be if its unstored record added to their sums.
func (s *State) boundsWith(next *Node, rise Exposure) bounds.Table {
	rows := s.limitsWith(next)
	for _, row := range s.withRecords(s.head.Book.BoundsOver(next.Feeder)) {
		if row.Place == WholeSite || row.Place < len(s.feeders) { // the first node past the last feeder is judged only by its floor
			row.Beneath = s.capWith(row, rise)
			rows = append(rows, row)
		}
	}
	for i := range s.head.Curtailments {
		c := &s.head.Curtailments[i]
		if c.Course.Until <= s.changes.At || !s.IsBeneath(next, c.Scope) {
			continue
		}
		for _, b := range s.Cases(c.Scope) {
			rows = append(rows, c.Bound(s.curtailmentWith(c, &b, next, rise)))
		}
	}
	return rows
}

func (s *State) capWith(row bounds.Row, rise Exposure) bounds.Sums {
	return func(term bounds.Term) site.Watts { return row.Sum(term) + rise.Sum(term) }
}

func (s *State) curtailmentWith(c *Curtailment, b *Beneath, next *Node, rise Exposure) bounds.Sums {
	return func(term bounds.Term) site.Watts {
		switch term {
		case bounds.Always: // what the node leaves undrawn is taken off here, so that a limit's part of the rise is rounded once
			return b.Floors + s.Borne(next, b, rise.Always()-rise.Undrawn)
		case bounds.Unrecorded: // a node that has not reported may not be idle either
			return s.sumUnheard(func(node *Node) site.Watts { return s.mayBear(node, b, s.unrecorded(node)+node.Exposure().Undrawn) })
		case bounds.Sheddable:
			return s.freedBy(c.Course.Begins(), b)
		default:
			return b.Sum(0, term)
		}
	}
}

// limitsWith returns the named limits above a node's unstored record, as they would be once every node was heard.
// It returns none if the node fits the slices that it has, which spares a look at every node.
func (s *State) limitsWith(next *Node) (rows bounds.Table) {
	onlyFloors := !s.head.Book.Held && s.total.Always() == s.total.Floors
	if onlyFloors && s.fixedOf(next) <= s.Ceiling(next.Name) || len(s.Above(next)) == 0 {
		return nil
	}
	fixed := s.fixedAt(s.wired, func(node *Node) site.Watts {
		if node.ID == next.ID {
			return 0
		}
		return node.Exposure().Always() + s.unrecorded(node) // a refusal is final, and a doubt may pass
	})
	fixed.Add(s.RackNumber(next), next.Exposure().Always())
	rowOf := s.limitsAt(fixed)
	for _, limit := range s.Above(next) {
		rows = append(rows, rowOf(limit))
	}
	return rows
}

// limitsAt returns a function that gives a named limit's row, as it would be if the nodes drew some fixed watts and had no slices.
// Each sum has a worst loss of its own, so two do not add up: the caller puts all that a node may draw into its fixed watts.
// An order on a limit that is [State.Unloaded] does not count, but a loss that would move load onto it does.
func (s *State) limitsAt(fixed wiring.Fixed) func(limit int) bounds.Row {
	lowered, excess := s.limitOrders()
	return func(limit int) bounds.Row {
		hard := s.wired.Elements[limit].Hard
		load := s.wired.Least(limit, fixed) + excess[limit]
		row := s.LimitBound(limit).IfOrdered(min(cmp.Or(lowered[limit].Cap, hard), hard))
		row.Beneath = bounds.Sums(func(term bounds.Term) site.Watts {
			switch term {
			case bounds.Floors, bounds.Always:
				return load
			case bounds.Unrecorded:
				return 0
			default:
				panic(bounds.Unknown("a limit with no slices", term))
			}
		})
		return row
	}
}

// capSums is the [bounds.Source] of the site and of each feeder.
type capSums State

func (c *capSums) Sum(place int, term bounds.Term) site.Watts {
	s := (*State)(c)
	switch nodes := c.tally(place); term {
	case bounds.Floors:
		return nodes.Floors
	case bounds.Suspect:
		return nodes.Suspect
	case bounds.Always, bounds.Failed, bounds.Span, bounds.Shielded, bounds.Undrawn:
		return nodes.Sum(term)
	case bounds.Needs:
		return nodes.Least
	case bounds.SuspectNeeds:
		return nodes.SuspectLeast
	case bounds.Lent:
		return s.LentUnder(site.FeederID(place))
	case bounds.Faults:
		return c.faults(place)
	case bounds.Unrecorded:
		b := Beneath{scope: c.inBook(place).Scope}
		return s.sumUnheard(func(node *Node) site.Watts { return s.mayBear(node, &b, s.unrecorded(node)) })
	case bounds.Confirmed, bounds.Unleased:
		if s.Unaccounted() {
			return NoCap
		}
		if place == WholeSite { // The store's order outlasts the start of an outage.
			return max(c.inBook(place).Sum(term), s.head.Book.BesideStore)
		}
	default:
	}
	return c.inBook(place).Sum(term)
}

// noNodes is the tally of a feeder that has a cap and has never had a node.
var noNodes Tally

func (c *capSums) tally(place int) *Tally {
	switch {
	case place == WholeSite:
		return &c.total
	case place < len(c.feeders):
		return &c.feeders[place]
	}
	return &noNodes
}

func (c *capSums) inBook(place int) bounds.Row {
	if place == WholeSite {
		return c.head.Book.Bound()
	}
	return c.head.Book.FeederBound(site.FeederID(place))
}

func (c *capSums) faults(place int) (watts site.Watts) {
	if place != WholeSite {
		page := &c.head.Book.Feeders[place]
		return max(c.tally(place).Failed, page.Failed) + page.Unseen.Watts
	}
	for id := range c.feeders {
		watts += c.faults(id)
	}
	return watts
}

// poolPart returns the part of its racks' peaks that a pool has of its limit, with no reserve.
// The limit's Part was rounded down, and a limit that is exactly enough must not be a watt short.
func (s *State) poolPart(pool int) wiring.Part {
	share := &s.head.Division.Shares[s.wired.Pools[pool].Limit]
	return share.Firm + share.Aside + 1
}

// poolSums is the [bounds.Source] of each pool.
type poolSums State

func (c *poolSums) Sum(pool int, term bounds.Term) (watts site.Watts) {
	switch p := &c.pools[pool]; term {
	case bounds.Floors:
		for _, node := range p.unsound { // What one may draw beyond its own slice is out of the Part already.
			slice := (*State)(c).poolPart(pool).Of(node.rackPeak)
			watts += max(min(node.fixed, slice+node.doubted)-node.floor, 0)
		}
		return p.Floors + watts
	case bounds.Needs:
		for _, node := range p.unsound {
			watts += node.need
		}
		return p.least - watts
	case bounds.Suspect, bounds.SuspectNeeds: // Floors and Needs have allowed for those
		return 0
	case bounds.Lent: // no slice is larger for a neighbour's gap
		return 0
	default:
		panic(bounds.Unknown("a pool", term))
	}
}

// limitSums is the [bounds.Source] of each element of the [State.Tree].
type limitSums State

func (c *limitSums) Sum(limit int, term bounds.Term) site.Watts {
	switch s := (*State)(c); term {
	case bounds.Floors:
		return s.head.Division.Shares[limit].Least
	case bounds.Confirmed: // This looks at every limit, so one who asks of all calls it once.
		return cmp.Or(s.LimitsInForce()[limit], NoCap)
	default:
		panic(bounds.Unknown("a named limit", term))
	}
}

// Sum makes a Beneath the [bounds.Source] of a curtailment.
func (b *Beneath) Sum(_ int, term bounds.Term) site.Watts {
	switch term {
	case bounds.Floors, bounds.Always: // a curtailment's floors count the failed accelerators
		return b.Floors
	case bounds.Span:
		return b.Span
	case bounds.Shielded:
		return b.Protected
	case bounds.Undrawn:
		return b.Idle
	case bounds.Faults: // its floors have the rest
		return b.Unseen
	case bounds.Drawn:
		return max(b.Surging, b.Unsettled, b.Floors-b.Idle)
	default:
		panic(bounds.Unknown("a curtailment's sums", term))
	}
}
