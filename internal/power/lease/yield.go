package lease

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/bounds"
)

// A sealed site's least draws rest on the allocations, and a newcomer can wait for its floor. So the allocations come down
// a step at a time, each once the least draws are out of its way. The shares follow until the caps have room for the
// newcomers' idle draw, and fall the rest of the way only when all feeders have taken their last step.
// A cut meanwhile waits for nothing, but takes only its own watts and the newcomers' idle draw.

// yieldEvery is the least time between two steps. It outlasts any word that the least draws were out of the way of the one before.
const yieldEvery = 3 * time.Second

// Pace is how the allocations give way to new floors. With the zero Pace they do so at once.
type Pace struct {
	Step Part
	// Cleared says that the next step may be taken.
	Cleared bool
	// Leased says that the least draws rest on the shares, as under an outage cap. They then get out of the
	// way of the whole change, and the shares take it in one step.
	Leased bool
}

// SetPace holds from the next Plan on.
func (s *Steward) SetPace(pace Pace) { s.pace = pace }

// yielding reports whether some feeder's allocations have yet to step down for new floors.
func (s *Steward) yielding(now mono.Time, book *Book, loads []Load) (yielding bool) {
	if s.pace.Step == 0 || book.Covered == book.Enrolled || book.Held {
		return false
	}
	for i := range book.Feeders {
		page := &book.Feeders[i]
		yielding = yielding || loads[i].part(page, s.goals[i]) < page.Part
	}
	if s.pace.Leased {
		if s.pace.Cleared && lasted(now, max(s.enrolledAt, s.began), yieldEvery) {
			s.clearedFor = book.Enrolled
		}
		return s.clearedFor != book.Enrolled
	}
	return yielding
}

// standingShares returns what the feeders keep while they yield: the shares that they have, less what a cut needs of those.
func (s *Steward) standingShares(book *Book) []site.Watts { return s.sharesBesideIdle(book, false) }

// sharesBesideIdle lowers the shares until the newcomers' idle draw fits every cap, or only those that are being cut.
func (s *Steward) sharesBesideIdle(book *Book, every bool) []site.Watts {
	shares := make([]site.Watts, len(book.Feeders))
	room, above := book.Bound().Room(bounds.DuringCut), site.Watts(0)
	for i := range book.Feeders {
		page := &book.Feeders[i]
		shares[i] = page.Share
		if page.Cap != page.InForce || every && page.Cap != 0 {
			shares[i] = min(page.Share, max(book.FeederBound(site.FeederID(i)).Room(bounds.DuringCut), 0))
		}
		room, above = room-min(s.goals[i], page.Share), above+max(shares[i]-s.goals[i], 0)
	}
	if book.Cap >= book.InForce && !every || above <= room {
		return shares
	}
	for i, share := range shares {
		shares[i] = min(s.goals[i], share) + PartOf(room, above).Of(max(share-s.goals[i], 0))
	}
	return shares
}

// yield keeps a feeder's next open to the Pace, and reports whether that is a step which is due.
func (s *Steward) yield(now mono.Time, book *Book, load *Load, open *Change) (due bool) {
	page := &book.Feeders[open.Feeder]
	open.Share = max(open.Share, s.standing[open.Feeder])
	if s.pace.Leased {
		return false
	}
	goal := open.Part
	open.Part = page.Part
	if book.cutWaits(page) {
		counted := *load
		counted.Basis = min(load.Basis, page.Basis) // the newcomers have no allocations yet
		open.Part = min(counted.part(page, open.Share), page.Part)
		counted.favourProtected(page, open, Whole)
		return false
	}
	due = goal < page.Part && s.pace.Cleared && !page.Counting() && lasted(now, s.watches[open.Feeder].opened, yieldEvery)
	if due {
		open.Part -= min(page.Part-goal, s.pace.Step)
	}
	// The Boost was chosen for the goal. Beside a higher Part it would pass for a rise, and the recounts for that would put off every step.
	open.Boost = min(open.Boost, Whole-open.Part)
	if due {
		allotted := page.needsFor(open, max(load.away(), page.Away)) + page.Failed
		open.Share = min(open.Share, max(s.sharesBesideIdle(book, true)[open.Feeder], allotted))
	}
	return due
}
