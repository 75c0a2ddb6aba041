package allocator

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
	"splay/internal/power/level"
)

// A recount that lowers the allocations waits for up to confirmWithin after its seal for the nodes that are heard to confirm.
const confirmWithin = 800 * time.Millisecond

// A standing feeder's slow primary waits for up to confirmSlowly, and for any node that has asked within stillAsks. Each node that
// it left out would lower the others' allocations, and take another recount, which calls them all again.
const confirmSlowly, stillAsks = 5 * time.Second, 2500 * time.Millisecond

// pledge is a node's latest word on its allocation that this Host could date. Only the server of its session can.
type pledge struct {
	until      mono.Time
	epoch      lease.Epoch
	taken, gap site.Watts // taken counts from the floor
	allocation site.Watts
	// confirmed is the latest epoch in which it is known to have no more than the Part.
	confirmed lease.Epoch
	// echo is when this Host sent the latest answer that the node has had, or when the node had stood on that.
	echo mono.Time
	// uses is the part of an equal share that its jobs hold, on average.
	uses float64
}

// Cover tells a peer that a feeder is covered until For after the ping that it answers, unless Epoch is closed.
type Cover struct {
	Feeder site.FeederID `wire:"1"`
	Epoch  lease.Epoch   `wire:"2"`
	For    time.Duration `wire:"3"`
}

// lending is a Host's part in the loans of one feeder.
type lending struct {
	// heard is the latest cover of another Host's, and heardIn its epoch.
	heard   mono.Time
	heardIn lease.Epoch
	weighed lease.Epoch // the latest of any node's
	stopped site.Watts  // as in [lease.Load]

	loans Loans // as its primary last judged them
	// withheld is what the share leaves out for silent nodes.
	withheld site.Watts
	// spared is how much of their floors the pledged nodes can do without.
	spared site.Watts
	// recalled is what the leveller must leave in the pool for the nodes that are taking their floors back.
	recalled site.Watts
	// deficit is what it must free for the next cover: see [feeder.saveBesideFloors].
	deficit site.Watts
	// stands says that the feeder rests, and that its nodes have begun to take their allocations.
	stands bool
	// restsUntil is when the feeder may lend again, if it has lately been slowed or its gangs have had silent nodes.
	restsUntil mono.Time
	// slowed says that this Host is overloaded, and has the feeder's nodes ask at [lease.RestingPace].
	slowed   bool
	exempt   exemption
	handover handover
	wave     wave
	// conceded is how far the nodes give way for dead nodes under the site's cap or the feeder's.
	// sealedConceded is as in [Host.fitSealedAllocations].
	conceded, sealedConceded concession
	// givenUp follows what is withheld from the loans meanwhile.
	givenUp givenUp
	// shortages are as its primary last judged them. narrowed says that this Host has narrowed some node's slices as its server.
	shortages []Shortage
	narrowed  bool
	// calledOver is when its loans last had a round.
	calledOver occasion
}

// occasion is a round, named by when it ends, and a feeder's page in that round.
type occasion struct {
	ends mono.Time
	page lease.Feeder
}

// counted returns the node's weight if the feeder's Basis has it, and otherwise 0.
func (n *node) counted() site.Watts {
	if n.Weighed >= n.feeder.ledger.Page().Epoch {
		return 0
	}
	return n.Weight
}

// weighs reports whether the Host's records of a feeder's nodes are new enough to have every weight that the Book counts.
func (h *Host) weighs(f *feeder) bool { return h.listedOn(f) >= h.voucher.Book().Weighed }

// takePledge takes the ask of a node that this Host serves.
func (n *node) takePledge(now mono.Time, ask *lease.Ask, demand *level.Demand) {
	if ask.Echo == 0 {
		return
	}
	p, page, asked := &n.pledge, n.feeder.ledger.Page(), min(ask.Earliest(), now)
	p.until, p.epoch, p.taken, p.allocation = asked.Add(lease.Shrunk(ask.Pledge)), ask.Epoch, ask.Taken, min(max(ask.Allocation, 0), n.span)
	p.gap, p.taken = ask.Gap, p.taken-ask.Gap
	stood := min(max(ask.Stood, 0), lease.Heartbeat)
	p.echo, p.uses = min(ask.Echo.Add(stood), now), uses(demand, &n.Hardware, page.Equal(page.Share))
	// Until the seal, an agent that restarted could still get the Part of an older epoch from a server that lags.
	if ask.Epoch == page.Epoch && p.allocation <= page.Allocation(n.Weight, n.protected) && asked >= n.feeder.ledger.Sealed() {
		p.confirmed = ask.Epoch
	}
}

// allot adds the node's allocation and the cover to an answer.
func (h *Host) allot(now mono.Time, n *node, ask *lease.Ask, grant *lease.Grant) {
	f, page := n.feeder, n.feeder.ledger.Page()
	grant.Allocation, grant.Raises = page.Allocation(n.Weight, n.protected), page.Raises && n.counted() > 0 && h.weighs(f)
	grant.Allocation = n.allocationLeft(now, grant.Allocation, &h.way)
	stray := f.strays() && ask.Server == h.self
	grant.Lend = (!f.loans.Resting || f.handover.overdue(now) && !f.stands) && !stray
	grant.Gaps = page.MostGaps > 0
	if f.slowed {
		grant.Pace = lease.RestingPace
	}
	// With no allocations and no gaps nothing is owed. With whole ones the charge has room for every peak, and no node can borrow.
	if !page.Allots() && page.MostGaps == 0 || page.Part == lease.Whole && n.counted() > 0 && h.weighs(f) {
		return
	}
	covered := f.heardCover()
	if own, since := f.ledger.Covered(); since >= page.Oldest {
		covered = max(covered, own)
	}
	grant.Uncovered = max(grant.For-max(lease.Shrunk(covered.Sub(now)), 0), 0)
}

// canBorrow reports whether an answer's cover is long enough for the node to raise any limit past its allocation.
func (n *node) canBorrow(grant *lease.Grant) bool {
	return grant.For-grant.Uncovered > n.shortestLoan()
}

// shortestLoan returns for how long watts must be lent for the node to raise any limit on them.
func (n *node) shortestLoan() time.Duration {
	return n.roundTrip + n.Hardware.Actuation + guard.Margin + lease.PingEvery
}

// heardCover returns until when another Host has covered the feeder, or 0.
func (f *feeder) heardCover() mono.Time {
	if f.heardIn < f.ledger.Page().Oldest {
		return 0
	}
	return f.heard
}

// serves reports whether this Host is a feeder's primary, or stands in for one that is down.
func (h *Host) serves(f *feeder) bool {
	return f.ledger.Primary() || !f.route.Up && f.route.Standby == h.self
}

// cover does a round of the loans of each feeder that this Host serves.
func (h *Host) cover(now mono.Time) {
	if !h.voucher.Ready() {
		return
	}
	h.judgeExemptions()
	recalling := h.recalling()
	pressure, lendable, toSlow := h.pressure(), h.besideSilent(), h.gate.slowed
	h.judgeGivingWay(now, pressure)
	for _, f := range h.feeders {
		slowed := f.ledger.Primary() && toSlow > 0
		if slowed {
			f.restsUntil, toSlow = max(f.restsUntil, now.Add(trialRest)), toSlow-1
		} else if f.slowed && f.loans.Resting { // The nodes have followed none of its offers, so what it has learnt is wrong.
			f.level = h.newLeveller()
		}
		f.slowed, f.deficit = slowed, 0
		// A large site's Book changes in most rounds. A feeder that rests for standing's sake withholds nothing for the others.
		occasion := occasion{h.next, *f.ledger.Page()}
		repeated := f.rests() && f.calledOver == occasion
		if repeated || !h.attend(now, f) {
			continue
		}
		f.calledOver = occasion
		if !h.serves(f) {
			f.ledger.Save(now, 0)
			f.ceaseToWithhold(now)
			f.withheld, f.spared, f.recalled, f.stands = 0, 0, 0, false
			f.handover = handover{}
			f.sealedConceded = 0
			continue
		}
		roll := f.callNodes(now, h.voucher.Lag(), lendable)
		was := f.loans
		if f.ledger.Primary() {
			f.judgeLoans(now, &roll, h.way.dead, h.renewalTerms(now, f))
			f.judgeShortages(now, &h.way)
		}
		f.narrowSlices(now, &h.way)
		f.handOver(now, &roll, was, recalling)
		f.withhold(now, &roll, pressure, &h.way)
		h.fitSealedAllocations(now, f)
		f.spared, f.recalled = roll.spared, roll.recalled
		page := f.ledger.Page()
		needless := !page.Allots() && page.MostGaps == 0 || page.Part == lease.Whole && f.weighed < page.Epoch
		if needless || f.loans.Resting || !h.weighs(f) {
			f.ledger.Save(now, 0)
		} else {
			f.renewCover(now, &roll)
		}
	}
	h.trade(now, recalling)
}

// renewCover covers the feeder if the pools have what is owed, and otherwise saves up for that if it is worth it.
func (f *feeder) renewCover(now mono.Time, r *roll) {
	if f.ledger.Cover(now, r.owed, r.oldest) {
		for i := 0; r.lent > 0 && i < len(f.nodes); i++ {
			if n := f.nodes[i]; n.pledged(now) {
				f.ledger.Repay(&n.session, n.lacks())
			}
		}
		return
	}
	// When many nodes have not pledged, they are on their way here or have all been cut off. To save up for
	// them would take the others far under their allocations, so those keep their watts while the last cover runs.
	// Any less is saved, even out of what jobs need for the least level, since they lose every loan if the cover runs out.
	own, _ := f.ledger.Covered()
	running := now < max(own, f.heardCover())
	switch {
	case running && r.owed-r.lent > max(r.overEqual, 0):
		f.ledger.Save(now, 0)
	case running && r.spared > 0:
		f.saveBesideFloors(now, r)
	default:
		f.ledger.Save(now, r.owed)
	}
}

// pledged reports whether the node's pledge outlasts a cover that is made now, and rests on watts that are not to be minted again.
func (n *node) pledged(now mono.Time) bool {
	return n.pledge.until >= now.Add(lease.Cover) && n.pledge.epoch >= n.feeder.ledger.Earliest(now)
}

// lacks returns how much more a pledged node may draw than it holds from this Host.
func (n *node) lacks() site.Watts {
	if !n.feeder.ledger.Keeps(&n.session) {
		return n.pledge.taken + n.pledge.gap
	}
	return max(n.pledge.taken+n.pledge.gap-n.session.Held(), 0)
}

// covers returns this Host's covers, for the answer to a ping.
func (h *Host) covers(now mono.Time) (covers []Cover) {
	for _, f := range h.feeders {
		if until, since := f.ledger.Covered(); until > now {
			covers = append(covers, Cover{f.id, since, until.Sub(now)})
		}
	}
	return covers
}

// takeCovers takes the covers that came with the answer to a ping sent at asked.
func (h *Host) takeCovers(asked mono.Time, covers []Cover) {
	for _, c := range covers {
		if int(c.Feeder) >= len(h.feeders) {
			continue
		}
		f, until := h.feeders[c.Feeder], asked.Add(lease.Shrunk(c.For))
		if c.Epoch >= f.ledger.Page().Oldest && until > f.heardCover() {
			f.heard, f.heardIn = until, c.Epoch
		}
	}
}

// confirm adds to a recount's last step the weight of the nodes that have the new Part, and reports whether to propose it yet.
func (f *feeder) confirm(now mono.Time, change *lease.Change) bool {
	page := f.ledger.Page()
	if change.Step == lease.Close || !page.Lowers() {
		return true
	}
	awaited := false
	for _, n := range f.nodes {
		if n.confirmed() {
			change.Confirmed += n.counted()
		} else if n.counted() > 0 && (n.answers(now) || f.labours && now.Sub(n.called) < stillAsks) {
			awaited = true
		}
	}
	if f.labours {
		return !awaited || now.Sub(f.ledger.Sealed()) > confirmSlowly
	}
	return !awaited || now.Sub(f.ledger.Sealed()) > confirmWithin
}
