package corridor

import (
	"maps"
	"slices"
	"time"

	"splay/internal/base/site"
)

// A window of up to shortWait makes room soon enough by itself. Least draws that fell would only use that room up again.
const shortWait = 10 * time.Second

// yieldToStarts lowers the ceiling until the running jobs leave room for the jobs that wait, where that lets one start now.
//
// Room that has been given out comes back by itself only as the window moves on. Without this, a giant that
// lost a node in the minute after a rise would lose its place to whichever jobs were running:
//
//	 0 s  the giant starts, and the feeder has used up its minute's budget
//	10 s  the giant's attempt ends; its ballast falls, and the other jobs' limits rise into that room
//	11 s  its next attempt is placed, and would wait until 60 s, or until a minute after any failover
//
// Watts pass from job to job inside the corridor, so this needs no budget. A job that would not fit even with
// the others at their lowest takes nothing from them, since it could only burn what it took.
func (p *planner) yieldToStarts(k *Keeper) {
	p.yields = false
	down, up := k.ledger.roomOver(shortWait)
	if !k.opened || p.starts() <= up {
		return
	}
	freed := func(ceiling level) site.Watts {
		return p.sum(func(it *item) site.Watts { return it.above(p.goal(it, ceiling)) })
	}
	// A limit cannot pass under its least draw, and those can fall only as far as the ledger has room.
	width := p.sum(func(it *item) site.Watts { return it.above(max(p.goal(it, 0), it.held())) })
	lowest := min(p.ceiling, fullLevel/protectedGain)
	most := up + min(freed(lowest), width+down)

	var wanted site.Watts
	for _, id := range slices.Sorted(maps.Keys(p.jobs)) {
		if j := p.jobs[id]; j.waits && wanted+j.start <= most {
			wanted += j.start
		}
	}
	p.yields = wanted > up
	if p.yields {
		p.ceiling = highest(lowest, p.ceiling, func(l level) bool { return up+freed(l) >= wanted })
	}
}

// starts returns what it would add to the upper sum if all the jobs that wait were to start.
func (p *planner) starts() (watts site.Watts) {
	for _, j := range p.jobs {
		watts += j.start
	}
	return watts
}

// above returns what a running accelerator would take off the upper sum by coming down to a limit.
func (it *item) above(limit site.Watts) site.Watts {
	if it.Fresh || !it.Open {
		return 0
	}
	return max(it.hw.Cost(it.Limit)-it.hw.Cost(limit), 0)
}
