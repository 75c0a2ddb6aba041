package controller

import (
	"fmt"

	"splay/internal/base/site"
	"splay/internal/cluster/admit"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/ramp"
)

// machine is the side of a Controller that Raft calls.
type machine struct{ *Controller }

func (m machine) Restore(index uint64, snapshot []byte) {
	restored, err := state.Decode(snapshot)
	if err != nil {
		m.halt(err)
	}
	if m.halted || !m.knows(restored.Version()) {
		return
	}
	for node := range m.state.Nodes(0) {
		if restored.Node(node.ID) == nil {
			m.host.touch(node.ID)
		}
	}
	for node := range restored.Nodes(0) {
		m.host.touch(node.ID)
	}
	m.state, m.frozen, m.applied, m.lead = restored, nil, index, nil
	m.admitter, m.ramp = admit.New(restored), ramp.New()
	m.setPolicy()
	m.led.logged = restored.LastLed()
	m.noteLogged()
	for job := range restored.Jobs(state.Running, state.Stopping) {
		if whole(job) {
			m.ramp.Started(job.Started, m.rampJob(job, job.Placement))
		}
	}
	m.noteDown(restored.Division().Down)
	m.skipProposals()
}

func (m machine) Apply(index uint64, data []byte) {
	command, err := state.DecodeCommand(data)
	if err != nil {
		m.halt(err)
	}
	if m.halted || m.config.Behind > 0 && !m.knows(command.Needs()) {
		return
	}
	version, format := m.state.Book().Version, m.state.Version()
	result, changes := m.state.Apply(command)
	if book := m.state.Book(); book.Version != version {
		if err := book.Check(); err != nil {
			m.halt(fmt.Errorf("a bug has broken the books of watts, at entry %d of the log: %w", index, err))
			return
		}
	}
	m.frozen, m.applied = nil, index
	m.following.spent += changes.Effort()
	m.weigh(index, len(data), changes, format)
	m.led.read(command)
	m.unread.undated = append(m.unread.undated, command.Unread...)
	m.noteLogged()
	m.following.spent += m.admitter.Follow(changes)
	m.setPolicy()
	if command.Sources != nil {
		m.noteDown(command.Sources.Down)
	}
	if changes.Slices {
		m.touchRewired(changes.Racks)
	}
	for _, node := range changes.Nodes {
		m.host.touch(node.ID)
	}
	for _, change := range changes.Jobs {
		switch job := change.New; {
		case began(change):
			m.unexpect(command.At, job.Gang)
			m.ramp.Started(job.Started, m.rampJob(job, job.Placement))
		case whole(change.Old) && !whole(job):
			m.ramp.Ended(command.At, job.ID)
		}
	}
	if m.lead != nil {
		m.lead.follow(changes)
		if command.Enrol != nil {
			m.lead.followMode(result.Node)
		}
	}
	if command.Origin.Run == m.config.Consensus.Boot {
		m.answerProposal(command.Origin.Seq, result)
	}
}

func (m machine) Capture(index uint64) {
	if m.halted {
		return
	}
	var snapshot []byte
	frozen := m.freeze()
	m.ports.Aside(func() { snapshot = frozen.Encode() }, func() {
		m.ports.Raft(func(n *consensus.Node) { n.Captured(index, snapshot) })
	})
}

func (m machine) Readable(ticket uint64) {
	if !m.halted {
		m.answerReads(ticket)
	}
}

func (m machine) Sought(readers []site.NodeID) {
	for _, node := range readers {
		m.NoteRead(node)
	}
}

func (m machine) Reconfigured(members consensus.Membership) {
	m.members, m.frozen = members, nil
	m.issued = issue{at: m.now, applied: m.applied}
	m.state.SetVoters(members.Voters())
	addresses := map[site.ControllerID]string{}
	for _, member := range members.Members {
		addresses[member.ID] = member.Address
	}
	m.state.SetAddresses(addresses)
	m.settleMembers()
}

func (m machine) Led(id site.ControllerID, term uint64) {
	role := allocator.Role{Leader: id, Term: term}
	if role == m.role || m.halted {
		return
	}
	if m.role.Leader != 0 {
		m.leaderless = m.now
	}
	m.role, m.host.update.Role = role, &role
	m.lead = nil
	m.abandonDuties()
	switch {
	case id != m.config.Consensus.Self:
		m.resendProposals()
	case m.time.set:
		m.takeLead()
	default: // The Host leads only once the controller does, or it would start its clock from a guess.
		m.host.update.Role = &allocator.Role{Term: term}
	}
}

// takeLead begins the leader's work, if Raft has elected this controller. The site clock must be set.
func (c *Controller) takeLead() {
	if c.role.Leader != c.config.Consensus.Self {
		return
	}
	c.host.update.Role = new(c.role)
	c.host.update.Seed = &allocator.Seed{Clock: c.clock, Shift: c.state.ClockSteps().Shift}
	c.lead = newLeader(c)
	c.lead.recordElection()
	c.resendProposals()
	c.lead.upgrade()
	c.lead.followClock()
}

func (c *Controller) setPolicy() {
	swing := c.state.Swing()
	c.ramp.SetPolicy(ramp.Policy{Budget: swing.Budget, Ballast: !swing.NoBallast, Ready: swing.Ready})
}

func (c *Controller) halt(err error) {
	if !c.halted {
		c.halted = true
		c.ports.Halt(err)
	}
}

func (c *Controller) freeze() *state.State {
	if c.frozen == nil {
		c.frozen = c.state.Clone()
	}
	return c.frozen
}

func (c *Controller) rampJob(job *state.Job, placement []state.Piece) ramp.Job {
	hardware := &site.Hardware{}
	for _, piece := range placement {
		if node := c.state.Node(piece.Node); node != nil {
			hardware = &node.Hardware
			break
		}
	}
	return ramp.Job{ID: job.ID, Accelerators: job.Accelerators, Hardware: hardware}
}

func placed(job *state.Job) bool { return job != nil && job.State.Placed() }

// whole reports whether all of a job is running. The ramp counts no other: a
// gang's accelerators come free piece by piece, and the jobs that take them must
// not be paced by the swing of one that is already going. A preempted job may draw
// to the end of its grace period, and the urgent job then only takes its place.
func whole(job *state.Job) bool {
	return job != nil && (job.State == state.Running || job.Lingering || job.Preempted && job.State == state.Stopping) && job.Tasks == len(job.Placement)
}

func began(c state.JobChange) bool  { return !placed(c.Old) && placed(c.New) }
func ceased(c state.JobChange) bool { return placed(c.Old) && !placed(c.New) }
