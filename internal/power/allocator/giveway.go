package allocator

import (
	"cmp"
	"math"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/wiring"
)

// Loans cover the silent nodes' peaks first: see silent.go. Where the loans are too few, the nodes that are heard give way below their
// own allocations. The invariant is that, under the site's cap, each feeder's cap and each named limit,
//
//	a few dead nodes at their peaks + what the other nodes may draw ≤ the limit
//
// unless the peaks alone pass that limit. With four nodes whose peaks are 11.2 kW, under a cap of 28 kW, all above their floors:
//
//	0       one node falls silent
//	0.7 s   its feeder rests, and the three others have their allocations of 7 kW
//	3 s     the silent node counts as dead
//	4 s     the others have 5.6 kW each, until the dead node is heard or is known to be off
//
// A node gives way because its server states a lower allocation, or a lower ceiling beneath a named limit. Its guard enforces those
// like any others, and they last through an outage. The Book does not change, so the watts return with the next answer once they are
// not needed. A sealed node's limits fall to its least draws at once. Those follow as fast as the corridor allows, since a grid's limit
// that is broken is a certain harm and a dead node's failure only a possible one. What has yet to be given up counts as exposed.
//
// shortage.go has the part for named limits.
//
// Many silent nodes are far more likely to be cut off than to have failed together, and to make room for all of their peaks would
// floor the rest of the site. So nobody gives way for them, and the limits rest on their accelerators obeying. [Exposure] says so.

const (
	// giveWayAfter is how long the dead nodes must have been few. It outlasts the return of the nodes from a wide partition.
	giveWayAfter = time.Second
	// The feeders give up 1/staleLoans more than the site's cap lacks.
	staleLoans = 20
)

// fewOf returns how many of a site's nodes are few: one node, up to four if that is a third of the site at most, or one in fifty.
func fewOf(nodes int) int { return max(1, min(4, nodes/3), nodes/50) }

// Stakes divides the watts that some nodes could give up. The fields are in the order in which they are taken.
type Stakes struct {
	// Idle is for the accelerators that have no job.
	Idle site.Watts `wire:"1"`
	// Surplus is what ordinary jobs have beyond the least level, and Need is the rest of their watts.
	Surplus site.Watts `wire:"2"`
	Need    site.Watts `wire:"3"`
	// Protected is for the protected jobs.
	Protected site.Watts `wire:"4"`
}

func (s Stakes) plus(t Stakes) Stakes {
	return Stakes{s.Idle + t.Idle, s.Surplus + t.Surplus, s.Need + t.Need, s.Protected + t.Protected}
}

func (s Stakes) inOrder() [4]site.Watts {
	return [...]site.Watts{s.Idle, s.Surplus, s.Need, s.Protected}
}

func (s Stakes) total() site.Watts { return s.Idle + s.Surplus + s.Need + s.Protected }

// A concession says how far nodes give way. Its whole part counts the fields of [Stakes] that they give up entirely,
// and its fraction is the part that they give up of the next. At 0 they give up nothing.
type concession float64

// concede returns the least concession that frees some watts. It is 0 if none does, since to slow the jobs would then prove nothing.
func (s Stakes) concede(watts site.Watts) concession {
	if watts <= 0 {
		return 0
	}
	for i, stake := range s.inOrder() {
		if watts <= stake {
			return concession(float64(i) + float64(watts)/float64(stake))
		}
		watts -= stake
	}
	return 0
}

// of returns the watts that are given up of some stakes, rounded up.
func (c concession) of(s Stakes) (watts site.Watts) {
	for i, stake := range s.inOrder() {
		part := min(max(float64(c)-float64(i), 0), 1)
		watts += site.Watts(math.Ceil(part * float64(stake)))
	}
	return watts
}

// stakes divides the node's allocation, or its slice of a named limit. What its failed accelerators cost is not its to give up.
func (n *node) stakes(watts site.Watts) Stakes {
	watts = max(watts-n.failed, 0)
	protected := min(n.protected, watts)
	ordinary := watts - protected
	need := min(max(n.Need-n.protected, 0), ordinary)
	idle := ordinary * (n.span - n.inUse(n.span)) / max(n.span-n.protected, 1)
	idle = min(idle, ordinary-need)
	return Stakes{Idle: idle, Surplus: ordinary - need - idle, Need: need, Protected: protected}
}

// left returns what a concession leaves the node of some watts.
func (n *node) left(watts site.Watts, c concession) site.Watts {
	if c == 0 {
		return watts
	}
	return watts - c.of(n.stakes(watts))
}

// Exposure says how far the limits rest on silent nodes' accelerators obeying, and what it has cost that they rest on no more.
type Exposure struct {
	// Exposed is what the silent nodes' peaks could add to the draw over the site's cap, or over feeders' caps.
	Exposed site.Watts
	// Uncoverable is how much of that would be left with every other node at its floor.
	Uncoverable site.Watts
	// BeneathLimits is the most that dead nodes' peaks could add over any one named limit.
	BeneathLimits site.Watts
	// GivenWay is what the other nodes have given up for dead nodes' peaks, beyond their loans.
	GivenWay site.Watts
}

// givingWay is a Host's judgement of the whole site.
type givingWay struct {
	// dead says that some node is dead, so that every primary is to report its feeder's stakes.
	dead bool
	// pending is [lease.Deaths.Pending].
	pending bool
	// fewSince is since when the dead nodes have been few, or 0. due says that nodes are to give way for them.
	fewSince mono.Time
	due      bool
	// held says that many nodes beside the dead ones have only just fallen silent, as in a blip of the network or a rolling restart.
	// Every concession then stays as it is.
	held bool
	// unhurried says that a multitude is dead, and that this is not the round in which their shortages are judged.
	unhurried bool
	// awaited says that some node still has watts that it has been told to give up.
	awaited bool
	// beneath sums the feeders' shortages beneath each named limit that has a dead node.
	beneath map[wiring.LimitID]limitShortage
	// most is scratch space for [node.narrowSlices].
	most []site.Watts
}

// deaths returns what the leader's notes are to follow.
func (w *givingWay) deaths() lease.Deaths {
	return lease.Deaths{Few: w.fewSince != 0, Due: w.due, GivenWay: w.due && !w.awaited, Pending: w.pending}
}

// givenUp is what a node or a feeder gives up. A job's start moves its node's watts to a later stake, so that node is to give up
// less and all the others more. The others hear of that later, and take time to come down. So what is given up rises at once,
// and falls only when they have had that time, as in handover.go.
type givenUp struct {
	watts site.Watts
	// next is the most that has been asked for since the instant since, when less than watts first was. Both are 0 until then.
	next  site.Watts
	since mono.Time
}

// follow takes what is asked for now, and returns what is to be given up.
func (g *givenUp) follow(now mono.Time, asked site.Watts, w *givingWay) site.Watts {
	if asked >= g.watts || !w.due {
		*g = givenUp{watts: asked}
		return asked
	}
	g.next = max(g.next, asked)
	g.since = cmp.Or(g.since, now)
	if !awaitsOthers(now, g.since, w.awaited) {
		*g = givenUp{watts: g.next}
	}
	return g.watts
}

// allocationLeft returns what the node keeps of its whole allocation.
func (n *node) allocationLeft(now mono.Time, whole site.Watts, w *givingWay) site.Watts {
	asked := whole - n.left(whole, n.feeder.concession())
	return max(whole-n.givenUp.follow(now, asked, w), min(whole, n.failed))
}

// mayDrawUnseen reports whether a node is silent, and may have work on accelerators that no longer obey.
// One whose agent stopped in order has said that it has no task, and none can start there.
func (n *node) mayDrawUnseen(now mono.Time) bool {
	return !n.answers(now) && !n.Stopped && n.counted() > 0
}

// dead reports whether such a node has been silent for [lease.DeadAfter]. A new primary takes any node that has not come to it for dead,
// so that a failover does not hand the watts back.
func (n *node) dead(now mono.Time) bool {
	return n.mayDrawUnseen(now) && (n.pledge.echo == 0 || now.Sub(n.pledge.echo) > lease.DeadAfter)
}

// countSilent adds the silent and the dead nodes to a new judgement of the loans.
func (f *feeder) countSilent(now mono.Time) {
	if f.loans.Silent == 0 {
		return
	}
	unrecorded := f.tally.Basis
	for _, n := range f.nodes {
		unrecorded -= n.Weight
		if n.mayDrawUnseen(now) {
			f.loans.SilentNodes++
		}
		if n.dead(now) {
			f.loans.DeadNodes++
		}
	}
	// A revoked node has a weight, and no record here.
	if unrecorded > 0 {
		f.loans.SilentNodes++
		f.loans.DeadNodes++
	}
}

// judgeStakes adds to a new judgement of the loans what the nodes that are heard could give up beyond those loans.
func (f *feeder) judgeStakes(now mono.Time, r *roll) {
	if !f.loans.Resting {
		need := min(r.least, r.equal)
		f.loans.Stakes = Stakes{Idle: r.slack, Surplus: r.equal - need, Need: need, Protected: r.protected}
		return
	}
	f.loans.Stakes = f.allocations(now)
}

// allocations returns the stakes of the allocations of the nodes that are heard.
func (f *feeder) allocations(now mono.Time) (stakes Stakes) {
	page := f.ledger.Page()
	for _, n := range f.nodes {
		if n.answers(now) {
			stakes = stakes.plus(n.stakes(page.Allocation(n.counted(), n.protected)))
		}
	}
	return stakes
}

// fitSealedAllocations lowers a sealed feeder's allocations to what is left once the dead nodes' peaks are withheld from its loans.
// A corridor leaves each job its allocation even while it rests, so such a feeder could otherwise not withhold what it has said it would.
func (h *Host) fitSealedAllocations(now mono.Time, f *feeder) {
	if h.way.held {
		return
	}
	f.sealedConceded = 0
	if !h.way.due || !h.sealed() || f.loans.Resting || f.withheld == 0 {
		return
	}
	stakes := f.allocations(now)
	f.sealedConceded = stakes.concede(stakes.total() - f.lendable() - f.stopped)
}

// concession returns how far the feeder's nodes give way with their allocations.
func (f *feeder) concession() concession { return max(f.conceded, f.sealedConceded) }

// stakes returns what the feeder could give up beyond what it withholds under a pressure.
func (f *feeder) stakes(p pressure) Stakes {
	stakes := f.loans.Stakes
	stakes.Idle -= site.Watts(f.pressed(p).slack * float64(stakes.Idle))
	return stakes
}

// judgeGivingWay decides whether nodes give way, and how far each feeder does under its own cap and the site's.
func (h *Host) judgeGivingWay(now mono.Time, p pressure) {
	var nodes, silent, dead int
	awaited := h.recalling()
	for _, f := range h.feeders {
		awaited = awaited || f.stillHolds()
		nodes += len(f.nodes)
		silent += f.loans.SilentNodes
		dead += f.loans.DeadNodes
	}
	w, few := &h.way, fewOf(nodes)
	w.dead = dead > 0
	w.pending = dead < silent && silent <= few
	w.awaited = awaited
	w.held = w.dead && dead <= few && silent > min(few, 2*dead)
	w.unhurried = dead > max(few, multitude) && !w.due && h.round%roundsPerSecond != 0
	if w.held {
		return
	}
	if w.dead && dead <= few {
		w.fewSince = cmp.Or(w.fewSince, now)
	} else {
		w.fewSince = 0
	}
	w.due = w.fewSince != 0 && now.Sub(w.fewSince) >= giveWayAfter
	h.concedeBeneathLimits()
	if !w.due {
		for _, f := range h.feeders {
			f.conceded = 0
		}
		return
	}
	onSite := h.concedeForSite(p)
	for _, f := range h.feeders {
		f.conceded = max(onSite, f.concedeForOwn(p))
	}
}

// stillHolds reports whether the feeder's nodes have yet to give up some of what they have been told to.
func (f *feeder) stillHolds() bool {
	return f.loans.NotYetGiven > 0 || slices.ContainsFunc(f.shortages, func(s Shortage) bool { return s.Awaited > 0 })
}

// concedeForOwn returns how far the feeder gives way under its own cap.
func (f *feeder) concedeForOwn(p pressure) concession { return f.stakes(p).concede(f.lackingOnOwn(p)) }

// concedeForSite returns how far every feeder gives way under the site's cap. What a feeder gives up for its own cap
// makes room under the site's too, so if that is more than its even part, the other feeders give up only what is then lacking.
func (h *Host) concedeForSite(p pressure) concession {
	lacking, stakes := h.lackingOnSite(p)
	lacking = stakes.withMargin(lacking)
	even := stakes.concede(lacking)
	var others Stakes
	for _, f := range h.feeders {
		own := f.concedeForOwn(p)
		if own > even {
			lacking -= own.of(f.stakes(p))
		} else {
			others = others.plus(f.stakes(p))
		}
	}
	return min(even, others.concede(lacking))
}

// withMargin adds a margin to what the site's cap lacks, since each server hears of the others' loans a little late.
// The margin takes no job under the least level that would otherwise keep it, and takes nothing from protected jobs.
func (s Stakes) withMargin(lacking site.Watts) site.Watts {
	most := s.Idle + s.Surplus
	if lacking > most {
		most += s.Need
	}
	return max(lacking, min(lacking+lacking/staleLoans, most))
}

// lackingOnSite returns what the nodes must give up under the site's cap, and what they could.
func (h *Host) lackingOnSite(p pressure) (lacking site.Watts, stakes Stakes) {
	lacking = h.exposedOnSite(p)
	for _, f := range h.feeders {
		lacking -= f.stopped + f.chargedBeyondShare()
		stakes = stakes.plus(f.stakes(p))
	}
	return lacking, stakes
}

// chargedBeyondShare returns what the site's cap keeps for the feeder's silent nodes outside its share. A cut leaves that
// when it lowers the share under the allocations that they may still have. The rest of a charge ends with the recount, so it is no room.
func (f *feeder) chargedBeyondShare() site.Watts {
	page := f.ledger.Page()
	return max(min(page.ChargeBeside(f.loans.Silent)-page.Share, f.loans.Uncovered), 0)
}

// lackingOnOwn returns what the feeder's nodes must give up under its own cap.
func (f *feeder) lackingOnOwn(p pressure) site.Watts { return f.exposedOnOwn(p) - f.stopped }

// notYetGiven returns how much of their allocations the nodes have been told to give up for the site's cap or the feeder's, and still have.
func (f *feeder) notYetGiven(now mono.Time) (watts site.Watts) {
	page := f.ledger.Page()
	for i := 0; f.concession() > 0 && i < len(f.nodes); i++ {
		if n := f.nodes[i]; n.answers(now) {
			whole := page.Allocation(n.Weight, n.protected)
			watts += n.keepsBeyond(n.left(whole, f.concession()), whole)
		}
	}
	return watts
}

// keepsBeyond returns how much the node last said it has of an allocation between what it is left and what it had.
func (n *node) keepsBeyond(left, whole site.Watts) site.Watts {
	return max(min(n.pledge.allocation, whole)-left, 0)
}

// givenWay returns what the feeder's nodes give up for the site's cap and their own.
func (f *feeder) givenWay(p pressure) site.Watts { return f.conceded.of(f.stakes(p)) }

// exposure sums up the site.
func (h *Host) exposure() (e Exposure) {
	p := h.pressure()
	var forCaps, overOwnCaps, uncoverable, awaited site.Watts
	for _, f := range h.feeders {
		awaited += f.loans.NotYetGiven
		forCaps += f.givenWay(p)
		overOwnCaps += max(f.exposedOnOwn(p)-f.givenWay(p), 0)
		uncoverable += max(f.lackingOnOwn(p)-f.stakes(p).total(), 0)
		e.GivenWay += max(f.givenWay(p), h.way.givenBeneath(f))
	}
	for _, s := range h.way.beneath {
		e.BeneathLimits = max(e.BeneathLimits, s.exposed())
	}
	e.Exposed = max(h.exposedOnSite(p)-forCaps, overOwnCaps) + awaited
	stakesReported := h.way.due || h.way.dead && h.way.fewSince == 0
	if stakesReported {
		lacking, stakes := h.lackingOnSite(p)
		e.Uncoverable = min(max(lacking-stakes.total(), uncoverable), e.Exposed)
	}
	return e
}
