package store

import (
	"slices"
	"syscall"

	"splay/internal/cluster/consensus"
)

// Memory is a simulated disk. The zero value is empty.
//
// Time is the driver's: it calls Write at the instant when a batch becomes
// durable. To stall the disk it calls later, and a power cut drops unsynced
// writes by never calling. Assigning the zero value wipes the disk, and assigning
// an earlier Clone rolls it back.
type Memory struct {
	// Full makes every write fail.
	Full bool

	stored consensus.Stored
}

// Load returns what a node would find at its start.
func (m *Memory) Load() consensus.Stored {
	stored := m.stored
	stored.Entries = slices.Clone(stored.Entries)
	return stored
}

// Clone returns a copy of the disk as it is now.
func (m *Memory) Clone() Memory { return Memory{stored: m.Load()} }

// Write makes b durable, or changes nothing.
func (m *Memory) Write(b *consensus.Batch) error {
	if m.Full {
		return syscall.ENOSPC
	}
	if b.Stage != nil {
		return nil
	}
	s := &m.stored
	if b.Snapshot != nil {
		s.Snapshot = b.Snapshot
		s.Entries = slices.DeleteFunc(s.Entries, func(e consensus.Entry) bool { return e.Index <= b.Snapshot.Index })
	}
	if b.Reset {
		s.Entries = nil
	}
	if len(b.Entries) > 0 {
		s.Entries = append(s.Entries[:b.Entries[0].Index-s.Snapshot.Index-1], b.Entries...)
	}
	s.Ballot = b.Ballot
	return nil
}
