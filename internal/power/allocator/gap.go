package allocator

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// This file is a Host's part in lending the idle nodes' gaps, which package lease describes. The leveller knows nothing
// of them. It is told of a share that is larger by what the nodes spare, and of no node that holds less than its floor.

// held returns what the node holds from its session above its floor. That is negative while it lends its gap.
func (n *node) held() site.Watts { return n.session.Held() - n.gap }

// takeSpare takes a node's word on its gap. One that has yet to hear of a job spares nothing.
func (n *node) takeSpare(ask *lease.Ask, request *wire.Request) {
	n.gap, n.spare = ask.Gap, min(max(ask.Spare, 0), ask.Gap, n.Hardware.Gap())
	if n.Assignment.Version > request.Assigned && len(n.Assignment.Tasks) > 0 {
		n.spare = 0
	}
}

// pledgedGap returns the gap that a cover need not keep for a pledged node. A node that the epoch does not count may have no floor to lend from.
func (n *node) pledgedGap() site.Watts {
	if n.counted() == 0 {
		return 0
	}
	return min(n.pledge.gap, n.Hardware.Gap())
}

// giveFloor gives the node its floor but for some watts, as far as the pool goes.
func (n *node) giveFloor(but site.Watts) {
	if lacks := -but - n.held(); lacks > 0 {
		n.feeder.pool.exchange.Recall(n.feeder.ledger, lacks-n.feeder.ledger.Pool(&n.session))
		n.feeder.ledger.Give(&n.session, lacks)
	}
}

// recallSteps is in how many asks a node whose bucket is emptying is expected to take its whole gap back.
const recallSteps = 10

// recalls returns how much more of its floor the node may need at its next ask, if it was short of that at its last.
//
// A node whose bucket is emptying spares a little less at every ask, and renews its pledge only if the answer makes that up.
// A cover repays what the last ask lacked, which is always one ask late. So the pool must have the next watts ready:
//
//	0       it spares 130 W and has lent 141. The pool is empty, and the pledge is not renewed
//	25 ms   a cover repays 11 W
//	0.1 s   it spares 116 W. If the pool is empty again, so it goes on
//	0.4 s   the pledge is too short for a cover, which now needs the node's whole gap
func (n *node) recalls() site.Watts {
	if n.spare == n.gap || n.pledge.taken != -n.spare {
		return 0
	}
	return min(n.spare, n.gap/recallSteps)
}

// A feeder that saves beside floors aims past what the missing pledges cost by that over oversave.
const oversave = 2

// saveBesideFloors saves up for a cover on a feeder whose nodes lend their floors, while the last cover still runs.
//
// Each missing pledge costs a whole gap there, which is more than the jobs' own edges hand back in time. So the leveller is told to
// lower their limits for it. The recalled watts are not saved, and go only to floors. Without them more nodes would
// stop pledging, each of which adds its gap to what is owed, and the savings would never catch up.
//
// The last cover leaves time to lower the limits only once, and a level that is aimed at the very watts that are missing
// frees fewer: limits are rounded, and nodes put off slight changes. So it aims for more than the missing pledges cost.
func (f *feeder) saveBesideFloors(now mono.Time, r *roll) {
	pools := f.ledger.Pools()
	f.ledger.Save(now, min(r.owed, pools-f.recalled))
	f.deficit = max(r.owed+(r.owed-r.lent)/oversave-pools, 0)
	f.recalled += f.deficit
}

// affordsIdleBallast reports whether an idle node is to have its floor so that it can burn. That
// costs far more than it burns, so while the jobs could use those watts it would lower the draw.
func affordsIdleBallast(offer *level.Offer) bool {
	return offer.Least > 0 && offer.Slack()
}
