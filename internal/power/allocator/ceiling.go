package allocator

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/level"
)

// This file is a Host's part in the named limits. lease/ceiling.go and lease/limit.go have the rules.

// wired is what a Host knows of the named limits as a whole.
type wired struct {
	report Soundness // the latest

	// An ask that is sent from sealed on can confirm the change sealing, once that is not 0.
	sealing uint64
	sealed  mono.Time

	slices, firm []site.Watts // of the node being served
}

// Soundness says that the sources with a digest were all sound at an instant on this Host's clock, or later.
type Soundness struct {
	Sources uint64
	At      mono.Time
}

// SoundAge is a Soundness that comes with the answer to a ping. Its Age is as of that answer.
type SoundAge struct {
	Sources uint64        `wire:"1"`
	Age     time.Duration `wire:"2"`
}

// takeSoundness keeps the later of two reports, if they are of the sources that the Book has.
func (h *Host) takeSoundness(report Soundness) {
	last := &h.wired.report
	if report.Sources == h.voucher.Book().Wiring.Sources && (last.Sources != report.Sources || report.At > last.At) {
		*last = report
	}
}

// takeSoundAge takes another Host's report, which came with the answer to a ping sent at asked. It can only seem older here.
func (h *Host) takeSoundAge(asked mono.Time, told *SoundAge) {
	if told != nil && told.Age >= 0 {
		drift := told.Age - lease.Shrunk(told.Age)
		h.takeSoundness(Soundness{told.Sources, asked.Add(-told.Age - 2*drift)})
	}
}

// soundAge returns the report to pass on, if there is one that is still good.
func (h *Host) soundAge(now mono.Time) *SoundAge {
	if now >= h.soundUntil() {
		return nil
	}
	return &SoundAge{h.wired.report.Sources, now.Sub(h.wired.report.At)}
}

// soundUntil returns when the last loan of the reserve must have ended, or 0 if there may be none.
func (h *Host) soundUntil() mono.Time {
	book, report := &h.voucher.Book().Wiring, &h.wired.report
	if book.ReportLasts == 0 || report.Sources != book.Sources {
		return 0
	}
	return report.At.Add(lease.Shrunk(book.ReportLasts))
}

// followWiring notes for how long the Host's records of the slices are good, and from when nodes can confirm them.
func (h *Host) followWiring(now mono.Time) {
	w, changed := &h.wired, h.voucher.Book().Wiring.Changed
	vouched := h.voucher.Vouch(now)
	for _, f := range h.feeders {
		if vouched > 0 && h.listedOn(f) >= changed {
			f.states = now.Add(vouched + lease.Shrunk(lease.Outdated))
		}
	}
	if w.sealing != changed && h.voucher.Witnessed() >= changed {
		w.sealing, w.sealed = changed, now.Add(lease.Term+lease.Drift+lease.Outdated)
	}
}

// fitsCount reports whether an ask that is sent now can confirm the latest change of the slices, and the leader waits for that.
func (h *Host) fitsCount(now mono.Time) bool {
	book := &h.voucher.Book().Wiring
	return book.Fitting() && h.wired.sealing == book.Changed && now >= h.wired.sealed
}

// connect gives a node the slices in its record.
func (n *node) connect() {
	n.feeder.limits.Connect(&n.outlet, n.Outlet, n.floor, n.span)
	n.outlet.Off = n.Weight == 0
}

// stateCeiling adds the node's ceiling to an answer, and lowers its allocation and its rating to that.
func (h *Host) stateCeiling(now mono.Time, n *node, ask *lease.Ask, grant *lease.Grant) {
	if book := h.voucher.Book(); book.Wiring.Fitting() || book.Covered < book.Enrolled || book.AwaitsUnseen(n.feeder.id) {
		grant.Trial = book.Trial
	}
	if h.listedOn(n.feeder) < h.voucher.Book().Wiring.Changed && now.Add(grant.For) > n.feeder.states {
		grant.Ceiling.Kind, grant.Route.Rating = lease.CeilingUnknown, lease.Rating{}
	}
	if !n.outlet.Limited() {
		return
	}
	limits, ceiling := &n.feeder.limits, n.outlet.Ceiling()
	limits.Review(now, h.soundUntil())
	n.narrowSlices(now, &h.way)
	if h.listedOn(n.feeder) < h.voucher.Book().Wiring.Changed {
		limits.Doubt(now, now.Add(lease.Term))
	}
	// The node's own slices are under its ceiling only while it gives way for a dead neighbour. Its ceiling then follows
	// its allocation down, which a sealed node lowers only as its least draws fall.
	own := limits.Own(&n.outlet)
	grant.Allocation, grant.Route.Rating = min(grant.Allocation, ceiling, own), n.outlet.Rating(grant.Route.Rating)
	has := n.pledge.allocation
	if h.sealed() || h.awaitsContract() { // A Host that does not serve the node has no pledge of it, and may answer first.
		has = max(has, ask.Allocation)
	}
	ceiling = min(ceiling, max(own, has))
	if grant.Ceiling.Kind != lease.CeilingUnknown {
		grant.Ceiling = lease.Ceiling{Kind: lease.CeilingStated, Watts: ceiling, Loan: max(own, ceiling)}
	}
}

// takeBounds takes the ask of a node that this Host serves.
func (h *Host) takeBounds(now mono.Time, n *node, ask *lease.Ask) {
	changed := h.voucher.Book().Wiring.Changed
	if n.outlet.Limited() {
		n.outlet.Hear(now.Add(silentAfter))
		n.feeder.limits.Take(now, &n.outlet, &n.session, ask)
	}
	if n.fitted == changed || h.wired.sealing != changed || h.listedOn(n.feeder) < changed || ask.Echo == 0 {
		return
	}
	highest := max(ask.Bounds.Highest, ask.Allocation)
	if min(ask.Earliest(), now) >= h.wired.sealed && highest <= n.outlet.Ceiling() {
		n.fitted = changed
	}
}

// limitsOf returns what the leveller is to know of the limits above a node. It is valid until the next call.
func (h *Host) limitsOf(now mono.Time, n *node) level.Limits {
	if !n.outlet.Limited() {
		return level.Limits{}
	}
	limits, w := &n.feeder.limits, &h.wired
	w.slices, w.firm = w.slices[:0], w.firm[:0]
	for i := range n.outlet.Pools {
		w.slices, w.firm = append(w.slices, limits.Slice(&n.outlet, i)), append(w.firm, n.outlet.FirmSlice(i))
	}
	return level.Limits{Pools: n.outlet.Pools, Slices: w.slices, Firm: w.firm, Pooled: limits.Pooled(now, &n.outlet)}
}

// giveWithin gives as much of some watts as the limits above the node have room for, and says what is on loan.
func (h *Host) giveWithin(now mono.Time, n *node, ask *lease.Ask, grant *lease.Grant, watts site.Watts) {
	f, told, room := n.feeder, &grant.Ceiling, n.span
	f.limits.NoteFailed(&n.outlet, n.onBadCards())
	if told.Kind == lease.CeilingUnknown {
		room = ask.Bounds.Ceiling
	}
	if n.outlet.Limited() {
		room = min(room, f.limits.Room(now, &n.outlet, ask))
	}
	promises := n.outlet.Limited() && grant.Lend && !h.sealed()
	if promises && grant.For > 0 && n.pledge.taken > 0 { // A node that has taken its allocation counts at that until it has held as much on a lease.
		watts = max(watts, min(n.pledge.taken-n.held(), f.ledger.Pool(&n.session)))
	}
	f.ledger.Give(&n.session, min(watts, room-n.held()))
	if !n.outlet.Limited() {
		return
	}
	told.Keep = min(f.level.Keep(n.ID), f.limits.Own(&n.outlet), room)
	told.Loan = f.limits.Gave(&n.outlet, max(n.held(), 0), told.Keep, room)
	told.Promise = promises
}

// onBadCards returns about what the node's bad accelerators cost above their floors: their part of what is ordered, and what they are stuck at beyond that.
func (n *node) onBadCards() site.Watts {
	if n.stuck == 0 {
		return 0
	}
	ordered := max(n.held()-n.stuck, 0)
	return n.stuck + ordered*site.Watts(n.badLimits.Count())/site.Watts(n.Hardware.Accelerators)
}

// resting returns [News.Resting] and [News.Unlending].
func (h *Host) resting() (resting, unlending []site.FeederID) {
	for _, f := range h.feeders {
		if f.loans.Resting {
			resting = append(resting, f.id)
		}
		if f.loans.Unlending {
			unlending = append(unlending, f.id)
		}
	}
	return resting, unlending
}
