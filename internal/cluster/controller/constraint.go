package controller

import (
	"cmp"
	"fmt"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/bounds"
	"splay/internal/power/curtail"
	"splay/internal/power/telemetry"
)

// A feeder's telemetry says only that its share of a cap holds it down. It cannot say why the cap is as low as it is,
// since a curtailment, a restore and an operator all lower the same figure. This file adds that from the replicated
// state. The site's status and every job's reason are both made from it, so they name the same cause.

const (
	// ordersLast is how long the list of the orders that bind is used before it is worked out again.
	ordersLast = 200 * time.Millisecond
	// rampAhead covers how far ahead of a curtailment's line its cap is lowered.
	rampAhead = 15 * time.Second
)

// Constraint is what holds the limits on a feeder down.
type Constraint struct {
	Bound telemetry.Bound
	// purpose, unless it is empty, replaces the Bound's general words with the particulars.
	purpose string
}

// Purpose says what the limits are for, as in "to meet curtailment 3, which holds the site to 16 kW".
func (c Constraint) Purpose() string { return cmp.Or(c.purpose, c.Bound.Purpose()) }

// order is a curtailment that has lowered a cap, or with no id a cap that is under its floors.
type order struct {
	id    uint64
	scope curtail.Scope
	watts site.Watts
	// line is what it allows at present. floored says that this leaves nothing above the floors.
	line    site.Watts
	floored bool
	ended   bool // and its cap is rising on a ramp
}

func (o order) purpose() string {
	whose := "the site"
	if o.scope.OnFeeder {
		whose = fmt.Sprint("feeder ", o.scope.Feeder)
	} else if o.scope.Limit != "" {
		whose = fmt.Sprintf("limit %.64q", o.scope.Limit)
	}
	switch {
	case o.id == 0:
		return fmt.Sprintf("to bring %s toward its cap of %v, which is under the nodes' floors", whose, o.watts)
	case o.ended:
		return fmt.Sprintf("while %s rises on its ramp from curtailment %d, which has ended", whose, o.id)
	}
	return fmt.Sprintf("to meet curtailment %d, which holds %s to %v", o.id, whose, o.watts)
}

// ordersThatBind returns the lowest order of each scope in which some order is under the standing cap or under the floors.
func (l *leader) ordersThatBind() map[curtail.Scope]order {
	plan := l.curtailer.plan
	if plan == nil {
		return nil
	}
	if l.orders.at != 0 && l.now.Sub(l.orders.at) < ordersLast {
		return l.orders.value
	}
	lowered := map[curtail.Scope]bool{}
	for _, lowering := range l.state.Lowerings() {
		lowered[lowering.Scope] = lowering.Watts <= l.presentCap(lowering.Scope)
	}
	now, orders := l.Time(l.now), map[curtail.Scope]order{}
	for i := range plan.Outlooks {
		o := &plan.Outlooks[i]
		depth := o.Course.Depth(now.Add(-curtail.Linger), now.Add(rampAhead))
		if depth == 0 || o.ID != 0 && !lowered[o.Scope] {
			continue
		}
		line := o.Course.Line(o.Top, depth)
		if lowest, known := orders[o.Scope]; known && lowest.line <= line {
			continue
		}
		floored := o.Course.Holds(now) && o.Row().Room(bounds.ForJobs) <= 0
		orders[o.Scope] = order{id: o.ID, scope: o.Scope, watts: o.Course.Watts, line: line, floored: floored, ended: now >= o.Course.Until}
	}
	l.orders = dated[map[curtail.Scope]order]{orders, l.now}
	return orders
}

// presentCap returns the lower of a scope's standing cap and its curtailments, or its floors if those are higher.
func (l *leader) presentCap(scope curtail.Scope) site.Watts {
	switch {
	case scope.Limit != "":
		if limit, known := l.state.Tree().Find(scope.Limit); known && limit < len(l.state.Division().Shares) {
			return l.state.Division().Shares[limit].Cap
		}
		return 0
	case scope.OnFeeder:
		return l.state.Book().Feeders[scope.Feeder].Cap
	}
	return l.state.Book().Cap
}

// constraint returns what lies behind the bound that a feeder reports.
func (l *leader) constraint(feeder site.FeederID, reported telemetry.Bound) Constraint {
	book := l.state.Book()
	switch {
	case book.Held:
		return Constraint{Bound: telemetry.ByRestore}
	case reported == telemetry.BySwing && l.sealed():
		return Constraint{reported, "because the site is sealed, and its corridor may rise only by the swing budget and the grid's limits"}
	case reported != telemetry.ByCap && reported != telemetry.ByFeederCap:
		return Constraint{Bound: reported}
	}
	scope := curtail.Scope{}
	if reported == telemetry.ByFeederCap {
		scope = curtail.OnFeeder(feeder)
	}
	order, ordered := l.ordersThatBind()[scope]
	switch {
	case !ordered:
		return Constraint{Bound: reported}
	case order.id == 0:
		return Constraint{reported, order.purpose()}
	}
	return Constraint{telemetry.ByCurtailment, order.purpose()}
}

// HeldDown says what holds the site's jobs down.
type HeldDown struct {
	// Feeders has each feeder's constraint, by its id.
	Feeders []Constraint
	// Most is the constraint on the most accelerators. It holds On of the Of feeders that have jobs.
	Most   Constraint
	On, Of int
	// Stalled counts the jobs that draw little by themselves.
	Stalled int
}

func (l *leader) heldDown(picture *telemetry.Picture) HeldDown {
	pages := l.state.Book().Feeders
	most, on, of := picture.Bound(pages)
	held := HeldDown{Feeders: make([]Constraint, len(pages)), On: on, Of: of, Most: l.constraint(0, telemetry.Unbound)}
	// Feeders that report the same bound may have different causes, of which the most common is named.
	counts := map[Constraint]int{}
	for id := range min(len(pages), len(picture.Feeders)) {
		reported := picture.Feeders[id].Bound(&pages[id])
		constraint := l.constraint(site.FeederID(id), reported)
		held.Feeders[id] = constraint
		if reported != most || most == telemetry.Unbound {
			continue
		}
		counts[constraint]++
		if counts[constraint] > counts[held.Most] {
			held.Most = constraint
		}
	}
	if most != telemetry.Unbound {
		held.On = min(counts[held.Most], on)
	}
	for _, p := range l.pulses {
		if p.stalled() > 0 {
			held.Stalled++
		}
	}
	return held
}
