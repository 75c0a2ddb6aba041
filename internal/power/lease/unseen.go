package lease

import (
	"cmp"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/bounds"
	"splay/internal/power/curtail"
)

// An accelerator whose job rests shows nothing of whether it obeys its limit. So from when a cut is ordered, it counts at
// its peak until it has been seen to compute within that limit, and
//
//	A cut is confirmed only once it has room for the accelerators that are unseen, as if they had all failed.
//
// To the other nodes a higher floor is a cut, so it waits for the same note. So does a curtailment: see package shed.
// The grants fall as soon as ever, and nothing is withheld for this. On most sites few jobs rest at once, so there is room at once.
//
//	0       all jobs stall
//	1 s     a cut is ordered, and the leader notes the unseen peaks
//	2 s     the grants fit the cut, but the earlier cap is still the one that is confirmed
//	20 s    the jobs resume; a second later the note is withdrawn, or those that ignore their limits have been noted as failed

// seenFor is for how long fewer cards must have been unseen before a note is lowered. In that time every node hears of the cut, a card
// that ignores its limit is noted as failed, and the nodes that a new primary has yet to hear come to count as silent.
const seenFor = time.Second

// A cut's last cards are often seen later than that, as their exchanges end. A deaf card that resumes with them reads over its limit
// within overShows. If none does, there is no fault to wait for, and a note that is older than seenFor is withdrawn then.
const overShows = 300 * time.Millisecond

// curtailmentSeenFor is the same for a curtailment, which need not be answered within 2 s. It leaves time for
// a card that is first tested as its neighbours are, and is blamed only after a whole second over its limit.
const curtailmentSeenFor = 1500 * time.Millisecond

// Unseen is a note of what a feeder's unseen accelerators may draw above their floors.
// Site and Own are the highest caps that were in force as it was made.
type Unseen struct {
	Watts site.Watts `cbor:"1,keyasint,omitempty" wire:"1"`
	Site  site.Watts `cbor:"2,keyasint,omitempty" wire:"2"`
	Own   site.Watts `cbor:"3,keyasint,omitempty" wire:"3"`
}

func (b *Book) unseen(f *Feeder, watts site.Watts) Unseen {
	if watts == 0 {
		return Unseen{}
	}
	return Unseen{watts, max(f.Unseen.Site, b.InForce), max(f.Unseen.Own, cmp.Or(f.InForce, NoCap))}
}

// BeginTrial has every accelerator count as unseen, until it next computes within its limit.
func (b *Book) BeginTrial() {
	b.Version++
	b.Trial = b.Version
}

// SetLimitsWait takes whether any named limit waits for unseen accelerators to confirm a standing figure, and whether any does for a curtailment.
func (b *Book) SetLimitsWait(standing, curtailed bool) {
	wait, onlyCurtailed := standing || curtailed, curtailed && !standing
	if wait != b.LimitsWait || onlyCurtailed != b.OnlyCurtailedWait {
		b.LimitsWait, b.OnlyCurtailedWait = wait, onlyCurtailed
		b.Version++
	}
}

// AwaitsUnseen reports whether some answer may be waiting for a feeder's unseen accelerators.
func (b *Book) AwaitsUnseen(id site.FeederID) bool {
	return b.LimitsWait || int(id) < len(b.Feeders) && b.Feeders[id].Unseen.Watts > 0
}

// WatchCap is for an order that may cut a cap, and returns what is to follow that order. inUse returns the most
// that the accelerators which a feeder's tasks hold may draw above their floors.
//
// The nodes usually learn of a cut as it begins to wait for a recount, and the leader's note comes before that ends. But a cut
// may need no recount, as when a curtailment has lowered the grants already, or the nodes may be waiting for another. So
// such a cut makes its own note, of all that are in use, which the leader lowers once it has heard from the nodes.
func (b *Book) WatchCap(scope curtail.Scope, inUse func(site.FeederID) site.Watts) (tryCut func()) {
	if !b.CoversExactly || scope.OnFeeder && int(scope.Feeder) >= len(b.Feeders) {
		return func() {}
	}
	first, end := 0, len(b.Feeders)
	if scope.OnFeeder {
		first, end = int(scope.Feeder), int(scope.Feeder)+1
	}
	was, waited := b.capOf(scope), false
	for i := first; i < end; i++ {
		waited = waited || b.cutWaits(&b.Feeders[i])
	}
	before := was.Obeyed(NoCap)
	return func() {
		now, most := b.capOf(scope), site.Watts(0)
		for i := first; i < end; i++ {
			most += b.withAllFloors(&b.Feeders[i], inUse(site.FeederID(i)))
		}
		usual := !waited && !was.lowered && now.waits
		if usual || now.Ordered >= before || !now.HeldBackBy(most) {
			return
		}
		for i := first; i < end; i++ {
			f := &b.Feeders[i]
			f.Unseen = b.unseen(f, max(inUse(site.FeederID(i)), f.Unseen.Watts))
			if f.Unseen.Watts > 0 && scope.OnFeeder {
				f.Unseen.Own = max(f.Unseen.Own, before)
			} else if f.Unseen.Watts > 0 {
				f.Unseen.Site = max(f.Unseen.Site, before)
			}
		}
		b.BeginTrial()
	}
}

// standingCap is how the site's cap stands, or a feeder's. It is lowered if the grants are to fit another figure, and waits if they do not yet.
type standingCap struct {
	bounds.Row
	lowered, waits bool
}

func (b *Book) capOf(scope curtail.Scope) standingCap {
	if !scope.OnFeeder {
		return standingCap{b.lowest(), b.Lowering != Lowering{}, b.Cap != b.InForce}
	}
	f := &b.Feeders[scope.Feeder]
	return standingCap{b.FeederBound(scope.Feeder), f.Lowering != Lowering{}, f.Cap != f.InForce}
}

// Confirmed is [Book.Kept], but without a cut that waits for unseen accelerators, or for what is [Book.Unsettled].
func (b *Book) Confirmed() site.Watts {
	var before, most site.Watts
	for i := range b.Feeders {
		f := &b.Feeders[i]
		before, most = max(before, f.Unseen.Site), most+b.besideUnseen(f, f.Unseen.Watts)
	}
	return max(b.Kept(), min(before, most), b.Unsettled(curtail.Scope{}))
}

// ConfirmedBy is Confirmed for one feeder, or 0 if that has no cap in force.
func (b *Book) ConfirmedBy(f *Feeder) site.Watts {
	if f.InForce == 0 {
		return 0
	}
	return max(b.KeptBy(f), min(f.Unseen.Own, b.besideUnseen(f, f.Unseen.Watts)), f.BesideDead)
}

func (b *Book) besideUnseen(f *Feeder, unseen site.Watts) site.Watts {
	return b.beyondReach(f) + unseen
}

// withAllFloors is besideUnseen with the floors that wait too.
func (b *Book) withAllFloors(f *Feeder, unseen site.Watts) site.Watts {
	return b.besideUnseen(f, unseen) + f.Floors - f.Reserved
}

// unseen returns what the feeder's unseen accelerators may draw. The note falls only by what its silent nodes' jobs cannot account for.
// Their allocations are counted beside it.
func (l *Load) unseen(book *Book, page *Feeder) site.Watts {
	return max(l.Unseen, min(page.Unseen.Watts, l.Unseen+l.UnheardInUse-book.keptBySilent(page)))
}

// noteUnseen returns the notes that bring the Book up to date with the unseen accelerators, under the caps that have no room for them.
func (s *Steward) noteUnseen(now mono.Time, book *Book, loads []Load) (changes []Change) {
	var most site.Watts
	withinLimits := true
	for i := range book.Feeders {
		page := &book.Feeders[i]
		unseen := loads[i].unseen(book, page)
		most += book.withAllFloors(page, unseen)
		withinLimits = withinLimits && (unseen == 0 || loads[i].WithinLimits)
	}
	siteFits := !book.lowest().HeldBackBy(most) && book.Lowering.fits(most)
	for i := range book.Feeders {
		page, n := &book.Feeders[i], &s.notes[i]
		noted, watts := page.Unseen.Watts, loads[i].unseen(book, page)
		own := book.withAllFloors(page, watts)
		fits := siteFits && !page.Bound().HeldBackBy(own) && page.Lowering.fits(own)
		if fits || noted == 0 && !book.cutWaits(page) && book.Covered == book.Enrolled {
			watts = 0
		}
		if n.trial != book.Trial {
			n.trial, n.seen, n.noted = book.Trial, 0, 0
		}
		note(&n.noted, now, noted > 0)
		note(&n.cleared, now, fits && withinLimits)
		note(&n.seen, now, exceeds(noted, watts))
		wait := seenFor
		curtailed := book.OnlyCurtailmentAwaits(site.FeederID(i))
		if curtailed {
			wait = curtailmentSeenFor
		}
		timed := curtailed && !book.ramps() || book.UnconfirmedCut(site.FeederID(i)) > 0
		cleared := timed && lasted(now, n.noted, wait) && lasted(now, n.cleared, overShows)
		if (watts > noted || cleared || lasted(now, n.seen, wait)) && !within(now, n.proposedUnseen, repropose) {
			changes = append(changes, Change{Step: NoteUnseen, Feeder: site.FeederID(i), Share: watts, Trial: book.Trial})
			n.proposedUnseen = now
		}
	}
	return changes
}

// fits reports whether the present step of any curtailment has room for a draw.
func (l Lowering) fits(draw site.Watts) bool { return l.To == 0 || draw <= l.To }

// UnseenBeneath returns the sum of the notes beneath the site or a feeder.
func (b *Book) UnseenBeneath(scope curtail.Scope) site.Watts {
	switch {
	case !scope.OnFeeder:
		return b.sum(func(f *Feeder) site.Watts { return f.Unseen.Watts })
	case int(scope.Feeder) < len(b.Feeders):
		return b.Feeders[scope.Feeder].Unseen.Watts
	}
	return 0
}

// CutWaits reports whether a lower cap over a feeder has yet to come into force.
func (b *Book) CutWaits(id site.FeederID) bool {
	return int(id) < len(b.Feeders) && b.cutWaits(&b.Feeders[id])
}
