package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"splay/internal/base/mono"
)

const (
	defaultSnapshotBytes = 16 << 20
	// bytesPerKeptEntry sets how many entries outlive a snapshot in memory, so that
	// a follower a little behind needs none: 8,192 by default.
	bytesPerKeptEntry = 2 << 10
	// A snapshot not acknowledged after snapshotPatience, plus its transfer at
	// slowestTransfer bytes a second, is taken as lost.
	snapshotPatience = 500 * time.Millisecond
	slowestTransfer  = 10 << 20
)

// snapshots is the progress of the node's own next snapshot: it is captured, then
// staged beside the log's writes, then adopted by one of them.
type snapshots struct {
	grown   int  // bytes applied since the last capture
	wanted  bool // by a follower
	taking  *Snapshot
	staging bool
	failure error
	restage mono.Time // after a failure; else zero
}

func (n *Node) capture() {
	s := &n.snapshots
	if s.restage != 0 && n.now >= s.restage {
		s.restage = 0
		n.ports.Write(&Batch{Stage: n.log.snapshot})
	}
	worthwhile := s.grown > max(n.config.SnapshotBytes, len(n.log.snapshot.Data)) || n.choked()
	if s.taking != nil || !s.wanted && !worthwhile || n.applied.Index <= n.log.snapshot.Index {
		return
	}
	s.grown = 0
	s.taking = &Snapshot{Index: n.applied.Index, Term: n.applied.Term, Members: n.members, Leaps: n.leaps}
	index := n.applied.Index
	n.outbox.add(func(m Machine) { m.Capture(index) })
}

// Weigh counts the entry at an index as so many bytes more towards the next snapshot, unless one covers it
// already. It is for an entry that takes longer to apply than its size shows. [Heaviest] makes a snapshot due.
func (n *Node) Weigh(index uint64, bytes int) {
	s := &n.snapshots
	if index > n.log.snapshot.Index && (s.taking == nil || index > s.taking.Index) {
		s.grown += bytes
	}
}

// Heaviest is more bytes than any snapshot has.
const Heaviest = 1 << 40

// Captured takes the snapshot that [Machine.Capture] asked for.
func (n *Node) Captured(index uint64, snapshot []byte) {
	s := &n.snapshots
	taken := s.taking
	if taken == nil || taken.Index != index {
		return
	}
	s.taking, s.wanted, n.urgent = nil, false, true
	if index <= n.log.snapshot.Index {
		return // a leader's snapshot overtook it
	}
	taken.Data, n.log.snapshot = snapshot, taken
	kept := uint64(n.config.SnapshotBytes / bytesPerKeptEntry)
	_ = n.log.Compact(index - min(index, kept)) // fails if there is nothing to drop
	if !s.staging {
		s.staging, s.restage = true, n.now
	}
	if n.choked() {
		n.writer.adopt(taken)
	}
}

// choked reports whether the disk takes nothing, and no more entries may wait for it. A snapshot
// then takes their place without being staged first, so that the node can go on applying.
func (n *Node) choked() bool { return n.writer.congested() && n.writer.trouble(n.now) != nil }

func (n *Node) staged(snapshot *Snapshot, err error) {
	s := &n.snapshots
	switch s.failure = err; {
	case err != nil:
		s.restage = n.now.Add(10 * rewriteAfter)
	case snapshot != n.log.snapshot:
		s.restage = n.now
	default:
		s.staging = false
		n.writer.adopt(snapshot)
	}
}

// install takes a snapshot that Raft has accepted from the leader.
func (n *Node) install(received *raftpb.Snapshot) {
	index := received.GetMetadata().GetIndex()
	s := new(n.offered[index])
	s.Index, s.Term, s.Data = index, received.GetMetadata().GetTerm(), received.GetData()
	n.log.reset(s)
	n.writer.install(s)
}

// restore brings the machine up to the log's snapshot.
func (n *Node) restore() {
	s := n.log.snapshot
	n.applied, n.leaps, n.snapshots.grown = position{Term: s.Term, Index: s.Index}, s.Leaps, 0
	n.outbox.add(func(m Machine) { m.Restore(s.Index, s.Data) })
	n.reconfigured(s.Members)
}

func (n *Node) sendSnapshot(p *peer, m *raftpb.Message) {
	s := n.log.snapshot
	if s.Index != m.GetSnapshot().GetMetadata().GetIndex() {
		p.snapshotDue = n.now // overtaken since Raft asked for it
		return
	}
	p.snapshotDue = n.now.Add(snapshotPatience + time.Duration(len(s.Data))*time.Second/slowestTransfer)
	n.send(p, envelope{Members: &s.Members, Leaps: s.Leaps}, m)
}

// expireSnapshots lets the leader try again. Raft ignores the report about a
// follower that has acknowledged.
func (n *Node) expireSnapshots() {
	for _, p := range n.peers {
		if member, ok := n.members.Find(p.id); ok && p.snapshotDue != 0 && n.now >= p.snapshotDue {
			p.snapshotDue = 0
			n.raft.ReportSnapshot(member.raftID(), raft.SnapshotFailure)
		}
	}
}
