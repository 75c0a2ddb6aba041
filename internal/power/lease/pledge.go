package lease

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A node lends its allocation by a pledge: "until this instant I draw no more than I hold, or than Taken". It may
// hold more than its allocation only while some server has covered the present: see reserve.go. So when
// the servers fall silent, the borrowers are down before any lender is up:
//
//	0        the last ask that is answered
//	0.5 s    the lease and the cover end; every node is at the lower of what it held and its allocation
//	1.3 s    the pledge ends; every node may have its whole allocation
//
// A server counts on the watts that a pledged node holds. So the node hands back none that it may still draw, even
// when its lease ends, and a server that it leaves does not free them.
//
// The guard does the same by itself if the agent dies, from the Fallback in its last order. So a node says
// nothing in an ask that its guard has not been seen to take.

const (
	// Notice is how long after its lease would end a node may take its allocation.
	Notice = 800 * time.Millisecond
	// LongestPledge is the furthest ahead that any pledge reaches.
	LongestPledge = Term + Notice + 2*RestingPace
	// Cover is how far ahead a server covers. What exceeds Term is the standby's time to collect the pledges.
	Cover = 900 * time.Millisecond

	// ahead is how long before the guard would begin to lower the node that the agent does so itself.
	ahead = 5 * time.Millisecond
)

// Shrunk returns the least that a span on one clock can be on another. Each may be 2,000 ppm out.
func Shrunk(d time.Duration) time.Duration { return d - d/250 }

// Fallback is what a node may draw above its floor if it hears nothing more: Kept before From, and Allocation from then on.
type Fallback struct {
	Kept, Allocation site.Watts
	From             mono.Time
}

// At returns the watts of an instant.
func (f Fallback) At(now mono.Time) site.Watts {
	if now < f.From {
		return f.Kept
	}
	return f.Allocation
}

// Entitlement is all that a node may draw above its floor from now on, if it hears nothing more.
type Entitlement struct {
	// Watts last until Until, which is no later than the lease's Expiry.
	Watts         site.Watts
	Until, Expiry mono.Time
	// Stands is until when the node holds no lease by choice, or 0.
	Stands mono.Time
	Fallback
}

// At returns the watts of an instant.
func (e Entitlement) At(now mono.Time) site.Watts {
	if now < e.Until {
		return max(e.Watts, e.Fallback.At(now))
	}
	return e.Fallback.At(now)
}

// On returns the same on another clock.
func (e Entitlement) On(clock func(mono.Time) mono.Time) Entitlement {
	e.Until, e.Expiry, e.From = clock(e.Until), clock(e.Expiry), clock(e.From)
	if e.Stands != 0 {
		e.Stands = clock(e.Stands)
	}
	return e
}

// lender is the part of a Holder that concerns its allocation.
type lender struct {
	span site.Watts // from the node's floor to its peak

	allocation site.Watts
	// retained is the part of that which the node has been told to give up, and keeps because least draws of resting watts rest on it.
	retained, resting site.Watts
	// highest is the most that the guard or the devices may still take for the allocation. It falls to falling at lowered.
	highest, falling site.Watts
	lowered          mono.Time

	covered mono.Time // until when the node may hold more than its allocation
	// pledged is when the node takes its allocation, and guarded is the same as far as the guard is known to have heard.
	pledged, guarded mono.Time
	dater            Incarnation // the last server that could date its pledges
	// taken is what the node may draw whatever it holds, and kept is the most that its guard may keep as a lease ends.
	taken, kept site.Watts
	// heir bounds what a new agent keeps as its lease ends, for as long as the last one's pledges can run: see [Holder.keepable].
	heir Fallback
	// trusted is from when the devices follow this agent's orders, and not those of the last.
	trusted mono.Time
	// inherits says that the guard still follows the last agent's Fallback, and so takes the allocation as that one's pledge ends.
	inherits bool
	// knowsLast says that the agent began with that Fallback. The guard may be burning ballast on the watts that it names.
	knowsLast bool
}

// newLender keeps any pledge that the node's last agent can have made, unless it inherits the true one.
func newLender(now mono.Time, config *HolderConfig) lender {
	l := lender{span: config.Span, pledged: now.Add(LongestPledge), lowered: mono.Never, trusted: mono.Never}
	if last := config.Inherited; last.Allocation > 0 || last.Kept < 0 {
		l.allocation, l.highest, l.taken, l.pledged = last.Allocation, last.Allocation, last.At(now), last.From
		l.inherits = true
		l.knowsLast = true
	}
	l.heir = Fallback{Kept: l.taken, Allocation: l.span, From: l.pledged}
	return l
}

// keepable returns how much of the watts that the node holds it may go on drawing with no cover.
//
// A pledge rests on watts of its own epoch or a later one. Those of an earlier epoch may be minted again while it
// runs, so the node must keep none of them. It therefore goes back to no earlier epoch while it is pledged. A new
// agent does not know the epoch of the last one's pledge, so it keeps only what that one did.
func (h *Holder) keepable(now mono.Time, held site.Watts) site.Watts {
	return min(held-h.imported.watts, h.heir.At(now))
}

// Allocation returns what the node may draw above its floor with no lease, once its pledge has ended.
func (l *lender) Allocation() site.Watts { return l.allocation }

// Retain has grants lower the allocation to no less than some watts. The node then counts as one that has missed the recount.
func (l *lender) Retain(watts site.Watts) {
	freed := min(l.Retained(), max(l.allocation-watts, 0))
	l.resting, l.allocation, l.retained = watts, l.allocation-freed, l.Retained()-freed
}

// Retained returns what the allocation is higher by for that.
func (l *lender) Retained() site.Watts { return min(l.retained, l.allocation) }

// Renounce lowers the allocation to nothing, until a server raises it again.
func (l *lender) Renounce() { l.allocation = 0 }

// KeepOnly is Renounce for all but some watts.
func (l *lender) KeepOnly(watts site.Watts) { l.allocation = min(l.allocation, watts) }

// Taken returns what the node may draw whatever it holds. It is no more than 0 while the node lends.
func (l *lender) Taken() site.Watts { return l.taken }

// allot takes what a timely answer from a server with a majority says of the allocation.
func (h *Holder) allot(now mono.Time, grant *Grant) {
	if grant.Route.Epoch < h.route.Epoch {
		return
	}
	if offered := min(max(grant.Allocation, 0), h.span, h.outlet.ceiling); offered <= h.allocation || grant.Raises {
		h.retained = max(min(h.resting, h.allocation, h.outlet.ceiling)-offered, 0)
		h.allocation, h.highest = offered+h.retained, max(h.highest, offered)
		if h.allocation > h.falling {
			h.lowered = mono.Never
		}
	} else {
		h.retained = 0
	}
	if grant.Lend && !h.short() && !h.inherits && grant.Sent.Add(grant.For) > h.expiry {
		// The pledge must still reach past the cover when the ask after the next is due.
		wasOver := now >= h.pledged
		h.pledged = max(h.pledged, grant.Sent.Add(Term+Notice+2*(h.between()-Renewal)))
		h.hurried = h.hurried || wasOver
	}
}

// between returns the longest that the node leaves between two asks.
func (h *Holder) between() time.Duration {
	if h.sparing {
		return max(h.pace, SparingRenewal)
	}
	return max(h.pace, Renewal)
}

// take brings the node's own watts up to date. held is what it holds, or held until a lease that has just ended.
func (h *Holder) take(now mono.Time, held site.Watts) {
	if now >= h.lowered {
		h.highest, h.lowered = h.falling, mono.Never
	}
	switch {
	case now >= h.pledged:
		h.taken = h.highest
	case !h.leased:
		h.taken = min(max(h.taken, h.keepable(now, held)), h.highest)
	case held >= h.taken && now < h.leaves():
		h.taken = -h.ask.Gap
	default:
		h.taken = min(h.taken, h.highest)
	}
}

// until returns when the node's right to more than its allocation ends.
func (h *Holder) until() mono.Time { return min(h.expiry, h.covered, h.permitted(), h.importedUntil()) }

// leaves returns when the limits must start down toward the allocation.
func (h *Holder) leaves() mono.Time { return h.until().Add(-h.lead - ahead) }

// pledge fills in what an ask says of the allocation.
func (h *Holder) pledge(now mono.Time) {
	h.ask.Taken = h.stated()
	h.ask.Bounds = h.bounds(now)
	if now < h.trusted {
		h.ask.Pledge, h.ask.Allocation = 0, h.span
		return
	}
	h.ask.Pledge, h.ask.Allocation = max(h.guarded.Sub(now), 0), h.highest
}

// Entitlement returns what the node may be drawing, now and later.
func (h *Holder) Entitlement(now mono.Time) Entitlement {
	held, expiry := h.Held(now)
	kept := min(max(h.keepable(now, held), h.taken), h.highest)
	return Entitlement{Watts: held, Until: h.until(), Expiry: expiry, Stands: h.stands, Fallback: Fallback{kept, h.highest, h.pledged}}
}

// Usable is what the agent may order.
type Usable struct {
	Watts  site.Watts
	Expiry mono.Time
	// Standing says that the node lives on its allocation. Such an order is renewed by the agent alone.
	Standing bool
	// Changes is when this next changes, with no news.
	Changes mono.Time
}

// usable is [Holder.Usable], but for the named limits.
func (h *Holder) usable(now mono.Time) Usable {
	held, _ := h.Held(now)
	until, own := h.until(), min(h.taken, h.allocation)
	switch {
	case h.highest == 0 && h.Standing(now): // Its ballast lasts as long as its leave.
		return Usable{Expiry: min(now.Add(Term-Drift), h.stands), Changes: now.Add(Renewal)}
	case h.highest == 0 && !h.leased:
		return Usable{Expiry: until, Changes: mono.Never}
	// The guard floors it in time. A feeder that begins to rest ends the cover and not the lease, and the guard would put out the ballast for nothing.
	case h.highest == 0 && now < until && (until == h.expiry || !h.rests):
		return Usable{Watts: held, Expiry: until, Changes: mono.Never}
	case now < h.leaves():
		return Usable{Watts: max(held, own), Expiry: until, Changes: h.leaves()}
	}
	usable := Usable{Watts: max(min(h.keepable(now, held), h.allocation), own), Expiry: now.Add(Term - Drift), Standing: true, Changes: now.Add(Renewal)}
	if h.highest == 0 { // With no allocation to land on, its ballast ends with its lease.
		usable.Expiry = h.expiry
	}
	if now < h.pledged {
		usable.Changes = min(usable.Changes, h.pledged)
	}
	return usable
}

// Fallback returns what an order is to tell the guard, if its limits need so many watts.
// The node hands back none of the watts that it names until [Holder.Guarded] has had a later one.
func (h *Holder) Fallback(now mono.Time, needed site.Watts) Fallback {
	held, _ := h.Held(now)
	kept := min(max(min(h.keepable(now, held), h.Needs(needed)), h.taken), h.allocation)
	h.kept = max(h.kept, kept)
	return Fallback{kept, h.allocation, h.pledged}
}

// Guarded records that the guard has taken the latest order, which had this Fallback.
func (h *Holder) Guarded(now mono.Time, fallback Fallback) {
	h.trusted, h.inherits = min(h.trusted, now.Add(h.lead)), false
	h.guarded, h.kept = fallback.From, fallback.Kept
	if fallback.Allocation == h.allocation && h.allocation < h.highest && h.lowered == mono.Never {
		h.falling, h.lowered = h.allocation, now.Add(h.lead)
	}
}
