package controller

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/curtail"
)

// A site's only controller has no other voter to check its wall clock by, so it has two more opinions.
//
// The first is its machine's boot clock, which runs on through a restart of the process: see [Config.Steady].
//
// The second is for a machine that has rebooted, and hears no node that remembers the time. It must start the site clock
// from its wall clock, but it remains in doubt. If such a node calls later and shows that the outage was shorter, the
// leader moves the dates that were given before the outage, and starts no job until it has.
//
//	14:00  "to 6 MW in half an hour, for an hour"
//	14:10  the machine reboots, its wall clock says 16:10, and no node calls; the curtailment seems to be over
//	16:15  a node calls, and says 14:15; the curtailment now begins at 16:30

// clockDoubt is an outage whose length only one wall clock has told.
type clockDoubt struct {
	// from is the time of the log's last change, by the last site clock. until is when the present one began.
	from, until site.Time
	// disputed is when a node first said that the outage was shorter; 0 if none has.
	disputed mono.Time
}

// Steady returns the steady time, for [Config.Steady], and whether this controller is sure of it.
func (c *Controller) Steady(now mono.Time) (steady site.Time, sure bool) {
	return c.Time(now).Add(-c.state.ClockSteps().Shift), c.time.set && c.time.doubt == nil
}

// doubt returns what is left in doubt if the site clock starts from this evidence, or nil.
func (e *clockEvidence) doubt() *clockDoubt {
	alone := e.voters == 1 && e.remembered == 0 && e.logged != 0
	if !alone || e.own.Sub(e.logged) <= leastStep {
		return nil
	}
	return &clockDoubt{from: e.logged, until: e.own}
}

// datesDisputed reports whether the stored dates may be about to move.
func (c *Controller) datesDisputed() bool { return c.time.doubt != nil && c.time.doubt.disputed != 0 }

// settleDoubt moves the dates of before the outage, once the nodes have said how much shorter that was.
func (c *Controller) settleDoubt() {
	t := &c.time
	if t.doubt == nil || !t.set || c.lead == nil {
		return
	}
	if t.step != nil {
		c.finishLateStep()
		return
	}
	size := c.lateStep()
	switch {
	case size == 0:
		t.doubt.disputed = 0
	case t.doubt.disputed == 0:
		t.doubt.disputed = c.now
	case c.now.Sub(t.doubt.disputed) >= clockPatience: // as at a start, a step waits for the other nodes
		t.step = &state.ClockStep{Number: c.state.ClockSteps().Count + 1, Least: size, Most: size, GivenBy: t.doubt.from}
		t.proposed = 0
		c.finishLateStep()
	}
}

// lateStep returns by how much the nodes say that the site clock stepped forward as it began, or 0 if none says so.
// A node is not believed if by its count the outage took less than no time, since it then remembers some older clock.
func (c *Controller) lateStep() time.Duration {
	t := &c.time
	if len(t.clocks.Behind) == 0 {
		return 0
	}
	steady, _ := c.Steady(c.now)
	counted, _ := site.Medians(c.now, t.clocks.Behind)
	size := steady.Sub(counted)
	slack := leastStep + max(c.Time(c.now).Sub(t.doubt.from)-size, 0)/curtail.DriftPart
	if size <= slack || size > t.doubt.until.Sub(t.doubt.from)+slack {
		return 0
	}
	return size
}

// finishLateStep proposes the ClockStep until it is applied, and then tells the Host.
func (c *Controller) finishLateStep() {
	t := &c.time
	if c.state.ClockSteps().Count < t.step.Number {
		c.proposeStep()
		return
	}
	t.step, t.doubt = nil, nil
	c.host.update.Seed = &allocator.Seed{Clock: c.clock, Shift: c.state.ClockSteps().Shift, Late: true}
}
