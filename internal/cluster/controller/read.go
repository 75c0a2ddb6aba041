package controller

import (
	"errors"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/corridor"
	"splay/internal/power/ramp"
	"splay/internal/power/scatter"
	"splay/internal/power/telemetry"
	"splay/internal/power/wire"
)

// probeEvery is how often an idle controller confirms that its state is current.
const probeEvery = 500 * time.Millisecond

// View is the replicated state at one instant. It never changes, so any
// goroutine may read it at leisure. State.Encode and Index are a backup.
type View struct {
	State   *state.State
	Members consensus.Membership
	Index   uint64
	At      site.Time
	// Stale is false only for a linearizable read. A stale view holds everything
	// committed more than Age ago, unless the controller is not yet Ready: then
	// nothing bounds its age.
	Stale, Ready bool
	Age          time.Duration
	// InDoubt is as in [Controller.InDoubt]. Even a view that is not Stale may then be of an old image, so no user may be told that it is current.
	InDoubt bool
}

type reads struct {
	pending   []read // by rising ticket
	ready     bool
	readyAt   mono.Time
	confirmed mono.Time // when the latest read that finished had begun
}

type read struct {
	ticket uint64
	began  mono.Time
	done   func(View, error) // nil for a probe, which never times out
}

// Read makes a linearizable read, on any controller. It calls done exactly once
// within Timeout. With an error, the view is the stale one.
func (c *Controller) Read(now mono.Time, done func(View, error)) {
	c.read(now, (*consensus.Node).Read, done)
}

// ReadFor is [Controller.Read] for a node's call. Every read whose answer can put off a task's deadline must be made so.
func (c *Controller) ReadFor(now mono.Time, node site.NodeID, done func(View, error)) {
	c.read(now, func(n *consensus.Node) uint64 { return n.ReadFor(node) }, done)
}

func (c *Controller) read(now mono.Time, begin func(*consensus.Node) uint64, done func(View, error)) {
	c.now = now
	if len(c.reads.pending) >= MaxPending {
		done(c.Stale(now), ErrBusy)
		return
	}
	c.reads.pending = append(c.reads.pending, read{fromRaft(c, begin), now, done})
}

// Stale returns the state as it is here, at once.
func (c *Controller) Stale(now mono.Time) View {
	ready := c.reads.ready && c.time.set && c.Standing() != consensus.Superseded
	return View{c.freeze(), c.members, c.applied, c.Time(now), true, ready, now.Sub(c.reads.confirmed), c.InDoubt(now)}
}

// State returns the state as it is here, for use until the next call only.
func (c *Controller) State() *state.State { return c.state }

func (c *Controller) answerReads(ticket uint64) {
	for len(c.reads.pending) > 0 && c.reads.pending[0].ticket <= ticket {
		r := c.reads.pending[0]
		c.reads.pending = c.reads.pending[1:]
		if !c.reads.ready {
			c.reads.ready, c.host.update.Ready = true, true
			c.reads.readyAt = c.now
		}
		c.reads.confirmed = r.began
		c.noteConfirmed(r.began)
		if r.done != nil {
			view := c.Stale(c.now)
			view.Stale, view.Age = false, 0
			r.done(view, nil)
		}
	}
}

func (c *Controller) tendReads() {
	waiting := c.reads.pending
	c.reads.pending = nil
	// A superseded controller will never have a leader again, so its reads do not wait for an election.
	hopeless := c.stranded() || c.role.Leader == 0 && c.Standing() == consensus.Superseded
	var expired []read
	for _, r := range waiting {
		if r.done != nil && (c.now.Sub(r.began) >= Timeout || hopeless) {
			expired = append(expired, r)
		} else {
			c.reads.pending = append(c.reads.pending, r)
		}
	}
	if len(c.reads.pending) == 0 && (!c.reads.ready || c.now.Sub(c.reads.confirmed) >= probeEvery) {
		c.reads.pending = append(c.reads.pending, read{fromRaft(c, (*consensus.Node).Read), c.now, nil})
	}
	for _, r := range expired {
		r.done(c.Stale(c.now), ErrUnavailable)
	}
}

// JobNews is what only the leader knows of a job.
type JobNews struct {
	// Why says why a queued job waits, or why a placed one is slow or slow to
	// stop. It is empty for a job at full speed, and for a finished one.
	Why string
	// Report is the job's latest, with the draw of its last whole cycles if it has a rhythm; its At is 0 if there is none.
	Report wire.Report
	Phases telemetry.Phases
	// Joules is the energy used beyond what the job's record shows. It goes with the lead: see [Controller.StoreEnergy].
	Joules int64
	// EstimatedJoules is the part of that which was used beside ballast.
	EstimatedJoules int64
	// UnmeasuredMS is [state.Job.UnmeasuredMS] at this instant.
	UnmeasuredMS int64
	// WitnessesOut counts the witnesses that cannot vouch for the job now: see [state.State.WitnessesOut].
	WitnessesOut int
	// Draw is that of all its nodes. It means nothing until there is a Report.
	Draw site.Watts
	// Stalled is for how long it has not computed, if that is longer than its usual rests.
	Stalled time.Duration
}

// JobNews returns the leader's news of a job, in constant time for a small job.
// On another controller it is empty.
func (c *Controller) JobNews(id site.JobID) JobNews {
	job := c.state.Job(id)
	if c.lead == nil || job == nil {
		return JobNews{}
	}
	report, _ := c.lead.site.Report(id)
	stalled := c.lead.pulses[id].stalled()
	if !c.lead.speedKnown(job, &report) {
		report.Speed = 0
	}
	var cycle time.Duration
	if m := &report.Rhythm; m.Known && stalled == 0 {
		cycle = m.Compute + m.Exchange
	}
	report.Draw = c.lead.site.RecentDraw(id, cycle)
	return JobNews{
		Why: c.lead.why(job, &report), Report: report, Phases: c.lead.site.Phases(id), Draw: c.lead.drawOf(job, &report, cycle),
		Joules: c.lead.site.Joules(id), UnmeasuredMS: job.UnmeasuredMS(c.Time(c.now)), Stalled: stalled,
		EstimatedJoules: c.lead.site.EstimatedJoules(id), WitnessesOut: c.state.WitnessesOut(job),
	}
}

// drawOf adds up the draw of a job's tasks. Only the first reports it. The others' meters
// show theirs, and until they do, each of their accelerators is taken to draw as the first's.
func (l *leader) drawOf(job *state.Job, first *wire.Report, cycle time.Duration) (draw site.Watts) {
	for rank, piece := range job.Placement {
		if node := l.state.Node(piece.Node); node == nil || !node.Holds(job.ID, job.AttemptNumber) {
			continue
		}
		metered, known := l.site.TaskDraw(job.ID, rank, cycle)
		if !known {
			metered = site.Watts(piece.Slots.Count()) * first.Draw
		}
		draw += metered
	}
	return draw
}

// StoreEnergy has a leader write down all the energy that it has heard of for some jobs. It calls done exactly
// once within Timeout, when their records show it or that has failed. A figure that is taken from a record never falls.
func (c *Controller) StoreEnergy(now mono.Time, jobs []*state.Job, done func()) {
	c.now = now
	l, unstored := c.lead, false
	for _, asked := range jobs {
		if job := c.state.Job(asked.ID); l != nil && placed(job) {
			l.bill(job)
			unstored = len(l.biller.energy) > 0
		}
	}
	if !unstored {
		done()
		return
	}
	var command state.Command
	l.biller.moveTo(&command)
	l.enqueue(&proposal{command: command, duty: true, deadline: now.Add(Timeout), done: func(_ state.Result, err error) {
		if errors.Is(err, ErrBusy) { // Raft never took it
			l.biller.takeBack(&command)
		}
		done()
	}})
}

// Alive reports whether this controller leads and some controller hears the node.
func (c *Controller) Alive(id site.NodeID) bool { return c.lead != nil && c.lead.admitter.Alive(id) }

// Down returns the nodes that this leader does not know any controller to hear, in order of id. Another controller knows of none.
func (c *Controller) Down() []site.NodeID {
	if c.lead == nil {
		return nil
	}
	return c.lead.admitter.Down()
}

// Listening reports whether this leader is so new that a node which it has not heard from need not be silent.
func (c *Controller) Listening(now mono.Time) bool {
	return c.lead != nil && now < c.lead.elected.Add(allocator.Silence)
}

// RollCall returns for how much longer a new leader may take a live node for down.
func (c *Controller) RollCall(now mono.Time) time.Duration {
	if c.lead == nil {
		return 0
	}
	return max(c.lead.admitFrom.Sub(now), 0)
}

// SiteNews is what only the leader knows of the site. Any goroutine may read it.
type SiteNews struct {
	telemetry.Picture
	Coherence *scatter.View
	// Unit is the root of the jobs' summed squared swings. The promise is a swing
	// under three times it.
	Unit site.Watts
	// Alive counts the nodes that some controller hears.
	Alive int
	Stuck Stuck
	// Corridor says how the swing is kept.
	Corridor *corridor.View
	Binding  Binding
	HeldDown HeldDown
	// Outlook says how long the default budget will hold a fill or a drain back.
	Outlook ramp.Outlook
}

// SiteNews returns the leader's news of the site, or false on another controller.
func (c *Controller) SiteNews() (SiteNews, bool) {
	if c.lead == nil {
		return SiteNews{}, false
	}
	l, picture := c.lead, c.lead.site.Picture()
	return SiteNews{
		Picture: picture, Coherence: l.scatterer.view, Unit: c.ramp.Unit(), Alive: l.admitter.AliveNodes(), Stuck: l.stuck,
		Corridor: l.viewCorridor(), Binding: l.binding(), HeldDown: l.heldDown(&picture), Outlook: l.outlook(),
	}, true
}

// outlook returns SiteNews.Outlook. A sealed site has none, since its corridor sets the pace.
func (l *leader) outlook() ramp.Outlook {
	if l.sealed() {
		return ramp.Outlook{}
	}
	total := l.state.Total()
	return l.ramp.Outlook(l.Time(l.now), l.state.Book().Usable(), total.Accelerators-total.OutOfService-total.Foreign)
}
