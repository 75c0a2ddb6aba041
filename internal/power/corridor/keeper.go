package corridor

import (
	"math"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

const (
	// rollCall is how long a new keeper waits for the nodes' reports before it opens its ledger without some.
	rollCall = 3 * time.Second
	// steadyAfter is how long a node that has no task and is not heard may take to carry out the last keeper's orders. Its guard refuses later ones.
	steadyAfter = time.Minute
	// silence is how long a node goes unheard before it counts as silent.
	silence = time.Second
)

// Member is what the replicated state says of one of a feeder's nodes.
type Member struct {
	ID       site.NodeID
	Hardware *site.Hardware
	// Busy says that it has been assigned a task.
	Busy bool
	// Cleared, unless it is 0, is the highest [Report.Firm] that it could have if its ceiling or its part of the share fell by the contract's Clearance.
	Cleared site.Watts
}

// Terms are what a keeper works under.
type Terms struct {
	Contract
	Feeder site.FeederID
	// Epoch is the feeder's present one. Since is a version of the lease table in which this keeper's server had become the primary.
	Epoch, Since uint64
	// Part is the feeder's own part of each bound.
	Part float64
	// Share is what the nodes that are heard may hold together, above their floors.
	Share site.Watts
	// Rests says that no node may hold more than its floor allocation.
	Rests bool
	// Slope is the watts a second by which a ramp lowers the allocations, now or within a window.
	Slope float64
	// Ratio is that of the surge rating that the nodes may use, or 0.
	Ratio float64
	// Cut is the feeder's part of a cut of a standing cap, until that is confirmed.
	Cut site.Watts
	// Yields says that the allocations are stepping down for a newcomer's floor.
	Yields bool
}

// Keeper keeps one feeder's corridor. There is one for each unbroken stretch in which a server is the
// feeder's primary, made once no earlier primary can grant any more.
type Keeper struct {
	members []*member
	index   map[site.NodeID]*member
	ticket  uint64
	began   mono.Time
	terms   Terms
	// id names the keeper in its stamps, and offer is the one from which the store's offer counts.
	id    uint64
	offer Stamp

	ledger ledger
	// lending is the latest that any contract has had.
	lending Lending
	opened  bool
	// opening is the hull of the past with which the ledger opened.
	opening Range
	// partial says that the sums leave out a steady or a pooled node.
	partial bool
	pool    pool
	// parts has the feeder's part of late, in millionths. A part that rises waits a window, for those that fall.
	parts history
	// proven is since when the ledger has covered all of the draw, and missed when a node with ballast was last silent.
	proven, missed mono.Time
	steps          steps

	drawn    *Drawn
	proposer proposer
}

// member is a node's entry.
type member struct {
	Member
	counted Range
	// steady says that it has not been heard, and is left out of the sums because its draw cannot change. That is no swing, whatever it is.
	steady bool
	// untold says that it has counted from idle to peak in all the ledger's sums, for want of its past.
	untold bool
	// aboveFloor is as in [Report.aboveFloor], by its first report.
	aboveFloor site.Watts
	// leftOut is when it became steady or pooled. The ledger's sums until then count it from idle to peak. It is 0 if none does.
	leftOut mono.Time
	// report is its latest. It is nil until the node has answered one of this keeper's tickets.
	report *Report
	heard  mono.Time
	// leave is as in [Keeper.Excuse].
	leave time.Duration
	// grant is its latest, and pending says that the node is not known to have taken it.
	grant   *Grant
	pending bool
	excess  site.Watts
	// pooled says that it counts in the pool, and firstWidth is the width that it had from earlier keepers.
	pooled     bool
	firstWidth site.Watts
	descent    Descent
	// enrolled is when the keeper first had it.
	enrolled mono.Time
	// unknown is as in [Report.unknown], by its latest word.
	unknown site.Watts
	// lastJobs has, by slot, the latest job that it has reported.
	lastJobs []site.JobID
}

// proposer says what the accelerators should have. The bounds hold whatever it says, so the tests put a reckless one in its place.
type proposer interface {
	plan(now mono.Time, k *Keeper)
	propose(m *member, group *Group) Setting
	wishes() wishes
}

// NewKeeper returns a keeper that has heard from no node. Its tickets count from a number that no other keeper's come near.
// drawn is what the feeder has been measured to draw.
func NewKeeper(now mono.Time, firstTicket uint64, drawn *Drawn) *Keeper {
	return &Keeper{
		index: map[site.NodeID]*member{}, id: firstTicket | 1, ticket: firstTicket | 1, began: now,
		drawn: drawn, proposer: &planner{},
	}
}

// Tend takes the terms and the feeder's nodes, and plans the next orders. It is called ten times a second.
func (k *Keeper) Tend(now mono.Time, terms Terms, members []Member) {
	k.terms = terms
	k.offer = terms.offered(k.id)
	if terms.Memory() > k.ledger.keep { // a longer window reaches back to sums that are forgotten
		k.proven = max(k.proven, now.Add(-k.ledger.keep))
	}
	k.advance(now)
	k.enrol(now, members)
	for _, m := range k.members {
		// A node with no task starts none without an order, and by now it has finished the last keeper's.
		if m.heard == 0 && !m.steady && !m.Busy && !terms.Adopting && now.Sub(k.began) > steadyAfter {
			k.leaveOut(now, m)
			m.steady = true
		}
		if m.silent(now) && m.counted.Least > 0 {
			k.missed = now
		}
	}
	k.followSteps(now)
	k.tendPool(now)
	k.planDescents()
	k.partial = k.pool.width > 0 || slices.ContainsFunc(k.members, func(m *member) bool { return m.steady || m.pooled })
	called := now.Sub(k.began) >= rollCall || !slices.ContainsFunc(k.members, (*member).unsettled)
	if !k.opened && called && terms.informed() {
		k.open(now)
	}
	k.proposer.plan(now, k)
}

func (m *member) silent(now mono.Time) bool {
	return m.report == nil || now.Sub(m.heard) > m.leave+silence
}
func (m *member) unsettled() bool { return m.report == nil || m.report.Covers == 0 }

// advance brings the ledger up to the present, under the feeder's parts of the bounds and its loans.
func (k *Keeper) advance(now mono.Time) {
	k.ledger.overhang = k.terms.overhang()
	k.ledger.advance(now, k.ownBounds(now))
	k.takeLoans()
}

// ownBounds returns the feeder's part of the site's bounds.
func (k *Keeper) ownBounds(now mono.Time) []Bound {
	const whole = 1e6
	part, keep := site.Watts(k.terms.Part*whole), k.terms.Memory()
	k.parts.note(now, Range{part, part}, time.Second, keep)
	least := float64(k.parts.hull(Range{part, part}, now.Add(-keep)).Least) / whole * (1 - k.fadingPart(now))
	bounds := slices.Clone(k.terms.Bounds)
	for i := range bounds {
		bounds[i].Watts = site.Watts(least * float64(bounds[i].Watts-1)) // so that the sum is under the bound, and not at it
	}
	return bounds
}

// enrol brings the list of members up to date. A node that enrols under this keeper has run nothing yet.
func (k *Keeper) enrol(now mono.Time, members []Member) {
	first, before := k.members == nil, k.members
	k.members = make([]*member, len(members))
	for i, told := range members {
		m := k.index[told.ID]
		if m == nil {
			m = &member{enrolled: now}
			k.index[told.ID] = m
			m.steady = !first && !told.Busy && !k.terms.Adopting
			if !m.steady {
				k.count(now, m, anything(told.Hardware).times(told.Hardware.Accelerators))
			}
		}
		m.Member, k.members[i] = told, m
	}
	if len(k.index) == len(members) {
		return
	}
	for _, m := range before {
		if !slices.Contains(k.members, m) {
			k.count(now, m, Range{})
			delete(k.index, m.ID)
		}
	}
}

// past returns Grant.Past.
func (k *Keeper) past() *Range {
	if !k.opened {
		return nil
	}
	if k.partial {
		return &Range{0, math.MaxInt64}
	}
	past := k.ledger.sums
	for _, w := range k.ledger.windows {
		past = past.hull(w.hull)
	}
	return &past
}

// count changes what a node counts for, whether or not that fits.
func (k *Keeper) count(now mono.Time, m *member, r Range) {
	k.ledger.enter(now, k.ledger.sums.minus(m.counted).plus(r))
	m.untold = m.untold && r == m.counted
	m.counted = r
}

// Serve takes a node's newest report, and returns its grant, which is nil if there is none to send. The caller must be sure
// that it is still the primary. excess is what the node's accelerators draw over their limits.
func (k *Keeper) Serve(now mono.Time, id site.NodeID, report *Report, excess site.Watts) *Grant {
	m := k.index[id]
	if m == nil {
		return nil
	}
	// A node that has followed a ramp alone was under what it counted for, even while the others were at their lowest.
	if fell := m.counted.Least - report.holds().Least; fell > 0 && m.silent(now) && m.report != nil && !report.Fresh() {
		k.ledger.deepen(fell)
	}
	m.heard, m.excess = now, excess
	m.unknown = report.unknown(m.Hardware)
	if (m.steady || m.pooled) && report.Covers == 0 && report.holds() == m.anything() {
		k.countAsUntold(m)
	}
	if m.steady {
		m.steady, m.counted = false, report.holds()
		k.ledger.rebase(m.counted)
		k.ledger.recall(now, k.ledger.sums.minus(m.counted).plus(m.counted.hull(report.Was)))
	}
	if m.pooled {
		k.unpool(now, m, report)
	}
	grant := *k.answer(now, m, report)
	grant.Widest, grant.Descent = k.pool.widest, new(m.descent)
	grant.Allowance = k.allowance(now, m)
	return &grant
}

// answer enters a report in the ledger, and returns the grant that follows it.
func (k *Keeper) answer(now mono.Time, m *member, report *Report) *Grant {
	if m.grant == nil {
		m.grant = k.newGrant(nil)
	}
	if report.Ticket != m.grant.Ticket {
		// The node may yet take the grant, so all that was entered for it stands.
		k.count(now, m, m.counted.hull(report.holds()))
		if !m.pending && m.grant.Orders != nil { // its agent has restarted, and the orders are no longer entered
			m.grant = k.newGrant(nil)
		}
		return m.grant
	}
	if m.untold && report.Covers > 0 {
		k.amend(now, m, report)
	}
	// A node of which only some accelerators have settled is left alone until all have, so that its past can still be amended.
	settling := m.untold && report.holds() != m.counted
	if !settling {
		k.count(now, m, report.holds())
	}
	if m.report == nil {
		m.aboveFloor = report.aboveFloor(m.Hardware)
		m.firstWidth, k.pool.inherited = report.orderedWidth(m.Hardware), max(k.pool.inherited, report.Widest)
	}
	m.report, m.pending = report, false
	m.noteJobs()
	var orders []Order
	if !settling {
		orders = k.order(now, m)
	}
	if orders != nil {
		m.grant, m.pending = k.newGrant(orders), true
		return m.grant
	}
	return &Grant{Memory: k.ledger.keep, Past: k.past()}
}

// keptClosed returns a proposal without its rise, if the accelerators are closed and their range is unknown, as under a new agent.
// They count from idle to peak, so a start on them would be no widening, and would pass any ledger. But their true draw is
// their least draw, and would rise by all of that start. So it waits, like any other, until the ledger is within its bounds.
func (g *Group) keptClosed(proposed Setting, hw *site.Hardware) Setting {
	if g.Open || g.Holds != anything(hw) || proposed == (Setting{}) {
		return proposed
	}
	least := min(proposed.Least, g.Least)
	return Setting{Limit: max(least, hw.Floor), Least: least}
}

func (k *Keeper) newGrant(orders []Order) *Grant {
	k.ticket += 2 // never 0
	return &Grant{Ticket: k.ticket, Orders: orders, Memory: k.ledger.keep, Past: k.past()}
}

// order enters and returns as much of the proposal as fits.
func (k *Keeper) order(now mono.Time, m *member) []Order {
	orders, counted, fits := k.fitting(now, m)
	if fits {
		k.count(now, m, counted)
	}
	return orders
}

// fitting returns the orders for all of the proposal, or for its widenings on one side, or for none of those, and what the node then counts for.
func (k *Keeper) fitting(now mono.Time, m *member) (orders []Order, counted Range, fits bool) {
	report, firm := m.report, m.report.firm(m.Hardware)
	proposed := make([]Setting, len(report.Groups))
	var tested site.Watts // what tests lower the lower sum by, which has been found to fit
	for i := range report.Groups {
		proposed[i] = k.proposer.propose(m, &report.Groups[i])
		// A higher one would count for nothing, and would make the draw of a node with no task change as its lease does.
		proposed[i].Least = min(proposed[i].Least, report.Groups[i].eased(firm.of(report.Groups[i].Protected), m.Hardware))
		if !k.opened || k.Overdrawn() || m.untold {
			proposed[i] = report.Groups[i].keptClosed(proposed[i], m.Hardware)
		}
		if group := &report.Groups[i]; group.Tests {
			var fall site.Watts
			proposed[i], fall = group.test(proposed[i], k.roomForTests(now, m)-tested, group.eased(firm.of(group.Protected), m.Hardware), m.Hardware)
			tested += fall
		}
	}
	for _, may := range [...]struct{ rise, fall bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		orders, counted = nil, Range{}
		for i := range report.Groups {
			group, next := &report.Groups[i], proposed[i]
			if next == (Setting{}) {
				next = group.Setting
			}
			span := next.span(group.eased(firm.of(group.Protected), m.Hardware), m.Hardware)
			if !may.rise && span.Most > group.Holds.Most || !may.fall && span.Least < group.Holds.Least {
				next, span = group.Setting, group.Holds
			}
			if next != group.Setting || group.Fresh && proposed[i] != (Setting{}) {
				orders = append(orders, Order{group.Slots, next})
			}
			counted = counted.plus(group.Holds.hull(span).times(group.Slots.Count()))
		}
		sums := k.ledger.sums.minus(m.counted).plus(counted)
		onlyTestsWiden := counted.Most <= m.counted.Most && counted.Least >= m.counted.Least-tested
		if onlyTestsWiden || k.opened && k.ledger.fits(sums) {
			return orders, counted, true
		}
	}
	return nil, Range{}, false
}

// Cost returns what a node's limits cost above its floor, once it has taken a grant, which may be nil.
func Cost(report *Report, grant *Grant, hw *site.Hardware) site.Watts {
	var limits site.Watts
	for i := range report.Groups {
		group := &report.Groups[i]
		left := group.Slots
		if grant != nil && grant.Ticket != report.Ticket {
			for _, order := range grant.Orders {
				limits += site.Watts((left & order.Slots).Count()) * order.Limit
				left &^= order.Slots
			}
		}
		limits += site.Watts(left.Count()) * group.Limit
	}
	return max(hw.Base+hw.Cost(limits)-hw.NodeFloor(), 0)
}

// rest returns what the feeder draws with no job and no ballast.
func (k *Keeper) rest() (watts site.Watts) {
	for _, m := range k.members {
		watts += m.Hardware.Base + site.Watts(m.Hardware.Accelerators)*m.Hardware.Idle
	}
	return watts
}

// narrowest returns the most that the feeder's corridor may be wide now, which is less while it lends.
func (k *Keeper) narrowest() site.Watts {
	narrowest := k.ledger.widest()
	for _, w := range k.ledger.windows {
		narrowest = min(narrowest, w.Watts)
	}
	return narrowest
}

// Status returns the keeper's account of its feeder.
func (k *Keeper) Status(now mono.Time) *Status {
	rest := k.rest()
	status := &Status{Corridor: k.ledger.sums.plus(Range{rest, rest}), Cleared: k.cleared(now), Claims: k.claims(), Band: k.band(now)}
	doubt := func(doubt Doubt, holds bool) {
		if holds {
			status.Doubt = max(status.Doubt, doubt)
		}
	}
	doubt(Unproven, !k.opened || now.Sub(k.proven) < k.ledger.keep)
	doubt(SilentNodes, k.missed != 0 && now.Sub(k.missed) < k.ledger.keep)
	for _, w := range k.ledger.windows {
		status.Moved = append(status.Moved, Bound{w.Window, w.hull.Width()})
	}
	doubt(Overdrawn, k.Overdrawn())
	var limits, peaks site.Watts
	for _, m := range k.members {
		if m.report == nil {
			continue
		}
		doubt(SoftBallast, m.report.Soft)
		firm := m.report.firm(m.Hardware)
		for _, group := range m.report.Groups {
			own := firm.of(group.Protected)
			doubt(Unproven, group.eased(own, m.Hardware) > own && !m.report.Allotted)
			switch count := group.Slots.Count(); {
			case group.Job == 0:
			case !group.Open:
				status.Waiting += count
			default:
				limits, peaks = limits+group.Limit*site.Watts(count), peaks+m.Hardware.Peak*site.Watts(count)
				status.Short = status.Short || group.Limit < m.Hardware.Peak && heldBack(group.Need, group.Limit)
			}
		}
	}
	status.Level = float64(limits) / float64(max(peaks, 1))
	return status
}
