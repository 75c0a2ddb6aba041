// Package controller is the slow half of a controller process, as a state
// machine: the replicated state, and the leader's duties of admitting jobs and
// scattering them. Raft runs on a loop of its own, so nothing here can cost an
// election. Leases are served by package allocator, which it only keeps informed.
//
// One goroutine makes all calls. Callbacks run on it, perhaps before the call
// that took them returns; they must be quick, and may call any method but Tick.
package controller

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/admit"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/battery"
	"splay/internal/power/ramp"
	"splay/internal/power/telemetry"
	"splay/internal/power/wire"
)

// Config is what a controller knows when it starts.
type Config struct {
	Consensus consensus.Config
	// Clock is what the machine's wall clock reads, in Unix nanoseconds. It is one opinion among those that the site clock starts from.
	Clock site.Time
	// Steady is the last [Controller.Steady] that the process was sure of, counted on by the machine's boot clock.
	// It is 0 if there was none, or if the machine has rebooted since.
	Steady site.Time
	// Behind makes a simulated controller stand for a release that many versions before [state.Newest].
	Behind state.Version
	// Reissues says that the nodes keep the version of the membership, and that the driver passes their word to
	// [Controller.Witness]. A real controller always sets it. The simulator leaves it off unless its nodes do the same.
	Reissues bool
	// StuckAfter is how long a job that cannot start again by itself waits for a silent node, before it gives up its other nodes. 0 is for ever.
	StuckAfter time.Duration
	// StandFrom is how many nodes a sealed site must have for them to stand. 0 means [DefaultStandFrom].
	StandFrom int
	// Store begins an exchange with the site's store, and does not block. Its reading goes to [Controller.HearStore]. It may be nil.
	Store func(battery.Exchange)
}

// Ports is a controller's whole world. No method blocks.
type Ports interface {
	// Raft calls use, which is quick, while the node from [NewRaft] is at rest. What use
	// asks of the node makes it due no later than at the controller's next Tick.
	Raft(use func(*consensus.Node))
	// Update queues an update for this process's Host, in order and without loss.
	Update(update allocator.Update)
	// Aside calls work on any other goroutine, and after that done on the controller's.
	Aside(work, done func())
	// Halt reports stored or replicated data that this release cannot read, or a broken Book. The
	// controller does nothing more, and the process should exit.
	Halt(err error)
}

// Controller is one controller. A driver calls Tick at Next, and reads Next
// again after every call. Whatever arrives between two ticks is batched.
type Controller struct {
	config Config
	ports  Ports
	now    mono.Time
	clock  site.Clock
	time   timekeeping
	led    ledTime
	chores mono.Time // when the periodic work is due
	due    bool      // a tick is wanted at once
	halted bool

	state      *state.State
	frozen     *state.State // a clone of state, or nil if that has changed since
	applied    uint64
	members    consensus.Membership
	issued     issue
	role       allocator.Role
	leaderless mono.Time // since when, if role names none
	lastLead   lastLead
	// Every controller keeps these up, so that taking the lead stalls nothing.
	admitter *admit.Admitter
	ramp     *ramp.Governor
	expected expected
	lead     *leader // nil unless this controller leads

	host      hostLink
	following following
	proposals proposals
	reads     reads
	reforms   []*reform
	notes     notes
	unread    unreadTasks

	meters map[string]*limitMeter // by the name of their limit
	// reportedDown has, for each limit that is down, when this controller last learnt of a report that said so.
	reportedDown map[string]mono.Time
}

// New returns a controller with an empty state, which its Raft node then restores.
func New(now mono.Time, config Config, ports Ports) *Controller {
	c := &Controller{
		config: config, ports: ports, now: now, chores: now, leaderless: now,
		state: state.New(state.DefaultLeast), ramp: ramp.New(),
	}
	c.admitter = admit.New(c.state)
	c.clock.Set(now, config.Clock)
	c.time = timekeeping{started: now, clocks: allocator.Clocks{Guess: true, Walls: map[site.ControllerID]site.Clock{config.Consensus.Self: c.clock}}}
	c.host.answers = map[uint64]func(allocator.Answer){}
	return c
}

// Next returns when Tick is due. It may be in the past.
func (c *Controller) Next() mono.Time {
	switch {
	case c.halted:
		return mono.Never
	case c.due:
		return c.now
	}
	return c.chores
}

// Tick does whatever is due.
func (c *Controller) Tick(now mono.Time) {
	if c.halted {
		return
	}
	c.now, c.due = now, false
	if c.lead != nil {
		c.lead.renewals.date(now)
	}
	c.unread.date(now, c.state)
	if c.followRaft(); c.halted {
		return
	}
	c.seekClock()
	c.settleDoubt()
	if now >= c.chores {
		if c.chores = c.chores.Add(telemetry.Interval); c.chores <= now {
			c.chores = now.Add(telemetry.Interval)
		}
		c.tendProposals()
		c.tendReads()
		c.tendReforms()
		c.tendNotes()
		if c.lead == nil {
			c.admitter.SortLanes()
		}
		if c.lead != nil {
			c.lead.tend()
		} else if c.role.Leader != 0 && c.time.set {
			c.led.keep(c.clock)
		}
	}
	if c.lead != nil && !c.datesDisputed() {
		c.lead.admit()
	}
	c.updateHost()
}

// Telemetry takes any Host's telemetry, however late, and keeps no part of it.
func (c *Controller) Telemetry(now mono.Time, t *wire.Telemetry) {
	c.now = now
	if c.lead != nil && int(t.Feeder) < len(c.state.Feeders()) {
		c.lead.observe(t)
	}
}

// Leading reports whether this controller believes that it leads.
func (c *Controller) Leading() bool { return c.lead != nil }

// Leader returns the controller that this one believes to lead, or 0.
func (c *Controller) Leader() site.ControllerID { return c.role.Leader }

// Members returns the membership as applied here.
func (c *Controller) Members() consensus.Membership { return c.members }

// Status is a controller's view of itself.
type Status struct {
	consensus.Status
	// Ready reports that it has caught up with the cluster since it started.
	Ready bool
	// Age is how far behind its state may be, if it is Ready.
	Age time.Duration
	// Deaf reports that no majority answers its pings, though one answers Raft.
	Deaf bool
	// WrongKey reports that another controller's pings have lately failed to open under this one's key.
	WrongKey bool
	// Pending counts the commands that await their outcome here.
	Pending  int
	Counters allocator.Counters
	Clocks   ClockStatus
}

// Status returns the controller's view of itself.
func (c *Controller) Status(now mono.Time) Status {
	return Status{
		Status: fromRaft(c, (*consensus.Node).Status), Ready: c.reads.ready, Age: now.Sub(c.reads.confirmed),
		Deaf: c.host.deaf(), WrongKey: now < c.host.wrongKeyUntil, Pending: len(c.proposals.pending), Counters: c.host.counters, Clocks: c.Clocks(now),
	}
}

// Time returns the site time of a local instant.
func (c *Controller) Time(now mono.Time) site.Time { return c.clock.Site(now) }
