package consensus

import (
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"splay/internal/base/site"
)

// ErrNoMajority refuses a change of membership that would stop the cluster.
var ErrNoMajority = errors.New("too few of the remaining controllers are answering")

// Settle says that this controller no longer counts majorities by a membership
// older than version. The next change waits until a majority have said so.
func (n *Node) Settle(version uint64) { n.settled = max(n.settled, version) }

// Add proposes a new member, which votes once it has caught up, or a new address
// for a present one. Like a command it may be lost: call it again until the
// membership shows it.
func (n *Node) Add(id site.ControllerID, address string) error {
	if member, ok := n.members.Find(id); ok && member.Address == address {
		return nil
	}
	return n.request(change{After: n.members.Version, Verb: add, ID: id, Address: address})
}

// Remove proposes to remove a member. Call it again until the membership shows it.
func (n *Node) Remove(id site.ControllerID) error {
	return n.request(change{After: n.members.Version, Verb: remove, ID: id})
}

// request hands c to the next tick, in place of any that is waiting.
func (n *Node) request(c change) error {
	if n.lead == 0 {
		return ErrNoLeader
	}
	next, err := n.members.after(c)
	if err != nil {
		return err
	}
	if n.leading() && c.Verb == remove && !next.majority(n.alive) {
		return fmt.Errorf("removing controller %d: %w", c.ID, ErrNoMajority)
	}
	// Logged without a majority, a new seat would wait until the operator trusted the old
	// one, and then take away the very vote that had restored the majority.
	if c.Verb == readmit && !next.majority(func(id site.ControllerID) bool { return n.heardWithin(id, readmitAfter/2) }) {
		return ErrNoMajority
	}
	n.requested, n.urgent = &c, true
	return nil
}

// proposeChange proposes the waiting change, or drops it if this is no time for one.
func (n *Node) proposeChange() {
	c := n.requested
	n.requested = nil
	switch {
	case c == nil || n.lead == 0:
	case !n.leading():
		n.send(n.peer(n.lead), envelope{Change: c}, nil)
	case c.Verb == remove && c.ID == n.config.Self:
		n.handOn() // the next leader removes this one
	case n.steady() && n.members.majority(n.hasSettled):
		context, err := cbor.Marshal(c)
		must(err)
		n.changing = n.raft.ProposeConfChange(&raftpb.ConfChange{Context: context}) == nil // not during a transfer
	}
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

// promoteLearners lets a learner vote once it has stored all that was committed a
// heartbeat ago.
func (n *Node) promoteLearners() {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		learner := controllerOf(id)
		if progress.IsLearner && progress.Match >= max(n.beatCommit, 1) && n.alive(learner) && n.peer(learner).fit {
			_ = n.request(change{After: n.members.Version, Verb: promote, ID: learner})
		}
	})
	n.beatCommit = n.ballot.Commit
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
	n.reconfigured(next)
}

func (n *Node) reconfigured(members Membership) {
	n.members = members
	n.hear(members)
	n.outbox.add(func(m Machine) { m.Reconfigured(members) })
}
