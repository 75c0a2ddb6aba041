package consensus

import (
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// entryOverhead is roughly what an entry costs beyond its data, in bytes.
const entryOverhead = 64

// memoryLog is the log as Raft sees it. It runs ahead of the disk: what waits for
// the disk is every acknowledgement and vote, in [writer].
type memoryLog struct {
	*raft.MemoryStorage // entries only

	node     *Node
	snapshot *Snapshot // the newest, stored or not
}

// InitialState implements [raft.Storage].
func (l *memoryLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	ballot := l.node.ballot
	return &raftpb.HardState{Term: &ballot.Term, Commit: &ballot.Commit}, l.node.members.confState(), nil
}

// Snapshot implements [raft.Storage]. A follower ignores a snapshot that does not
// name its seat, so after an admission the leader first takes a new one.
func (l *memoryLog) Snapshot() (*raftpb.Snapshot, error) {
	for _, member := range l.node.members.Members {
		if member.Seat > l.snapshot.Members.Version {
			l.node.snapshots.wanted = true
			return nil, raft.ErrSnapshotTemporarilyUnavailable
		}
	}
	s := l.snapshot
	return &raftpb.Snapshot{
		Data:     s.Data,
		Metadata: &raftpb.SnapshotMetadata{Index: &s.Index, Term: &s.Term, ConfState: s.Members.confState()},
	}, nil
}

// reset makes the log start after s.
func (l *memoryLog) reset(s *Snapshot) {
	l.MemoryStorage, l.snapshot = raft.NewMemoryStorage(), s
	must(l.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &s.Index, Term: &s.Term}}))
}

func (l *memoryLog) end() position {
	index, err := l.LastIndex()
	must(err)
	term, err := l.Term(index)
	must(err)
	return position{Term: term, Index: index}
}

// between returns the entries after from, up to and including to.
func (l *memoryLog) between(from, to uint64) []*raftpb.Entry {
	if from >= to {
		return nil
	}
	entries, err := l.Entries(from+1, to+1, math.MaxUint64)
	must(err)
	return entries
}

func (e Entry) toRaft() *raftpb.Entry {
	entry := &raftpb.Entry{Index: &e.Index, Term: &e.Term, Data: e.Data}
	if e.Change {
		entry.Type = raftpb.EntryConfChange.Enum()
	}
	return entry
}

func isChange(e *raftpb.Entry) bool { return e.GetType() == raftpb.EntryConfChange }

// must stops on an error that only a bug in this package can cause.
func must(err error) {
	if err != nil {
		panic(fmt.Sprintf("consensus: broken invariant: %v", err))
	}
}
