package consensus

import (
	"time"

	"splay/internal/base/site"
)

// Two processes may run under one id, as when a controller is moved while its old machine is only
// cut off. The one that counts is at the address in the newest committed membership. A node sends
// its pass to no other, and draws a new pass when that address changes, so it heeds no other.
// Only the operator can overrule that: see carry.go.
//
// A node that was down may hold no address that is still right. So whoever calls it without
// being answered brings tidings, which are the membership as the caller has applied it.

const (
	loyalFor    = time.Second // the least time that an empty disk gives one cluster to take it in
	remindEvery = time.Second // a former member
)

// Members returns the newest membership that the node has heard to be committed.
func (n *Node) Members() Membership { return n.newest }

// relocate takes a peer's address. Nothing that came from the one before counts any longer.
func (n *Node) relocate(p *peer, address string) {
	if p.address != "" && p.address != address {
		p.moves, p.spelling, p.rumour = p.moves+1, "", ""
		p.issued, p.heard, p.called, p.question, p.answer = n.random.Uint64(), 0, 0, nil, nil
	}
	p.address = address
}

// locate takes note of where a message says that it comes from, and reports whether to read on.
//
// A member that names another address than the membership's may only spell it differently, and then
// shows the pass like any other. So it is ignored only while another process, which has done either, is calling.
func (n *Node) locate(p *peer, m *Message) bool {
	if m.Origin == "" {
		return true
	}
	if listed, member := n.newest.Find(p.id); !member {
		n.relocate(p, m.Origin)
	} else if n.silent(p) {
		n.relocate(p, n.whereabouts(listed, m))
	}
	if m.Origin != p.address && m.envelope.Pass == p.issued {
		p.spelling = m.Origin
	}
	if m.Origin == p.address || m.Origin == p.spelling {
		p.called = n.now
		return true
	}
	if e := &m.envelope; e.Question != nil && e.Tidings != nil { // an earlier release sends none, and reads none
		n.tellStray(p.id, m.Origin)
	}
	return !n.within(p.called, leaderSilence)
}

// tellStray sends tidings to an address that is no member's.
func (n *Node) tellStray(id site.ControllerID, address string) {
	n.ports.Send(&Message{
		From: n.config.Self, To: id, Address: address, Stray: true,
		envelope: envelope{Cluster: n.ballot.Cluster, Tidings: n.tidings(), Carried: n.carriedIn()},
	})
}

func (n *Node) tidings() *Membership {
	if n.standing == Superseded {
		return &Membership{}
	}
	return new(n.members)
}

// tellSilent sends a leader's tidings to the members that do not answer it, and to the
// former members whose addresses it still has, in case they come back from old disks.
func (n *Node) tellSilent() {
	for _, p := range n.peers {
		switch _, member := n.members.Find(p.id); {
		case member && !n.alive(p.id) && !n.within(p.told, checkEvery):
			p.told = n.now
			n.send(p, envelope{Tidings: n.tidings()}, nil)
		case !member && p.address != "" && !n.within(p.told, remindEvery):
			p.told = n.now
			n.tellStray(p.id, p.address)
		}
	}
}

// takeTidings heeds them unless the node has a leader, whose log tells it all in order.
// But if they leave the node out, that leader may be a second cluster's.
func (n *Node) takeTidings(p *peer, e *envelope) {
	switch {
	case e.Tidings == nil || e.Tidings.Version == 0:
	case n.asks():
		n.join(e.Cluster)
		if e.Question == nil || !n.obsolete(p, *e.Tidings, e.Question.Applied) {
			n.hear(*e.Tidings, p.id)
		}
	default:
		if _, member := e.Tidings.Find(n.config.Self); !member {
			n.Witness(e.Cluster, e.Tidings.Version)
		}
	}
}

// join makes a node that has no cluster one of this cluster's.
func (n *Node) join(cluster ClusterID) {
	if n.ballot.Cluster == 0 && cluster != 0 {
		n.ballot.Cluster = cluster
		n.stayLoyal()
	}
}

// stayLoyal draws its span, so that empty disks which take turns between two clusters soon meet in one.
func (n *Node) stayLoyal() { n.loyal = n.now.Add(loyalFor + n.jitter(loyalFor)) }

// defect leaves the present cluster for the one that has sent these tidings, if the node holds
// nothing of the first, which has had its time, and is a member of the second. It reports whether it did.
func (n *Node) defect(tidings *Membership) bool {
	if tidings == nil || !n.empty() || n.lead != 0 || n.now < n.loyal {
		return false
	}
	if _, member := tidings.Find(n.config.Self); !member {
		return false
	}
	n.ballot.Cluster, n.newest, n.witnessed = 0, Membership{}, 0
	n.suspect()
	return true
}

// foreigners returns those of the ids under which a controller of another cluster has called lately.
func (n *Node) foreigners(ids []site.ControllerID) (found []site.ControllerID) {
	for _, id := range ids {
		if n.within(n.peer(id).foreign, time.Second) {
			found = append(found, id)
		}
	}
	return found
}
