package agent

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/curtail"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// This file keeps the curtailments that the controllers have not put in force: see package curtail.

// unattended is how far ahead the limits that an agent leaves behind allow for curtailments. A sealed node's guard follows their ramps,
// and any other goes straight to their ends. If the agent stays away for longer, the controllers take its part from the other nodes.
const unattended = 15 * time.Minute

// Curtailed is what an agent leaves to the next on the same boot of its machine, so that one keeps the curtailments with no controller.
type Curtailed struct {
	Schedule   curtail.Schedule
	Clock      curtail.Reading
	Assignment wire.Assignment
	Shift      time.Duration // the [wire.Reply.Shift] that came with Clock
}

type curtailing struct {
	schedule curtail.Schedule
	clock    curtail.Reading
	shift    time.Duration // the [wire.Reply.Shift] that came with clock
	// ceilings apply now, and coming within unattended.
	ceilings, coming []curtail.Ceiling
	// usual is the limit that ordinary jobs had when the ceilings began to apply.
	usual site.Watts
	// even is what a sealed node's allocation afforded as it heard of the cap in force that the ceilings' weights count from.
	even site.Watts
	// cardless are the tasks with no accelerator that were last given to Ports.Run.
	cardless []wire.Task
	// inherited is the last agent's assignment, until this one has its own.
	inherited wire.Assignment
}

func newCurtailing(config *Config) curtailing {
	last := &config.Curtailed
	c := curtailing{schedule: last.Schedule, clock: last.Clock, shift: last.Shift, usual: config.Hardware.Peak}
	if last.Assignment.Version >= config.Since { // an older one would end the tasks that it lacks
		c.inherited = last.Assignment
	}
	return c
}

// Curtailed returns what the next agent needs. It is zero while the node knows of no curtailment, unless the node is sealed.
// The next agent may then have to descend after a restore, with no server to tell it of its tasks.
func (a *Agent) Curtailed() Curtailed {
	c := &a.curtailing
	if c.schedule.Digest == 0 && !a.sealed() {
		return Curtailed{}
	}
	if a.running == 0 {
		return Curtailed{c.schedule, c.clock, c.inherited, c.shift}
	}
	return Curtailed{c.schedule, c.clock, wire.Assignment{Version: a.Assigned(), Tasks: a.listed()}, c.shift}
}

// listed returns the tasks as they were last given to Ports.Run.
func (a *Agent) listed() []wire.Task {
	tasks := make([]wire.Task, len(a.tasks))
	for i := range a.tasks {
		tasks[i] = a.tasks[i].Task
	}
	return slices.Concat(tasks, a.curtailing.cardless)
}

// takeSchedule takes the newest reply of the node's server.
func (a *Agent) takeSchedule(now mono.Time, reply *wire.Reply) {
	if reply.Lease.For <= 0 || reply.Guess { // its schedule or its clock may be out of date
		return
	}
	a.curtailing.clock = curtail.Reading{Site: reply.Clock, Asked: reply.Lease.Sent, Answered: now}
	a.curtailing.shift = reply.Shift
	if reply.Schedule != nil {
		if !slices.EqualFunc(a.curtailing.schedule.Entries, reply.Schedule.Entries, func(a, b curtail.Entry) bool { return a.InForce == b.InForce }) {
			a.curtailing.even = 0
		}
		a.curtailing.schedule = *reply.Schedule
	}
}

// followShift keeps the times at which tasks are shed by the clock that they are judged by.
func (a *Agent) followShift() {
	follow := func(t *wire.Task) bool { return t.FollowShift(a.curtailing.shift) }
	for i := range a.assigned.Tasks {
		follow(&a.assigned.Tasks[i])
	}
	a.editRunning(follow)
}

// followSchedule works out the ceilings. They look as far ahead as a limit that is ordered now can stay in force.
func (a *Agent) followSchedule(now mono.Time) {
	c := &a.curtailing
	if c.schedule.Digest == 0 && len(c.coming) == 0 {
		return
	}
	earliest, latest := c.clock.Bounds(now)
	earliest = earliest.Add(-curtail.Linger)
	before := len(c.ceilings)
	c.ceilings = c.schedule.Ceilings(c.ceilings[:0], earliest, latest.Add(a.ceilingsLead()))
	c.coming = c.schedule.Ceilings(c.coming[:0], earliest, latest.Add(unattended))
	if before == 0 && a.running != 0 {
		c.usual = max(site.Watts(min(a.standing.level, 1)*float64(a.hw.Peak)), a.evenLimit())
	}
	if a.seal.node != nil && (before == 0 || c.even == 0) {
		c.even = a.evenLimit()
	}
	if a.running == 0 && a.assigned.Version == 0 && c.inherited.Version != 0 && c.needsTasks(latest) {
		if a.seal.node == nil && a.seal.inherited { // Without the corridor, its least draws would go out in one step.
			a.joinCorridor(now)
			c.even = a.evenLimit()
		}
		a.seal.unsure = false // The last agent's order must not stand.
		a.takeUpInherited(now)
	}
	if len(c.ceilings) != before {
		for i := range a.tasks {
			a.tasks[i].due = min(a.tasks[i].due, now)
		}
	}
	a.shed(latest)
}

// falls reports whether any curtailment is on its way down.
func (c *curtailing) falls(at site.Time) bool {
	return slices.ContainsFunc(c.schedule.Entries, func(e curtail.Entry) bool {
		course := &e.Cut.Course
		return course.Begins() <= at && at < min(course.By, course.Until)
	})
}

// takeUpInherited runs the last agent's tasks, with no word from a server.
//
// That list lacks any task which was waiting for the corridor, since such a task must not start unless a server lets it.
// A server sends an assignment only if it is later than the node's. So the list counts as the version before its own.
func (a *Agent) takeUpInherited(now mono.Time) {
	a.assigned = a.curtailing.inherited
	a.assigned.Tasks = slices.Clone(a.assigned.Tasks) // Receive writes over them, and the caller may be saving the inherited ones
	a.assigned.Version = max(a.assigned.Version-1, 1)
	a.followShift()
	a.assign(now)
}

// needsTasks reports whether a new agent must take up the last one's tasks with no lease: a ceiling applies, one of them is about to be shed,
// or a protected one has been left slowed. Until then it wakes only once a second.
func (c *curtailing) needsTasks(latest site.Time) bool {
	soon := latest.Add(2 * time.Second)
	return len(c.ceilings) > 0 || slices.ContainsFunc(c.inherited.Tasks, func(t wire.Task) bool {
		return t.ShedAt != 0 && t.ShedAt <= soon || t.Protected && len(c.unaided()) > 0
	})
}

// shed stops the tasks whose time may have come.
func (a *Agent) shed(latest site.Time) {
	a.stopWhere(func(t *wire.Task) (stop, kill bool) {
		return t.ShedAt != 0 && t.ShedAt <= latest, t.KillAt != 0 && t.KillAt <= latest
	})
}

// stopWhere stops or kills tasks with no new assignment.
func (a *Agent) stopWhere(due func(*wire.Task) (stop, kill bool)) {
	a.editRunning(func(t *wire.Task) bool {
		stop, kill := due(t)
		changed := stop && !t.Stop || kill && !t.Kill
		if changed {
			t.Stop, t.Kill = true, t.Kill || kill
		}
		return changed
	})
}

// editRunning edits the tasks that were last given to Ports.Run, and gives them again if any has changed.
func (a *Agent) editRunning(edit func(*wire.Task) (changed bool)) {
	changed := false
	for i := range a.tasks {
		changed = edit(&a.tasks[i].Task) || changed
	}
	for i := range a.curtailing.cardless {
		changed = edit(&a.curtailing.cardless[i]) || changed
	}
	if changed {
		a.ports.Run(a.listed())
	}
}

// highestLimit returns the highest limit that some ceilings allow a task.
func (a *Agent) highestLimit(ceilings []curtail.Ceiling, t *wire.Task) site.Watts {
	limit := t.Highest(&a.hw)
	if len(ceilings) == 0 {
		return limit
	}
	usual, since := a.curtailing.usual, uint64(0)
	if a.standing.on { // An allocation that has since fallen with the line must not be taken down by it again.
		usual = min(usual, max(a.evenLimit(), a.curtailing.even))
	}
	if t.Protected {
		usual, since = limit, t.Since
	}
	hw := a.hw
	hw.Peak = limit // a cut keeps a protected task only the watts of its stated level
	for _, ceiling := range ceilings {
		limit = min(limit, ceiling.Limit(&hw, usual, since))
	}
	return limit
}

// curtailedLimit returns the highest limit that a task may have now. Its accelerators together take more than that by its skew.
func (a *Agent) curtailedLimit(t *task, claim *level.Claim) site.Watts {
	limit := a.highestLimit(a.curtailing.ceilings, &t.Task)
	if limit == a.hw.Peak {
		return limit
	}
	return a.hw.Floor + site.Watts(float64(limit-a.hw.Floor)/float64(1+max(claim.Skew, 0)))
}

// wantCurtailed lowers what the tasks could get to their ceilings.
func (a *Agent) wantCurtailed() {
	for i := 0; len(a.curtailing.ceilings) > 0 && i < len(a.tasks); i++ {
		t := &a.tasks[i]
		limit := a.curtailedLimit(t, &a.demand.Claims[i])
		t.could[essential], t.could[wanted] = min(t.could[essential], limit), min(t.could[wanted], limit)
	}
}

// curtailedLimits returns the most that the limits of a sealed node may add up to. The corridor shares that out.
func (a *Agent) curtailedLimits() site.Watts {
	ceilings := a.curtailing.ceilings
	ordinary := a.highestLimit(ceilings, &wire.Task{})
	sum := site.Watts(a.hw.Accelerators) * ordinary
	for i := range a.tasks {
		t := &a.tasks[i]
		sum += site.Watts(t.Slots.Count()) * (a.highestLimit(ceilings, &t.Task) - ordinary)
	}
	return sum
}

// highestBallast returns what the ceilings leave of the least draw of an accelerator with no job.
func (a *Agent) highestBallast(least site.Watts) site.Watts {
	usual := least
	for _, ceiling := range a.curtailing.ceilings {
		least = min(least, ceiling.Ballast(&a.hw, usual))
	}
	return least
}

// orderSealedStanding tells the guard of a sealed node what to do if the agent dies: keep the corridor's limits, as far as the ceilings
// allow them now, and follow each curtailment that is coming down its ramp.
func (a *Agent) orderSealedStanding(now mono.Time) {
	c := &a.curtailing
	if len(c.coming) == 0 {
		return
	}
	a.order.Standing = a.seal.node.AppendStanding(a.order.Standing, a.curtailedLimits())
	_, latest := c.clock.Bounds(now)
	// local returns when to write a limit that must be in force at some time, however the clocks drift until then.
	local := func(at site.Time) mono.Time {
		wait := min(max(at.Sub(latest)-a.ceilingsLead(), 0), unattended)
		return now.Add(wait - wait/curtail.DriftPart)
	}
	for _, ceiling := range slices.Concat(c.coming, c.unaided()) {
		course, alone := &ceiling.Course, []curtail.Ceiling{ceiling}
		ends := slices.Repeat([]site.Watts{a.highestLimit(alone, &wire.Task{})}, a.hw.Accelerators)
		for i := range a.tasks {
			for slot := range a.tasks[i].Slots.All {
				ends[slot] = a.highestLimit(alone, &a.tasks[i].Task)
			}
		}
		line := guard.Line{From: local(course.Begins()), By: local(min(course.By, course.Until)), Ends: ends}
		a.order.Lines = append(a.order.Lines, line)
	}
}

// ceilingsLead returns for how long a limit that is ordered now can stay in force.
func (a *Agent) ceilingsLead() time.Duration { return 2*lease.Term + a.hw.Actuation + a.writing() }

// unaided returns the coming ceilings whose limits for protected tasks may count on jobs that have yet to be shed, with
// limits that do not. Only their own agents can stop those jobs, and whatever kills this one may kill them too.
func (c *curtailing) unaided() (ceilings []curtail.Ceiling) {
	for _, ceiling := range c.coming {
		if ceiling.Unaided < ceiling.Protected && c.clock.Site < ceiling.Course.By {
			cut := *ceiling.Cut
			cut.Protected = cut.Unaided
			ceilings = append(ceilings, curtail.Ceiling{Cut: &cut, Weight: ceiling.Weight})
		}
	}
	return ceilings
}

// curtailStanding lowers the limits that the guard is to take if the agent dies.
func (a *Agent) curtailStanding() {
	for i := 0; len(a.curtailing.coming) > 0 && i < len(a.tasks); i++ {
		limit := a.highestLimit(a.curtailing.coming, &a.tasks[i].Task)
		if a.tasks[i].Protected {
			limit = min(limit, a.highestLimit(a.curtailing.unaided(), &a.tasks[i].Task))
		}
		for slot := range a.tasks[i].Slots.All {
			a.order.Standing[slot] = min(a.order.Standing[slot], limit)
		}
	}
}

// StopTasks stops those of some tasks that run here, while the node descends and so takes no assignment.
func (a *Agent) StopTasks(stops []wire.Task) {
	a.stopWhere(func(t *wire.Task) (stop, kill bool) {
		i := slices.IndexFunc(stops, func(s wire.Task) bool { return s.Job == t.Job && s.Attempt == t.Attempt })
		return i >= 0, i >= 0 && stops[i].Kill
	})
}
