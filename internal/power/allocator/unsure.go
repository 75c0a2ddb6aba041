package allocator

import (
	"slices"
	"time"

	"splay/internal/base/site"
)

// tellUnsure says on which feeders a live node may at present go unheard. This Host ran for so long in the round.
//
// A node asks its feeder's primary, and then the standby, so the load on any other server says nothing of it.
// If half of the servers are overloaded, though, the cause may be one that they all share.
func (h *Host) tellUnsure(ran time.Duration) {
	h.news.Unsure = h.leader != nil && (ran == 0 || slices.ContainsFunc(h.leader.health.Overloaded, h.sheds))
	h.news.Unaffected = nil
	if !h.news.Unsure || ran == 0 || h.voucher.Crowded() {
		return
	}
	for _, f := range h.feeders {
		if f.route.Up && !h.sheds(f.route.Primary.ID) && !h.sheds(f.route.Standby.ID) {
			h.news.Unaffected = append(h.news.Unaffected, f.id)
		}
	}
}

// sheds reports whether the leader hears that a server may be turning nodes away.
func (h *Host) sheds(id site.ControllerID) bool {
	_, heard := h.voucher.Hears(id)
	return (heard || id == h.self.ID) && slices.Contains(h.leader.health.Overloaded, id)
}
