package allocator

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/corridor"
	"splay/internal/power/curtail"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// A Host sums up each of its feeders' nodes forty times a second. For a standing feeder those sums would cost more than its
// heartbeats, and hardly change. So while such a feeder is calm, it is summed up only once in lookEvery, and the last sums stand in between.
// Whatever could change them sooner stirs the feeder, and only its draw is kept as a running tally: see draws.go.

const (
	lookEvery = time.Second
	// A feeder is calm once nothing has stirred it for calmAfter, and its corridor once nothing has moved it for stillAfter.
	calmAfter  = time.Second
	stillAfter = 300 * time.Millisecond
)

// attention says when a feeder is next to be summed up.
type attention struct {
	cue cue
	// Until stirred the feeder is not calm, and until moving its corridor is tended as often as ever.
	stirred, moving mono.Time
	// rollDue and surveyDue are when a calm feeder's nodes are next called over, and surveyed.
	rollDue, surveyDue mono.Time
	surveyed           surveyed
	// turn is the round between two reports in which it is surveyed, and unsent is the account that awaits the next report.
	turn   uint64
	unsent *Load
	// visited is no earlier than when any of its nodes was served, as of the last survey.
	visited mono.Time
}

// surveyed is what the latest survey found.
type surveyed struct {
	load    Load
	summary level.Summary
	unread  wire.Unread
	edges   corridor.Edges
}

// cue has all that is the same for a feeder's nodes, and that could have them called or change their sums.
type cue struct {
	stands, counting, cutWaits, fitsCount, givesWay bool

	epoch          lease.Epoch
	trial, rewired uint64
	cuts           *curtail.Cut // the first, since the slice is replaced and never changed
	concession     int          // in hundredths, rounded up
}

// calm reports whether the feeder's latest sums may stand.
func (f *feeder) calm(now mono.Time) bool {
	return f.attention.cue.stands && now >= f.attention.stirred
}

// stir has the feeder summed up as often as ever, for a while.
func (f *feeder) stir(now mono.Time) { f.attention.stirred = now.Add(calmAfter) }

// move does the same for its survey and its corridor alone.
func (f *feeder) move(now mono.Time) { f.attention.moving = now.Add(stillAfter) }

// attend begins a round of a feeder, and reports whether its nodes are to be called over.
func (h *Host) attend(now mono.Time, f *feeder) (due bool) {
	a := &f.attention
	f.heartbeat = h.heartbeat()
	f.labours = f.wouldStand() && f.route.Strain >= lease.Slow && !h.outageCapped()
	if f.heartbeat == 0 && !a.cue.stands {
		return true
	}
	if next := h.cueOf(now, f); next != a.cue {
		if a.cue.stands {
			h.callAwaited(now, f)
		}
		a.cue = next
		f.stir(now)
	}
	if now < a.rollDue || !a.cue.stands {
		return !f.calm(now)
	}
	a.rollDue = min(nextLook(now, f.id), f.nextSilence(now))
	h.callAwaited(now, f)
	if f.calm(now) {
		f.limits.ReviewUntil(now, a.rollDue)
	}
	return true
}

// nextLook returns the next of a feeder's turns, which are spread over lookEvery.
func nextLook(now mono.Time, id site.FeederID) mono.Time {
	const stride = 7 * lease.PingEvery
	into := (time.Duration(now) + time.Duration(id)*stride) % lookEvery
	return now.Add(lookEvery - into)
}

// nextSilence returns when the first of the nodes that are overdue would count as silent. One that is not yet overdue does so a little
// later than it might, since that takes less than lookEvery.
func (f *feeder) nextSilence(now mono.Time) mono.Time {
	first := mono.Never
	for _, n := range f.nodes {
		if late := n.late(now, n.pledge.echo); late > lease.Renewal && n.answers(now) {
			first = min(first, now.Add(silentAfter-late)+1)
		}
	}
	return first
}

func (h *Host) cueOf(now mono.Time, f *feeder) cue {
	if !h.feederStands(f) {
		return cue{}
	}
	book, page := h.voucher.Book(), f.ledger.Page()
	c := cue{
		stands: true, counting: page.Counting(), cutWaits: book.CutWaits(f.id), fitsCount: h.fitsCount(now), givesWay: len(f.shortages) > 0 && h.way.due,
		epoch: page.Epoch, trial: book.Trial, rewired: book.Wiring.Changed, concession: int(100*f.concession() + 0.99),
	}
	if len(book.Cuts) > 0 {
		c.cuts = &book.Cuts[0]
	}
	return c
}

// surveyDue reports whether the feeder is to be surveyed afresh, and its corridor tended.
func (f *feeder) surveyDue(now mono.Time) bool {
	a := &f.attention
	if f.calm(now) && now >= a.moving && now < a.surveyDue {
		return false
	}
	a.surveyDue = nextLook(now, f.id)
	return true
}

// moveFor has the corridors tended at once if the leader's next contract asks something new of them.
func (h *Host) moveFor(now mono.Time, next *corridor.Contract) {
	was := h.contract
	same := was != nil && was.Lending.Serial == next.Lending.Serial && slices.Equal(was.Bridged, next.Bridged)
	if same && next.Clearance == 0 && corridor.Narrowest(was.Bounds) == corridor.Narrowest(next.Bounds) {
		return
	}
	for _, f := range h.feeders {
		f.move(now)
	}
}
