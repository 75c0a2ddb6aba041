package bounds

import (
	"cmp"
	"slices"

	"splay/internal/base/site"
)

// Table is some rows, such as all the bounds over one node. No method changes it.
type Table []Row

// KeptBy returns the rows that one mechanism enforces.
func (t Table) KeptBy(enforcer Enforcer) Table {
	return slices.DeleteFunc(slices.Clone(t), func(r Row) bool { return kinds[r.Kind].enforcer != enforcer })
}

// Room returns the least that any row has for a question, or NoCap if there is no row.
func (t Table) Room(q Question) site.Watts {
	room := site.Watts(NoCap)
	for i := range t {
		room = min(room, t[i].Room(q))
	}
	return room
}

// Short returns the rows that have no room for a question, in the order of their kinds.
func (t Table) Short(q Question) (short Table) {
	for i := range t {
		if !t[i].Fits(q) {
			short = append(short, t[i])
		}
	}
	slices.SortStableFunc(short, func(a, b Row) int { return cmp.Compare(a.Kind, b.Kind) })
	return short
}

// Lowest returns the first of the rows with the lowest order. There must be a row.
func (t Table) Lowest() Row {
	return slices.MinFunc(t, func(a, b Row) int { return cmp.Compare(a.Ordered, b.Ordered) })
}
