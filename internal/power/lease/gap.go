package lease

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// An idle node cannot draw its whole floor. It lends the difference, its gap, just as it lends its allocation. The Book keeps
// every floor whole, so a node that has not pledged has its floor and its allocation, whatever has failed. The invariant is
//
//	No node draws any of its gap, and so none starts a job, unless it holds those watts or its pledge has ended.
//
// Each epoch mints its feeder's Gaps beside its Share, and a session counts from [Ask.Gap] under the node's floor. So a
// busy node holds its gap like any other watts, and an idle one hands it back. A cover keeps every gap that is not pledged:
//
//	owed += MostGaps − Σ over the pledged nodes: Ask.Gap
//
// What was minted is thus owed again unless a node has said that it counts from lower down. So the cap holds whatever
// Gaps is, and a node may join, leave or state another gap with no handshake. A start takes no recount, and no entry in the log:
//
//	0        the server learns of the job, and stops lending that node's gap
//	≤ 0.1 s  the node asks; the answer has the job, and the gap as far as the pool does
//	         the node starts the job once it holds the whole gap, and hands none of it back until the job has gone
//
// Under a surge rating a node with light jobs may lend some of its gap too. What it then draws beyond its grant
// is the rating's, like any other excess, and the agent keeps enough in its bucket to last until the pledge ends.
//
// Outside of an Ask and a Ledger, watts still count from the floor. Those of a node that lends its gap are negative.

// holds returns what the session has above the node's floor, leased or not.
func (h *Holder) holds() site.Watts { return h.given - h.ask.Returned - h.ask.Gap }

// countFromGap has the node count its watts from under its floor, for as long as this agent runs.
// It waits until all that the node holds is within the allocation, since that can be taken in their place.
func (h *Holder) countFromGap() {
	if h.ask.Gap == h.gap || h.holds() > h.highest {
		return
	}
	if h.expiry != 0 {
		h.taken = max(h.taken, h.holds())
	} else if !h.busy && !h.knowsLast { // Nothing has started, and the last agent may have lent the gap.
		h.taken, h.heir.Kept = -h.gap, -h.gap
	}
	h.ask.Gap = h.gap
}

// Spare says how much of its floor the node can do without for now. It hands back no more than that.
// working says that it may be drawing the rest already, and is not only waiting for it.
func (h *Holder) Spare(watts site.Watts, working bool) {
	h.working = working
	watts = min(watts, h.ask.Gap)
	h.hurried = h.hurried || watts < h.ask.Spare && h.holds() < -watts
	h.ask.Spare = watts
}

// short reports whether a working node has lent more of its floor than it can now spare. It then pledges
// no further, and states what it needs as taken, so that every later cover keeps that for it.
func (h *Holder) short() bool { return h.working && max(h.holds(), h.taken) < -h.ask.Spare }

// stated returns [Ask.Taken].
func (h *Holder) stated() site.Watts {
	if h.short() {
		return h.ask.Gap - h.ask.Spare
	}
	return max(h.taken+h.ask.Gap, 0)
}

// Needs returns what the node must hold if its limits cost so many watts above the floor.
func (h *Holder) Needs(cost site.Watts) site.Watts {
	if cost > 0 {
		return cost
	}
	return -h.ask.Spare
}

// HasFloor reports whether the node may draw its whole floor from now on, even if it hears nothing more, provided that it spares none.
func (h *Holder) HasFloor(now mono.Time) bool {
	return h.ask.Gap == 0 && h.expiry != 0 || h.ask.Gap > 0 && h.Entitlement(now).Fallback.At(now) >= 0
}

// Mint returns all the watts of the feeder's latest epoch.
func (f *Feeder) Mint() site.Watts { return f.Share + f.Gaps }
