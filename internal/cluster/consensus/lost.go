package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// If the operator trusts a disk that is not current, the cluster goes on from an earlier point, and a silent
// controller may still hold the history that was lost. Raft tells two histories apart only by their terms.
// So the new one starts far above any term of the old, and whoever holds the old one stops when they meet.

// leastLeap is more terms than the silent controllers can have used in elections that a trusted disk has missed.
const leastLeap = 1 << 20

// leap returns the term that a trusted disk takes to be the highest, given the highest that it has heard of. The silent may have
// leapt too, so it is also at least the date in microseconds. Any higher term is safe, so a wrong clock does no harm to Raft.
func (n *Node) leap(heard uint64) uint64 {
	return max(heard+leastLeap, uint64(max(n.clock.Site(n.now).Sub(0)/time.Microsecond, 0)))
}

// overwrote reports whether the node has applied a later history in which another's last applied entry has no
// place. That takes more lost disks than the cluster can bear, or misplaced trust. It cannot always tell.
func (n *Node) overwrote(theirs position) bool {
	if theirs.Index == 0 || n.applied.Term <= theirs.Term {
		return false
	}
	term, err := n.log.Term(min(theirs.Index, n.applied.Index))
	return err == nil && term != theirs.Term
}

// contradicts reports whether a leader's log has a later term than this node has applied, at an index that it has
// applied. Raft would not look: it takes whatever is committed here to match.
func (n *Node) contradicts(m *raftpb.Message) bool {
	later := func(term, index uint64) bool { return term > n.applied.Term && index <= n.applied.Index }
	snapshot := m.GetSnapshot().GetMetadata()
	return later(m.GetLogTerm(), m.GetIndex()) || later(snapshot.GetTerm(), snapshot.GetIndex()) ||
		slices.ContainsFunc(m.GetEntries(), func(e *raftpb.Entry) bool { return later(e.GetTerm(), e.GetIndex()) })
}
