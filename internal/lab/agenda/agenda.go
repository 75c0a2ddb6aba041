// Package agenda orders the things of a simulation by when they are next due.
package agenda

import (
	"math"
	"math/bits"
	"slices"
	"time"
)

// Never is the time of a thing that is not due. It is safe to add to.
const Never time.Duration = math.MaxInt64 / 4

// Queue holds one due time for each of a set of small integers. Ties go to the
// lower integer, so the order never depends on the order of the calls to Set.
// The zero Queue is empty.
//
// It is a tournament. Unlike a heap's, the path from a leaf to the root is known beforehand,
// so the processor has no branch to mispredict and fetches every level at once.
type Queue struct {
	// tree[i] is the earlier of tree[2i] and tree[2i+1]. The second half holds the leaves, by id.
	tree []entry
}

type entry struct {
	at time.Duration
	id int
}

// First returns the thing that is due first, or a time of Never.
func (q *Queue) First() (id int, at time.Duration) {
	if len(q.tree) == 0 {
		return 0, Never
	}
	return q.tree[1].id, q.tree[1].at
}

// At returns when a thing that has been set is due.
func (q *Queue) At(id int) time.Duration { return q.tree[len(q.tree)/2+id].at }

// Before appends the things that are due before an instant, from the lowest.
func (q *Queue) Before(end time.Duration, ids []int) []int { return q.under(1, end, ids) }

func (q *Queue) under(i int, end time.Duration, ids []int) []int {
	switch {
	case i >= len(q.tree) || q.tree[i].at >= end:
		return ids
	case i >= len(q.tree)/2:
		return append(ids, q.tree[i].id)
	}
	return q.under(2*i+1, end, q.under(2*i, end, ids))
}

// Set makes id due at at, in place of any earlier setting.
func (q *Queue) Set(id int, at time.Duration) {
	if id >= len(q.tree)/2 {
		q.grow(id)
	}
	tree, i := q.tree, len(q.tree)/2+id
	if at = min(at, Never); tree[i].at == at {
		return
	}
	for tree[i].at = at; i > 1; {
		// An odd place has the lower ids on its other side, and loses a tie.
		rival := tree[i^1]
		if rival.at < at+time.Duration(i&1) {
			at, id = rival.at, rival.id
		}
		i /= 2
		tree[i] = entry{at, id}
	}
}

// grow makes room for id.
func (q *Queue) grow(id int) {
	leaves := q.tree[len(q.tree)/2:]
	q.tree = slices.Repeat([]entry{{at: Never}}, 2<<bits.Len(uint(id)))
	for i := range len(q.tree) / 2 {
		q.tree[len(q.tree)/2+i].id = i
	}
	for _, leaf := range leaves {
		q.Set(leaf.id, leaf.at)
	}
}
