package consensus

import (
	"go.etcd.io/raft/v3/raftpb"
)

// A follower that cannot write acknowledges nothing, so Raft soon stops sending to it. It must
// go on applying all the same, since it serves reads and leases. So it names the first entry that it
// does not know to be committed, and the leader sends on from there, outside Raft's window.
// What the follower acknowledges of those still waits for its disk.

// wants returns the index from which the node asks to be fed, or 0.
func (n *Node) wants() uint64 {
	if n.raft == nil || n.leading() || n.writer.trouble(n.now) == nil {
		return 0
	}
	return n.ballot.Commit + 1
}

// feed sends a member the committed entries from an index on, unless they are likely to be on their way.
func (n *Node) feed(p *peer, from uint64) {
	member, found := n.members.Find(p.id)
	if !found || from > n.ballot.Commit || from <= p.fed && n.within(p.fedAt, 2*reprobeAfter) {
		return
	}
	m := &raftpb.Message{From: new(n.seat.raftID()), To: new(member.raftID()), Term: new(n.ballot.Term)}
	entries, err := n.log.Entries(from, n.ballot.Commit+1, maxAppend)
	if err != nil { // they have been compacted
		if m.Snapshot, err = n.log.Snapshot(); err == nil && p.snapshotDue == 0 {
			m.Type = raftpb.MsgSnap.Enum()
			n.sendSnapshot(p, m)
		}
		return
	}
	term, err := n.log.Term(from - 1)
	must(err)
	m.Type, m.Index, m.LogTerm, m.Entries, m.Commit = raftpb.MsgApp.Enum(), new(from-1), &term, entries, new(n.ballot.Commit)
	p.fed, p.fedAt = entries[len(entries)-1].GetIndex(), n.now
	n.send(p, envelope{}, m)
}
