package consensus

import (
	"time"

	"splay/internal/base/mono"
)

// Of three voters, one that restarts while another is dead has nobody to confirm its disk. If it was
// stopped in good order, it can confirm it itself. It ends Raft, finishes its writes, and tells the
// leader, and nobody else, where its log ends. The leader keeps that in memory for the first later boot
// that asks. No other boot can have run Raft in between: it would have had to ask this very peer, or
// to be readmitted with its help. So a disk that reaches that end has forgotten nothing.

// farewellLife bounds how long a farewell is kept. It allows for a reboot. The bound matters
// since a boot that the operator trusts need ask nobody, and so leaves the farewell unused.
const farewellLife = 10 * time.Minute

// farewell is all that a boot may have promised, under a membership with no change pending.
type farewell struct {
	Version uint64   `cbor:"Version"`
	Term    uint64   `cbor:"Term"`
	End     position `cbor:"End"`
}

// leaving is a node's progress in saying its farewell.
type leaving struct {
	departed bool
	words    *farewell // nil once there is nothing more to say
	keeper   *peer
	resend   mono.Time
}

// keepsake is a peer's farewell.
type keepsake struct {
	farewell
	taken      mono.Time
	boot, heir uint64
}

// Depart ends this node's part in the cluster for good. Call it after Retire, once another
// leads, and again until it reports true or the wait is too long. Then stop.
func (n *Node) Depart() (done bool) {
	if l := &n.leaving; !l.departed {
		l.departed, n.urgent = true, true
		version := n.members.Version
		kept := n.lead != 0 && !n.leading() && n.peer(n.lead).version >= n.config.Version // an earlier release keeps none
		if kept && n.votes() && len(n.members.Voters()) == 3 && n.nextMembers().Version == version {
			l.keeper, l.words = n.peer(n.lead), &farewell{version, n.ballot.Term, n.log.end()}
		}
		n.stopRaft()
	}
	return n.leaving.words == nil
}

// sayFarewell is all that a node does after it has departed.
func (n *Node) sayFarewell() {
	n.urgent = false
	n.write()
	if l := &n.leaving; l.words != nil && n.writer.flight.batch == nil && !n.within(l.resend, heartbeat) {
		l.resend = n.now
		n.send(l.keeper, envelope{Farewell: l.words}, nil)
	}
}

func (n *Node) keepFarewell(p *peer, words farewell) {
	if p.keepsake.boot != p.boot {
		p.keepsake = keepsake{farewell: words, taken: n.now, boot: p.boot}
	}
	n.send(p, envelope{Kept: true}, nil)
}

// noteAsker makes a peer's boot the heir to its farewell, if it is the first that has asked since.
func (p *peer) noteAsker() {
	if k := &p.keepsake; k.heir == 0 && k.boot != p.boot {
		k.heir = p.boot
	}
}

// bequest returns the farewell to which a peer's present boot is heir, if that still holds.
func (n *Node) bequest(p *peer) *farewell {
	if k := p.keepsake; k.heir == p.boot && n.within(k.taken, farewellLife) && k.Version == n.nextMembers().Version {
		return &k.farewell
	}
	return nil
}

// confirmed reports whether the node has waited in vain for the others, and its disk holds all that its farewell names.
func (n *Node) confirmed() bool {
	if n.seat.ID != 0 || !n.overdue() { // Raft has run, so this boot may have promised more
		return false
	}
	for _, p := range n.peers {
		if p.answer != nil && p.answer.Farewell != nil {
			f := p.answer.Farewell
			return f.Version == n.newest.Version && n.ballot.Term >= f.Term && !n.log.end().before(f.End)
		}
	}
	return false
}
