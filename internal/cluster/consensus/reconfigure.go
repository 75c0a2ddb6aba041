package consensus

import (
	"errors"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"splay/internal/base/site"
)

// ErrNoMajority refuses a change of membership that would stop the cluster.
var ErrNoMajority = errors.New("too few of the remaining controllers are answering and can write")

// Settle says that this controller no longer counts majorities by a membership
// older than version. The next change waits until a majority have said so.
func (n *Node) Settle(version uint64) { n.settled = max(n.settled, version) }

// KeepVotes says that every member can apply, and always will, a readmission that does not take the member's vote away.
//
// That is as safe as a change of one voter. The old seat is dead once the change is committed, so a majority of the
// old seats is then drawn from the others alone, and meets every majority of the new. If the old seat has helped to
// commit the change, the new one is the same process with the same log, and starts in a later term.
func (n *Node) KeepVotes() { n.keepsVotes = true }

// Add proposes a new member, which votes once it has caught up, or a new address
// for a present one. Like a command it may be lost: call it again until the
// membership shows it.
func (n *Node) Add(id site.ControllerID, address string) error { return n.place(add, id, address) }

// Move is Add, but nothing that runs on at a member's earlier address can ever count as it again.
// An earlier release cannot apply that change.
//
// The member keeps its seat and its vote on the way, since the others may come to need them. That is safe
// once, as no process at the new address has run in that seat. So it gets a new seat when it has
// arrived, or when it is moved again, which may be back to a machine that has run on.
func (n *Node) Move(id site.ControllerID, address string) error {
	if member, _ := n.members.Find(id); member.Address == "" || member.Voter && len(n.members.Voters()) == 1 {
		return n.Add(id, address)
	}
	return n.place(move, id, address)
}

func (n *Node) place(how verb, id site.ControllerID, address string) error {
	for _, member := range n.members.Members {
		switch {
		case member.Address != address:
		case member.ID == id:
			return nil
		case address != "":
			return fmt.Errorf("%s is the address of controller %d", address, member.ID)
		}
	}
	return n.request(change{After: n.members.Version, Verb: how, ID: id, Address: address})
}

// Remove proposes to remove a member. Call it again until the membership shows it.
func (n *Node) Remove(id site.ControllerID) error {
	return n.request(change{After: n.members.Version, Verb: remove, ID: id})
}

// Dispensable returns why the others could not do without this node's vote, or nil.
func (n *Node) Dispensable() error {
	return n.check(change{After: n.members.Version, Verb: remove, ID: n.config.Self})
}

// request hands c to the next tick, in place of any that is waiting.
func (n *Node) request(c change) error {
	err := n.check(c)
	if err == nil {
		if c.Verb == readmit && n.keepsVotes {
			c.Verb = reseat
		}
		n.requested, n.urgent = &c, true
	}
	return err
}

// check returns why c must not be proposed. Only a leader can tell whether it would stop the cluster.
func (n *Node) check(c change) error {
	if n.lead == 0 {
		return ErrNoLeader
	}
	next, err := n.members.after(c)
	if err != nil || !n.leading() {
		return err
	}
	// A change that takes a voter away can wait in the log until that very voter commits it.
	// So it is logged only if most voters can store entries without that one.
	was, _ := n.members.Find(c.ID)
	patience := leaderSilence
	switch {
	case !was.Voter, c.Verb == promote, c.Verb == reissue:
		return nil
	case c.Verb == add && (was.Address == "" || len(next.Voters()) == 1):
		return nil
	case c.Verb == readmit:
		patience = readmitAfter / 2
	}
	if !next.majority(func(id site.ControllerID) bool { return id != c.ID && n.stores(id, patience) }) {
		return fmt.Errorf("without controller %d, %w", c.ID, ErrNoMajority)
	}
	return nil
}

// stores reports whether a controller has said within span that it can do a voter's work.
func (n *Node) stores(id site.ControllerID, span time.Duration) bool {
	if id == n.config.Self {
		return n.fit()
	}
	return n.heardWithin(id, span) && n.peer(id).fit
}

// proposeChange proposes the waiting change, or drops it if this is no time for one.
func (n *Node) proposeChange() {
	c := n.requested
	n.requested = nil
	switch {
	case c == nil || n.lead == 0:
	case !n.leading():
		n.send(n.peer(n.lead), envelope{Change: c}, nil)
	case (c.Verb == remove || c.Verb == move) && c.ID == n.config.Self:
		n.handOn() // the next leader makes the change
	case n.steady() && (n.members.majority(n.hasSettled) || n.returnsVote(*c)):
		context, err := cbor.Marshal(c)
		must(err)
		n.changing = n.raft.ProposeConfChange(&raftpb.ConfChange{Context: context}) == nil // not during a transfer
	}
}

// returnsVote reports whether c promotes the member that the latest change readmitted. That brings back the voters
// from before, so it need not wait for the others to settle, which they may be unable to do without that vote.
func (n *Node) returnsVote(c change) bool {
	member, _ := n.members.Find(c.ID)
	return c.Verb == promote && member.Claim != 0 && member.Seat == n.members.Version
}

// steady reports whether the node leads, with no change of membership in its log
// that it has yet to apply. Only then does it append commands. So whoever stores a
// command also stores that all earlier changes are committed, and a node that is
// counted as a voter knows that it is one.
func (n *Node) steady() bool { return n.established() && !n.changing }

func (n *Node) hasSettled(id site.ControllerID) bool {
	if id == n.config.Self {
		return n.settled >= n.members.Version
	}
	return n.peer(id).settled >= n.members.Version
}

// catchUpTime is how far a learner may lag and still be given a vote. It is longer than a
// round trip and two writes of a disk that does not count as stalled.
const catchUpTime = 2 * time.Second

// promoteLearners lets a learner vote once it has stored, within catchUpTime, all that was committed at its start.
func (n *Node) promoteLearners() {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if !progress.IsLearner {
			return
		}
		p := n.peer(controllerOf(id))
		if !n.within(p.goalSet, catchUpTime) {
			p.goal, p.goalSet = n.ballot.Commit, n.now
		}
		if progress.Match >= p.goal && n.stores(p.id, leaderSilence) {
			_ = n.request(change{After: n.members.Version, Verb: promote, ID: p.id})
		}
	})
}

// reseatArrivals readmits a moved member once it is fit at its new address, if the others can do without it meanwhile.
// Any sooner, a voter that has just died might still count as well.
func (n *Node) reseatArrivals() {
	for _, member := range n.members.Members {
		if member.Moved && member.ID != n.config.Self && n.stores(member.ID, leaderSilence) && n.requested == nil {
			_ = n.request(change{After: n.members.Version, Verb: readmit, ID: member.ID, Claim: n.peer(member.ID).boot})
		}
	}
}

func decodeChange(e *raftpb.Entry) change {
	var wrapper raftpb.ConfChange
	must(proto.Unmarshal(e.GetData(), &wrapper))
	var c change
	must(cbor.Unmarshal(wrapper.GetContext(), &c))
	return c
}

// nextMembers returns the membership if the whole log were committed.
func (n *Node) nextMembers() Membership {
	members := n.members
	for _, e := range n.log.between(max(n.applied.Index, n.log.snapshot.Index), n.log.end().Index) {
		if isChange(e) {
			members, _ = members.after(decodeChange(e))
		}
	}
	return members
}

func (n *Node) applyChange(c change) {
	n.changing = false
	next, err := n.members.after(c)
	if err != nil {
		return
	}
	if n.raft != nil {
		tell := func(kind raftpb.ConfChangeType, m Member) {
			n.raft.ApplyConfChange(&raftpb.ConfChange{Type: kind.Enum(), NodeId: new(m.raftID())})
		}
		was, present := n.members.Find(c.ID)
		is, _ := next.Find(c.ID)
		if present && is.Seat != was.Seat {
			tell(raftpb.ConfChangeRemoveNode, was)
		}
		if is.Voter {
			tell(raftpb.ConfChangeAddNode, is)
		} else if c.Verb != remove {
			tell(raftpb.ConfChangeAddLearnerNode, is)
		}
		// Store the commit index now, or the next start would wait for a removed member.
		n.writer.edit()
	}
	if c.Verb == reseat {
		n.noteReseat(n.applied)
	}
	n.reconfigured(next)
}

func (n *Node) reconfigured(members Membership) {
	n.members = members
	n.hear(members, n.config.Self)
	n.outbox.add(func(m Machine) { m.Reconfigured(members) })
}
