package corridor

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A node that has a task, and that a keeper has never heard, counts from idle to peak. A few of those are wider than
// any bound, and nothing could start or stop burning on the feeder until their agents came back.
//
// But the last keeper let the whole corridor be no wider than the narrowest bound, and nobody has widened those nodes since. So
//
//	the width of all of them together ≤ the narrowest bound − the widths that the others had as this keeper first heard them
//
// That can be the whole bound, as when the others are idle. So each keeper also tells its nodes how wide any node has lately been,
// in [Grant.Widest], and the next takes none of the unheard ones to be wider.
//
// Where their range lies is unknown, and does not matter, since it does not move. They are therefore pooled, and count together from
// 0 to the lesser of the two widths. They are wider only if the last ledger was past a bound, or if its keeper set a new record
// and told none of the nodes that are now heard. So a feeder with a pool is never said to be guaranteed.
//
// One that returns with a new agent leaves the pool as if it had never been in it: see [Keeper.countAsUntold].

// widestFor is how far back Grant.Widest looks.
const widestFor = time.Minute

// pool is what the pooled nodes count for.
type pool struct {
	width site.Watts
	// formed says that the nodes have been pooled, and held is when it last had one.
	formed bool
	held   mono.Time
	// since is from when the ledger's sums have its width, or 0 if all do.
	since mono.Time
	// offset says that some node has returned by [Keeper.unpool], so that the earlier sums still need that width to cover it.
	offset bool
	// inherited is the highest Grant.Widest of earlier keepers, and widest is this one's, from widths.
	inherited, widest site.Watts
	widths            history
}

// tendPool pools the unheard nodes, once all the sums in the ledger are this keeper's own, and so cover the pool wherever it lies.
// What is left of its width as the last node returns stays for a window, since the sums before and after may be offset by that much.
func (k *Keeper) tendPool(now mono.Time) {
	if !k.pool.formed && now.Sub(k.began) > max(steadyAfter, k.ledger.keep+rollCall) {
		k.formPool(now)
	}
	var widest Range
	for _, m := range k.members {
		if m.pooled {
			k.pool.held, k.missed = now, now
		}
		if m.report != nil {
			widest.Most = max(widest.Most, m.report.orderedWidth(m.Hardware)/site.Watts(m.Hardware.Accelerators)+1)
		} else if !m.steady {
			widest.Most = max(widest.Most, k.pool.inherited)
		}
	}
	k.pool.widths.note(now, widest, time.Second, widestFor)
	k.pool.widest = k.pool.widths.hull(widest, now.Add(-widestFor)).Most
	if now.Sub(k.pool.held) > k.ledger.keep {
		k.resizePool(now, 0)
	}
}

func (k *Keeper) formPool(now mono.Time) {
	k.pool.formed = true
	left := k.ledger.widest()
	var counted, told site.Watts
	for _, m := range k.members {
		left -= m.firstWidth
		if m.heard == 0 && !m.steady {
			counted += m.counted.Width()
			told += cmp.Or(k.pool.inherited, anything(m.Hardware).Most) * site.Watts(m.Hardware.Accelerators)
		}
	}
	width := max(min(left, told), 0)
	if width >= counted {
		return
	}
	for _, m := range k.members {
		if m.heard == 0 && !m.steady {
			k.leaveOut(now, m)
			m.pooled = true
		}
	}
	k.ledger.addSince(now, Range{Most: width})
	k.pool.width, k.pool.since = width, now
}

// leaveOut takes a node that has never been heard out of the sums from now on.
func (k *Keeper) leaveOut(now mono.Time, m *member) {
	if m.pooled {
		return
	}
	k.ledger.divide(now)
	k.ledger.addSince(now, Range{}.minus(m.counted))
	m.counted, m.untold, m.leftOut = Range{}, false, now
}

// countAsUntold takes back a steady or pooled node whose agent is new, and has yet to settle. It then counts from idle to peak in every sum,
// as one does that was late for the ledger's opening, and [Keeper.amend] takes all of that back. To enter it as a move of the
// present sums would freeze the feeder for a window, and with it every gang that has a rank there.
func (k *Keeper) countAsUntold(m *member) {
	k.ledger.addSince(m.leftOut, m.anything())
	m.counted, m.untold = m.anything(), true
	m.steady, m.pooled = false, false
	if k.pool.width > 0 && !k.pool.offset && !slices.ContainsFunc(k.members, func(other *member) bool { return other.pooled }) {
		k.ledger.addSince(k.pool.since, Range{Most: -k.pool.width})
		k.pool.width = 0
	}
}

func (k *Keeper) resizePool(now mono.Time, width site.Watts) {
	k.ledger.enter(now, k.ledger.sums.plus(Range{0, width - k.pool.width}))
	k.pool.width = width
}

// unpool takes a node that has returned out of the pool. A new agent does not know how wide its node has been.
func (k *Keeper) unpool(now mono.Time, m *member, report *Report) {
	holds := report.holds()
	m.pooled, m.counted = false, Range{holds.Least, holds.Least}
	k.pool.offset = true
	k.ledger.rebase(m.counted)
	k.resizePool(now, max(k.pool.width-report.orderedWidth(m.Hardware), 0))
}

// orderedWidth returns the width of the accelerators that are known to hold an order.
func (r *Report) orderedWidth(hw *site.Hardware) (width site.Watts) {
	for _, group := range r.Groups {
		if group.Holds != anything(hw) {
			width += group.Holds.times(group.Slots.Count()).Width()
		}
	}
	return width
}
