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
//
// The doubt is stored until most nodes have been heard, and each further start adds its outage to it. The nodes tell only
// the sum of the steps. What was ordered between two of those outages moves by what can have come after it: see [lateStepOf].
//
// Several voters that hear no node are in the same doubt, since the last site clock may have been the wrong one. It passes from leader to leader.

// clockDoubt is what this controller has yet to have confirmed of the site clock.
type clockDoubt struct {
	state.ClockDoubt
	// heard is since when most nodes have been heard; 0 if they have not.
	heard mono.Time
	// disputed is when a node first said that the outage was shorter; 0 if none has.
	disputed mono.Time
}

// Steady returns the steady time, for [Config.Steady], and whether this controller is sure of it.
func (c *Controller) Steady(now mono.Time) (steady site.Time, sure bool) {
	return c.Time(now).Add(-c.state.ClockSteps().Shift), c.time.set && c.time.doubt == nil
}

// doubt returns what is left in doubt if the site clock starts from this evidence, or nil.
func (e *clockEvidence) doubt() *clockDoubt {
	seed, _ := e.seed()
	outage := seed.Sub(e.logged)
	switch {
	case e.remembered != 0 || e.logged == 0:
		return nil
	case e.doubted.From != 0:
		return &clockDoubt{ClockDoubt: e.withOutage(seed)}
	case outage > leastStep:
		return &clockDoubt{ClockDoubt: state.ClockDoubt{From: e.logged, First: outage}}
	}
	return nil
}

// withOutage returns the stored doubt with the outage that ends as the site clock starts from a seed.
func (e *clockEvidence) withOutage(seed site.Time) state.ClockDoubt {
	doubt := e.doubted
	if outage := seed.Sub(e.logged); outage > leastStep {
		doubt.LastFrom = e.logged
		doubt.Later += outage
	}
	doubt.LastFrom = min(doubt.LastFrom, seed) // The clock may have been set back.
	return doubt
}

// stepInDoubt returns the step for a start at which the nodes remember the clock from before a stored doubt, or else nil.
func (e *clockEvidence) stepInDoubt(seed site.Time) *state.ClockStep {
	if e.doubted.From == 0 || e.remembered == 0 {
		return nil
	}
	size, slack := seed.Sub(e.remembered), leastStep+max(e.remembered.Sub(e.doubted.From), 0)/curtail.DriftPart
	if e.beforeLog(seed) && size.Abs() <= slack { // The wall clock has been mended, and only what was ordered by it moves.
		between := state.StepBetween{Until: e.logged, Least: -e.doubted.First - e.doubted.Later, Most: seed.Sub(e.logged)}
		if e.doubted.Later > 0 { // Some of that may have been ordered before the clock went wrong.
			between.Most = 0
		}
		return &state.ClockStep{GivenBy: e.doubted.From, Between: between}
	}
	if size <= slack || size > e.doubted.First+e.doubted.Later+slack {
		return nil
	}
	return lateStepOf(e.withOutage(seed), size)
}

// lateStepOf returns the step for some outages that the nodes say were shorter, in all, by a size.
// No outage took less than no time, so a step of two hours that follows outages of two hours and of 30 s has at most 30 s in the second.
func lateStepOf(doubt state.ClockDoubt, size time.Duration) *state.ClockStep {
	most := min(size, doubt.Later)
	between := state.StepBetween{Until: doubt.LastFrom, Least: min(max(size-doubt.First, 0), most), Most: most}
	return &state.ClockStep{Least: size, Most: size, GivenBy: doubt.From, Between: between}
}

// doubtToStore returns [state.Command.ClockDoubt], which is nil while the state has the doubt that it should.
func (c *Controller) doubtToStore() *state.ClockDoubt {
	t := &c.time
	if c.lead == nil && t.step == nil {
		return nil
	}
	stepped := t.step != nil && t.step.GivenBy != 0 && c.state.ClockSteps().Count >= t.step.Number
	var doubt state.ClockDoubt
	if t.doubt != nil && !stepped && !t.doubt.outlived(c.now) {
		doubt = t.doubt.ClockDoubt
	}
	if doubt == c.state.ClockDoubt() {
		return nil
	}
	return &doubt
}

// outlived reports whether most nodes have taken the new site clock without dispute. They then remember no other.
func (d *clockDoubt) outlived(now mono.Time) bool {
	return d.heard != 0 && d.disputed == 0 && now.Sub(d.heard) >= 2*clockPatience
}

// outliveDoubt notes when most nodes are first heard.
func (l *leader) outliveDoubt() {
	if doubt := l.time.doubt; doubt != nil && doubt.heard == 0 && l.hearsMostNodes() {
		doubt.heard = l.now
	}
}

// datesDisputed reports whether the stored dates may be about to move.
func (c *Controller) datesDisputed() bool { return c.time.doubt != nil && c.time.doubt.disputed != 0 }

// settleDoubt moves the dates of before the outage, once the nodes have said how much shorter that was.
func (c *Controller) settleDoubt() {
	t := &c.time
	if !t.set {
		return
	}
	if c.lead == nil {
		c.followDoubt()
		return
	}
	c.tellShift()
	if t.doubt != nil && t.clocks.Voters > 1 && t.doubt.outlived(c.now) {
		t.doubt = nil // as it is for the others, which have seen it leave the state
	}
	if t.doubt == nil {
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
		t.step = lateStepOf(t.doubt.ClockDoubt, size)
		evidence := c.evidence()
		t.step.DatesStand = evidence.datesStand(c.Time(c.now))
		t.step.Number = c.state.ClockSteps().Count + 1
		t.proposed = 0
		c.finishLateStep()
	}
}

// followDoubt gives a voter that does not lead the stored doubt, which it is to settle if it comes to lead.
func (c *Controller) followDoubt() {
	t := &c.time
	if t.clocks.Voters < 2 {
		return
	}
	t.step, t.doubt = nil, nil
	if stored := c.state.ClockDoubt(); stored.From != 0 {
		t.doubt = &clockDoubt{ClockDoubt: stored}
	}
}

// tellShift tells the Host of a step that came after the clock had started. The leader that made it may not have lived to.
func (c *Controller) tellShift() {
	if shift := c.state.ClockSteps().Shift; c.reads.ready && shift != c.time.told {
		c.time.told = shift
		c.host.update.Seed = &allocator.Seed{Clock: c.clock, Shift: shift, Late: true}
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
	slack := leastStep + max(c.Time(c.now).Sub(t.doubt.From)-size, 0)/curtail.DriftPart
	if size <= slack || size > t.doubt.First+t.doubt.Later+slack {
		return 0
	}
	return size
}

// finishLateStep proposes the ClockStep until it is applied.
func (c *Controller) finishLateStep() {
	t := &c.time
	if c.state.ClockSteps().Count < t.step.Number {
		c.proposeStep()
		return
	}
	t.step, t.doubt = nil, nil
}
