package lease

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/bounds"
)

// A feeder is recounted for its allocations alone at most once in reallotEvery, unless they are to fall.
const reallotEvery = time.Second

// A lower Part leaves room for one node in stragglers to miss it, so that a cut seldom needs a second recount.
const stragglers = 20

// away returns the weight of the nodes that would miss a lower Part, and keep a higher one.
func (l *Load) away() site.Watts { return max(l.Silent-l.Stopped, 0) }

// unexcused returns the part of that which the other nodes are to make room for.
func (l *Load) unexcused() site.Watts { return max(l.away()-l.Excused, 0) }

// claimed returns the part of it that the feeder's share is to have room for. Only a cut takes that from the excused.
func (l *Load) claimed(book *Book, page *Feeder) site.Watts {
	if book.cutWaits(page) {
		return l.unexcused()
	}
	return l.away()
}

// Hurries reports whether a feeder's allocations must make room for all its silent nodes at once, even on a sealed site.
// No node knows of an operator's cut, or of a failed accelerator, until it is told.
func (b *Book) Hurries(id site.FeederID) bool {
	if int(id) >= len(b.Feeders) {
		return true
	}
	f := &b.Feeders[id]
	return b.Held || f.Failed > 0 || b.Ordered() < b.InForce || f.Ordered() != 0 && (f.InForce == 0 || f.Ordered() < f.InForce)
}

// part returns the highest Part that a share has room for, beside the failed accelerators and whatever the silent nodes may still have.
func (l *Load) part(page *Feeder, share site.Watts) Part {
	share -= page.Failed
	if equal := PartOf(share, l.Basis); equal >= page.Highest || l.unexcused() >= l.Basis { // with nobody to hear it, a lower one frees nothing
		return equal
	}
	away := l.unexcused() + (l.Basis-l.unexcused())/stragglers
	return min(PartOf(share-page.Highest.Over(away), l.Basis-away), page.Highest)
}

// Comeback follows a feeder's nodes as they return from an outage, each when its back-off ends.
type Comeback struct {
	away    site.Watts
	unheard mono.Time // when none of them was last heard
	gained  mono.Time // when more last were
}

// Observe takes the weight of the silent nodes that may have allocations, and that of all.
func (c *Comeback) Observe(now mono.Time, away, basis site.Watts) {
	if away > 0 && away >= basis {
		c.unheard = now
	}
	if away < c.away {
		c.gained = now
	}
	c.away = away
}

// GoesOn reports whether the silent nodes are likely to be heard soon: most are still to come, or some have only just.
// That ends once each has had time to ask, so a cut waits no longer for nodes that are dead.
func (c *Comeback) GoesOn(now mono.Time, basis site.Watts) bool {
	return within(now, c.unheard, longestWait+HeardWithin) && c.away > 0 && (2*c.away > basis || within(now, c.gained, HeardWithin))
}

// part is [Load.part], but for the moments after an election or an outage. Many nodes are then silent only because they have yet
// to ask again. To make room for those would take the others to their floors, from which a sealed feeder needs minutes to rise.
// The Book charges for the silent nodes all the same, so no cut is in force until they are heard or the room is made.
func (s *Steward) part(now mono.Time, load *Load, page *Feeder, share site.Watts) Part {
	part, equal := load.part(page, share), PartOf(share-page.Failed, load.Basis)
	if part < equal/2 && within(now, s.began, HeardWithin) || load.Sealed && load.Returning {
		return equal
	}
	return part
}

// outagePart returns the highest Part that all feeders can have under the outage cap, beside the failed accelerators.
// Silent nodes may keep a higher one.
func (b *Book) outagePart(loads []Load) Part {
	if b.OutageCap == 0 {
		return Whole
	}
	// Each feeder's watts are rounded up twice.
	room, basis := b.OutageBound().Room(bounds.AtFloors)-2*site.Watts(len(b.Feeders)), site.Watts(0)
	for i := range b.Feeders {
		room, basis = room-b.Feeders[i].Failed, basis+loads[i].Basis
	}
	equal := PartOf(room, basis)
	for i := range b.Feeders {
		if highest := b.Feeders[i].Highest; highest > equal {
			room, basis = room-highest.Over(loads[i].away()), basis-loads[i].away()
		}
	}
	return PartOf(room, basis)
}

// reallot returns why a feeder whose share is to stay should be recounted for its allocations now, if it should.
func (s *Steward) reallot(now mono.Time, page *Feeder, load *Load, open *Change) Reason {
	book, w := s.voucher.Book(), &s.watches[open.Feeder]
	rested := lasted(now, w.opened, reallotEvery)
	// A recount would leave less for the nodes that missed the last, since some are back or the others are to have less.
	needs := page.needsFor(open, load.away())
	frees := needs < page.Allocated()
	overCap := !book.OutageBound().InForce()
	switch {
	case frees && (page.Charge > open.Share || overCap), exceeds(site.Watts(page.Part), site.Watts(open.Part)):
		return PartChanges
	case !rested:
		return ""
	// A page that is charged over its share cannot wait for the newcomers, whose room may be in that charge.
	case (load.Basis != page.Basis || load.Reweighed || open.Gaps != page.Gaps) && (book.Covers(open.Feeder, book.Enrolled) || page.Charge > open.Share):
		return NodesChange
	case exceeds(site.Watts(open.Part), site.Watts(page.Part)), page.Away > 0 && load.away() == 0,
		!page.Raises && needs <= open.Share, exceeds(site.Watts(open.Part+open.Boost), site.Watts(page.Part+page.Protection.Boost)):
		return PartChanges
	}
	return ""
}
