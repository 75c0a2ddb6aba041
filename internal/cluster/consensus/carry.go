package consensus

import (
	"cmp"
	"errors"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A disk may be carried to a new address while there is no majority to commit that. The others cannot tell it from
// a copy whose original runs on out of their sight, so it takes the operator's word that it was carried.
// The node then says so in every message. Those with no leader, who hear nothing from its listed address, use the
// new one, and the leader that they elect commits it.
//
// Two carried disks would each call the other's listed address. So they also hail the address that a third has taken
// up, or else the one in their configuration. A hail holds no pass, and each still takes only the other's own word.

// carryFor is how long the operator's word waits for another controller to take it up.
const carryFor = 5 * time.Second

// carriage is a node's progress in being found at an address that is not listed.
type carriage struct {
	strayed mono.Time // when it was last told that it is at such an address
	carried mono.Time // when the operator trusted it there, or 0
	found   mono.Time // when another last called it there, while that word stood
	left    bool      // it has seen its id go from its own address to another
}

// TrustCarriedDisk is [Node.TrustDisk] with the further word that nothing runs at this controller's listed address.
func (n *Node) TrustCarriedDisk() error {
	if err := n.trustable(); err != nil {
		return err
	}
	switch {
	case n.misplaced():
		n.carried = n.now
		return nil
	case n.standing == Asking && !n.anyAnswer():
		return errors.New("this controller has heard from no other: start one at its listed address, or put the new address of one in peers, and try again")
	}
	return n.TrustDisk()
}

// replaced reports whether the node knows of a move that its disk did not follow. Another machine may then be voting under its id.
func (n *Node) replaced() bool {
	was, _ := n.members.Find(n.config.Self)
	is, _ := n.newest.Find(n.config.Self)
	return n.left || is.Address != was.Address || was.Moved && is.Seat != was.Seat
}

// carriedTo returns the addresses that the node has taken up in place of listed ones.
func (n *Node) carriedTo() (addresses map[site.ControllerID]string) {
	for _, p := range n.peers {
		if member, ok := n.newest.Find(p.id); ok && p.address != "" && p.address != member.Address {
			if addresses == nil {
				addresses = map[site.ControllerID]string{}
			}
			addresses[p.id] = p.address
		}
	}
	return addresses
}

// misplaced reports whether the others have this node's messages, and send their answers elsewhere.
func (n *Node) misplaced() bool {
	return n.standing == Asking && n.within(n.strayed, time.Second) && !n.anyAnswer()
}

func (n *Node) anyAnswer() bool {
	for _, p := range n.peers {
		if p.answer != nil {
			return true
		}
	}
	return false
}

// carriedIn returns the version of the membership whose address for this node the operator has overruled, or 0.
func (n *Node) carriedIn() uint64 {
	if n.carried == 0 || n.standing == Asking && !n.within(max(n.carried, n.found), carryFor) {
		return 0
	}
	return n.newest.Version
}

// beFound takes a message that is no stray's. Its sender has taken up the operator's word, and may yet need one of its own.
func (n *Node) beFound(e *envelope) {
	if n.carriedIn() != 0 {
		n.found = n.now
	}
	for _, p := range n.peers {
		p.rumour = cmp.Or(e.CarriedTo[p.id], p.rumour)
	}
}

// hail looks for a silent member at another address, if this node is not at its own listed one and has no leader.
func (n *Node) hail(p *peer) {
	self, _ := n.newest.Find(n.config.Self)
	if own := n.config.Addresses[n.config.Self]; own == "" || own == self.Address || n.lead != 0 || n.replaced() {
		return
	}
	listed, member := n.newest.Find(p.id)
	if address := cmp.Or(p.rumour, n.config.Addresses[p.id], listed.Address); member && address != listed.Address && address != p.address && n.silent(p) {
		n.tellStray(p.id, address)
	}
}

// takeHail takes up the address of a carried disk from a message that is a stray's.
func (n *Node) takeHail(p *peer, m *Message) {
	if listed, member := n.newest.Find(p.id); member && m.Origin != "" && m.envelope.Carried != 0 && n.silent(p) {
		n.relocate(p, n.whereabouts(listed, m))
	}
}

// trustCarried trusts a carried disk once the others have had time to say what it may lack.
func (n *Node) trustCarried() {
	if n.standing == Asking && n.carriedIn() != 0 && !n.within(n.carried, readmitAfter) && n.anyAnswer() {
		n.trusted = true
	}
}

// whereabouts returns the address to use for a member that has fallen silent at the present one.
func (n *Node) whereabouts(member Member, m *Message) string {
	if n.lead == 0 && m.envelope.Carried >= n.newest.Version {
		return m.Origin
	}
	return member.Address
}

// listCarried has a leader commit the address of a carried disk. It needs no [Node.check], since that member can help.
func (n *Node) listCarried() {
	for _, member := range n.members.Members {
		address := member.Address
		if member.ID == n.config.Self && n.carriedIn() != 0 {
			address = n.config.Addresses[member.ID]
		} else if member.ID != n.config.Self && n.alive(member.ID) {
			address = n.peer(member.ID).address
		}
		if address != member.Address && n.members.Version == n.newest.Version {
			n.requested = &change{After: n.members.Version, Verb: add, ID: member.ID, Address: address}
		}
	}
}
