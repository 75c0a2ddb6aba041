package state

import (
	"splay/internal/base/site"
	"splay/internal/cluster/events"
	"splay/internal/cluster/usage"
)

// Events and usage follow from the commands, in the same step, and the applier decides nothing by them.
// They begin with format 3. Earlier formats kept only the caps' changes and each user's total energy.

// Period is the time from From up to To.
type Period = usage.Period

// Recording says for what time the events and the usage are known.
type Recording = events.Recording

// Recording returns the bounds of the events and the usage. The caller must not change it.
func (s *State) Recording() *Recording { return &s.head.Recording }

// Events returns the log of events. The caller must not change it.
func (s *State) Events() *events.Log { return &s.events }

// beginsRecording reports whether the record may begin with a command. Early builds of format 3 kept none, and each
// controller replays their log from a snapshot of its own. So it cannot begin with just any command, or each
// controller would have other events and bills. It waits for an election, which those builds did not log.
func (s *State) beginsRecording(c *Command) bool {
	return c.Upgrade != 0 || c.Election != nil || s.blank()
}

// blank reports whether nothing has happened yet that the record could lack.
func (s *State) blank() bool {
	return s.head.LastJob == 0 && s.head.LastNode == 0 && len(s.head.CapChanges) == 0
}

// beginRecording starts the events and the usage, if the format has them and they have not started.
// The caps' changes that an earlier format kept become the first events.
func (s *State) beginRecording(at site.Time) {
	if s.head.Recording.On || s.version < V3 {
		return
	}
	s.head.Recording.On = true
	if s.blank() {
		return
	}
	s.head.Recording.Began, s.head.Recording.LastJob = at, s.head.LastJob
	for _, change := range s.head.CapChanges {
		var before, after events.Settings
		before.Add("", "cap_w", change.Old)
		after.Add("", "cap_w", change.New)
		e := events.Event{At: change.At, Kind: events.CapSet, By: change.By, Subject: feederName(change.Feeder), Reason: change.Reason}
		if e.Compare(before, after) {
			s.events.Add(&e)
		}
	}
}

// recordRestore marks the time that a backup does not cover.
func (s *State) recordRestore(now site.Time) {
	s.head.Recording.MarkGap(now)
	s.beginRecording(now)
	s.recorder().Restore(now)
}

func (s *State) recorder() events.Recorder {
	return events.Recorder{Recording: &s.head.Recording, Log: &s.events}
}

// record adds an event that a command has brought about, in the name of whoever asked for that.
func (s *State) record(c *Command, e events.Event) {
	e.At, e.By, e.Token = c.At, c.By, c.Bearer
	s.events.Add(&e)
}

// keepRecords follows every command, once the rest of it has been applied. was is the version before it.
func (s *State) keepRecords(c *Command, was Version) {
	if !s.head.Recording.On {
		return
	}
	if s.version > was {
		e := events.Event{Kind: events.Upgraded}
		e.Compare(setting("format", was.Format()), setting("format", s.version.Format()))
		s.record(c, e)
	}
	for _, edit := range s.changes.nodeEdits {
		s.recordNode(c, edit.old, edit.node)
	}
	for _, user := range s.changes.lostDefaults {
		e := events.Event{Kind: events.DefaultProjectSet, User: user.Name}
		e.Compare(setting("project", user.Project), nil)
		s.record(c, e)
	}
	s.recordJobs(c)
	s.keepUsage(c)
}
