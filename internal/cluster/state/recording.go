package state

import (
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/events"
	"splay/internal/cluster/usage"
)

// Events and usage follow from the commands, in the same step, and the applier decides nothing by them.
// They begin with format 3. Earlier formats kept only the caps' changes and each user's total energy.

const (
	keepRestores = 64
	// eventsSkipped is the least that a restore adds to the last event's id, so that whoever follows them misses none.
	eventsSkipped = 1_000_000_000
)

// Period is the time from From up to To.
type Period = usage.Period

// Recording says for what time the events and the usage are known, and holds what the next events are told from.
type Recording struct {
	On bool `cbor:"1,keyasint,omitempty"`
	// Began is when they began, and LastJob the latest job then. Both are 0 if the cluster has had them from its founding.
	Began   site.Time  `cbor:"2,keyasint,omitempty"`
	LastJob site.JobID `cbor:"3,keyasint,omitempty"`
	// Latest is the time of the last command, and Restores are the times from that of a backup to its restore.
	Latest   site.Time `cbor:"4,keyasint,omitempty"`
	Restores []Period  `cbor:"5,keyasint,omitempty"`
	// Folded is the latest month of which some usage has lost its date: see [usage.MaxRows].
	Folded usage.Month `cbor:"6,keyasint,omitempty"`

	// Term is that of the last election on record, and Silent are the nodes on record as silent, in order.
	Term   uint64        `cbor:"7,keyasint,omitempty"`
	Silent []site.NodeID `cbor:"8,keyasint,omitempty"`
	// Notes identify the latest that were recorded.
	Notes []uint64 `cbor:"9,keyasint,omitempty"`
	// Reforms are the orders on the membership that Raft has yet to carry out.
	Reforms []Reform `cbor:"10,keyasint,omitempty"`
}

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
	r := &s.head.Recording
	if r.On {
		r.Restores = appendLatest(r.Restores, Period{From: min(r.Latest, now), To: now}, keepRestores)
	}
	s.beginRecording(now)
	r.Latest, r.Term, r.Reforms = now, 0, nil
	// The ids follow the time too, so that they pass those of an earlier restore from the same backup.
	s.events.SkipTo(max(s.events.Last()+eventsSkipped, uint64(time.Duration(now).Milliseconds())))
	s.events.Add(&events.Event{At: now, Kind: events.Restored})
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

// forgetSilent takes a removed node off the list of the silent ones.
func (s *State) forgetSilent(id site.NodeID) {
	silent := s.head.Recording.Silent
	if i, listed := slices.BinarySearch(silent, id); listed {
		s.head.Recording.Silent = slices.Concat(silent[:i], silent[i+1:])
	}
}
