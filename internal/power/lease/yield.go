package lease

import (
	"time"

	"splay/internal/base/mono"
)

// A sealed site's least draws rest on the allocations, and a newcomer can wait for its floor. So the allocations come down
// a step at a time, each once the least draws are out of its way. The shares fall only when all feeders have taken their last step.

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

// yielding reports whether some feeder's allocations have yet to step down for new floors. A cut waits for nothing.
func (s *Steward) yielding(now mono.Time, book *Book, loads []Load) (yielding bool) {
	if s.pace.Step == 0 || book.Covered == book.Enrolled || book.Held {
		return false
	}
	for i := range book.Feeders {
		page := &book.Feeders[i]
		if book.cutWaits(page) {
			return false
		}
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

// yield keeps a feeder's next open to the Pace, and reports whether that is a step which is due.
func (s *Steward) yield(now mono.Time, page *Feeder, open *Change) (due bool) {
	if s.pace.Leased {
		open.Share = max(open.Share, page.Share)
		return false
	}
	goal := open.Part
	open.Share, open.Part = max(open.Share, page.Share), page.Part
	due = goal < page.Part && s.pace.Cleared && !page.Counting() && lasted(now, s.watches[open.Feeder].opened, yieldEvery)
	if due {
		open.Part -= min(page.Part-goal, s.pace.Step)
	}
	return due
}
