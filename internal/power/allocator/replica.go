package allocator

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

const (
	// refetch is how long an allocator waits for a page before it asks any controller again.
	refetch = 100 * time.Millisecond
	// perPage bounds the nodes and tasks of a Page, but for its last node's tasks.
	perPage = 256
	// slicesPerTask is how many of a node's slices take the room of a task.
	slicesPerTask = 6
)

// Fetch asks a controller for the nodes, from an id on, that have changed after a Raft index.
type Fetch struct {
	Since uint64      `wire:"1"`
	From  site.NodeID `wire:"2"`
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
	// Listed is the Book.Version that it reflects. The last release sends none.
	Listed uint64 `wire:"7"`
}

// replica is how an allocator, which has no Raft log, keeps its copy of the nodes.
// It makes one pass over the ids after another. Raft's indexes mean the same at
// every controller, so any page may come from any that is not behind the last.
type replica struct {
	next   Fetch
	first  uint64 // Applied of this pass's first page, which is the next pass's Since
	listed uint64 // Listed of that page
	newest uint64 // Applied of the latest page
	asked  mono.Time
}

// changes is what a controller's Host keeps for the allocators.
type changes struct {
	// at holds, by node id, an index no earlier than the node's last change. An id
	// that was passed over counts as changed then, since a snapshot may have hidden it.
	at     []uint64
	latest uint64
}

func (c *changes) mark(id site.NodeID, index uint64) {
	for int(id) >= len(c.at) {
		c.at = append(c.at, index)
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

func (h *Host) page(fetch Fetch) *Page {
	at := h.changes.at
	page := &Page{Fetch: fetch, Applied: h.applied, Listed: h.listed, End: site.NodeID(len(at))}
	for id, size := fetch.From, 0; id < page.End && h.changes.latest > fetch.Since; id++ {
		switch {
		case at[id] <= fetch.Since:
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
	if !r.turn(page) {
		return
	}
	for _, node := range page.Nodes {
		// The last release sends no weights, and a node that does not change is never fetched again. One that is off
		// or has its peak reserved weighs less than this, but its record changes as it comes back.
		if page.Listed == 0 {
			node.Weight = node.Hardware.NodePeak() - node.Hardware.NodeFloor()
		}
		h.setNode(&node)
	}
	for _, id := range page.Removed {
		h.removeNode(id)
	}
	if page.Next != 0 {
		h.fetch(now, r, from, page.Applied)
		return
	}
	for id := page.End; int(id) < len(h.nodes); id++ {
		h.removeNode(id)
	}
	h.applied, h.listed = r.first, r.listed
	h.voucher.SetReady()
}
