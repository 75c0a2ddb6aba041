package bounds

import (
	"fmt"

	"splay/internal/base/site"
)

// Term names one sum of watts over the nodes beneath a bound. Beneath a named limit it is what the limit carries of those watts
// after the worst stated loss. Some terms overlap, so only a [Question] adds them up.
type Term uint8

// What the nodes may draw whatever they are granted.
const (
	// Floors is what is reserved for the nodes. A named limit's slices are cut above more than that, so its Floors also has its
	// other load, its suspect accelerators, and the ceilings of the nodes that have not confirmed lower ones.
	Floors Term = iota
	// Deferred is the part of Floors that machines cannot draw while they wait for their floors on a sealed site.
	Deferred
	// Always is the sum of [Exposure.Always].
	Always
	// Unrecorded is what the nodes that have not reported since a restore may draw beyond that.
	Unrecorded
	// Failed is the part of Always that failed accelerators may draw, by the nodes' records.
	Failed
	// Faults is Failed or the leader's note of it, whichever is higher, with the accelerators that a cut has not seen obey.
	// The note comes sooner, and knows of a draw above the peak.
	Faults
	// Span is what the nodes' peaks add to their floors.
	Span
	// Suspect, Shielded and Undrawn are the sums of those fields of [Exposure].
	Suspect
	Shielded
	Undrawn

	// Leased is the most that may be leased above Floors.
	Leased
	// Imported is what a feeder's nodes may borrow from other feeders on top. The site imports nothing.
	Imported
	// Drawable is the most that may be drawn above Floors: the leases with what silent nodes may draw beside them, or what failed accelerators may.
	Drawable

	// Needs is what the admitted and the reserved accelerators need above Floors at the least level. SuspectNeeds is the part that Suspect covers too.
	Needs
	SuspectNeeds
	// Lent is what idle nodes lend of their floors to the jobs beneath the same bound.
	Lent
	// Sheddable is what the jobs that can be shed with notice before a curtailment, or will have ended by then, would leave undrawn.
	Sheddable

	// Confirmed is the lowest figure that the grants, the failed and the unseen accelerators, the dead nodes and the store's orders are known to fit.
	// It and the other proofs are [NoCap] while nothing is known.
	Confirmed
	// Unleased is the most that may be drawn while no node has a lease.
	Unleased
	// Drawn is the most that may be drawn, with the surges that a rating allows, the dead nodes and the store's orders.
	Drawn
)

// Source works out the terms beneath some bounds.
type Source interface {
	// Sum returns a term for the bound that has this [Row.Place]. It panics with [Unknown] for a term that it cannot know.
	Sum(place int, term Term) site.Watts
}

// Sums is the Source of a single bound.
type Sums func(Term) site.Watts

// Sum calls the function.
func (f Sums) Sum(_ int, term Term) site.Watts { return f(term) }

// Unknown describes a question that was put to the wrong Source. That is a bug at the caller whatever the data are, and
// to count the term as nothing would report room that does not exist.
func Unknown(source string, term Term) error {
	return fmt.Errorf("bounds: %s cannot know term %d", source, term)
}
