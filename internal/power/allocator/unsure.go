package allocator

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// tellUnsure says on which feeders a live node may at present go unheard. This Host ran for so long in the round.
//
// A node asks its feeder's primary, and then the standby, so the load on any other server says nothing of it.
// If half of the servers are overloaded, though, the cause may be one that they all share.
func (h *Host) tellUnsure(now mono.Time, ran time.Duration) {
	regroups := func(f *feeder) bool { return f.regroups(now) }
	h.news.Unsure = h.leader != nil && (ran == 0 || slices.ContainsFunc(h.voucher.Servers(), h.sheds) || slices.ContainsFunc(h.feeders, regroups))
	h.news.Unaffected = nil
	if !h.news.Unsure || ran == 0 {
		return
	}
	for _, f := range h.feeders {
		unloaded := !h.voucher.Crowded() && !h.sheds(f.route.Primary.ID) && !h.sheds(f.route.Standby.ID)
		if f.route.Up && !regroups(f) && (unloaded || h.hearsNearlyAll(f)) {
			h.news.Unaffected = append(h.news.Unaffected, f.id)
		}
	}
}

// regroups reports whether a standing feeder's primary is down, or so new that nodes which have backed off may have yet to find it.
func (f *feeder) regroups(now mono.Time) bool {
	return f.wouldStand() && f.unsettled != 0 && now.Sub(f.unsettled) < lease.Regroup
}

// hearsNearlyAll reports whether a standing feeder's primary, however slow, hears all but a twentieth of its nodes, or all but one.
// A large site nearly always has slow servers, and would otherwise never give up a node.
func (h *Host) hearsNearlyAll(f *feeder) bool {
	const part = 20
	return f.rests() && !h.voucher.Awaited(f.route.Primary.ID) && f.loans.SilentNodes <= max(len(f.nodes)/part, 1)
}

// sheds reports whether the leader hears that a server may be turning nodes away, or waits for one that has stalled.
func (h *Host) sheds(id site.ControllerID) bool {
	_, heard := h.voucher.Hears(id)
	return (heard || id == h.self.ID) && slices.Contains(h.leader.health.Overloaded, id) || h.voucher.Awaited(id)
}
