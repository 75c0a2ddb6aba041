package lease

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/bounds"
)

// The charges leave room for a dead node's allocation. Room for the rest of its peak is made outside of the Book, by the servers,
// which have the other nodes give way. So while a few nodes are dead, the Book notes the lowest cap that has such room, and
//
//	A cut is confirmed only once the other nodes have given way beneath it.
//
// The note is made ahead of any cut, so it also holds back one that needs no recount. With no dead node there is none.
//
//	0       a node has counted as dead for a second, and the leader notes the cap of 28 kW
//	9 s     a cut to 20 kW is ordered; the shares fall, and the servers begin to take more from the other nodes
//	9.6 s   no node has watts that it was told to give up, and the leader notes 20 kW
//	9.9 s   the recounts end, and the cut is in force
//
// A node counts as dead only after some seconds, and an operator's cut is answered sooner, with a warning of the silent node.
// A curtailment's "met" has no such deadline and no warning. So it also waits until each node that was silent as the shares
// came to fit it has returned, or has come to count as dead.

// judgedWithin is how long the servers take to judge new shares, to hear of each other's judgements, and to report what they then recall.
const judgedWithin = 400 * time.Millisecond

// DeadAfter is how long a node must be silent to count as dead. It outlasts the restart of an agent.
const DeadAfter = 3 * time.Second

// Deaths is what the servers report of giving way for dead nodes.
type Deaths struct {
	// Few says that some nodes are dead, and so few that the others give way for them.
	Few bool
	// Due says that this has lasted, so that they have begun to. The last nodes to come to a new primary are a few dead ones for a moment.
	Due bool
	// GivenWay says also that no node still has watts which it is to give up.
	GivenWay bool
	// Pending says that some silent nodes do not yet count as dead, and would be few if they did.
	Pending bool
}

// roomWatch follows one cap. fitted is since when the shares have fitted it, or 0.
// counted is since when the servers have been giving way for every node that the note waits for, or 0.
type roomWatch struct {
	cap                       site.Watts
	fitted, counted, proposed mono.Time
}

// keepRoomNotes raises the notes to any higher cap, from which the next cut must give way again.
func (b *Book) keepRoomNotes() {
	if b.BesideDead != 0 {
		b.BesideDead = max(b.BesideDead, b.Cap)
	}
	for i := range b.Feeders {
		if f := &b.Feeders[i]; f.BesideDead != 0 {
			f.BesideDead = max(f.BesideDead, bounds.OrNone(f.Cap))
		}
	}
}

// NoteDeaths returns the notes that bring the Book up to date with the dead nodes. Every controller must know format 5.
func (s *Steward) NoteDeaths(now mono.Time, loads []Load, deaths Deaths) (changes []Change) {
	book := s.voucher.Book()
	if len(book.Feeders) == 0 || within(now, s.began, HeardWithin) {
		return nil // A new leader has yet to hear of any node.
	}
	s.rooms = append(s.rooms, make([]roomWatch, max(len(book.Feeders)-len(s.rooms), 0))...)
	for i := range book.Feeders {
		page, own := &book.Feeders[i], deaths
		own.Few = deaths.Few && loads[i].HasDead
		own.Pending = deaths.Pending && loads[i].Silent > 0 && page.Lowering.To != 0
		row := book.FeederBound(site.FeederID(i))
		if watts, due := s.rooms[i].next(now, row, page.Share, bounds.OrNone(page.InForce), page.BesideDead, own); due {
			changes = append(changes, Change{Step: NoteFeederRoom, Feeder: site.FeederID(i), Share: watts})
		}
	}
	shares := book.sum(func(f *Feeder) site.Watts { return f.Share })
	deaths.Pending = deaths.Pending && book.Lowering.To != 0
	if watts, due := s.siteRoom.next(now, book.Bound(), shares, book.InForce, book.BesideDead, deaths); due {
		changes = append(changes, Change{Step: NoteSiteRoom, Share: watts})
	}
	return changes
}

// next returns what is to replace the note of a cap, and whether to propose that now. Deaths are Pending only for a cap that a curtailment holds down.
func (w *roomWatch) next(now mono.Time, row bounds.Row, shares, inForce, noted site.Watts, deaths Deaths) (watts site.Watts, due bool) {
	if w.cap != row.Present {
		w.cap, w.fitted = row.Present, 0
	}
	note(&w.fitted, now, (deaths.Few || deaths.Pending) && (inForce <= row.Present || shares <= row.Room(bounds.DuringCut)))
	cutWaits := max(inForce, noted) > row.Present
	pending := deaths.Pending && cutWaits && !lasted(now, w.fitted, DeadAfter)
	note(&w.counted, now, deaths.Due && !pending)
	switch {
	case pending:
		watts = max(inForce, noted)
	case !deaths.Few:
		watts = 0
	case noted == 0 && !deaths.Due && inForce <= row.Present:
		watts = 0 // The nodes may only be late, and no cut is waiting.
	case noted == 0:
		watts = inForce
	case deaths.GivenWay && lasted(now, w.fitted, judgedWithin) && lasted(now, w.counted, judgedWithin):
		watts = row.Present
	default:
		watts = noted
	}
	if watts == noted || within(now, w.proposed, repropose) {
		return 0, false
	}
	w.proposed = now
	return watts, true
}
