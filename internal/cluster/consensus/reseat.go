package consensus

// A leader may die when only the readmitted controller knows that its new seat is committed. The other voters hold
// the entry, but count the old seat until they apply it, and may be too few to elect anyone who could tell them to.
// So every answer names the latest such entry, and a node with no leader takes that as a leader's word.

// commitReseat commits the log up to the latest reseat that is known to be committed, if the log holds it.
func (n *Node) commitReseat() {
	if n.raft == nil || n.lead != 0 || n.reseated.Index <= n.ballot.Commit {
		return
	}
	if term, err := n.log.Term(n.reseated.Index); err != nil || term != n.reseated.Term {
		return
	}
	// Raft reads the commit index only as it starts, and then forgets its vote, so it needs a new term.
	n.stopRaft()
	n.ballot.Commit = n.reseated.Index
	n.startRaft(n.seat, n.ballot.Term+1)
}

// noteReseat takes note of a committed reseat.
func (n *Node) noteReseat(at position) {
	if n.reseated.before(at) {
		n.reseated = at
	}
}
