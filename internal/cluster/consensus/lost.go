package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"splay/internal/base/site"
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

// noteLeap records a leap, if the next entry to be applied makes one with this term. The record outlives the log.
func (n *Node) noteLeap(term uint64) {
	if term >= n.applied.Term+leastLeap {
		n.leaps = append(slices.Clip(n.leaps), Leap{Index: n.applied.Index, From: n.applied.Term, To: term})
	}
}

// leaptOver reports whether a position lies within a leap, where the history that made it has no entry.
func leaptOver(leaps []Leap, p position) bool {
	return slices.ContainsFunc(leaps, func(l Leap) bool { return position{Term: l.From, Index: l.Index}.before(p) && p.Term < l.To })
}

// overwrote reports whether the node has applied a later history in which another's last applied entry has no
// place. That takes more lost disks than the cluster can bear, or misplaced trust. It cannot always tell.
func (n *Node) overwrote(theirs position) bool {
	if theirs.Index == 0 || n.applied.Term <= theirs.Term {
		return false
	}
	term, err := n.log.Term(min(theirs.Index, n.applied.Index))
	return err == nil && term != theirs.Term || leaptOver(n.leaps, theirs)
}

// obsolete reports whether a fellow voter's membership belongs to a history that the node has overwritten.
// One that leaves the node out counts all the same, since the node may be in a second cluster of former members.
func (n *Node) obsolete(p *peer, members Membership, applied position) bool {
	sender, _ := n.members.Find(p.id)
	_, listed := members.Find(n.config.Self)
	return sender.Voter && listed && n.overwrote(applied)
}

// unhear forgets, as a restart would, a membership that was heard from a peer whose history has turned out to be lost.
func (n *Node) unhear(p *peer) {
	if n.informant == p.id {
		n.takeForNewest(n.members, n.config.Self)
	}
}

// contradicts reports whether a leader's log has a later term than this node has applied, at an index that it has
// applied, or its snapshot has leapt over that entry. Raft would not look: it takes whatever is committed here to match.
func (n *Node) contradicts(m *raftpb.Message, leaps []Leap) bool {
	later := func(term, index uint64) bool { return term > n.applied.Term && index <= n.applied.Index }
	snapshot := m.GetSnapshot().GetMetadata()
	return later(m.GetLogTerm(), m.GetIndex()) || later(snapshot.GetTerm(), snapshot.GetIndex()) || leaptOver(leaps, n.applied) ||
		slices.ContainsFunc(m.GetEntries(), func(e *raftpb.Entry) bool { return later(e.GetTerm(), e.GetIndex()) })
}

// disowned reports whether a peer's answer shows that the cluster has lost what this node has applied. A voter with an
// older membership may have strayed into a second cluster, so its word counts only once the rest are no majority.
func (n *Node) disowned(p *peer) bool {
	if member, _ := n.newest.Find(p.id); !p.answer.Lost || !member.Voter {
		return false
	}
	return p.answer.Members.Version >= n.newest.Version || !n.newest.majority(func(id site.ControllerID) bool {
		return id == n.config.Self || n.peer(id).answer == nil || !n.peer(id).answer.Lost
	})
}

// doubt meets a leader whose log contradicts the node's. The first time it asks the others, which also stops a leader
// that is a former member. Each rejoin deposes a leader, so it stops if it is contradicted again with nothing new applied.
func (n *Node) doubt() {
	if n.doubted == n.applied && !n.distrust {
		n.diverge()
		return
	}
	n.doubted, n.distrust = n.applied, true
}

// diverge stops the node until its next start.
func (n *Node) diverge() {
	n.stopRaft()
	n.standing, n.diverged, n.distrust = Superseded, true, false
}
