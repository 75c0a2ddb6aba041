package allocator

import (
	"maps"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A controller whose log has stalled goes on serving leases, since the Book comes with the pongs. The nodes do not, so it
// would serve a revoked one for as long as the stall lasted. It therefore asks those that are ahead which nodes have gone,
// by the pages that allocators fetch.

// lagsAfter is how long a controller may take to apply what another has applied before it asks.
const lagsAfter = 200 * time.Millisecond

// dismissed is what a controller's Host knows of the removals that its own log has yet to bring.
type dismissed struct {
	// by has for each such node an index that reflects its removal.
	by map[site.NodeID]uint64
	// awaited is an index that another controller had applied at since.
	awaited uint64
	since   mono.Time
	pages   replica
}

// watchLag takes the index that another controller has applied.
func (h *Host) watchLag(now mono.Time, from site.ControllerID, applied uint64) {
	d := &h.dismissed
	if h.applied >= d.awaited {
		d.awaited, d.since = applied, now
		maps.DeleteFunc(d.by, func(_ site.NodeID, index uint64) bool { return index <= h.applied })
	}
	if now.Sub(d.since) < lagsAfter || !h.voucher.Ready() {
		return
	}
	if next := &d.pages.next; next.From == 0 {
		next.Since = max(next.Since, h.applied)
	}
	h.fetch(now, &d.pages, from, applied)
}

// takeDismissals takes the answer to a Fetch of watchLag's.
func (h *Host) takeDismissals(now mono.Time, from site.ControllerID, page *Page) {
	d := &h.dismissed
	if !d.pages.turn(page) {
		return
	}
	if d.by == nil {
		d.by = map[site.NodeID]uint64{}
	}
	for _, id := range page.Removed {
		d.by[id] = page.Applied
	}
	if page.Next != 0 {
		h.fetch(now, &d.pages, from, page.Applied)
	}
}
