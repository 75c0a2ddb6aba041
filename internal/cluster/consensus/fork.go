package consensus

import "splay/internal/base/site"

// Controllers that were removed long ago can come back with old or empty disks, and be all
// the voters of a membership that none of them knows to be over. They would form a second
// cluster under the first one's id. Three rules stop that:
//
//   - If most voters' disks are empty, a disk that has restarted is not taken as the
//     cluster's history without the operator's word: see [Node.mostlyEmpty].
//   - Anyone who has seen a later membership can say so: see [Node.Witness]. That also
//     covers disks that were rolled back, which look whole.
//   - The true leader says so itself, at the former members' addresses: see [Node.tellSilent].

// edition names one committed membership of one cluster.
type edition struct {
	Cluster ClusterID `cbor:"Cluster"`
	Version uint64    `cbor:"Version"`
}

// Witness takes an outsider's word that a membership has been committed. The caller must
// be sure of that, since a false word stops the cluster for good.
//
// A node whose log lacks that membership does not lead, and tells the others. In the true
// cluster that costs nothing, since a log that lacks a committed entry can win no election.
func (n *Node) Witness(cluster ClusterID, version uint64) {
	if cluster != n.ballot.Cluster || version <= n.witnessed {
		return
	}
	n.witnessed = version
	if version > n.members.Version { // a change that is only in the log may yet be replaced
		n.newRound() // only answers that are given from now on show what the others lack
		n.rejoin.due, n.urgent = n.now, true
	}
}

// Reissue proposes the membership of this version again under the next, if the node leads and no other change is waiting.
// Whoever then sees the new version is a witness against every disk from before it, and not only against those of former
// members. It may be lost.
func (n *Node) Reissue(version uint64) {
	self, _ := n.members.Find(n.config.Self)
	if n.leading() && self.Voter && n.requested == nil {
		_ = n.request(change{After: version, Verb: reissue, ID: self.ID}) // refused only if the version is past
	}
}

// Refute takes an outsider's proof that the membership which this node has applied is of another history than the
// cluster's. The caller must be sure of that, as for [Node.Witness].
//
// Old disks that change their own members can reach the version that a witness holds, so that its word of that version
// does not stop them. The node therefore acts as if it had been shown one past all that it knows of.
func (n *Node) Refute(cluster ClusterID) {
	n.Witness(cluster, max(n.nextMembers().Version, n.newest.Version)+1)
}

// outdated reports whether the log lacks a membership that is known to be committed.
func (n *Node) outdated() bool {
	return n.witnessed > n.members.Version && n.witnessed > n.nextMembers().Version
}

// forked reports whether the newest membership that the node has heard of is known to have a
// successor, which none of its voters holds. A majority of them once stored that successor.
func (n *Node) forked() bool { return n.stranded() && len(n.awaited()) == 0 }

// stranded reports whether that membership is known to have a successor, which neither the node nor any
// that has answered holds. None of them can lead, whatever the operator trusts.
func (n *Node) stranded() bool {
	version := n.newest.Version
	if n.witnessed <= version || n.nextMembers().Version > version {
		return false
	}
	for _, p := range n.peers {
		if p.answer != nil && p.answer.Next.Version > version {
			return false
		}
	}
	return true
}

// heedWitnesses keeps an outdated node from leading. It reports whether the node must stay as it is.
func (n *Node) heedWitnesses() (stay bool) {
	switch {
	case n.standing == Superseded:
		return true
	case !n.outdated():
		return false
	case n.forked() && n.empty():
		if n.standing != Asking {
			n.suspect()
		}
		return true // until a member of the true cluster is heard
	case n.forked():
		// The log may hold entries that the true cluster has others in place of, under the
		// same terms and indexes. Raft could not tell, so this disk must never take part again.
		n.stopRaft()
		n.standing, n.ballot.Superseded = Superseded, n.witnessed
		n.writer.edit()
		return true
	}
	if n.leading() {
		n.stopRaft()
		n.startRaft(n.seat, n.ballot.Term+1)
	}
	if n.standing == Current {
		n.standing, n.mark = Behind, position{}
	}
	return false
}

func (n *Node) empty() bool { return n.log.end().Index == 0 }

// unproven reports whether the disk holds more than a founding, and nobody has vouched for it since the start.
func (n *Node) unproven() bool { return n.standing == Asking && n.applied.Term > 1 }

// mostlyEmpty reports whether most voters have said that their disks are empty, and every
// other disk is unproven. No copy of the latest entries need be left among them.
func (n *Node) mostlyEmpty() bool {
	// disk describes a voter's disk. One that has not answered is neither.
	disk := func(id site.ControllerID) (empty, unproven bool) {
		if id == n.config.Self {
			return n.empty(), n.unproven()
		}
		a := n.peer(id).answer
		return a != nil && a.End.Index == 0, a != nil && a.Unproven
	}
	for _, id := range n.newest.Voters() {
		if empty, unproven := disk(id); !empty && !unproven {
			return false
		}
	}
	return n.newest.majority(func(id site.ControllerID) bool { empty, _ := disk(id); return empty })
}
