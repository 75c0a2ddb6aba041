package admit

import (
	"iter"

	"splay/internal/base/site"
)

const nodesPerPage = 256

// table has a value for each node, by id. It is in pages, so the 250,000 ids that each restore passes over take no room.
type table[T any] struct{ pages []*[nodesPerPage]T }

// has reports whether the table has a place for an id.
func (t *table[T]) has(id site.NodeID) bool {
	page := int(id / nodesPerPage)
	return page < len(t.pages) && t.pages[page] != nil
}

// at returns a node's value, which begins as the zero value and never moves.
func (t *table[T]) at(id site.NodeID) *T {
	if !t.has(id) {
		t.addPage(int(id / nodesPerPage))
	}
	return &t.pages[id/nodesPerPage][id%nodesPerPage]
}

func (t *table[T]) addPage(page int) {
	for page >= len(t.pages) {
		t.pages = append(t.pages, nil)
	}
	t.pages[page] = new([nodesPerPage]T)
}

// all yields the values of the ids that have a place, in order.
func (t *table[T]) all() iter.Seq2[site.NodeID, *T] {
	return func(yield func(site.NodeID, *T) bool) {
		for at, page := range t.pages {
			for i := 0; page != nil && i < nodesPerPage; i++ {
				if !yield(site.NodeID(at*nodesPerPage+i), &page[i]) {
					return
				}
			}
		}
	}
}
