package consensus

import (
	"errors"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A node whose disk came back empty or old has forgotten votes and entries that
// others count on, and cannot tell. So every start is suspect, and Raft runs only
// after one of two things:
//
//   - Every other voter has told it their term and the end of their log. It starts
//     above all those terms, and until its log reaches the best of those ends, its
//     mark, it neither stands nor votes for a candidate short of the mark.
//   - A leader has committed a new seat for this very boot. That takes only a
//     majority, and the old seat is simply a node that never comes back.

const (
	askEvery     = 50 * time.Millisecond  // while Raft waits for the answers
	checkEvery   = 250 * time.Millisecond // while behind, outside or without a leader
	readmitAfter = 300 * time.Millisecond // of asking in vain
)

// position is the end of a log.
type position struct {
	Term  uint64 `cbor:"Term"`
	Index uint64 `cbor:"Index"`
}

func (p position) before(q position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

type question struct {
	Round     uint64   `cbor:"Round"`
	Witnessed edition  `cbor:"Witnessed,omitzero"`
	Applied   position `cbor:"Applied,omitzero"`
}

type answer struct {
	Round uint64   `cbor:"Round"`
	Term  uint64   `cbor:"Term"`
	End   position `cbor:"End"`
	Leads bool     `cbor:"Leads"`
	// Members is committed. Next adds the changes that may be, further on in the log.
	Members Membership `cbor:"Members"`
	Next    Membership `cbor:"Next"`
	// Unproven and Witnessed are as in [Node.unproven] and [Node.Witness].
	Unproven  bool    `cbor:"Unproven,omitempty"`
	Witnessed edition `cbor:"Witnessed,omitzero"`
	// Lost is as in [Node.overwrote].
	Lost    bool     `cbor:"Lost,omitempty"`
	Applied position `cbor:"Applied,omitzero"`
	// Reseated is as in [Node.commitReseat].
	Reseated position `cbor:"Reseated,omitzero"`
}

// rejoin is a node's progress back into its cluster.
type rejoin struct {
	standing Standing
	seat     Member     // under which Raft runs, if it does
	newest   Membership // the newest heard to be committed
	round    uint64
	began    mono.Time // of the round
	due      mono.Time
	mark     position
	trusted  bool      // the operator has excused the silent
	diverged bool      // see [Status.Diverged]
	doubted  position  // see [Node.doubt]
	loyal    mono.Time // see [Node.defect]
	// informant is the controller on whose word the node has taken newest.
	informant site.ControllerID
	// witnessed is the version of the latest membership that an outsider has seen committed.
	witnessed uint64
	carriage
}

// TrustDisk is the operator's word that this controller's disk is current, so
// that it stops waiting for the silent ones. If that is untrue, acknowledged
// commands may be lost.
func (n *Node) TrustDisk() error {
	if err := n.trustable(); err != nil {
		return err
	}
	if n.misplaced() {
		return errors.New("the others look for this controller at another address; if its disk was carried here and nothing runs there, add --carried")
	}
	n.trusted, n.urgent = true, true
	return nil
}

// trustable says why the operator's word cannot help this node, if it cannot.
func (n *Node) trustable() error {
	switch {
	case n.standing == Current:
		return errors.New("this controller is not waiting for anyone")
	case n.standing == Outside:
		return errors.New("this controller is not a member of the cluster")
	case n.diverged:
		return errors.New("the cluster has gone on without changes that this controller holds, so it cannot take part with this disk")
	case n.standing == Superseded:
		return errors.New("this controller's disk is known to be out of date: nodes have seen a later membership")
	case n.newest.Version > 0 && n.stranded():
		return errors.New("this controller's disk is known to be out of date: nodes have seen a later membership than it and those that answer it hold; " +
			"start a controller that holds it, or else restore a backup")
	case n.newest.Version == 0:
		return errors.New("this controller's disk is empty and no other has answered: restore from a backup instead")
	case n.misplaced() && n.replaced():
		return errors.New("this controller has moved to another address without this disk, so this machine no longer counts: switch it off")
	}
	return nil
}

// answerQuestions runs when the log in memory holds all that Raft has accepted.
func (n *Node) answerQuestions() {
	for _, p := range n.peers {
		if p.question == nil {
			continue
		}
		n.Witness(p.question.Witnessed.Cluster, p.question.Witnessed.Version)
		a := &answer{Round: p.question.Round, Witnessed: edition{n.ballot.Cluster, n.witnessed}}
		if n.standing != Superseded { // which answers as an empty disk does
			a.Term, a.End, a.Leads, a.Unproven = n.ballot.Term, n.log.end(), n.leading(), n.unproven()
			a.Members, a.Next, a.Reseated = n.members, n.nextMembers(), n.reseated
			a.Lost, a.Applied = n.overwrote(p.question.Applied), n.applied
		}
		n.send(p, envelope{Answer: a}, nil)
		p.question = nil
	}
}

func (n *Node) answered(p *peer, cluster ClusterID, a *answer) {
	if a.Round != n.round+p.moves {
		return
	}
	p.answer = a
	n.join(cluster)
	// A cluster that has a leader, or has only just been founded, is worth waiting for.
	if _, member := a.Members.Find(n.config.Self); member && n.empty() && (a.Leads || a.End.Term == 1) {
		n.stayLoyal()
	}
	if n.disowned(p) {
		n.diverge()
	}
	if !n.obsolete(p, a.Members, a.Applied) {
		n.hear(a.Members, p.id)
	}
	n.noteReseat(a.Reseated)
	n.Witness(a.Witnessed.Cluster, a.Witnessed.Version)
}

// hear takes note of a membership that a controller has applied.
func (n *Node) hear(members Membership, from site.ControllerID) {
	if members.Version > n.newest.Version {
		n.takeForNewest(members, from)
	}
}

func (n *Node) takeForNewest(members Membership, from site.ControllerID) {
	was, _ := n.newest.Find(n.config.Self)
	is, _ := members.Find(n.config.Self)
	if is.Address != was.Address || is.Moved && is.Seat != was.Seat {
		n.newRound() // another process may have held the seat since the answers so far
	}
	if is.Address != was.Address || is.Seat != was.Seat {
		n.carried = 0
	}
	n.left = n.left || is.Address != was.Address && was.Address != "" && was.Address == n.config.Addresses[n.config.Self]
	n.newest, n.informant = members, from
	for _, member := range members.Members {
		if member.ID != n.config.Self {
			n.relocate(n.peer(member.ID), member.Address)
		}
	}
}

func (n *Node) newRound() {
	n.round, n.began = n.random.Uint64(), n.now
	for _, p := range n.peers {
		p.answer = nil
	}
}

// awaited returns everyone who may have counted a vote or an acknowledgement of
// an earlier boot, and has not answered this round.
func (n *Node) awaited() []site.ControllerID {
	ids := n.newest.Voters()
	if n.newest.Version == 0 {
		ids = slices.Clone(n.config.Peers)
	}
	include := func(next Membership) {
		if next.Version > n.newest.Version {
			ids = append(ids, next.Voters()...)
		}
	}
	include(n.nextMembers())
	for _, p := range n.peers {
		if p.answer != nil {
			include(p.answer.Next)
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id site.ControllerID) bool {
		return id == n.config.Self || n.peer(id).answer != nil
	})
}

// highest returns the highest term of this round, and the best end of a voter's
// log. A learner's may be better, but no candidate might ever reach it, and it
// holds no last copy of a committed command: see [Node.steady].
func (n *Node) highest() (term uint64, end position) {
	term = n.ballot.Term
	for _, p := range n.peers {
		if p.answer == nil {
			continue
		}
		term = max(term, p.answer.Term)
		if member, _ := n.newest.Find(p.id); member.Voter && end.before(p.answer.End) {
			end = p.answer.End
		}
	}
	return term, end
}

// suspect stops Raft and begins again, as after a start.
func (n *Node) suspect() {
	n.stopRaft()
	n.standing, n.trusted, n.rejoin.due = Asking, false, n.now
	n.newRound()
}

// advanceStanding draws the conclusions from what has been heard.
func (n *Node) advanceStanding() {
	seat, member := n.newest.Find(n.config.Self)
	switch {
	case n.newest.Version == 0, n.heedWitnesses():
		return
	case !member:
		// Raft goes on if it runs: those who do not know yet may need its vote.
		n.standing = Outside
		return
	case n.standing == Outside, n.raft != nil && seat.Seat != n.seat.Seat:
		n.suspect()
	}
	if n.standing == Asking && seat.Claim == n.config.Boot {
		n.standing, n.mark = Behind, position{}
		term := n.ballot.Term
		if seat.Voter && n.seat.Seat != 0 {
			term++ // it may have voted from its last seat
		}
		n.startRaft(seat, term)
	}
	n.trustCarried()
	if n.standing != Current && (n.trusted || len(n.awaited()) == 0 && !n.mostlyEmpty()) {
		term, end := n.highest()
		if n.standing == Asking {
			if n.standing, n.mark = Behind, end; n.trusted {
				term = n.leap(term)
			}
			n.startRaft(seat, term+1)
		} else if end.before(n.mark) {
			n.mark = end // the entries at the old mark were never committed, and are gone
		}
		n.trusted = false
		n.newRound()
	}
	if n.standing == Behind && !n.log.end().before(n.mark) && !n.outdated() {
		n.standing = Current
	}
}

// asks reports whether the node has reason to ask the others. One without a
// leader may have been removed or moved to another seat without hearing of it.
func (n *Node) asks() bool { return n.standing != Current || n.lead == 0 }

func (n *Node) overdue() bool { return n.standing == Asking && n.now.Sub(n.began) >= readmitAfter }

func (n *Node) ask() {
	if !n.asks() || n.now < n.rejoin.due {
		return
	}
	n.rejoin.due = n.now.Add(checkEvery)
	if n.standing == Asking {
		n.rejoin.due = n.now.Add(askEvery)
	}
	awaited := n.awaited()
	// The disk and the configuration may name only former members, so it also asks whoever of its cluster has called.
	anyone := (n.empty() || n.standing == Asking) && n.ballot.Cluster != 0
	for _, p := range n.peers {
		if _, member := n.newest.Find(p.id); member || anyone || slices.Contains(awaited, p.id) || slices.Contains(n.config.Peers, p.id) {
			q := &question{Round: n.round + p.moves, Witnessed: edition{n.ballot.Cluster, n.witnessed}, Applied: n.applied}
			n.send(p, envelope{Question: q, Tidings: n.tidings()}, nil)
		}
		if n.overdue() && p.answer != nil && p.answer.Leads {
			n.send(p, envelope{Change: &change{After: n.newest.Version, Verb: readmit, ID: n.config.Self, Claim: n.config.Boot}}, nil)
		}
	}
}
