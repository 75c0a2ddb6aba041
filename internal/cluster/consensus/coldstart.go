package consensus

import "splay/internal/base/site"

// Former members that all come back from images hold just what they would after a power cut, and elect a
// leader. So a leader is unwitnessed if most of its voters have started since the cluster last worked. If
// half of them have run on, one of those stored every committed change of the membership, and still holds it.
//
// Nothing here is stored, since an image would bring it back. Raft goes on as usual, so that the
// leader can look for witnesses outside the cluster. It is for the driver to do nothing else meanwhile.
type coldStart struct {
	// warm says that this process has been part of a witnessed cluster, or that the operator trusts its disk.
	warm bool
	// attested is the verdict of the latest leader. attestedIn is the last term in which this node was a witnessed one.
	attested   bool
	attestedIn uint64
}

// Unwitnessed reports whether the node's cluster may be one of former members.
func (n *Node) Unwitnessed() bool {
	if !n.leading() {
		return !n.attested
	}
	return n.attestedIn != n.ballot.Term && n.members.majority(n.cold)
}

// Attest takes the word of outsiders that the cluster has not gone on without this leader's voters. It holds for the term.
func (n *Node) Attest() {
	if n.leading() {
		n.coldStart = coldStart{warm: true, attested: true, attestedIn: n.ballot.Term}
	}
}

// takeVerdict takes what the leader says of itself.
func (n *Node) takeVerdict(unwitnessed bool) {
	n.attested = !unwitnessed
	n.warm = n.warm || n.attested
}

// cold is also true of a silent controller, which may have started again since it was heard.
func (n *Node) cold(id site.ControllerID) bool {
	if id == n.config.Self {
		return !n.warm
	}
	return !n.alive(id) || n.peer(id).cold
}
