package allocator

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// This file tells the leader which nodes fit their ceilings.

// fitWithin is how long the leader waits for every node to confirm a change of the slices. Asks confirm from about 1.5 s on.
const fitWithin = 2200 * time.Millisecond

// seenLasts is how long the leader goes by a word that a node has no unseen accelerator. That comes at least once a second.
const seenLasts = 1500 * time.Millisecond

// longestRest is for how long an accelerator that has overdrawn is taken to be only resting, unless its node's record has the fault by then.
const longestRest = 10 * time.Second

// Fit says that every node beneath a limit has confirmed the slices of a [lease.Wiring.Changed], but for those Missing.
type Fit struct {
	Changed uint64
	Missing []site.NodeID
	// Unseen are those of the others that may have an unseen accelerator since that [lease.Book.Trial], in order.
	Unseen []site.NodeID
	Trial  uint64
}

// fitting is the leader's wait for the nodes to confirm one change.
type fitting struct {
	changed uint64
	since   time.Duration // in leader.ran
	trial   uint64
	seen    map[site.NodeID]time.Duration // until when each counts as that, in leader.ran
}

// sendFits tells the leader which of this Host's nodes have confirmed the latest change.
// It goes on doing so afterwards, for a new leader and for nodes that return.
func (h *Host) sendFits(now mono.Time) {
	book := &h.voucher.Book().Wiring
	if book.Changed == 0 || !h.fitsDue() {
		return
	}
	for heard := range h.roll(anyFeeder, func(n *node) bool { return n.fitted == book.Changed }) {
		heard.Fitted = book.Changed
		h.send(now, h.role.Leader, Message{Heard: heard})
	}
	if !h.voucher.Book().LimitsWait {
		return
	}
	trial := h.voucher.Book().Trial
	for heard := range h.roll(anyFeeder, func(n *node) bool { return n.fitted == book.Changed && n.sighting.seen == trial && n.served(now) }) {
		heard.Fitted, heard.Seen = book.Changed, trial
		h.send(now, h.role.Leader, Message{Heard: heard})
	}
}

// takeFit takes another Host's word of one node.
func (h *Host) takeFit(n *node, heard *Heard) {
	n.fitted = max(n.fitted, heard.Fitted)
	if fitting := &h.leader.fitting; heard.Seen != 0 && heard.Seen == fitting.trial && heard.Fitted == fitting.changed {
		fitting.seen[n.ID] = h.leader.ran + seenLasts
	}
}

// sighting is what a Host knows of whether a node has an unseen accelerator.
type sighting struct {
	// told is the latest trial that it has told the node of, first at toldAt, and seen is the one since which the node has none, or 0.
	told, seen uint64
	toldAt     mono.Time
	failsUntil mono.Time
	// unseen is the node's latest figure. overLimit says that it has such an accelerator, and draws more than its limits allow.
	unseen    site.Watts
	overLimit bool
}

// noteSeen takes a request, whose watts the node has already. A new agent can tell only once it knows its tasks.
// A failed accelerator counts for the named limits only once it is on record, and it overdraws only while its job computes.
func (n *node) noteSeen(now mono.Time, request *wire.Request, trial uint64) {
	s := &n.sighting
	if s.told != trial {
		s.told, s.toldAt = trial, now
	}
	overLimit := n.unseen > 0 && request.Demand.Excess > 0
	if n.unseen != s.unseen || overLimit != s.overLimit { // The leader may be waiting for just this.
		n.feeder.move(now)
	}
	s.unseen, s.overLimit = n.unseen, overLimit
	if n.failed > 0 {
		s.failsUntil = now.Add(longestRest)
	}
	knows := request.Assigned != 0 && request.Lease.Echo >= s.toldAt
	if s.seen = 0; knows && n.unseen == 0 && (now >= s.failsUntil || n.outlet.Suspect > 0) {
		s.seen = trial
	}
}

func (h *Host) fitsDue() bool {
	return h.round%roundsPerSecond == 0 || h.voucher.Book().Wiring.Fitting() && h.round%roundsPerReport == 0
}

// callFits tells the controller who has confirmed, once all have or the wait is over.
func (h *Host) callFits() {
	l, changed := h.leader, h.voucher.Book().Wiring.Changed
	if l.fitting.changed != changed {
		l.fitting = fitting{changed: changed, since: l.ran}
	}
	if trial := h.voucher.Book().Trial; l.fitting.trial != trial {
		l.fitting.trial, l.fitting.seen = trial, map[site.NodeID]time.Duration{}
	}
	if changed == 0 || h.listed < changed || !h.fitsDue() {
		return
	}
	fit, patient := Fit{Changed: changed, Trial: l.fitting.trial}, l.ran-l.fitting.since < fitWithin
	for _, n := range h.nodes {
		if n == nil || !n.outlet.Limited() || n.Weight == 0 {
			continue
		}
		if n.fitted == changed {
			if h.voucher.Book().LimitsWait && l.fitting.seen[n.ID] < l.ran {
				fit.Unseen = append(fit.Unseen, n.ID)
			}
			continue
		}
		if patient {
			return
		}
		fit.Missing = append(fit.Missing, n.ID)
	}
	h.news.Fit = &fit
}
