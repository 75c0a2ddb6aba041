package allocator

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/bounds"
	"splay/internal/power/corridor"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// This file is a Host's part in a sealed site, where the corridor and not the leveller says what each node has.

// levellerLearns is how long the shares stay as they are once a site is no longer sealed. A new leveller wants too little until it has seen its jobs' cycles.
const levellerLearns = time.Minute

// sealing is what a Host keeps of one feeder for the corridor.
type sealing struct {
	keeper *corridor.Keeper // nil unless this Host keeps the corridor
	epoch  lease.Epoch      // the latest that it has seen
	// since, unless it is 0, is the first of the epochs in a row in which it has been the primary of a sealed site.
	since  lease.Epoch
	drawn  corridor.Drawn
	terms  corridor.Terms
	sealed mono.Time // when the site last was; 0 if never
	// failures says that some feeder has failed accelerators.
	failures bool
}

// takeContract takes the leader's contract, which is nil from a leader whose cluster has yet to finish its upgrade.
func (h *Host) takeContract(now mono.Time, contract *corridor.Contract) {
	if contract == nil {
		return
	}
	h.moveFor(now, contract)
	was := h.sealed()
	h.contract = new(*contract)
	h.contract.Bounds = slices.Clone(contract.Bounds)
	h.contract.Bridged = slices.Clone(contract.Bridged)
	h.contract.Lending.Loans = slices.Clone(contract.Lending.Loans)
	if store := contract.Store; store != nil {
		h.contract.Store = new(*store)
		h.contract.Store.Stamps = slices.Clone(store.Stamps)
		for _, f := range h.feeders {
			if keeper := f.sealing.keeper; keeper != nil {
				keeper.TakeOffer(h.contract.Store)
			}
		}
	}
	// No node has followed the levellers' offers, so theirs have drifted. New ones start from what the nodes have.
	for i := 0; was && !h.sealed() && i < len(h.feeders); i++ {
		h.feeders[i].level = h.newLeveller()
	}
}

func (h *Host) sealed() bool {
	return h.contract != nil && h.contract.Sealed && len(h.contract.Bounds) > 0
}

// Stops returns a node's tasks that are to stop.
func (h *Host) Stops(id site.NodeID) (tasks []wire.Task) {
	n := h.node(id)
	if n == nil {
		return nil
	}
	for _, task := range n.Assignment.Tasks {
		if task.Stop {
			tasks = append(tasks, task)
		}
	}
	return tasks
}

// Unhurried is as in the Book. A Host that has yet to get one hurries nobody.
func (h *Host) Unhurried() bool { return !h.Ready() || h.voucher.Book().Unhurried }

// awaitsContract reports whether a Host that has just started knows that the site is sealed, and has yet to get the contract.
// A leader plans no recount until then. It would otherwise move the shares in one step, for a new floor or away from their weights.
func (h *Host) awaitsContract() bool { return h.storedSeal && h.contract == nil }

// keeper returns the feeder's keeper, or nil if this Host is not its primary, or an earlier one may still grant.
// A keeper lasts only while no other Host can have had one, so not across an epoch that this one missed and that may have been minted.
func (h *Host) keeper(now mono.Time, f *feeder) *corridor.Keeper {
	s, page := &f.sealing, f.ledger.Page()
	keeps := h.sealed() && f.ledger.Primary()
	if !keeps || page.Epoch > s.epoch+1 && page.Minted > s.epoch {
		s.keeper, s.since = nil, 0
	}
	s.epoch = page.Epoch
	if keeps && s.since == 0 {
		s.since = page.Epoch
		s.terms.Since = h.voucher.Book().Version
	}
	// One recount of its own is enough. A new agent confirms no allocation until it has had orders, so more may follow with no gap.
	if keeps && s.keeper == nil && page.Minted >= s.since {
		const scatter = 0x9E3779B97F4A7C15
		s.keeper = corridor.NewKeeper(now, (h.self.Boot+uint64(now))*scatter, &s.drawn)
	}
	return s.keeper
}

// giveSealed replaces the leveller's proposal of watts, if the node is sealed, and adds the corridor's part to the reply.
func (h *Host) giveSealed(now mono.Time, n *node, books *level.Books, reply *wire.Reply, proposed site.Watts) site.Watts {
	report := n.corridor
	reply.NoBallast = h.contract != nil && h.contract.NoBallast
	if !h.sealed() {
		// A new agent would take a reply with no grant to mean that the site is not sealed, and would start the tasks that wait.
		if report == nil && h.awaitsContract() {
			reply.Corridor = &corridor.Grant{}
		}
		if report != nil && h.contract != nil {
			reply.Corridor = &corridor.Grant{Release: true, Fade: h.fade(&n.Hardware)}
		}
		if report == nil || h.contract != nil {
			return proposed
		}
	} else {
		terms := &n.feeder.sealing.terms
		terms.Share, terms.Rests = books.Share, books.Ceiling > 0
		reply.Corridor = &corridor.Grant{Memory: h.contract.Memory(), Eases: h.spares(now, n) || h.eases(n.feeder)}
		reply.Corridor.EasesUnder = h.easesUnder(n, reply.Lease.Allocation)
		reply.Corridor.Surges = h.contract.Surges() && n.feeder.route.Rating.Surge.Rated() && !n.feeder.rests() // A rating needs a lease.
	}
	if report == nil {
		return proposed
	}
	// Only a Host that a majority vouches for is sure that no successor has begun.
	if keeper := h.keeper(now, n.feeder); keeper != nil && reply.Lease.For > 0 {
		if grant := keeper.Serve(now, n.ID, report, h.demand.Excess); grant != nil {
			grant.Eases, grant.Surges = reply.Corridor.Eases, reply.Corridor.Surges
			grant.EasesUnder = reply.Corridor.EasesUnder
			reply.Corridor = grant
		}
	}
	if page := n.feeder.ledger.Page(); reply.Corridor != nil && h.outageCapped() {
		grant := *reply.Corridor
		equal := lease.PartOf(page.Share-page.Share/50, page.Basis).Of(n.span)
		grant.Equal, reply.Corridor = max(n.left(equal, n.feeder.concession()), 1), &grant
	}
	if h.hastens(n.feeder) {
		grant := *reply.Corridor
		grant.Shed, grant.Eases, reply.Corridor = true, false, &grant
		if !report.Fresh() {
			return max(min(corridor.Cost(report, nil, &n.Hardware), max(reply.Lease.Allocation, grant.Equal, grant.EasesUnder))-books.Held, 0)
		}
	}
	if report.Fresh() && (reply.Corridor == nil || reply.Corridor.Orders == nil) {
		return proposed
	}
	cost := max(corridor.Cost(report, reply.Corridor, &n.Hardware)-report.Relief, 0)
	if grant := reply.Corridor; grant != nil && grant.Allowance != nil {
		cost = corridor.AidedCost(cost, report, grant.Allowance, reply.Lease.Route.Rating.Surge.Ratio, &n.Hardware)
	}
	return max(cost+h.demand.Excess-books.Held, 0)
}

// hastens returns [corridor.Grant.Shed]. Nodes that are easing down to a lower share keep their old allocations, and a
// recount can end beside those. So while nothing waits for their watts, they are shed only for one that cannot.
func (h *Host) hastens(f *feeder) bool {
	page := f.ledger.Page()
	falls := h.sealed() && f.sealing.keeper == nil && page.Counting() && page.Share < page.Charge
	return falls && (!h.eases(f) || f.ledger.Overdue())
}

// eases returns [corridor.Grant.Eases]. A cut, a newcomer's floor and failed accelerators all need their watts at once.
func (h *Host) eases(f *feeder) bool {
	book, page := h.voucher.Book(), f.ledger.Page()
	cutting := book.Cap < book.InForce || page.Cap != page.InForce || h.outageCapped()
	return !cutting && !book.Held && book.Covered == book.Enrolled && !f.sealing.failures
}

// easesUnder returns [corridor.Grant.EasesUnder] for a node that is left an allocation. It is what the node would have if it gave way
// for no dead node. An operator's cut is not in force until the nodes have given way, so nothing is eased while one waits.
func (h *Host) easesUnder(n *node, left site.Watts) site.Watts {
	whole := n.feeder.ledger.Page().Allocation(n.Weight, n.protected)
	if whole <= left || h.voucher.Book().Hurries(n.feeder.id) || h.outageCapped() {
		return 0
	}
	return whole
}

// fade returns [corridor.Grant.Fade]. All the accelerators together fall by half of the narrowest bound in a minute. With none, they take a minute.
func (h *Host) fade(hw *site.Hardware) site.Watts {
	nodes := max(h.voucher.Book().Floors()/max(hw.NodeFloor(), 1), 1)
	return min(corridor.Narrowest(h.contract.Bounds)/2/nodes/site.Watts(hw.Accelerators)+1, hw.Peak)
}

// tendCorridor does the keeper's periodic work, and returns its status, if this Host keeps the feeder's corridor.
// It corrects the leveller's summary, whose offers no sealed node follows.
func (h *Host) tendCorridor(now mono.Time, f *feeder, draw, granted site.Watts, summary *level.Summary) *corridor.Status {
	s := &f.sealing
	s.drawn.Note(now, draw, h.contract != nil && len(h.contract.Bounds) > 0)
	keeper := h.keeper(now, f)
	if h.sealed() {
		s.sealed = now
	} else if s.sealed == 0 || now.Sub(s.sealed) > levellerLearns {
		return nil
	}
	// A want that followed the jobs would move the shares, and with them the floor allocations that the least draws rest on.
	summary.Want, summary.Unready, summary.Returning = 0, 0, 0
	summary.Forgone = level.Forgone{}
	members := make([]corridor.Member, len(f.nodes))
	part := h.partToClear(f)
	for i, n := range f.nodes {
		members[i] = corridor.Member{ID: n.ID, Hardware: &n.Hardware, Busy: len(n.Assignment.Tasks) > 0, Cleared: n.cleared(part, h.contract.Clearance)}
		if n.answers(now) {
			summary.Want += n.span
		}
	}
	s.terms.Cut = h.voucher.Book().AwaitedCut(f.id, s.terms.Cut) // also for a keeper that begins once the grants fit the cut
	if keeper == nil {
		return nil
	}
	s.terms.Contract, s.terms.Part = *h.contract, float64(f.ledger.Page().Floors)/float64(max(h.voucher.Book().Floors(), 1))
	s.terms.Feeder = f.id
	s.terms.Yields = h.contract.Clearance > 0 && h.voucher.Book().Covered < h.voucher.Book().Enrolled
	s.terms.Ratio = f.route.Rating.Surge.Ratio
	s.terms.Epoch = uint64(f.ledger.Page().Epoch)
	s.terms.Slope = h.slope(now, f, s.terms.Part)
	s.failures = slices.ContainsFunc(h.feeders, func(other *feeder) bool { return other.ledger.Page().Failed > 0 })
	keeper.Tend(now, s.terms, members)
	status := keeper.Status(now)
	if status.Band != nil {
		status.Band.Granted = granted
	}
	summary.Level, summary.Offered, summary.Line = status.Level, status.Level, status.Corridor.Most
	// The jobs are held by the share if they have nearly all of it, and otherwise by the corridor.
	switch page := f.ledger.Page(); {
	case !status.Short:
		summary.Bound = level.Unbound
	case granted >= page.Floors+page.Share-page.Share/20:
		summary.Bound = level.ByGrants
	default:
		summary.Bound = level.ByBand
	}
	if h.outageCapped() {
		status.Doubt = max(status.Doubt, corridor.OutageCap)
	}
	return status
}

func (h *Host) takeShareWeights(weights []lease.Part) {
	if h.leader != nil && !slices.Equal(weights, h.shareWeights) {
		h.leader.steward.Reshare()
	}
	h.shareWeights = weights
}

// weighedWant returns a sealed feeder's [lease.Load.Want]. It rests on the records alone. An overloaded primary
// may hear none of its nodes in time, and a share that followed that would take away the allocations that they live on.
func (h *Host) weighedWant(f *feeder) site.Watts {
	switch {
	case len(h.shareWeights) > 0:
	case f.stopped >= f.tally.Basis:
		return 0
	default:
		return f.tally.Basis
	}
	// Wants that pass any cap get it in proportion, with nothing kept for idle feeders. Protected jobs are served first.
	const ample = 1000
	protected := f.ledger.Page().Protection.Now
	return protected + lease.WeightOf(h.shareWeights, f.id).Of(ample*max(f.tally.Basis-protected, 0))
}

// partToClear returns the part of their ranges that a feeder's least draws are to keep their clearance from.
func (h *Host) partToClear(f *feeder) lease.Part {
	book, page := h.voucher.Book(), f.ledger.Page()
	part := page.Equal(page.Share - page.Failed)
	switch {
	case book.Covered == book.Enrolled:
		return part
	case !h.outageCapped(): // the allocations fall ahead of the share
		return min(part, page.Part)
	}
	// A newcomer counts at its peak from when its floor is covered until it is heard.
	spare, shares := book.Shareable(), site.Watts(1)
	for _, other := range h.feeders {
		spare, shares = spare-other.newWeight(), shares+other.ledger.Page().Share
	}
	share := lease.PartOf(spare, shares).Of(page.Share)
	share = min(share, page.Bound().Room(bounds.ForJobs)-f.newWeight())
	return page.Equal(share - share/50 - page.Failed)
}

// newWeight returns the weight of the feeder's nodes that its epoch does not count.
func (f *feeder) newWeight() site.Watts { return max(f.tally.Basis-f.ledger.Page().Basis, 0) }

// cleared returns [corridor.Member.Cleared].
func (n *node) cleared(part lease.Part, clearance float64) site.Watts {
	if clearance == 0 {
		return 0
	}
	hw := &n.Hardware
	equal := n.protected + part.Of(n.span-n.protected)
	above := max(min(equal, n.outlet.Ceiling())-site.Watts(clearance*float64(hw.NodePeak())), 0)
	return max(hw.Afford(n.floor-hw.Base+above)/site.Watts(hw.Accelerators), hw.Floor)
}

// outageCapped reports whether the operator has ordered the site to draw less with no leases than with them.
func (h *Host) outageCapped() bool {
	book := h.voucher.Book()
	return book.OutageCap != 0 && book.OutageCap < book.Cap
}

// edges is as [corridor.Keeper.Edges], if this Host keeps the corridor.
func (s *sealing) edges(now mono.Time) corridor.Edges {
	if s.keeper == nil {
		return corridor.Edges{}
	}
	return s.keeper.Edges(now)
}

// pace returns how the allocations give way to new floors.
func (h *Host) pace() lease.Pace {
	if !h.sealed() {
		return lease.Pace{}
	}
	step := lease.Part(h.contract.Clearance * float64(lease.Whole))
	return lease.Pace{Step: max(step, 1), Cleared: h.contract.Cleared, Leased: h.outageCapped()}
}
