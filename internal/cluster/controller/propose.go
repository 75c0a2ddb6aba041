package controller

import (
	"errors"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/state"
)

const (
	// Timeout bounds the wait for a command's outcome, or for a read.
	Timeout = 3 * time.Second
	// MaxPending is how many commands, and how many reads, may wait at once.
	MaxPending = 16384

	resendAfter = 300 * time.Millisecond
	// Requests wait this long for an election. After that the controller is
	// likely cut off, and its callers are better served by another.
	electionWait = time.Second
)

// The ways in which a request can go unanswered.
var (
	// ErrUnavailable and ErrBusy mean that nothing was changed.
	ErrUnavailable = errors.New("this controller cannot reach a majority of the controllers")
	ErrBusy        = errors.New("this controller has too many requests waiting")
	// ErrOutdated, too, means that nothing was changed.
	ErrOutdated = errors.New("this change must wait until every controller has been upgraded")
	// ErrUnknown means that the change may have been made, or may yet be.
	ErrUnknown = errors.New("the controllers did not confirm the change in time, so it may or may not be made")
)

// proposals are this controller's commands that await their outcome.
//
// The state applies a run's commands only in rising order of Seq. So sending one
// again is always safe, and one that a later one has overtaken is known to be
// lost for good and can be given a new number.
type proposals struct {
	pending []*proposal // by rising Seq
	seq     uint64
	sent    mono.Time // when the oldest was last sent or the one before it answered
}

type proposal struct {
	command  state.Command
	data     []byte
	offered  bool // Raft has taken it under its present Seq
	duty     bool // it is the leader's own, and is dropped with the lead
	deadline mono.Time
	done     func(state.Result, error)
}

// Propose has a command applied at most once, whichever controller leads, and
// calls done exactly once within Timeout. With a nil error the result is final:
// either a refusal, or a change that a majority has stored and State shows. The
// controller keeps the command.
func (c *Controller) Propose(now mono.Time, command *state.Command, done func(state.Result, error)) {
	c.now = now
	switch refusal := command.CheckNew(); {
	case refusal != nil:
		done(state.Result{Refusal: refusal}, nil)
	case c.stranded():
		done(state.Result{}, ErrUnavailable)
	case len(c.proposals.pending) >= MaxPending:
		done(state.Result{}, ErrBusy)
	default:
		p := &proposal{command: *command, deadline: now.Add(Timeout), done: done}
		if cancel := command.Cancel; cancel != nil {
			p.command.Cancel = new(c.paced(*cancel))
		}
		p.command.Cancels = nil
		for _, cancel := range command.Cancels {
			p.command.Cancels = append(p.command.Cancels, c.paced(cancel))
		}
		c.enqueue(p)
	}
}

// paced lets a cancelled job linger if stopping it now would make the site's draw fall too fast.
func (c *Controller) paced(cancel state.Cancel) state.Cancel {
	cancel.Linger = c.stops(c.Time(c.now), []site.JobID{cancel.Job}) == 0
	return cancel
}

func (c *Controller) stranded() bool {
	return c.role.Leader == 0 && c.now.Sub(c.leaderless) >= electionWait
}

func (c *Controller) enqueue(p *proposal) {
	p.command.BeginMetering = len(p.command.Starts) > 0 || p.command.Adopt != nil
	p.command.Roomy = p.command.Submit != nil || p.command.Enrol != nil
	p.command.Explain = p.command.Submit != nil
	if p.command.Curtail != nil {
		order := *p.command.Curtail // the caller's is not ours to change
		order.Brisk = true
		p.command.Curtail = &order
	}
	p.command.Awakens = c.awakens()
	p.command.ClockDoubt = c.doubtToStore()
	command, err := c.readable(&p.command)
	if err != nil {
		p.done(state.Result{}, err)
		return
	}
	p.command = *command
	c.proposals.seq++
	p.command.Origin = state.Origin{Run: c.config.Consensus.Boot, Seq: c.proposals.seq}
	p.data, p.offered = nil, false
	if len(c.proposals.pending) == 0 {
		c.proposals.sent = c.now
	}
	c.proposals.pending = append(c.proposals.pending, p)
	c.offer(p)
}

func (c *Controller) offer(p *proposal) {
	if !p.offered {
		p.command.At = c.Time(c.now)
		p.data = p.command.Encode()
	}
	switch err := c.send(p.data, p.duty); {
	case err == nil:
		p.offered = true
	case errors.Is(err, consensus.ErrBusy) && !p.offered:
		p.deadline = c.now
	}
}

// post proposes a command that is harmless late and whose loss mends itself.
// One that the cluster's version rules out is dropped.
func (c *Controller) post(command *state.Command, duty bool) {
	command.Awakens = c.awakens()
	command.ClockDoubt = c.doubtToStore()
	if command, err := c.readable(command); err == nil {
		command.At = c.Time(c.now)
		_ = c.send(command.Encode(), duty)
	}
}

// post is [Controller.post] for a duty.
func (l *leader) post(command *state.Command) { l.Controller.post(command, true) }

// answerProposal takes the result of one of this run's commands.
func (c *Controller) answerProposal(seq uint64, result state.Result) {
	for len(c.proposals.pending) > 0 && c.proposals.pending[0].command.Origin.Seq <= seq {
		p := c.proposals.pending[0]
		c.proposals.pending[0] = nil
		c.proposals.pending, c.proposals.sent = c.proposals.pending[1:], c.now
		if p.command.Origin.Seq == seq {
			p.done(result, nil)
		} else {
			c.enqueue(p)
		}
	}
}

func (c *Controller) tendProposals() {
	c.giveUp(func(p *proposal) bool { return c.now >= p.deadline || c.stranded() })
	// A leader's own log loses nothing; what a follower forwards can be lost.
	if c.lead == nil && c.now.Sub(c.proposals.sent) >= resendAfter {
		c.resendProposals()
	}
}

func (c *Controller) resendProposals() {
	c.proposals.sent = c.now
	for _, p := range c.proposals.pending {
		c.offer(p)
	}
}

func (c *Controller) abandonDuties() { c.giveUp(func(p *proposal) bool { return p.duty }) }

// skipProposals gives up the commands whose outcome a snapshot has hidden.
func (c *Controller) skipProposals() {
	applied := c.state.Applied(c.config.Consensus.Boot)
	c.giveUp(func(p *proposal) bool { return p.command.Origin.Seq <= applied })
}

func (c *Controller) giveUp(hopeless func(*proposal) bool) {
	var dropped []*proposal
	c.proposals.pending = slices.DeleteFunc(c.proposals.pending, func(p *proposal) bool {
		if !hopeless(p) {
			return false
		}
		dropped = append(dropped, p)
		return true
	})
	for _, p := range dropped {
		switch {
		case p.offered:
			p.done(state.Result{}, ErrUnknown)
		case c.role.Leader != 0:
			p.done(state.Result{}, ErrBusy)
		default:
			p.done(state.Result{}, ErrUnavailable)
		}
	}
}
