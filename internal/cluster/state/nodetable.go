package state

import (
	"iter"
	"slices"

	"splay/internal/base/site"
)

// nodesPerPage makes a page 2 kB, and the list of pages 8 kB at the most nodes that a site may have.
const nodesPerPage = 256

// nodeTable holds the nodes' records by id. Ids are given out in turn, so it is an array, and a lookup is two loads where
// a tree's was a search of each level. The array is in pages, which a copy shares until one side changes them.
type nodeTable struct {
	// pages has nil where no node has ever been, as for the ids that a restore passes over.
	pages []*nodePage
	// owned marks the pages that no copy has.
	owned []bool
	count int
}

type nodePage struct {
	nodes [nodesPerPage]*Node
	// witnesses marks the nodes that may be made witnesses. To read that from each record takes 30 ms on the largest site.
	witnesses [nodesPerPage]bool
}

// Copy returns a table that later changes to either do not reach.
func (t *nodeTable) Copy() *nodeTable {
	clear(t.owned)
	return &nodeTable{pages: slices.Clone(t.pages), owned: make([]bool, len(t.pages)), count: t.count}
}

// Len returns the number of nodes.
func (t *nodeTable) Len() int { return t.count }

// Get returns a node, or nil.
func (t *nodeTable) Get(id site.NodeID) *Node {
	at := int(id / nodesPerPage)
	if at >= len(t.pages) || t.pages[at] == nil {
		return nil
	}
	return t.pages[at].nodes[id%nodesPerPage]
}

// Set stores a node's record, or with nil deletes it.
func (t *nodeTable) Set(id site.NodeID, node *Node) {
	at := int(id / nodesPerPage)
	for at >= len(t.pages) {
		t.pages, t.owned = append(t.pages, nil), append(t.owned, false)
	}
	if !t.owned[at] {
		own := new(nodePage)
		if t.pages[at] != nil {
			*own = *t.pages[at]
		}
		t.pages[at], t.owned[at] = own, true
	}
	t.pages[at].witnesses[id%nodesPerPage] = node != nil && node.Witness && node.Open()
	place := &t.pages[at].nodes[id%nodesPerPage]
	if *place != nil {
		t.count--
	}
	if node != nil {
		t.count++
	}
	*place = node
}

// After yields the nodes whose ids follow an id, in order.
func (t *nodeTable) After(after site.NodeID) iter.Seq[*Node] {
	return func(yield func(*Node) bool) {
		for at := int(after / nodesPerPage); at < len(t.pages); at++ {
			if t.pages[at] == nil {
				continue
			}
			first := max(int(after)+1-at*nodesPerPage, 0)
			for _, node := range t.pages[at].nodes[first:] {
				if node != nil && !yield(node) {
					return
				}
			}
		}
	}
}

// Values returns all the nodes, in order.
func (t *nodeTable) Values() []*Node { return slices.AppendSeq(make([]*Node, 0, t.count), t.After(0)) }

// PossibleWitnesses yields the open nodes whose agents can vouch for other nodes' tasks, in order.
func (s *State) PossibleWitnesses() iter.Seq[site.NodeID] {
	return func(yield func(site.NodeID) bool) {
		for at, page := range s.nodes.pages {
			for i := 0; page != nil && i < nodesPerPage; i++ {
				if page.witnesses[i] && !yield(site.NodeID(at*nodesPerPage+i)) {
					return
				}
			}
		}
	}
}
