package allocator

import (
	"cmp"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/level"
)

// Where no loans cover the silent nodes' peaks, the jobs that are heard give way below their allocations:
//
//	floors + failed accelerators + silent peaks + protected jobs + Part × the other jobs' weight ≤ the cap
//
// With four nodes whose peaks are 11.2 kW, under a cap of 28 kW, all above their floors:
//
//	0       one falls silent
//	0.7 s   the feeder rests, and the three others have their allocations of 7 kW
//	2.7 s   they have 5.6 kW each
//
// They keep the allocations themselves, which they take if they lose their leases too. Peaks that are uncoverable take
// nothing, since no limit on the others would prove the cap: see uncoverable.go.

// giveWayAfter outlasts an agent's restart, and the return of the nodes from an outage.
const giveWayAfter = 2 * time.Second

// givingWay follows that beneath one cap.
type givingWay struct {
	since mono.Time // from when it has been needed, or 0
	// part is the most that ordinary jobs may have, if it is due.
	part lease.Part
	due  bool
}

// judge takes what no loans cover beneath a cap.
func (w *givingWay) judge(now mono.Time, exposed, capped site.Watts, feeders ...*feeder) {
	if exposed <= 0 {
		*w = givingWay{}
		return
	}
	left := capped
	var widest, protected, busy site.Watts
	for _, f := range feeders {
		left, widest = left-f.beforeJobs(), max(widest, f.exempt.widest)
		protected, busy = protected+f.loans.Protected, busy+f.loans.Busy
	}
	if left < widest {
		*w = givingWay{}
		return
	}
	w.since, w.part = cmp.Or(w.since, now), lease.PartOf(left-protected, max(busy, 1))
	w.due = now.Sub(w.since) >= giveWayAfter
}

// bound returns the lower of a Part and the one that the jobs are to give way to.
func (w *givingWay) bound(part lease.Part) lease.Part {
	if !w.due {
		return part
	}
	return min(part, w.part)
}

// leaves returns what is still exposed of some watts. Protected jobs do not give way, and may have left the others nothing.
func (w *givingWay) leaves(exposed site.Watts) site.Watts {
	if w.due && w.part > 0 {
		return 0
	}
	return exposed
}

// judgeGivingWay brings every feeder's part up to date. A corridor's limits cannot follow one, so on a sealed site nobody gives way.
func (h *Host) judgeGivingWay(now mono.Time, p pressure) {
	unlessSealed := func(exposed site.Watts) site.Watts {
		if h.sealed() {
			return 0
		}
		return exposed
	}
	h.way.judge(now, unlessSealed(h.exposedOnSite(p)), h.voucher.Book().Cap, h.feeders...)
	for _, f := range h.feeders {
		f.way.judge(now, unlessSealed(f.exposedOnOwn(p)), f.ledger.Page().Cap, f)
		f.givesWay = lease.Whole - f.way.bound(h.way.bound(lease.Whole))
	}
}

// giveWay lowers the offer to a node. The leveller is not told, since it would take minutes to climb back.
func (n *node) giveWay(offer *level.Offer) {
	f, hw := n.feeder, &n.Hardware
	if f.givesWay == 0 {
		return
	}
	most := float32(hw.Floor+(lease.Whole-f.givesWay).Of(hw.Peak-hw.Floor)) / float32(hw.Peak)
	offer.Level, offer.Wide, offer.Rest = min(offer.Level, most), min(offer.Wide, most), min(offer.Rest, most)
	offer.Shifts = nil
}
