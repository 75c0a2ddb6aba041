package corridor

import (
	"time"

	"splay/internal/base/mono"
)

// A new keeper has no history, so its nodes tell it theirs. The invariant is that
//
//	each instant of the last window counts, for as long as it is in any window, for no less than the nodes' ranges then added up to
//
// Two things keep that from costing a window's wait. The nodes date their ranges, so room that the last keeper
// used 50 s ago is free again in 10 s. And a node that has yet to tell counts from idle to peak only until it does.

// recallSteps is how finely a new keeper dates the past, in steps of its longest window.
const recallSteps = 64

// Earlier is a range that covers all of a node's past since some time. What it adds to the one before it was last held Ago before the report.
type Earlier struct {
	Ago   time.Duration `wire:"1"`
	Range `wire:"2"`
}

// earlier returns [Report.Earlier].
func (n *Node) earlier(now mono.Time) (earlier []Earlier) {
	was := n.holds()
	for step := range n.past.since(now.Add(-n.memory)) {
		if !was.contains(step.Range) {
			was = was.hull(step.Range)
			earlier = append(earlier, Earlier{now.Sub(step.last), was})
		}
	}
	return earlier
}

// open begins the ledger's history with what the nodes tell of theirs. Where they do not cover a whole window,
// the site was kept by feedback. Its measured draw then stands for the rest, which can only make the ledger stricter.
func (k *Keeper) open(now mono.Time) {
	stride, covers := max(k.ledger.keep/recallSteps, 1), k.ledger.keep
	for _, m := range k.members {
		m.untold = m.unsettled() && m.counted == m.anything()
		m.leftOut = 0
		if m.report != nil {
			covers = min(covers, m.report.Covers)
		}
	}
	told, whole := k.told()
	hulls := k.hullsByAge(stride)
	k.ledger.past, k.pool.since = history{}, 0
	for age := recallSteps; age >= 0; age-- {
		was, ago := hulls[age], time.Duration(age)*stride
		// The nodes' ranges add up to far more than the feeder's if watts have passed between them. But every widening came
		// with the feeder's past up to then, so the latest of those covers all, unless a node has strayed since.
		if whole {
			was = was.within(told).hull(k.ledger.sums)
		}
		if covers < k.ledger.keep && covers < ago+stride {
			was = k.widenByDraw(now, was)
		}
		k.ledger.past.note(now.Add(-ago), was, 0, k.ledger.keep)
	}
	k.opened, k.proven = true, now.Add(-covers)
	k.advance(now)
	k.opening = k.ledger.past.hull(k.ledger.sums, now.Add(-k.ledger.keep))
}

// hullsByAge returns, for each number of strides, the sum of the ranges that the nodes have stayed in for that long and for a stride more.
func (k *Keeper) hullsByAge(stride time.Duration) (hulls [recallSteps + 1]Range) {
	for _, m := range k.members {
		was := m.counted
		hulls[0] = hulls[0].plus(was)
		for _, earlier := range m.report.dated() {
			age, grown := min(earlier.Ago/stride, recallSteps), was.hull(earlier.Range)
			hulls[age] = hulls[age].plus(grown.minus(was))
			was = grown
		}
	}
	for age := 1; age <= recallSteps; age++ {
		hulls[age] = hulls[age].plus(hulls[age-1])
	}
	return hulls
}

// dated returns the past of a report, which may be nil. All of one that has no dates, as from release 0.5.0, counts as of now.
func (r *Report) dated() []Earlier {
	switch {
	case r == nil:
		return nil
	case len(r.Earlier) == 0:
		return []Earlier{{Range: r.Was}}
	}
	return r.Earlier
}

// told returns the hull of what the nodes were last told of the feeder's past, and whether all have been.
func (k *Keeper) told() (past Range, whole bool) {
	for i, m := range k.members {
		if m.report == nil || m.report.Past == nil {
			return Range{}, false
		}
		if i == 0 {
			past = *m.report.Past
		}
		past = past.hull(*m.report.Past)
	}
	return past, len(k.members) > 0
}

// amend takes the past of a node that had not settled when the ledger opened, as if it had. Every sum so far has counted that node
// from idle to peak, so each can count it for what it tells instead. A few dozen such nodes would otherwise freeze their feeder for a window.
func (k *Keeper) amend(now mono.Time, m *member, report *Report) {
	was := report.holds().hull(report.Was)
	k.ledger.rebase(was.minus(m.counted))
	m.counted, m.untold = was, false
	if report.Covers < k.ledger.keep {
		k.proven = max(k.proven, now.Add(-report.Covers))
		// The measured draw stands for the rest of its past. That misses nodes that were not heard, so it counts for no more than they did.
		drawn := k.widenByDraw(now, k.ledger.sums)
		k.ledger.recall(now, drawn.within(k.opening).hull(k.ledger.sums))
	}
}

// anything returns the range of the member if nothing is known of it.
func (m *member) anything() Range { return anything(m.Hardware).times(m.Hardware.Accelerators) }
