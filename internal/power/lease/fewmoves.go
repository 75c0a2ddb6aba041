package lease

import (
	"cmp"
	"math"
	"slices"

	"splay/internal/base/site"
)

// A new share costs a recount, which calls every node of a standing feeder. An exact division takes one feeder's extra watts from all
// the others, so it calls the whole site. The servers then answer late, late nodes count as silent, and their allocations move the
// shares again. So a large standing site lets a share be off by a little, and takes or returns small amounts at a few feeders.

const (
	// A share may be off by tolerance of itself, which is well within the deadband.
	tolerance = deadband / 3
	// A site of under manyFeeders would save few recounts.
	manyFeeders = 16
)

// tolerates reports whether shares may be off. All are exact while a cut or a newcomer waits, since that calls every feeder anyway.
func (s *Steward) tolerates(book *Book) bool {
	waits := book.Held || book.cutsWait() || book.Covered != book.Enrolled
	return len(book.Feeders) >= manyFeeders && s.voucher.stalls.stands && !waits && !s.reshares
}

// withFewMoves returns goals that have the same sum as the exact shares, are each near one, and of which few differ from the old.
func withFewMoves(old, exact []site.Watts, claims []claim) []site.Watts {
	goals, lowest, highest := slices.Clone(old), slices.Clone(exact), slices.Clone(exact)
	order := make([]int, len(old))
	var surplus site.Watts
	for i, c := range claims {
		slack := site.Watts(math.Floor(tolerance * float64(exact[i])))
		lowest[i] = min(max(exact[i]-slack, c.stuck+c.least, c.away), exact[i])
		highest[i] = max(min(exact[i]+slack, c.limit), exact[i])
		if old[i] < lowest[i] || old[i] > highest[i] {
			goals[i] = exact[i]
		}
		order[i], surplus = i, surplus+goals[i]-exact[i]
	}
	// The feeders that are furthest over give first, and those that are furthest under take first.
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(goals[b]-exact[b], goals[a]-exact[a]) })
	if surplus < 0 {
		slices.Reverse(order)
	}
	for _, i := range order {
		goal := min(max(goals[i]-surplus, lowest[i]), highest[i])
		surplus -= goals[i] - goal
		goals[i] = goal
	}
	return goals
}
