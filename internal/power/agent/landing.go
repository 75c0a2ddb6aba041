package agent

import (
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

// landing is the ballast of a node that has gone onto its allocation.
type landing struct {
	began mono.Time
	// fill and least are as in [level.Offer] at began, and fall by fillRate and leastRate a second.
	fill, fillRate, least, leastRate float64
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
	if burnable > 0 {
		l.fill, l.fillRate = min(lost/burnable, 1), float64(last.Glide)*peak/burnable
	}
	return l
}

// hold raises an offer's ballast to what is left of the landing's. pledged says that the node has yet to take its allocation.
func (l *landing) hold(now mono.Time, offer *level.Offer, pledged bool) {
	if l.began == 0 {
		return
	}
	since := now.Sub(l.began).Seconds()
	fill := l.fill - l.fillRate*since
	if pledged && fill > 0 && since < changeOver.Seconds() {
		fill = min(4*fill, 1)
	}
	offer.Fill = max(offer.Fill, float32(fill))
	offer.Least = max(offer.Least, float32(l.least-l.leastRate*since))
}
