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
// The feeders of a large sealed site rest, so that none of their nodes lends or borrows, and any node that can is given leave to stand.
// The invariant is that
//
//	A standing node that its server awaits anything from is among that server's calls.
//
// One function, [Host.awaits], decides that. A node that is still awaited after its answer is called again a renewal later. So standing holds
// up nothing that a renewal would have brought, and a server that is overloaded need only call more slowly. Nodes that renewed by themselves
// meanwhile would keep it overloaded: they would find its answers late, and wander between it and the standby.
//
// # One rule of silence
//
// A node is due when its leave ends, and a call ends that at once. Every wait for a node counts from there, by [node.late].

const (
	// callAgain is the time between two calls of a node that has not asked.
	callAgain = 2 * lease.PingEvery
	// A pause of under leastPause loses no ask, and sends no node to the standby.
	leastPause = 200 * time.Millisecond
	// drainsWithin is how soon after a pause a Host has answered the asks that waited for it.
	drainsWithin = 150 * time.Millisecond
	// A Host makes up to firstCalls in a round. It doubles that while its queue of requests is short, up to mostCalls,
	// which is about what one core answers, and halves it while the queue is long.
	firstCalls, mostCalls = 32, 1024
)

// calls are the nodes that a Host is to call until they ask, in turn.
type calls struct {
	nodes []*node
	made  []*node // scratch space
	// most is how many it may make in the next round.
	most int
}

// onLeave is what a Host keeps of a node that it may have let stand.
type onLeave struct {
	// leave is how long after it was heard the node is due. It is 0 unless the node stands.
	leave time.Duration
	// callAt is when it is next to be called. It is 0 unless the node is among the Host's calls.
	callAt mono.Time
	queued bool
	// prolonged is when this Host last prolonged the leave that the node has from another. It is 0 once the node has asked again.
	prolonged mono.Time
	// These are what the node has, by its latest request and the answer to that.
	assigned, scheduled uint64
	allotted            site.Watts
}

// late returns for how long the node has been due, counted from some instant of its latest request.
func (n *node) late(now, since mono.Time) time.Duration { return now.Sub(since) - n.leave }

// siteStands reports whether the leader would have the site's nodes stand. What a store gives them is mostly a loan,
// but what it takes is none, and their heartbeats renew that.
func (h *Host) siteStands() bool {
	gives := h.sealed() && h.contract.Store != nil && h.contract.Store.Gives
	return h.sealed() && h.contract.Stands && !gives
}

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

// rests reports whether it does. Every Host then gives leave to the feeder's nodes that have strayed to it. With a lease from there, a node
// would ask both that Host and its primary ten times a second, and a primary that had once been overloaded would stay so.
func (f *feeder) rests() bool { return f.wouldStand() && f.loans.Resting }

// givesLeave reports whether this Host serves such a feeder.
func (h *Host) givesLeave(f *feeder) bool { return f.rests() && h.serves(f) }

// feederStands reports whether it does so, and awaits nothing from all of them at once. A cut waits for what the nodes overdraw.
func (h *Host) feederStands(f *feeder) bool {
	keeper := f.sealing.keeper
	kept := f.ledger.Primary() && keeper != nil && keeper.Opened()
	return kept && h.givesLeave(f) && !f.ledger.Cutting() && !f.ledger.MakesRoom()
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
	if !n.mayStand(request, grant) {
		n.setLeave(0)
		return
	}
	grant.Leave = lease.Heartbeat
	n.setLeave(grant.Leave)
	// A session's first ask cannot be dated, and a task's end is repeated until the log has it. In a flood the heartbeats do that.
	unfinished := request.Lease.Echo == 0 || len(request.Tasks) > 0 && len(h.calls.nodes) < firstCalls
	awaitsAll := h.serves(n.feeder) && !h.feederStands(n.feeder)
	if unfinished || awaitsAll || h.awaits(now, n) {
		h.call(now.Add(lease.Renewal-lease.PingEvery), n)
	}
}

// mayStand reports whether an answer can give the node leave.
func (n *node) mayStand(request *wire.Request, grant *lease.Grant) bool {
	willing := request.Lease.CanStand && request.BadLimits == 0
	return willing && grant.For > 0 && !grant.Lend && n.feeder.rests()
}

// prolongLeave ends the answer to a request whose session this Host does not keep.
//
// A late server is named as the standby only if all the others are late too. Their nodes would all go on asking the few
// that prolonged their leave, which are the controllers. So those give none, and the nodes back off.
func (h *Host) prolongLeave(now mono.Time, n *node, request *wire.Request, grant *lease.Grant) {
	n.setLeave(0)
	if n.mayStand(request, grant) && !h.voucher.Awaited(n.feeder.route.Standby.ID) {
		grant.Leave, n.prolonged = lease.Heartbeat, now
	}
}

// callProlonged calls the nodes that are waiting out a heartbeat on this Host's word that their primary is up, now that it is not.
func (h *Host) callProlonged(now mono.Time, f *feeder) {
	for _, n := range f.nodes {
		if n.prolonged != 0 && now.Sub(n.prolonged) < lease.Heartbeat {
			h.call(now, n)
		}
	}
}

// standsIn reports whether a standing feeder's primary has stopped answering, so that its nodes' leave rests on this Host.
// They are then served like its own, however busy it is.
func (h *Host) standsIn(f *feeder) bool {
	absent := !f.route.Up || h.voucher.Awaited(f.route.Primary.ID)
	return absent && f.rests() && !h.voucher.Awaited(f.route.Standby.ID)
}

// excusePause keeps a pause of this process from counting as its standing nodes' silence. It was to have run at due.
//
// The asks that came meanwhile are too old to answer. If those nodes counted as silent, a cut would take their whole
// allocations from the share, and leave none to the feeder. So each has as much longer, or the heartbeat that it may be waiting out
// on the standby's word. It is called if it is still overdue once the queue has drained.
func (h *Host) excusePause(now, due mono.Time) {
	pause := now.Sub(due)
	if pause < leastPause || pause > lease.LongestStall || !h.siteStands() {
		return
	}
	for _, f := range h.feeders {
		if !h.givesLeave(f) {
			continue
		}
		for _, n := range f.nodes {
			if n.leave == 0 || n.heard > due || !n.answers(due) {
				continue
			}
			awaited := n.callAt != 0 || n.late(now, n.heard) > 0
			n.setLeave(min(n.leave+max(pause, lease.Heartbeat), lease.Heartbeat+lease.LongestStall))
			if awaited {
				h.call(now.Add(drainsWithin), n)
			}
		}
	}
}

// setLeave ends any call, and tells all who time the node when it is due.
func (n *node) setLeave(leave time.Duration) {
	n.callAt, n.prolonged = 0, 0
	if leave == 0 && n.leave == 0 {
		return
	}
	n.leave = leave
	n.outlet.Hear(n.heard.Add(leave + silentAfter))
	if keeper := n.feeder.sealing.keeper; keeper != nil {
		keeper.Excuse(n.ID, leave)
	}
}

// call has a standing node called from an instant on, in its turn.
func (h *Host) call(from mono.Time, n *node) {
	if n.leave == 0 && n.prolonged == 0 || n.callAt != 0 && n.callAt <= from {
		return
	}
	n.callAt = from
	if !n.queued {
		n.queued, h.calls.nodes = true, append(h.calls.nodes, n)
	}
}

// callAwaited calls those of a feeder's standing nodes that it awaits something from.
func (h *Host) callAwaited(now mono.Time, f *feeder) {
	stands := h.feederStands(f)
	for _, n := range f.nodes {
		if n.leave > 0 && n.callAt == 0 && n.answers(now) && (!stands || h.awaits(now, n)) {
			h.call(now, n)
		}
	}
}

// callForOrders calls the nodes that a feeder's keeper has orders for, and reports whether there are any.
func (h *Host) callForOrders(now mono.Time, f *feeder) (some bool) {
	keeper := f.sealing.keeper
	if keeper == nil || !h.feederStands(f) {
		return false
	}
	for id := range keeper.Awaited(now) {
		some = true
		if n := h.node(id); n != nil && n.callAt == 0 {
			h.call(now, n)
		}
	}
	return some
}

// sendCalls makes the calls that are due, and puts those nodes last. It gives up on a node that has come to count as silent.
func (h *Host) sendCalls(now mono.Time) {
	c := &h.calls
	waiting, made := c.nodes[:0], c.made[:0]
	for _, n := range c.nodes {
		switch {
		case n.callAt == 0 || !n.answers(now) && n.prolonged == 0 || h.node(n.ID) != n:
			n.queued, n.callAt = false, 0
		case now < n.callAt || len(made) >= c.most:
			waiting = append(waiting, n)
		default:
			n.callAt = now.Add(max(callAgain, h.gate.pace))
			if h.gate.pace == 0 { // or its ask may be turned away
				n.leave = min(n.leave, max(now.Sub(n.heard), 1))
			}
			if n.prolonged != 0 { // It may find its new primary without asking here again, so one call must do.
				n.callAt = 0
			}
			made = append(made, n)
			h.ports.Call(n.ID)
		}
	}
	c.nodes, c.made = append(waiting, made...), made
	h.counters.Calls += uint64(len(made))
	switch {
	case h.gate.behind:
		c.most = max(c.most/2, 1)
	case h.gate.pace > 0:
		c.most = min(c.most+c.most/8+1, len(made)+firstCalls, mostCalls)
	default:
		c.most = min(max(2*len(made), firstCalls), mostCalls)
	}
}
