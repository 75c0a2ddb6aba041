package controller

import (
	"cmp"
	"fmt"
	"time"

	"splay/internal/cluster/consensus"
	"splay/internal/cluster/state"
)

// readable returns the command in a form that every controller can read, or why there is none.
// Every command passes here on its way to the log.
func (c *Controller) readable(command *state.Command) (*state.Command, error) {
	version := c.state.Version()
	oldest := c.config.oldest()
	switch {
	case c.applied == 0: // its disk was empty, so it has yet to learn the version
		return nil, ErrUnavailable
	case !c.time.set && command.ClockStep == nil: // it could not date the command
		return nil, ErrUnavailable
	case version < oldest && c.lead == nil: // the leader is about to raise it
		return nil, ErrUnavailable
	case version < oldest:
		// A new leader has duties before its first entry is applied. Each raises the version itself, in case that entry is lost.
		raising := *command.For(oldest)
		raising.Upgrade = max(raising.Upgrade, oldest)
		command, version = &raising, oldest
	case version == state.Newest:
		return command, nil
	}
	if command = command.For(version); command.Needs() > version {
		return nil, fmt.Errorf("%w: see `splay controllers`", ErrOutdated)
	}
	return command, nil
}

// agreedFor is how long all members must go on saying that they know a higher version. It outlasts the
// time for which one that has stopped still counts as heard, since it may have been stopped to be taken back.
const agreedFor = time.Second

// upgrade raises the cluster's version once every member has said for agreedFor that it knows a higher one.
// It is the one command that needs more than the cluster's version.
//
// A version under [state.Oldest] waits for nobody. Otherwise one dead member would keep the cluster under
// rules that this release has only for replay.
func (l *leader) upgrade() {
	if l.state.Version() < l.config.oldest() {
		l.raise(l.config.oldest())
		return
	}
	common := state.Version(fromRaft(l.Controller, (*consensus.Node).CommonVersion))
	if common <= l.state.Version() {
		l.agreed = 0
		return
	}
	l.agreed = cmp.Or(l.agreed, l.now)
	if l.now.Sub(l.agreed) >= agreedFor {
		l.raise(common)
	}
}

func (l *leader) raise(to state.Version) {
	command := state.Command{At: l.Time(l.now), Upgrade: to}
	_ = l.send(command.Encode(), true) // if it is lost, the next turn proposes it again
}

// knows halts the controller if stored data is of a later version than its release.
func (c *Controller) knows(v state.Version) bool {
	if own := c.config.version(); v > own {
		c.halt(&state.TooNewError{Stored: v, Known: own})
	}
	return !c.halted
}

func (c *Config) version() state.Version { return state.Newest - c.Behind }

// oldest is [state.Oldest], unless a simulated controller stands for a release that did not know that version.
func (c *Config) oldest() state.Version { return min(state.Oldest, c.version()) }
