package guard

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// Guard is one node's guard. A driver calls Tick at Next, and reads Next again
// after every call. An early Tick is harmless.
type Guard struct {
	hw    site.Hardware
	ports Ports

	cards  []card
	budget site.Watts
	cut    mono.Time // when to fall back; Never once that is done

	// fallback and sealed are as in the latest order. rises is when to take the allocation: Never before the cut, and once that is done.
	fallback lease.Fallback
	sealed   bool
	rises    mono.Time
	fading   fading
	// lines are as in the latest order, and lineDue is when the next step along one is.
	lines   []Line
	lineDue mono.Time
	// unaided is as in the latest order, until the cut.
	unaided []Setting

	timing timing
	// free is when the next write may begin: when the latest is late, or 0 if it
	// has returned. turn is the card after the one that it went to.
	free mono.Time
	turn int
	// waiting says that a write was held back.
	waiting bool
	// hurried are the cards that are in a WriteLimit.
	hurried site.Slots
	// starved is since when writes have been held back as too slow for the lease, or 0.
	starved mono.Time

	check   mono.Time // when a card or a write that was held back next needs a look
	audited mono.Time
	status  Status
}

// New returns a guard that has begun to floor every limit and to clear every
// least draw. Until a floor must have taken effect, its card is charged at the peak.
func New(now mono.Time, hw site.Hardware, ports Ports) *Guard {
	return Resume(now, hw, ports, Legacy{})
}

// Resume is New for a node whose last guard has left a Legacy. The limits stay as that has them.
func Resume(now mono.Time, hw site.Hardware, ports Ports, legacy Legacy) *Guard {
	g := &Guard{hw: hw, ports: ports, cards: make([]card, hw.Accelerators), cut: mono.Never, rises: mono.Never, audited: now}
	for i := range g.cards {
		g.cards[i] = card{want: hw.Floor, limit: hw.Peak, unsure: true}
		if legacy.Floored&(1<<i) != 0 {
			g.cards[i].limit = hw.Floor
		}
		if hw.Ballast {
			g.cards[i].least = unknownLeast
		}
	}
	if legacy.Fallback.Allocation > 0 {
		g.take(now, &Order{
			Limits: legacy.Limits, Expiry: now, Fallback: legacy.Fallback, Standing: legacy.Standing,
			Least: legacy.Least, Sealed: legacy.Least != nil, Fade: legacy.Fade, Lines: legacy.Lines,
		})
	}
	g.step(now, true)
	return g
}

// Next returns when Tick is due.
func (g *Guard) Next() mono.Time {
	return min(g.cut, g.rises, g.lineDue, g.check, g.auditDue(AuditBy))
}

// auditDue returns when a wait since the last audit is over. A lowering that skips its reads is not held up by the audit's either.
func (g *Guard) auditDue(wait time.Duration) mono.Time {
	if g.hurried != 0 {
		wait += g.hw.Actuation
	}
	return g.audited.Add(wait)
}

// Cut returns when the guard is to begin lowering the node to its fallback, or Never if it has begun.
func (g *Guard) Cut() mono.Time { return g.cut }

// Tick does whatever is due, and sends the status if it has changed.
func (g *Guard) Tick(now mono.Time) { g.stepAndTell(now, false) }

// Returned takes the result of the call that an accelerator was in, and sends the
// status if it has changed.
func (g *Guard) Returned(now mono.Time, accelerator int, result Result) {
	g.finish(now, &g.cards[accelerator], &result)
	g.stepAndTell(now, true)
}

// Order takes an order, of which it keeps no part, and sends the status.
//
// An order whose Seq is not higher than the last changes nothing. One that comes
// too close to its Expiry falls back at once, and one with the wrong number of limits floors everything.
func (g *Guard) Order(now mono.Time, order *Order) {
	changed := false
	if order.Seq > g.status.Seq {
		g.status.Seq = order.Seq
		changed = g.take(now, order)
	}
	g.step(now, changed || g.waiting)
	g.ports.Status(g.status)
}

// Unfloored returns the accelerators that are not known to be at their floor with
// no least draw, and to stay so.
func (g *Guard) Unfloored() (slots site.Slots) {
	for i := range g.cards {
		if c := &g.cards[i]; max(c.charge(), c.want) > g.hw.Floor || c.least != 0 || c.wantLeast != 0 {
			slots |= 1 << i
		}
	}
	return slots
}

// take adopts an order, and reports whether more than its expiry is new.
func (g *Guard) take(now mono.Time, order *Order) bool {
	g.cut = order.Expiry.Add(-g.timing.lead(&g.hw))
	g.fallback, g.rises = order.Fallback, mono.Never
	if g.roomToWrite(now) {
		g.starved = 0
	}
	if len(order.Limits) != len(g.cards) {
		g.cut, g.fallback = now, lease.Fallback{}
		return true
	}
	leasts := g.leastOf(now, order)
	g.takeUnaided(order)
	g.fading.take(&order.Fade)
	g.takeLines(order)
	changed := g.budget != order.Budget || g.sealed != order.Sealed
	g.budget, g.sealed = order.Budget, order.Sealed
	for i := range g.cards {
		limit, least := min(max(order.Limits[i], g.hw.Floor), g.hw.Peak), site.Watts(0)
		if g.hw.Ballast && i < len(leasts) {
			least = min(max(leasts[i], 0), g.hw.Peak)
		}
		if g.status.Stale != nil { // a lower limit would take the least draw down with it
			limit = max(limit, min(least, g.cards[i].want))
		}
		g.cards[i].standing = 0
		if i < len(order.Standing) && g.status.Stale == nil {
			g.cards[i].standing = min(max(order.Standing[i], g.hw.Floor), g.hw.Peak)
		}
		if c := &g.cards[i]; limit != c.want || least != c.wantLeast {
			c.want, c.wantLeast, changed = limit, least, true
		}
	}
	return changed
}

func (g *Guard) stepAndTell(now mono.Time, changed bool) {
	before := g.status
	g.step(now, changed)
	if before.WriteTime = g.status.WriteTime; g.status != before {
		g.ports.Status(g.status)
	}
}

func (g *Guard) step(now mono.Time, changed bool) {
	if now >= g.cut {
		g.fallBack()
		g.lapse(now)
		changed = true
	}
	if now >= g.rises {
		g.rise()
		changed = true
	}
	if g.fade(now) {
		changed = true
	}
	if g.followLines(now) {
		changed = true
	}
	if now >= g.check {
		changed = true
		for i := range g.cards {
			c := &g.cards[i]
			if c.expire(now); now >= c.due() {
				g.start(now, Call{Accelerator: i, Op: Check})
			}
		}
	}
	if changed {
		g.write(now)
	}
	audit := now >= g.auditDue(auditAfter)
	if audit {
		g.audit(now)
	}
	if changed || audit {
		g.account(now)
	}
}

// audit reads back the limit of every card that is in no call.
func (g *Guard) audit(now mono.Time) {
	g.audited = now
	news := false
	for i := range g.cards {
		if c := &g.cards[i]; !c.busy {
			was, wasBad := c.limit, c.bad() || c.lag.behind()
			g.start(now, Call{Accelerator: i, Op: Check})
			news = news || wasBad || c.bad() || c.limit != was
		}
	}
	if news {
		g.write(now)
	}
}

func (g *Guard) start(now mono.Time, call Call) {
	c := &g.cards[call.Accelerator]
	call.Looks = c.looks && call.Op == Check
	c.busy, c.call, c.started = true, call, now
	if g.hurries(c, call) {
		call.Op, c.timed = WriteLimit, false
		g.hurried |= 1 << call.Accelerator
	}
	if result, returned := g.ports.Start(call); returned {
		g.finish(now, c, &result)
	}
}

// hurries reports whether a call is to skip its slow reads. Limits that exceed the budget hold watts whose lease or loan
// may be about to end, and the time that is kept for lowering them covers only the writes.
func (g *Guard) hurries(c *card, call Call) bool {
	if call.Op != SetLimit || call.Watts >= c.limit || c.bad() || c.unsure || !g.timing.slowReads(&g.hw) {
		return false
	}
	var written site.Watts
	for i := range g.cards {
		written += max(g.cards[i].limit, g.hw.Floor)
	}
	return g.aboveFloor(written) > g.budget
}

func (g *Guard) finish(now mono.Time, c *card, result *Result) {
	g.hurried &^= 1 << c.call.Accelerator
	if c.call.Looks {
		c.looked(now, result.Vacant)
	}
	if c.writing() {
		if took := now.Sub(c.started); c.timed && !result.Failed && took < hungAfter {
			g.timing.add(took, result.Reading)
		}
		if c.call.Accelerator == g.turn-1 {
			g.free = 0
		}
	}
	c.returned(now, now.Add(g.timing.delay(&g.hw)), g.hw.Floor, result)
}

// account brings the status and the next check up to date.
func (g *Guard) account(now mono.Time) {
	var charged, ordered, stuck site.Watts
	status := Status{Seq: g.status.Seq, Stale: g.status.Stale, WriteTime: g.timing.perCard(&g.hw)}
	if g.check = mono.Never; g.waiting && g.free > now {
		g.check = g.free
	}
	for i := range g.cards {
		c := &g.cards[i]
		charge := c.charge()
		charged += max(charge, g.hw.Floor)
		ordered += max(charge, c.want)
		g.check = min(g.check, c.next(now))
		if c.bad() {
			status.Bad |= 1 << i
			stuck += max(charge-c.want, 0)
		}
		if g.sealed && (c.writing() || !c.asOrdered(g.hw.Peak)) {
			status.Unwritten |= 1 << i
		}
		if c.bad() && !c.changed && charge <= g.hw.Floor {
			status.Floored |= 1 << i
		}
		if c.hung {
			status.Hung |= 1 << i
		}
		if c.changed {
			status.Changed |= 1 << i
		}
	}
	status.Charged = max(g.aboveFloor(charged), min(g.aboveFloor(ordered), g.budget))
	status.Stuck = min(g.hw.Cost(stuck), status.Charged)
	g.status = status
}

// aboveFloor returns what a sum of all the limits costs above the node's floor.
func (g *Guard) aboveFloor(limits site.Watts) site.Watts {
	return g.hw.Base + g.hw.Cost(limits) - g.hw.NodeFloor()
}
