package bounds

import (
	"math"

	"splay/internal/base/site"
	"splay/internal/power/curtail"
)

// NoCap is more than any real bound or draw. It is the cap of a site that has not been given one, and the room under [None].
const NoCap = 1e13

// None is the figure of a bound that is not set, such as the cap of a feeder that has none.
const None site.Watts = math.MaxInt64

// OrNone returns the figure of a bound that is stored as 0 while it is not set.
func OrNone(stored site.Watts) site.Watts {
	if stored == 0 {
		return None
	}
	return stored
}

// Row is one bound. Its figures are copied as it is made and its terms are read as it is asked, so it must not be kept across a change.
type Row struct {
	Kind Kind
	// Scope is the nodes that it bounds, and ID is a curtailment's.
	Scope curtail.Scope
	ID    uint64

	// Ordered is the figure as it was ordered, which may be under the floors.
	Ordered site.Watts
	// Present is what the grants are to fit now. It is lower while another bound holds this one down. A cap's is never under the floors.
	Present site.Watts

	// Beneath works out its terms, and knows it by Place.
	Beneath Source
	Place   int
}

// Sum returns one of the terms beneath the bound.
func (r Row) Sum(term Term) site.Watts { return r.Beneath.Sum(r.Place, term) }

// Room returns what the bound has left for a question. It is negative if the bound is short, and NoCap if the bound is not set.
func (r Row) Room(q Question) site.Watts {
	if r.figure(q) == None {
		return NoCap
	}
	return r.figure(q) - r.load(q, math.MinInt64)
}

// PresentRoom is [Row.Room] for a question that goes by Present, given that field of the row and its last two.
// It is for the loops over every feeder or pool, where making the row would cost more than answering.
func PresentRoom(q Question, watts site.Watts, beneath Source, place int) site.Watts {
	asked := &questions[q]
	if asked.figure != present {
		panic("bounds: the question goes by the order, so ask it of the row")
	}
	if watts == None {
		return NoCap
	}
	for _, term := range asked.counts {
		watts -= beneath.Sum(place, term)
	}
	for _, term := range asked.credits {
		watts += beneath.Sum(place, term)
	}
	return watts
}

// Fits reports whether the Room for a question is not negative.
func (r Row) Fits(q Question) bool {
	bound := r.figure(q)
	return bound == None || r.load(q, bound) <= bound
}

// Load returns what a question sets against the bound's figure.
func (r Row) Load(q Question) site.Watts { return r.load(q, math.MinInt64) }

// load is Load, except that it works out no more credits once the result is within enough.
func (r *Row) load(q Question, enough site.Watts) (watts site.Watts) {
	asked, beside := &questions[q].sum, &nothing
	for _, term := range asked.counts {
		watts += r.Beneath.Sum(r.Place, term)
		if term == Always {
			beside = &kinds[r.Kind].beside
		}
	}
	for _, term := range beside.counts {
		watts += r.Beneath.Sum(r.Place, term)
	}
	for _, credits := range [...][]Term{asked.credits, beside.credits} {
		for _, term := range credits {
			if watts <= enough {
				return watts
			}
			watts -= r.Beneath.Sum(r.Place, term)
		}
	}
	return watts
}

var nothing sum

func (r *Row) figure(q Question) site.Watts {
	if questions[q].figure == ordered {
		return r.Ordered
	}
	return r.Present
}

// IfOrdered returns the row as it would be under another order, or with 0 under none.
func (r Row) IfOrdered(watts site.Watts) Row {
	r.Ordered = OrNone(watts)
	return r
}

// Kept returns the lowest figure that the nodes beneath the bound are known to keep, or NoCap if none is known.
func (r Row) Kept() site.Watts { return r.Sum(kinds[r.Kind].proof) }

// InForce reports whether the order is known to be kept. A bound that is not set is.
func (r Row) InForce() bool { return r.Ordered == None || r.Kept() <= r.Ordered }

// HeldBackBy reports whether a possible draw keeps the order from being confirmed. One that is under the floors never is
// confirmed. Like a curtailment it is met by the grants or by the draw, and waits for nothing.
func (r Row) HeldBackBy(draw site.Watts) bool { return draw > r.Ordered && r.Fits(AtFloors) }

// Obeyed returns the figure that the accelerators have had to obey, from which a cut is measured. It is the order, or
// the most that could be ordered if that is not set or is under the floors, since nothing was seen to obey such a one.
func (r Row) Obeyed(most site.Watts) site.Watts {
	if !r.Fits(AtFloors) {
		return most
	}
	return min(r.Ordered, most)
}
