package agent

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/power/level"
)

// Jobs draw less on their allocations than they do while they borrow, by about a seventh on a full site. If every node
// lost its lease at once, the feed would see that as one step. So a node that goes onto its allocation burns the difference
// while its jobs rest, and lets that go at the pace of its last offer's Glide:
//
//	burnt(t) = mean draw before − mean draw on the allocation − Glide × peak × t
//
// Until its pledge ends it burns four times that, as far as its limits allow, since the nodes whose jobs are starting have yet
// to get their watts. On a full site that is all. On one whose cap does not bind there is little to make up, and all would be a spike.

// The pledges end together, and the higher limits then raise the draw by as much as the ballast holds. So every node
// then burns only easedFrom of the difference, and comes back to all of it over easesFor. Under a surge rating the
// pledges hold the draw down far less, and that would only make a dip.
const easedFrom, easesFor = 0.25, 4 * time.Second

// A node that may borrow again goes from its landing to the offer over takeOff. All the nodes of a feeder do so together,
// and ballast that went out at once would go before the higher limits could act.
const takeOff = 1500 * time.Millisecond

// landing is the ballast of a node that has gone onto its allocation.
type landing struct {
	began mono.Time
	// fill and least are as in [level.Offer] at began, and fall by fillRate and leastRate a second.
	fill, fillRate, least, leastRate float64
	// eases says that the site has no surge rating.
	eases bool
	// heldAt is when the node was last on its allocation, and heldFill is its fill then. even is the level that its allocation affords.
	heldAt         mono.Time
	heldFill, even float32
}

// land begins a landing from the last offer that the node had while it could borrow.
func (a *Agent) land(now mono.Time, last *level.Offer) landing {
	if last.Glide == 0 || !a.hw.Burns() {
		return landing{}
	}
	usual := *last
	usual.Level, usual.Wide = last.Mean, last.Mean
	even := a.evenLimit()
	var lost, burnable, peak float64
	for i := range a.tasks {
		t, claim := &a.tasks[i], &a.demand.Claims[i]
		if t.ended {
			continue
		}
		limit, n, resting := claim.ComputeLimit(&usual, &a.hw), float64(claim.Accelerators), float64(claim.Resting)
		before, after := claim.Draw(limit, &a.hw), claim.Draw(min(limit, even), &a.hw)
		rest := min(float64(t.naturalRest), after)
		lost += n * ((1-resting)*(before-after) + resting*float64(last.Fill)*(before-rest))
		burnable += n * resting * (after - rest)
		peak += n * float64(a.hw.Peak)
	}
	l := landing{began: now, least: float64(last.Least), leastRate: float64(last.Glide)}
	l.eases = !a.holder.Surge().Rated()
	l.even = float32(even) / float32(a.hw.Peak)
	if burnable > 0 {
		l.fill, l.fillRate = min(lost/burnable, 1), float64(last.Glide)*peak/burnable
	}
	return l
}

// hold raises an offer's ballast to what is left of the landing's. pledged says that the node has yet to take its allocation,
// and pledgeEnds is when it may.
func (l *landing) hold(now mono.Time, offer *level.Offer, pledged bool, pledgeEnds mono.Time) {
	if l.began == 0 {
		return
	}
	since := now.Sub(l.began).Seconds()
	fill := l.fill - l.fillRate*since
	if pledged && fill > 0 && since < changeOver.Seconds() {
		fill = min(4*fill, 1)
	} else if l.eases && l.began < pledgeEnds && pledgeEnds <= now {
		eased := min(now.Sub(pledgeEnds).Seconds()/easesFor.Seconds(), 1)
		fill *= easedFrom + (1-easedFrom)*eased
	}
	offer.Fill = max(offer.Fill, float32(fill))
	offer.Least = max(offer.Least, float32(l.least-l.leastRate*since))
	l.heldAt, l.heldFill = now, float32(max(fill, 0))
}

// leave holds a new offer's level down and its fill up, for a node that has just left its allocation. A fill is
// a part of what a job draws as it computes, so the same fill under a higher level would make a spike.
func (l *landing) leave(now mono.Time, offer *level.Offer) {
	left := float32(1 - now.Sub(l.heldAt).Seconds()/takeOff.Seconds())
	if l.heldFill == 0 || left <= 0 {
		return
	}
	highest := l.even + (1-left)*(1-l.even)
	offer.Level, offer.Wide = min(offer.Level, highest), min(offer.Wide, highest)
	offer.Fill = max(offer.Fill, left*l.heldFill)
}
