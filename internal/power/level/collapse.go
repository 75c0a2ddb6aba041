package level

import (
	"cmp"

	"splay/internal/base/site"
)

// When the jobs that make up most of U end within seconds, a write may act only after the last of them has. It then moves the
// draw by many times the budget that is left. So a feeder that sees such a collapse begin stands still until it is over:
//
//	0.0 s  the first of 19 jobs ends, and the fall is held
//	0.4 s  U² has lost 15%. Every job is filled in full, so that its end changes nothing. The level and the ballast stand
//	2.0 s  only a small job is left, and no write is on its way
//	 50 s  U has been steady for long enough. The fill goes, and the ballast begins to come down

const (
	// A collapse begins when U² has lost collapseFrom within about topUpActsS, and lasts until it has lost less than that over drainS.
	collapseFrom = 0.15
	// The feeder begins to stand still only if the full fill lifts the draw by under collapseRise of the budget, and keeps it under
	// the band's top. One feeder of many may pass that by collapseApart of its part, since the others' ends come at other moments.
	collapseRise, collapseApart = 0.7, 0.3
)

// standsStill reports whether the feeder is to do so in this round, in which a full fill would take the draw to full.
func (b *band) standsStill(r *round, full float64) bool {
	unit := r.budget / site.SwingUnits
	collapsing := b.fall.held && unit > 0 && unit*unit < (1-collapseFrom)*b.fall.lately
	if !collapsing || r.Waiting > 0 || r.SinceStart.Seconds() <= makeWayS || full > r.limit {
		return false
	}
	// The largest job may have ended on some of its nodes already, so the rise must fit the budget that it leaves.
	part := cmp.Or(r.Part, 1)
	left := part * Budget(0, max(r.squares+r.Squares-r.largestSwing*r.largestSwing, 0))
	fits := full-r.measured < collapseRise*left && full < b.top+collapseApart*(1-part)*r.width
	return b.fall.still || fits && r.squares+r.Squares < (1-collapseFrom)*b.fall.squares
}
