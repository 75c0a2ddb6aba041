package allocator

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

const (
	// refetch is how long an allocator waits for a page before it asks any controller again.
	refetch = 100 * time.Millisecond
	// While a pass over the site has lasted for longPass, each feeder that the allocator serves is passed over that often.
	longPass = 100 * time.Millisecond
	// perPage bounds the nodes and tasks of a Page, but for its last node's tasks.
	perPage = 256
	// slicesPerTask is how many of a node's slices take the room of a task.
	slicesPerTask = 6
)

// Fetch asks a controller for the nodes, from an id on, that have changed after a Raft index.
type Fetch struct {
	Since uint64      `wire:"1"`
	From  site.NodeID `wire:"2"`
	// With OnFeeder, it asks only for one Feeder's nodes, and for all that were removed.
	OnFeeder bool          `wire:"3"`
	Feeder   site.FeederID `wire:"4"`
}

// Page answers a Fetch. It may hold nodes that have not changed.
type Page struct {
	Fetch   Fetch         `wire:"1"`
	Applied uint64        `wire:"2"` // the index that it reflects
	Nodes   []Node        `wire:"3"`
	Removed []site.NodeID `wire:"4"`
	// Next is the From of the next page, or 0 if this is the last. No node has an id from End on.
	Next site.NodeID `wire:"5"`
	End  site.NodeID `wire:"6"`
	// Listed is the Book.Version that it reflects.
	Listed uint64 `wire:"7"`
	// Sealed says that the site is sealed as of Applied.
	Sealed bool `wire:"1000"`
}

// replica is how an allocator, which has no Raft log, keeps its copy of the nodes.
// It makes one pass over the ids after another. Raft's indexes mean the same at
// every controller, so any page may come from any that is not behind the last.
//
// A pass over a large site can take seconds, and no lease or recount may wait for that.
// So each feeder that the allocator serves meanwhile has short passes of its own.
type replica struct {
	next   Fetch
	first  uint64 // Applied of this pass's first page, which is the next pass's Since
	listed uint64 // Listed of that page
	newest uint64 // Applied of the latest page
	began  mono.Time
	asked  mono.Time
}

// listedOn returns the Book.Version that the Host's records of a feeder's nodes are as new as.
func (h *Host) listedOn(f *feeder) uint64 { return max(h.listed, f.listed) }

// keptUp returns [Status.Applied]. An allocator does not lag while only the nodes that others serve are behind.
func (h *Host) keptUp() uint64 {
	if h.replica != nil {
		return h.reached
	}
	return h.applied
}

// changes is what a controller's Host keeps for the allocators.
type changes struct {
	// at holds, by node id, an index no earlier than the node's last change. An id
	// that was passed over counts as changed then, since a snapshot may have hidden it.
	at     []uint64
	latest uint64
	// feeders has each enrolled node's by id, so that a page can pass over the others' records unread.
	feeders []site.FeederID
	// partial says that some nodes are newer than the Host's applied index: see [Host.Preload].
	partial bool
}

func (c *changes) mark(id site.NodeID, index uint64) {
	for int(id) >= len(c.at) {
		c.at = append(c.at, index)
		c.feeders = append(c.feeders, 0)
	}
	c.at[id], c.latest = index, index
}

// fetch asks a controller that has just answered a ping for what it may have that is new.
func (h *Host) fetch(now mono.Time, r *replica, from site.ControllerID, applied uint64) {
	if applied >= r.newest && applied > r.next.Since && (r.asked == 0 || now.Sub(r.asked) >= refetch) {
		r.asked = now
		h.send(now, from, Message{Fetch: new(r.next)})
	}
}

// fetchServed begins or resumes the passes over the feeders that this allocator serves.
func (h *Host) fetchServed(now mono.Time, from site.ControllerID, applied uint64) {
	for _, f := range h.feeders {
		if !h.serves(f) || now.Sub(f.pages.began) < longPass {
			continue
		}
		if f.pages.next.Since < h.applied { // the whole site's has overtaken it
			f.pages.next = Fetch{Since: h.applied, OnFeeder: true, Feeder: f.id}
		}
		h.fetch(now, &f.pages, from, applied)
	}
}

func (h *Host) page(fetch Fetch) *Page {
	at := h.changes.at
	page := &Page{Fetch: fetch, Applied: h.applied, Listed: h.listed, Sealed: h.storedSeal, End: site.NodeID(len(at))}
	for id, size := fetch.From, 0; id < page.End && h.changes.latest > fetch.Since; id++ {
		switch {
		case at[id] <= fetch.Since:
		case fetch.OnFeeder && h.changes.feeders[id] != fetch.Feeder && h.node(id) != nil:
		case size >= perPage:
			page.Next = id
			return page
		case h.node(id) != nil:
			page.Nodes = append(page.Nodes, h.nodes[id].Node)
			size += 1 + len(h.nodes[id].Assignment.Tasks) + len(h.nodes[id].Outlet.Slices)/slicesPerTask
		case fetch.Since != 0:
			page.Removed = append(page.Removed, id)
			size++
		}
	}
	return page
}

// turn reports whether a page is the one that is awaited, and if so goes on to the next.
func (r *replica) turn(page *Page) bool {
	if page.Fetch != r.next || page.Applied < r.newest {
		return false
	}
	if r.newest, r.asked = page.Applied, 0; r.next.From == 0 {
		r.first, r.listed = page.Applied, page.Listed
	}
	r.next.From = page.Next
	if page.Next == 0 {
		r.next.Since = r.first
	}
	return true
}

func (h *Host) takePage(now mono.Time, from site.ControllerID, page *Page) {
	r := h.replica
	if page.Fetch.OnFeeder && int(page.Fetch.Feeder) < len(h.feeders) {
		r = &h.feeders[page.Fetch.Feeder].pages
	}
	r.newest = h.replica.newest // all the passes write the same records
	if !r.turn(page) {
		return
	}
	h.replica.newest = page.Applied
	h.storedSeal = page.Sealed
	if page.Fetch.From == 0 {
		r.began = now
	}
	for _, node := range page.Nodes {
		h.setNode(&node)
	}
	for _, id := range page.Removed {
		h.removeNode(id)
	}
	if page.Next != 0 {
		h.fetch(now, r, from, page.Applied)
		if r == h.replica && h.Ready() && now.Sub(r.began) >= longPass {
			h.fetchServed(now, from, page.Applied)
		}
		return
	}
	for id := page.End; int(id) < len(h.nodes); id++ {
		h.removeNode(id)
	}
	h.reached = max(h.reached, r.first)
	if page.Fetch.OnFeeder {
		h.feeders[page.Fetch.Feeder].listed = r.listed
		return
	}
	h.applied, h.listed = r.first, r.listed
	h.voucher.SetReady()
}
