package lease

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/bounds"
)

// notes follows what the Book says of one feeder's failed accelerators.
//
// Their watts go unreported for a moment whenever a node falls silent or returns, or its primary or the
// leader changes. So [Feeder.Failed] rises at once, and falls only to the most of the last keepFreed.
type notes struct {
	lower    mono.Time  // since when they have cost less than is noted, or 0
	most     site.Watts // since then
	proposed mono.Time
	// seen is since when fewer have been unseen than is noted, or 0: see unseen.go.
	seen, proposedUnseen mono.Time
	// noted is since when the Book has had a note of them, and cleared since when the cut has had room with none over its limit.
	noted, cleared mono.Time
	trial          uint64 // the [Book.Trial] that seen and noted are of
	// reported is the latest [Feeder.Reported], and reportedAt is since when it has been that.
	reported   site.Watts
	reportedAt mono.Time
}

// followedWithin is how long the notes may take to show a fault, under a new leader and a new primary that has yet to miss its silent nodes.
const followedWithin = 3 * HeardWithin

// ReportFailed records that a node has reported a fault, with which its feeder's failed accelerators may cost some watts.
func (b *Book) ReportFailed(id site.FeederID, watts site.Watts) {
	if f := &b.Feeders[id]; watts > f.known() {
		f.Reported = watts
		b.Version++
	}
}

// known returns the most that the cluster has been told that the feeder's failed accelerators may cost.
func (f *Feeder) known() site.Watts { return max(f.Failed, f.Reported) }

// overflow returns how many of some watts above its floors the feeder's own cap has no room for.
// No share holds those, and yet the site carries them if they are of failed accelerators.
func (f *Feeder) overflow(watts site.Watts) site.Watts {
	return max(watts-max(f.Bound().Room(bounds.ForJobs), 0), 0)
}

// followed reports whether it is time to end a [Feeder.Reported].
func (n *notes) followed(now mono.Time, reported site.Watts) bool {
	due := reported != 0 && reported == n.reported && lasted(now, n.reportedAt, followedWithin)
	if due || reported != n.reported {
		n.reported, n.reportedAt = reported, now
	}
	return due
}

// unheard returns what the failed accelerators of a feeder's silent nodes may cost. Nothing says which node
// a noted fault was on, so the note falls only by what the silent nodes cannot account for.
func (l *Load) unheard(page *Feeder) site.Watts {
	return min(max(page.Failed, l.Recorded, l.Failed)-l.Failed, l.Silent)
}

// firm returns the watts of a feeder that no level lowers.
func (l *Load) firm(page *Feeder) site.Watts { return l.Stuck + l.unheard(page) }

// failed returns what to note in place of noted, if they cost watts now. A slight fall matters only to a cut that waits.
func (n *notes) failed(now mono.Time, noted, watts site.Watts, cutWaits bool) site.Watts {
	if n.lower == 0 || n.most == noted {
		n.lower, n.most = 0, 0
	}
	note(&n.lower, now, watts < noted && (cutWaits || exceeds(noted, watts)))
	if n.most = max(n.most, watts); lasted(now, n.lower, keepFreed) {
		return n.most
	}
	return max(noted, watts)
}

// noteAll returns the notes that bring the Book up to date.
func (s *Steward) noteAll(now mono.Time, book *Book, loads []Load) []Change {
	s.notes = append(s.notes, make([]notes, max(len(book.Feeders)-len(s.notes), 0))...)
	changes := s.noteFailed(now, book, loads)
	if book.CoversExactly { // Until then some controller may not know this note.
		changes = append(changes, s.noteUnseen(now, book, loads)...)
	}
	return changes
}

// noteFailed returns the notes that bring the Book up to date with the failed accelerators.
func (s *Steward) noteFailed(now mono.Time, book *Book, loads []Load) (changes []Change) {
	if within(now, s.began, HeardWithin) {
		return nil // A new leader has yet to hear of any node.
	}
	anyFailed := book.sum(func(f *Feeder) site.Watts { return f.Failed }) > 0
	for i := range book.Feeders {
		page, load, n := &book.Feeders[i], &loads[i], &s.notes[i]
		unheard := load.unheard(page)
		failed := n.failed(now, page.Failed, load.Failed+unheard, book.cutWaits(page))
		if s.allots { // The primary withholds those watts from the share.
			unheard = 0
		}
		if n.followed(now, page.Reported) {
			changes = append(changes, Change{Step: NoteFollowed, Feeder: site.FeederID(i), Share: page.Reported})
		}
		if within(now, n.proposed, repropose) {
			continue
		}
		if failed != page.Failed {
			changes, n.proposed = append(changes, Change{Step: NoteFailed, Feeder: site.FeederID(i), Share: failed}), now
		}
		if unheard != page.Unheard {
			changes, n.proposed = append(changes, Change{Step: NoteUnheard, Feeder: site.FeederID(i), Share: unheard}), now
		}
		var silent site.Watts
		if anyFailed && book.CoversExactly {
			silent = max(load.Silent-load.Stopped, 0)
		}
		if silent != page.Silent {
			changes, n.proposed = append(changes, Change{Step: NoteSilent, Feeder: site.FeederID(i), Share: silent}), now
		}
	}
	return changes
}

// Kept returns the lowest cap that the site is known to keep. It is InForce, unless accelerators
// that have been found to fail since then may draw more than that leaves them, or the nodes of a restored
// cluster may still have allocations that were given after the backup.
func (b *Book) Kept() site.Watts { return max(b.InForce, b.sum(b.beyondReach)) }

// beyondReach returns what a feeder may draw whatever its servers do.
func (b *Book) beyondReach(f *Feeder) site.Watts {
	if b.Held {
		return f.Reserved + max(f.Failed, b.Unleased(f), b.failedBesideSilent(f))
	}
	return f.Reserved + max(f.Failed, b.failedBesideSilent(f))
}

// failedBesideSilent returns what a feeder's failed accelerators may draw together with the allocations that its silent nodes
// have kept. The Charge covers only the larger, and nothing says that they are on the same nodes, or even the same feeder.
func (b *Book) failedBesideSilent(f *Feeder) site.Watts {
	if !b.CoversExactly {
		return 0
	}
	return min(f.known()+b.keptBySilent(f), max(f.Basis, f.known()))
}

func (b *Book) keptBySilent(f *Feeder) site.Watts {
	return min(f.Most(max(f.Away, f.Silent)), b.Unleased(f))
}

// KeptBy is Kept for one feeder, or 0 if that has no cap in force.
func (b *Book) KeptBy(f *Feeder) site.Watts {
	if f.InForce == 0 {
		return 0
	}
	return max(f.InForce, b.beyondReach(f))
}
