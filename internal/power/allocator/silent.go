package allocator

import (
	"math"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/bounds"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
	"splay/internal/power/level"
)

// Silence proves nothing of a node's accelerators, which may have failed at any limit. So watts return only on proof:
// a node counts at its peak until it is heard again, or is known to be off. Nothing is remembered for that,
// since the silent nodes' peaks are the feeder's Basis less the weights of the nodes that are heard.
//
// Those peaks come out of the loans before what the others need for an equal share. If a feeder's own loans do not
// cover them, it rests: no node lends or borrows, and each has its whole allocation. The other feeders then withhold
// what is still uncovered. For whatever they cannot, see giveway.go.
//
// Where an equal share is under the least level, jobs are admitted on the idle accelerators' loans. Their feeder does not rest while
// that leaves them more, and those loans are the last to be withheld. But the cap comes before the least level, so the peaks take, in order:
//
//	Spare    the loans that no job needs
//	Slack    what is otherwise left to idle accelerators, so that jobs can start there at once
//	Needed   what lifts jobs from an equal share to the least level, but see uncoverable.go

const (
	// A node is silent once it has had no answer from its primary for silentAfter, as far as its asks tell.
	silentAfter = 700 * time.Millisecond
	// lendUse is the part of what nodes leave unused that can be lent. The rest is on its way down or up.
	lendUse = 0.7
	// A feeder that rests lends again once its silent nodes take only resumeAt of the room that it has for them.
	resumeAt = 0.8
	// A feeder rests only if its allocations are nearlyEqual of an equal share. An outage cap may keep them lower.
	nearlyEqual = 0.9
	// A feeder rests for gangRest after most of its nodes were in gangs with a silent node.
	gangRest = 10 * time.Second
	// A feeder rests while the network is too slow for 1/tightPart of it to renew before their limits must start down,
	// with time to spare for one more ask, and for slowRest after that.
	tightPart = 4
	spareTime = 60 * time.Millisecond
	slowRest  = 2 * time.Second
	// A feeder that has been slowed rests for trialRest more, which shows whether its server can carry it again.
	trialRest = 3 * time.Second
	// A feeder's demand is measured afresh when its silent nodes change by 1/remeasure of its Basis.
	remeasure = 50
)

// Loans is a primary's judgement of its feeder's loans.
type Loans struct {
	// Silent is the weight of the nodes that it does not hear.
	Silent site.Watts `wire:"1"`
	// Resting says that no node is to lend or to borrow.
	Resting bool `wire:"2"`
	// Uncovered is the part of the silent nodes' peaks that the feeder cannot withhold. Spare is what it could withhold beyond them.
	Uncovered site.Watts `wire:"3"`
	Spare     site.Watts `wire:"4"`
	// Unused is what the silent nodes' allocations come to beyond their jobs' needs.
	Unused site.Watts `wire:"5"`
	// Unlending says that it would rest whatever its jobs needed.
	Unlending bool `wire:"6"`
	// Slack and Needed are what it could withhold beyond Spare. A resting feeder's Slack stays with its idle accelerators.
	Slack  site.Watts `wire:"410"`
	Needed site.Watts `wire:"411"`
	// Awaited was Uncovered, and its nodes have yet to hand it back. Recalling says that they hold some of what it withholds. See handover.go.
	Awaited   site.Watts `wire:"560"`
	Recalling bool       `wire:"561"`

	// SilentNodes counts the silent nodes that may have work, and DeadNodes those of them that have been silent for long.
	SilentNodes int `wire:"1150"`
	DeadNodes   int `wire:"1151"`
	// Stakes is what the other nodes could give up beyond their loans. It is reported only while some node of the site is dead.
	Stakes Stakes `wire:"1152"`
	// NotYetGiven is what the nodes still have of the allocations that they are to give up under the site's cap or the feeder's.
	NotYetGiven site.Watts `wire:"1155"`
}

// roll sums up a feeder's nodes, as one Host hears them.
type roll struct {
	// owed is what a cover needs, and lent is the part of it that is for pledged nodes. oldest is the earliest epoch of their pledges.
	owed, lent site.Watts
	oldest     lease.Epoch
	spared     site.Watts // by the pledged nodes, from under their floors
	recalled   site.Watts // as in lending
	taken      bool       // some node that is heard lives on its allocation
	// silent is the weight of the nodes that are not heard, and frozen is what they hold from this Host.
	silent, frozen site.Watts
	// held is what the others hold. overEqual is what the share has beyond their need at an
	// equal level, and room is what is left of that once their jobs have the least level.
	held, overEqual, room site.Watts
	drawable              site.Watts // what they hold, or have taken of their allocations
	failed                site.Watts // what their failed accelerators may cost
	// uncharged is what their bad accelerators draw on nodes that have yet to come into the latest epoch, where nothing counts it.
	// unheld is what they draw beyond the watts that their nodes hold.
	uncharged, unheld site.Watts
	tight             site.Watts // the weight of those that the network is too slow for
	// least is what the ordinary jobs of the nodes that are heard need for the least level. busy is the weight of
	// those jobs' accelerators, and idle that of the ones with no job.
	least, busy, idle site.Watts
	// onLoans says that those jobs have the least level only as long as the idle accelerators lend to them.
	onLoans bool
	// protected is the weight that the protected jobs of the nodes that are heard have.
	protected site.Watts
	// unused, slack and needed are as in Loans.
	unused, slack, needed site.Watts
	// equal is what the ordinary jobs are left once all of those are withheld.
	equal site.Watts
}

// mostOfSilent returns the most that the allocations of silent nodes of some weight can come to. The others' boosts are not theirs.
func (r *roll) mostOfSilent(page *lease.Feeder, weight site.Watts) site.Watts {
	silent := *page
	silent.Protection.Ever = max(page.Protection.Ever-r.protected, 0)
	return silent.Most(weight)
}

// inUse returns the part of a weight that stands for the accelerators which the node's tasks hold.
func (n *node) inUse(weight site.Watts) site.Watts {
	return weight * site.Watts(n.used) / site.Watts(max(n.Hardware.Accelerators, 1))
}

// countJobs enters the jobs of a node that is heard, of whose weight some is protected.
func (r *roll) countJobs(n *node, weight, protected site.Watts) {
	used := n.inUse(weight)
	r.least += max(n.Need-protected, 0)
	r.busy += max(used-protected, 0)
	r.idle += weight - used
}

// answers reports whether the node has lately shown that it hears this Host.
func (n *node) answers(now mono.Time) bool {
	return n.pledge.echo != 0 && n.late(now, n.pledge.echo) <= silentAfter
}

// welcome counts a node that has opened a session as heard, since only an answer has it do that. Its peak is released at once,
// unless nodes give way: what is withheld is then for a dead one, and all the others open sessions after a failover.
func (n *node) welcome(now mono.Time, way *givingWay) {
	if f := n.feeder; !n.answers(now) && f.loans.Uncovered == 0 && f.ledger.Page().Failed == 0 && !way.due {
		released := min(n.counted(), f.withheld)
		f.withheld -= released
		f.ledger.Release(released)
	}
	n.pledge.echo = now
}

// uses returns the part of an allocation that a node's jobs would hold on average, if they had no more.
func uses(d *level.Demand, hw *site.Hardware, part lease.Part) float64 {
	each, used := float64(part.Of(hw.Peak-hw.Floor)), 0.0
	if each == 0 {
		return 1
	}
	for i := range d.Claims {
		c := &d.Claims[i]
		computing, resting := min(max(float64(c.Need-hw.Floor)/each, 0), 1), min(max(float64(c.Rest-hw.Floor)/each, 0), 1)
		used += float64(c.Accelerators) * (computing + float64(c.Resting)*min(resting-computing, 0))
	}
	return used / float64(hw.Accelerators)
}

// besideSilent returns the most that the site's jobs could have by loans, with every silent node at its peak.
func (h *Host) besideSilent() site.Watts {
	watts := h.voucher.Book().Bound().Room(bounds.ForJobs)
	for _, f := range h.feeders {
		watts += f.tally.Gaps - f.loans.Silent
	}
	return watts
}

// callNodes sums up the nodes. Those that this Host does not know of, such as revoked ones, are silent and have not pledged.
// lag is the [lease.Voucher.Lag], and lendable is [Host.besideSilent].
func (f *feeder) callNodes(now mono.Time, lag time.Duration, lendable site.Watts) roll {
	page := f.ledger.Page()
	basis, equal := page.Basis, page.Equal(page.Share-page.Failed)
	if basis == 0 {
		basis = f.tally.Basis
	}
	r := roll{oldest: page.Epoch, silent: basis, room: page.Share}
	unpledged, confirmed, needed := page.Basis, site.Watts(0), 0.0
	var boosts site.Watts // of the confirmed
	gaps := page.MostGaps // that are not pledged
	// Ever has a term for each node, which is at least what the latest epoch counts as protected there. So the others' boosts rest on
	// the remainder. To count a boost twice would ask for more than the share, and the feeder would save up for that for ever.
	others := page.Protection
	// A protected job's start or end has its node counted for nothing until the next epoch, though the Basis still has its weight.
	unheard := max(basis, f.tally.Basis)
	for _, n := range f.nodes {
		weight := n.counted()
		if n.pledged(now) {
			r.lent, r.oldest, unpledged = r.lent+n.lacks(), min(r.oldest, n.pledge.epoch), unpledged-weight
			gaps -= n.pledgedGap()
			others.Ever -= min(n.protected, weight)
			r.spared += min(n.spare, n.pledgedGap())
		} else if n.confirmed() {
			unpledged, confirmed = unpledged-weight, confirmed+weight
			boosts += page.Protection.Boost.Over(min(n.protected, weight))
			others.Ever -= min(n.protected, weight)
		}
		if !n.answers(now) {
			r.frozen += f.ledger.Holds(&n.session)
			if !n.Stopped {
				r.unused += max(page.MostOf(weight, n.protected)-n.Need, 0)
			}
			continue
		}
		r.silent, r.held, r.room = r.silent-weight, r.held+f.ledger.Holds(&n.session)-n.gap, r.room-n.stuck
		r.drawable += max(f.ledger.Holds(&n.session)-n.gap, n.pledge.taken)
		unheard -= n.Weight
		r.failed, r.taken = r.failed+n.failed, r.taken || n.pledge.taken > 0
		if n.pledge.epoch != page.Epoch {
			r.uncharged += n.stuck
		}
		r.unheld += max(n.stuck-max(f.ledger.Holds(&n.session)-n.gap, 0), 0)
		if lag+n.roundTrip+n.Hardware.Actuation+guard.Margin+spareTime > lease.Term-lease.PingEvery {
			r.tight += weight
		}
		r.room += n.spare
		r.recalled += n.recalls()
		protected := min(n.protected, weight)
		r.room, r.protected = r.room-protected, r.protected+protected
		r.countJobs(n, weight, protected)
		needed += float64(weight-protected) * (1 - lendUse*(1-n.pledge.uses))
	}
	r.silent = min(r.silent, unheard)
	r.owed = r.lent + page.Part.Over(confirmed) + page.Highest.Over(max(unpledged, 0))
	others.Ever = max(others.Ever, 0)
	r.owed += max(gaps, 0) + boosts + others.Most(max(unpledged, 0))
	due := equal.Over(site.Watts(needed))
	lendingHelps := float64(r.busy) < nearlyEqual*float64(r.busy+r.idle) && (lendable > equal.Over(r.busy) || f.exempt.site)
	r.onLoans = r.least > equal.Over(r.busy) && lendingHelps && page.Failed <= r.failed
	forEqual := min(due, equal.Over(r.busy))
	forLeast := forEqual
	r.overEqual = r.room - due
	if r.onLoans {
		due, forLeast = max(due, r.least), r.least
	}
	r.slack = max(min(due, r.room)-forLeast, 0)
	r.needed = max(min(forLeast, r.room)-forEqual, 0)
	r.equal = max(min(forEqual, r.room), 0)
	r.silent, r.room = max(r.silent, 0), r.room-due
	return r
}

// judgeLoans decides whether the feeder rests. A new primary goes by its predecessor's word until the nodes have had time to come.
// siteHasDead says that some node of the site is dead.
func (f *feeder) judgeLoans(now mono.Time, r *roll, siteHasDead bool, terms renewalTerms) {
	page, was := f.ledger.Page(), f.loans
	if f.gathers(now) && r.silent > was.Silent {
		return
	}
	if change := r.silent - was.Silent; max(change, -change) > page.Basis/remeasure || was.Resting {
		f.serving = 0
	}
	f.loans = Loans{Silent: r.silent, Unused: r.unused}
	if page.Basis == 0 {
		return
	}
	// Until a recount thaws the watts that the silent nodes hold, a cover needs their allocations beside those.
	kept, room := r.silent, float64(r.room)
	if r.silent > 0 {
		kept = max(kept, r.frozen+r.mostOfSilent(page, r.silent))
	}
	if was.Resting {
		room *= resumeAt
	}
	if r.silent > 0 && page.Part < lease.Whole && f.gangsWait(now) {
		f.restsUntil = now.Add(gangRest)
	}
	if r.tight*tightPart > page.Basis {
		f.restsUntil = max(f.restsUntil, now.Add(slowRest))
	}
	equal := page.Equal(page.Share - page.Failed)
	crowded := kept > 0 && float64(kept) > room
	wanted := (crowded || f.wouldStand()) && !r.onLoans || now < f.restsUntil
	// Late nodes lower a Part as silent ones do. To lend then would have all the others renew, and make more of them late.
	enough := float64(page.Part) >= nearlyEqual*float64(equal) || was.Resting && f.labours
	f.loans.Resting = wanted && page.Allots() && enough
	f.loans.Unlending = f.loans.Resting && now < f.restsUntil
	if f.goesOnStanding(r, terms, enough) {
		f.loans.Resting = true
	}

	covered := max(r.room, 0)
	f.loans.Slack, f.loans.Needed = r.slack, r.needed
	if f.loans.Resting {
		f.loans.Slack, f.loans.Needed = page.Part.Of(r.idle), 0
		covered = max(page.Share-page.Part.Over(page.Basis-r.silent)-page.Protection.Most(page.Basis), 0)
	}
	f.loans.Uncovered, f.loans.Spare = max(r.silent-covered, 0), max(covered-r.silent, 0)
	f.countSilent(now)
	if siteHasDead {
		f.judgeStakes(now, r)
		f.loans.NotYetGiven = f.notYetGiven(now)
	}
}

// gathers reports whether the feeder's primary is so new that some of its nodes may have yet to come to it.
func (f *feeder) gathers(now mono.Time) bool { return now.Sub(f.unsettled) < f.heartbeat+silentAfter }

// gangsWait reports whether a few silent nodes hold most of the others down. A gang moves at the speed of its slowest
// member, so it gains nothing by borrowing. And a member that falls silent while it lends holds it far under an equal share
// until that pledge ends, which a rolling restart of the agents would repeat in every cycle.
func (f *feeder) gangsWait(now mono.Time) bool {
	var gangs map[site.JobID]bool
	silent, waiting := 0, 0
	for _, n := range f.nodes {
		if n.answers(now) || n.pledge.echo == 0 {
			continue
		}
		silent++
		for _, task := range n.Assignment.Tasks {
			if task.Nodes > 1 && !gangs[task.Job] {
				if gangs == nil {
					gangs = map[site.JobID]bool{}
				}
				gangs[task.Job], waiting = true, waiting+int(task.Nodes)-1
			}
		}
	}
	return 2*waiting > len(f.nodes) && 2*silent < len(f.nodes)
}

// takeLoans takes the judgement in the primary's Load.
func (f *feeder) takeLoans(load *Load) {
	if load.Loans != nil {
		f.loans = *load.Loans
		f.shortages = load.Shortages
	}
}

// shortfall returns what the feeders leave uncovered under the site's cap, and what they could withhold for it.
func (h *Host) shortfall() (uncovered, spare site.Watts) {
	for _, f := range h.feeders {
		uncovered, spare = uncovered+f.loans.Uncovered, spare+f.loans.Spare
	}
	if book := h.voucher.Book(); uncovered > 0 {
		uncovered = max(uncovered-max(book.Bound().Room(bounds.ToLease), 0), 0)
	}
	return uncovered, spare
}

// pressure has the parts of its Spare, Slack and Needed that each feeder withholds.
type pressure struct{ spare, slack, needed float64 }

// pressureFor returns the pressure that covers some watts, as far as the loans can.
func pressureFor(uncovered site.Watts, loans Loans) pressure {
	take := func(watts site.Watts) float64 {
		part := min(float64(uncovered)/float64(max(watts, 1)), 1)
		uncovered = max(uncovered-watts, 0)
		return part
	}
	if loans.Needed == 0 {
		return pressure{spare: take(loans.Spare)}
	}
	return pressure{take(loans.Spare), take(loans.Slack), take(loans.Needed)}
}

// pressure returns that of the site's cap.
func (h *Host) pressure() pressure {
	uncovered, spare := h.shortfall()
	all := Loans{Spare: spare}
	for _, f := range h.feeders {
		if f.loans.Awaited > 0 { // It has none to spare yet.
			uncovered, all.Spare = uncovered+f.loans.Awaited, all.Spare-f.loans.Spare
		}
		all.Slack, all.Needed = all.Slack+f.loans.Slack, all.Needed+f.loans.Needed
	}
	return pressureFor(uncovered, all)
}

// underOwnCap returns what is uncovered under the feeder's own cap.
func (f *feeder) underOwnCap() site.Watts {
	return max(f.loans.Uncovered-max(f.ledger.Page().Bound().Room(bounds.ToLease), 0), 0)
}

// pressed returns the parts of its Slack and Needed that the feeder withholds, for the site's cap or its own.
func (f *feeder) pressed(p pressure) pressure {
	if f.loans.Resting {
		return pressure{}
	}
	own := pressureFor(f.underOwnCap(), f.loans)
	if f.exempt.site {
		p.needed = 0
	}
	if f.exempt.own {
		own.needed = 0
	}
	return pressure{slack: max(p.slack, own.slack), needed: max(p.needed, own.needed)}
}

// beyondSpare returns the watts of those.
func (f *feeder) beyondSpare(p pressure) site.Watts {
	p = f.pressed(p)
	return site.Watts(math.Ceil(p.slack*float64(f.loans.Slack) + p.needed*float64(f.loans.Needed)))
}

// exposedOnSite returns how much of the silent nodes' peaks no loans cover under the site's cap. It is negative if loans are left over.
func (h *Host) exposedOnSite(p pressure) site.Watts {
	uncovered, spare := h.shortfall()
	for _, f := range h.feeders {
		uncovered -= f.beyondSpare(p)
	}
	return uncovered - spare
}

// exposedOnOwn returns how much of its silent nodes' peaks no loans cover under the feeder's own cap.
func (f *feeder) exposedOnOwn(p pressure) site.Watts { return max(f.underOwnCap()-f.beyondSpare(p), 0) }

// withhold keeps the nodes that are heard from holding more than the share leaves beside the silent ones' peaks.
func (f *feeder) withhold(now mono.Time, r *roll, p pressure, way *givingWay) {
	page, was := f.ledger.Page(), f.withheld
	f.withheld, f.stands = 0, f.loans.Resting && r.taken
	if page.Basis > 0 && !f.loans.Resting {
		f.withheld = f.loans.Silent - f.loans.Uncovered + site.Watts(math.Ceil(p.spare*float64(f.loans.Spare))) + f.beyondSpare(p)
		f.withheld += f.givenWay(p)
		f.withheld = f.givenUp.follow(now, f.withheld, way)
		// The silent nodes keep their allocations whatever the others need.
		f.withheld = max(f.withheld, r.mostOfSilent(page, f.loans.Silent))
	}
	unheard := min(max(page.Failed-r.failed, 0), f.loans.Silent)
	if page.Basis == 0 { // The leader has left those watts out of the share.
		unheard = 0
	}
	if f.loans.Resting && !f.stands { // No ceiling keeps the others from those watts yet.
		f.withheld = unheard
		if way.due { // Nor from the dead nodes' peaks, until they are on their lowered allocations.
			f.withheld = max(unheard, was)
		}
	}
	if f.ledger.Primary() {
		f.loans.Recalling = f.withheld > 0 && r.drawable > f.lendable()
	}
	f.withheld = max(f.withheld, f.handover.watts)
	var pooled site.Watts
	if f.withheld+r.unheld > 0 {
		pooled = max(f.ledger.Pools()+r.held+r.unheld-f.lendable(), 0)
	}
	f.ledger.Withhold(pooled, unheard+r.uncharged)
}

// ceaseToWithhold is for a Host that does not serve the feeder. A primary that has just been replaced still has the room
// for the dead nodes' peaks in its pools, and must not lend that to the nodes which have yet to move.
func (f *feeder) ceaseToWithhold(now mono.Time) {
	if f.conceded == 0 || !f.gathers(now) {
		f.ledger.Withhold(0, 0)
	}
}

// lendable returns what the nodes that are heard may hold together.
func (f *feeder) lendable() site.Watts { return max(f.ledger.Page().Share-f.withheld, 0) }

// strays reports whether the nodes that this Host serves are out of reach of a primary that is up.
// No cover counts their pledges, and they have few watts to share, so they are better off on their allocations.
func (f *feeder) strays() bool { return !f.ledger.Primary() && f.route.Up }

// ceiling returns [level.Books.Ceiling].
func (n *node) ceiling() float64 {
	stray := n.feeder.strays() && n.pledge.taken > 0
	if !n.feeder.stands && !stray {
		return 0
	}
	hw := &n.Hardware
	return float64(hw.Floor+n.feeder.ledger.Page().Part.Of(hw.Peak-hw.Floor)) / float64(hw.Peak)
}

// wantOfAll returns the feeder's demand if its silent nodes are like the others, so that its share and its allocations stay as they were.
func (f *feeder) wantOfAll(heard site.Watts) site.Watts {
	basis := f.ledger.Page().Basis
	if basis <= f.loans.Silent {
		return heard
	}
	return site.Watts(float64(heard) * float64(basis) / float64(basis-f.loans.Silent))
}
