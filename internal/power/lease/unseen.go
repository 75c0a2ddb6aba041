package lease

import (
	"cmp"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// An accelerator whose job rests shows nothing of whether it obeys its limit. So from when a cut is ordered, it counts at
// its peak until it has been seen to compute within that limit, and
//
//	A cut is confirmed only once it has room for the accelerators that are unseen, as if they had all failed.
//
// To the other nodes a higher floor is a cut, so it waits for the same note.
// The grants fall as soon as ever, and nothing is withheld for this. On most sites few jobs rest at once, so there is room at once.
//
//	0       all jobs stall
//	1 s     a cut is ordered, and the leader notes the unseen peaks
//	2 s     the grants fit the cut, but the earlier cap is still the one that is confirmed
//	20 s    the jobs resume; a second later the note is withdrawn, or those that ignore their limits have been noted as failed

// seenFor is for how long a cut must have had room before its note is withdrawn. In that time a card that ignores its
// limit is noted as failed, and the nodes that a new primary has yet to hear come to count as silent.
const seenFor = time.Second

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

// Confirmed is [Book.Kept], but without a cut that waits for unseen accelerators.
func (b *Book) Confirmed() site.Watts {
	var before, most site.Watts
	for i := range b.Feeders {
		f := &b.Feeders[i]
		before, most = max(before, f.Unseen.Site), most+b.besideUnseen(f, f.Unseen.Watts)
	}
	return max(b.Kept(), min(before, most))
}

// ConfirmedBy is Confirmed for one feeder, or 0 if that has no cap in force.
func (b *Book) ConfirmedBy(f *Feeder) site.Watts {
	if f.InForce == 0 {
		return 0
	}
	return max(b.KeptBy(f), min(f.Unseen.Own, b.besideUnseen(f, f.Unseen.Watts)))
}

func (b *Book) besideUnseen(f *Feeder, unseen site.Watts) site.Watts {
	return b.beyondReach(f) + unseen
}

// withAllFloors is besideUnseen with the floors that wait too.
func (b *Book) withAllFloors(f *Feeder, unseen site.Watts) site.Watts {
	return b.besideUnseen(f, unseen) + f.Floors - f.Reserved
}

// unseen returns what the feeder's unseen accelerators may draw. The note falls only by what its silent nodes cannot account for.
func (l *Load) unseen(page *Feeder) site.Watts {
	return max(l.Unseen, min(page.Unseen.Watts, l.Unseen+l.Silent))
}

// noteUnseen returns the notes that bring the Book up to date with the unseen accelerators, under the caps that have no room for them.
func (s *Steward) noteUnseen(now mono.Time, book *Book, loads []Load) (changes []Change) {
	var most site.Watts
	for i := range book.Feeders {
		page := &book.Feeders[i]
		most += book.withAllFloors(page, loads[i].unseen(page))
	}
	floors := book.Floors()
	for i := range book.Feeders {
		page, n := &book.Feeders[i], &s.notes[i]
		noted, watts := page.Unseen.Watts, loads[i].unseen(page)
		fits := !holdsBack(most, book.Ordered(), floors) && !holdsBack(book.withAllFloors(page, watts), page.Ordered(), page.Floors)
		if fits || noted == 0 && !book.cutWaits(page) && book.Covered == book.Enrolled {
			watts = 0
		}
		note(&n.seen, now, exceeds(noted, watts))
		if (watts > noted || lasted(now, n.seen, seenFor)) && !within(now, n.proposedUnseen, repropose) {
			changes = append(changes, Change{Step: NoteUnseen, Feeder: site.FeederID(i), Share: watts})
			n.proposedUnseen = now
		}
	}
	return changes
}

// holdsBack reports whether a possible draw keeps an ordered cap from being confirmed. A cap under
// the floors never is. Like a curtailment it is met by the grants or by the draw, and waits for nothing here.
func holdsBack(draw, ordered, floors site.Watts) bool {
	return ordered != 0 && ordered >= floors && draw > ordered
}

// CutWaits reports whether a lower cap over a feeder has yet to come into force.
func (b *Book) CutWaits(id site.FeederID) bool {
	return int(id) < len(b.Feeders) && b.cutWaits(&b.Feeders[id])
}
