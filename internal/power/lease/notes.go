package lease

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// notes follows what the Book says of one feeder's failed accelerators.
//
// Their watts go unreported for a moment whenever a node falls silent or returns, or its primary or the
// leader changes. So [Feeder.Failed] rises at once, and falls only to the most of the last keepFreed.
type notes struct {
	lower    mono.Time  // since when they have cost less than is noted, or 0
	most     site.Watts // since then
	proposed mono.Time

	silent   site.Watts // the most that was lately unheard, and when it last was
	silentAt mono.Time
}

// keepUnheard is longer than a node counts as heard after its last request.
const keepUnheard = 2*HeardWithin + Renewal

// unheard returns what to note as [Feeder.Unheard]. A node that returns may fall silent again
// before any lease charges for its watts, so they stay noted until the leader would know that.
func (n *notes) unheard(now mono.Time, load *Load) site.Watts {
	if !within(now, n.silentAt, keepUnheard) {
		n.silent = 0
	}
	if !load.Behind && load.Unheard >= n.silent {
		n.silent, n.silentAt = load.Unheard, now
	}
	return max(load.Unheard, n.silent)
}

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

// noteFailed returns the notes that bring the Book up to date with the failed accelerators.
func (s *Steward) noteFailed(now mono.Time, book *Book, loads []Load) (changes []Change) {
	if within(now, s.began, HeardWithin) {
		return nil // A new leader has yet to hear of any node.
	}
	s.notes = append(s.notes, make([]notes, max(len(book.Feeders)-len(s.notes), 0))...)
	for i := range book.Feeders {
		page, load, n := &book.Feeders[i], &loads[i], &s.notes[i]
		failed := n.failed(now, page.Failed, load.Failed, book.cutWaits(page))
		unheard := n.unheard(now, load)
		if within(now, n.proposed, repropose) {
			continue
		}
		if failed != page.Failed {
			changes, n.proposed = append(changes, Change{Step: NoteFailed, Feeder: site.FeederID(i), Share: failed}), now
		}
		if unheard != page.Unheard {
			changes, n.proposed = append(changes, Change{Step: NoteUnheard, Feeder: site.FeederID(i), Share: unheard}), now
		}
	}
	return changes
}

// Kept returns the lowest cap that the site is known to keep. It is InForce, unless accelerators
// that have been found to fail since then may draw more than that leaves them.
func (b *Book) Kept() site.Watts {
	return max(b.InForce, b.sum(func(f *Feeder) site.Watts { return f.Reserved + f.Failed }))
}

// Kept is as the Book's, or 0 if the feeder has no cap in force.
func (f *Feeder) Kept() site.Watts {
	if f.InForce == 0 {
		return 0
	}
	return max(f.InForce, f.Reserved+f.Failed)
}
