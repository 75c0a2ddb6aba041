package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"splay/internal/base/mono"
	"splay/internal/base/serial"
	"splay/internal/base/site"
)

// peer is what a node keeps about another controller.
//
// Once a node has answered a controller's new boot, it must heed nothing that
// the earlier boots sent. Boots have no order, since a disk may be lost and a
// clock set back. So the node issues a random pass in every message, heeds only
// messages that show it, and draws a new one whenever it hears another boot.
// A dead boot cannot learn that one; a live boot learns it from the next message.
type peer struct {
	id       site.ControllerID
	address  string
	spelling string // another name for it, under which a process has shown the pass
	moves    uint64 // is added to the round in which it is asked, so that no answer from an earlier address counts

	boot   uint64 // the last one heard
	issued uint64 // the pass that it must show
	pass   uint64 // the pass to show it

	called  mono.Time // when a process that names its address last sent anything
	foreign mono.Time // when one of another cluster did
	told    mono.Time // see [Node.tellSilent]
	rumour  string    // the address at which another controller has last found it

	heard   mono.Time
	settled uint64
	fit     bool
	version uint8

	question *question       // not answered yet
	answer   *answer         // to this node's current round
	plea     *raftpb.Message // this node's request for its vote, until it answers

	forwarded   uint64        // serial of the last forward sent to it
	forwards    serial.Window // those taken from it
	snapshotDue mono.Time
	reprobe     mono.Time // see [Node.mayProbe]
	fed         uint64    // the last index that [Node.feed] has sent it
	fedAt       mono.Time
	goal        uint64 // the index that it must store to become a voter
	goalSet     mono.Time
}

func (n *Node) peer(id site.ControllerID) *peer {
	i, found := slices.BinarySearchFunc(n.peers, id, func(p *peer, id site.ControllerID) int { return cmp.Compare(p.id, id) })
	if !found {
		n.peers = slices.Insert(n.peers, i, &peer{id: id, issued: n.random.Uint64()})
	}
	return n.peers[i]
}

// alive reports whether a controller has been heard lately.
func (n *Node) alive(id site.ControllerID) bool { return n.heardWithin(id, leaderSilence) }

// silent reports whether nothing has come from a peer's present address lately.
func (n *Node) silent(p *peer) bool { return !n.within(p.called, leaderSilence) && !n.alive(p.id) }

func (n *Node) heardWithin(id site.ControllerID, span time.Duration) bool {
	return id == n.config.Self || n.within(n.peer(id).heard, span)
}

// within reports whether something has happened, and less than span ago.
func (n *Node) within(then mono.Time, span time.Duration) bool {
	return then != 0 && n.now.Sub(then) < span
}

// CommonVersion returns the lowest [Config.Version] among the members, learners included. It is 0
// unless this node leads and has heard them all lately: one that is silent may have been rolled back.
func (n *Node) CommonVersion() uint8 {
	if !n.steady() {
		return 0
	}
	common := n.config.Version
	for _, member := range n.members.Members {
		switch {
		case !n.alive(member.ID):
			return 0
		case member.ID != n.config.Self:
			common = min(common, n.peer(member.ID).version)
		}
	}
	return common
}

func (n *Node) send(p *peer, e envelope, m *raftpb.Message) {
	e.Cluster, e.Boot, e.Pass, e.Issue = n.ballot.Cluster, n.config.Boot, p.pass, p.issued
	e.Settled, e.Fit, e.Version, e.Wants = n.settled, n.fit(), n.config.Version, n.wants()
	if e.Carried, e.Diverged = n.carriedIn(), n.diverged; e.Answer != nil {
		e.CarriedTo = n.carriedTo()
	}
	n.ports.Send(&Message{From: n.config.Self, To: p.id, Address: p.address, envelope: e, raft: m})
	if e.Question != nil {
		n.hail(p)
	}
}

// Receive takes a peer's message.
func (n *Node) Receive(now mono.Time, m *Message) {
	if m.To != n.config.Self || m.From == n.config.Self {
		return
	}
	n.now, n.urgent = now, true
	e, p := &m.envelope, n.peer(m.From)
	if foreign := e.Cluster != 0 && n.ballot.Cluster != 0 && e.Cluster != n.ballot.Cluster; foreign && !n.defect(e.Tidings) {
		p.foreign = now
		return
	}
	if e.Issue == 0 {
		n.strayed = now
	}
	if e.Diverged {
		n.unhear(p)
	}
	if n.takeTidings(p, e); e.Issue == 0 {
		n.takeHail(p, m)
		return
	}
	if !n.locate(p, m) {
		return
	}
	n.beFound(e)
	if p.pass = e.Issue; e.Boot != p.boot {
		p.boot, p.issued = e.Boot, n.random.Uint64()
		p.forwards, p.fit, p.version = serial.Window{}, false, 0
	}
	switch {
	case e.Question != nil:
		p.question = e.Question
		return
	case e.Answer != nil:
		n.answered(p, e.Cluster, e.Answer)
		return
	case e.Pass != p.issued:
		if m.raft != nil || e.Forward != nil || e.Change != nil {
			n.send(p, envelope{}, nil)
		}
		return
	}
	p.heard, p.settled, p.fit, p.version = now, e.Settled, e.Fit, e.Version
	if e.Wants != 0 && n.leading() {
		n.feed(p, e.Wants)
	}
	switch {
	case n.raft == nil:
	case m.raft != nil:
		n.step(m.raft, e)
	case !n.leading():
	case e.Forward != nil && p.forwards.Accept(e.Forward.Serial):
		for _, command := range e.Forward.Commands {
			_ = n.Propose(command) // its proposer times out and tries again
		}
	case e.Change != nil:
		_ = n.request(*e.Change) // likewise
	}
}
