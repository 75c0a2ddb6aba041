package nodemeter

import (
	"sort"
	"time"

	"splay/internal/base/mono"
)

// Energy is what a node has used in some time, in joules.
type Energy struct {
	// Stated is by the stated base and the cards' readings, as they are.
	Stated float64
	// Charged is what its bucket was charged, and Debt is that less its grants.
	Charged, Debt float64
}

func (e Energy) plus(other Energy, times float64) Energy {
	return Energy{e.Stated + times*other.Stated, e.Charged + times*other.Charged, e.Debt + times*other.Debt}
}

// mark is all that the node had used by an instant.
type mark struct {
	at mono.Time
	Energy
}

// history has marks in order of time. The node's use is steady from one to the next.
type history []mark

// finest bounds the number of marks, since a job's hook can wake the agent at any rate.
const finest = 2 * time.Millisecond

// add appends what was used until now, and forgets what no instant from horizon on needs.
func (h *history) add(now mono.Time, used Energy, horizon mono.Time) {
	marks := *h
	last := len(marks) - 1
	next := mark{now, marks[last].plus(used, 1)}
	if last > 0 && now.Sub(marks[last-1].at) < finest {
		marks = marks[:last]
	}
	if half := len(marks) / 2; marks[half].at <= horizon {
		marks = marks[:copy(marks, marks[half:])]
	}
	*h = append(marks, next)
}

// after returns the index of the first mark that is later than an instant.
func (h history) after(at mono.Time) int {
	return sort.Search(len(h), func(i int) bool { return h[i].at > at })
}

// by returns all that was used by an instant.
func (h history) by(at mono.Time) Energy {
	i := h.after(at)
	if i == 0 || i == len(h) {
		return h[min(i, len(h)-1)].Energy
	}
	before, next := h[i-1], h[i]
	return before.plus(next.plus(before.Energy, -1), float64(at.Sub(before.at))/float64(next.at.Sub(before.at)))
}

// in returns what was used in the span that ends at an instant.
func (h history) in(span time.Duration, end mono.Time) Energy {
	return h.by(end).plus(h.by(end.Add(-span)), -1)
}

// extremes returns the least and the most that was used in a span whose end is anywhere in a range.
// They are found where one end of the span is at a mark, or at an end of the range.
func (h history) extremes(span time.Duration, earliest, latest mono.Time, of func(Energy) float64) (least, most float64) {
	latest = min(latest, h[len(h)-1].at)
	least = of(h.in(span, latest))
	most = least
	try := func(end mono.Time) {
		joules := of(h.in(span, min(end, latest)))
		least, most = min(least, joules), max(most, joules)
	}
	try(earliest)
	for _, back := range []time.Duration{0, span} {
		for i := h.after(earliest.Add(-back)); i < len(h) && h[i].at.Add(back) < latest; i++ {
			try(h[i].at.Add(back))
		}
	}
	return least, most
}

// deepestDebt returns the most debt that has been run up from any instant since from until the last mark.
func (h history) deepestDebt(from mono.Time) float64 {
	lowest := h.by(from).Debt
	for _, m := range h[h.after(from):] {
		lowest = min(lowest, m.Debt)
	}
	return h[len(h)-1].Debt - lowest
}
