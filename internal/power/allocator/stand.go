package allocator

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// This file says which nodes stand, and calls them. lease/stand.go has the protocol, and calm.go what a standing feeder is spared.
//
// The feeders of a large sealed site rest, so that none of their nodes lends or borrows. A node is then given leave to stand
// unless its primary awaits something from it. The invariant is that
//
//	A standing node is called as soon as it would no longer be given leave.
//
// One function, [Host.awaits], decides both. So standing can hold up nothing that a renewal would have brought.
//
// # One rule of silence
//
// A node is due when its leave ends, and a call ends that at once. Every wait for a node counts from there, by [node.late].

const (
	// callAgain is the time between two calls of a node that has not asked.
	callAgain = 2 * lease.PingEvery
	// A feeder's calls are spread over spreadRounds. A Host makes at most mostCalls in a round, which is about what one core answers.
	spreadRounds = 4
	mostCalls    = 1024
)

// onLeave is what a Host keeps of a node that it may have let stand.
type onLeave struct {
	// leave is how long after it was heard the node is due. It is 0 unless the node stands.
	leave time.Duration
	// callAt is when it is next to be called. It is 0 unless the node is among the Host's calls.
	callAt mono.Time
	queued bool
	// These are what the node has, by its latest request and the answer to that.
	assigned, scheduled uint64
	allotted            site.Watts
}

// late returns for how long the node has been due, counted from some instant of its latest request.
func (n *node) late(now, since mono.Time) time.Duration { return now.Sub(since) - n.leave }

// siteStands reports whether the leader would have the site's nodes stand.
func (h *Host) siteStands() bool { return h.sealed() && h.contract.Stands }

// heartbeat returns how much longer than a renewal any of the site's nodes may take to come to a Host that cannot call it.
func (h *Host) heartbeat() time.Duration {
	if h.siteStands() {
		return lease.Heartbeat
	}
	return 0
}

// wouldStand reports whether a feeder is to rest so that its nodes can stand. A meter on a limit is compared with the nodes' draw
// of the same instant, so a feeder beneath one does not.
func (f *feeder) wouldStand() bool { return f.heartbeat > 0 && f.metered == 0 }

// feederStands reports whether this Host may give any of a feeder's nodes leave. A cut waits for what the nodes overdraw, so they renew meanwhile.
func (h *Host) feederStands(f *feeder) bool {
	keeper := f.sealing.keeper
	if !f.wouldStand() || !f.ledger.Primary() || !f.loans.Resting || keeper == nil || !keeper.Opened() {
		return false
	}
	return !f.ledger.Cutting() && !f.ledger.MakesRoom()
}

// awaits reports whether the primary of a standing feeder has something to tell a node, or waits to hear something from it.
func (h *Host) awaits(now mono.Time, n *node) bool {
	book, page := h.voucher.Book(), n.feeder.ledger.Page()
	uncounted := n.epoch != page.Epoch || page.Counting() && page.Lowers() && !n.confirmed()
	lowered := min(n.left(page.Allocation(n.Weight, n.protected), n.feeder.concession()), h.ceilingOf(n)) < n.allotted
	unfitted := n.outlet.Limited() && n.fitted != book.Wiring.Changed && h.fitsCount(now)
	untried := n.sighting.told != book.Trial || n.unseen > 0 && book.CutWaits(n.feeder.id)
	read := n.spoke < n.wanted && now.Sub(n.wanted) < ReadTimeout
	return uncounted || lowered || unfitted || untried || read || n.assigned < n.Assignment.Version || n.scheduled != h.scheduleDigest(n)
}

// ceilingOf returns the most that the named limits leave of a node's allocation.
func (h *Host) ceilingOf(n *node) site.Watts {
	if !n.outlet.Limited() {
		return n.span
	}
	return min(n.outlet.Ceiling(), n.feeder.limits.Own(&n.outlet))
}

// giveLeave ends the answer to a request that this Host has served.
func (h *Host) giveLeave(now mono.Time, n *node, request *wire.Request, grant *lease.Grant) {
	if n.assigned != request.Assigned || len(request.Tasks) > 0 {
		n.feeder.move(now)
	}
	n.assigned, n.scheduled, n.allotted = request.Assigned, request.Scheduled, grant.Allocation
	hearsUs := request.Lease.Echo != 0 && now.Sub(n.pledge.echo) <= lately
	willing := request.Lease.CanStand && hearsUs && n.badLimits == 0
	var leave time.Duration
	if willing && grant.For > 0 && !grant.Lend && h.feederStands(n.feeder) && !h.awaits(now, n) {
		leave = lease.Heartbeat
	}
	grant.Leave = leave
	n.setLeave(leave)
}

// setLeave ends any call, and tells all who time the node when it is due.
func (n *node) setLeave(leave time.Duration) {
	if leave == 0 && n.leave == 0 {
		return
	}
	n.leave, n.callAt = leave, 0
	n.outlet.Hear(n.heard.Add(leave + silentAfter))
	if keeper := n.feeder.sealing.keeper; keeper != nil {
		keeper.Excuse(n.ID, leave)
	}
}

// call has a standing node called in a round or so.
func (h *Host) call(now mono.Time, n *node) {
	if n.leave == 0 || n.callAt != 0 {
		return
	}
	n.callAt = now
	if !n.queued {
		n.queued, h.calls = true, append(h.calls, n)
	}
}

// callAwaited calls those of a feeder's standing nodes that may no longer stand.
func (h *Host) callAwaited(now mono.Time, f *feeder) {
	stands := h.feederStands(f)
	for i, n := range f.nodes {
		if n.leave > 0 && n.answers(now) && (!stands || h.awaits(now, n)) {
			h.call(now.Add(time.Duration(i%spreadRounds)*lease.PingEvery), n)
		}
	}
}

// callForOrders calls the nodes that a feeder's keeper has orders for, and reports whether there are any.
// Orders can wait for the heartbeats, so they do while this Host is overloaded.
func (h *Host) callForOrders(now mono.Time, f *feeder) (some bool) {
	keeper := f.sealing.keeper
	if keeper == nil || !h.feederStands(f) || h.gate.pace > 0 || len(h.calls) >= mostCalls {
		return false
	}
	for id := range keeper.Awaited(now) {
		if n := h.node(id); n != nil {
			h.call(now, n)
			some = true
		}
	}
	return some
}

// sendCalls makes the calls that are due. It gives up on a node that has come to count as silent.
func (h *Host) sendCalls(now mono.Time) {
	waiting, made := h.calls[:0], 0
	for _, n := range h.calls {
		if n.callAt == 0 || !n.answers(now) || h.node(n.ID) != n {
			n.queued, n.callAt = false, 0
			continue
		}
		waiting = append(waiting, n)
		if now < n.callAt || made == mostCalls {
			continue
		}
		n.leave, n.callAt = min(n.leave, max(now.Sub(n.heard), 1)), now.Add(max(callAgain, h.gate.pace))
		made++
		h.ports.Call(n.ID)
	}
	h.counters.Calls += uint64(made)
	clear(h.calls[len(waiting):])
	h.calls = waiting
}
