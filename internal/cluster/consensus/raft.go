package consensus

import (
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// maxAppend bounds the bytes of entries in one message.
const maxAppend = 1 << 20

// quiet is the library's logger. It still panics when the library does.
type quiet struct{ raft.Logger }

func (quiet) Infof(string, ...any)    {}
func (quiet) Warningf(string, ...any) {}

func (n *Node) startRaft(seat Member, term uint64) {
	n.seat, n.ballot.Term = seat, term
	n.writer.edit()
	var err error
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        seat.raftID(),
		HeartbeatTick:             1,
		ElectionTick:              quorumBeats,
		Storage:                   n.log,
		Applied:                   n.applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppend,
		MaxUncommittedEntriesSize: maxUncommitted,
		MaxInflightMsgs:           512,
		MaxInflightBytes:          16 << 20,
		CheckQuorum:               true,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		Logger:                    quiet{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}},
	})
	must(err)
	n.awaitTurn(0)
}

func (n *Node) stopRaft() {
	n.raft, n.role, n.lead = nil, raft.StateFollower, 0
	n.dropPleas()
	n.writer.open.held, n.writer.flight.held = nil, nil
}

// step gives Raft a peer's message, unless it must not see it.
func (n *Node) step(m *raftpb.Message, e *envelope) {
	if m.GetTo() != n.seat.raftID() {
		return
	}
	from, current := controllerOf(m.GetFrom()), m.GetTerm() >= n.ballot.Term
	switch m.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if from == n.lead && m.GetTerm() > n.ballot.Term {
			must(n.raft.ForgetLeader()) // it says itself that it leads no more
			n.awaitElection()
		}
		if n.standing != Current && (position{Term: m.GetLogTerm(), Index: m.GetIndex()}).before(n.mark) {
			return
		}
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		if p := n.peer(from); (m.GetType() == raftpb.MsgVoteResp) == (p.plea.GetType() == raftpb.MsgVote) {
			p.plea = nil
		}
	case raftpb.MsgHeartbeatResp:
		if n.leading() && !n.mayProbe(m.GetFrom()) {
			return
		}
	case raftpb.MsgTimeoutNow:
		if !n.fit() {
			return
		}
	case raftpb.MsgReadIndex:
		// A sole voter would answer from a commit index that it has yet to recover.
		if !n.leading() || len(n.members.Voters()) == 1 && !n.established() {
			return
		}
		for _, entry := range m.GetEntries() {
			n.tellReaders(entry.GetData())
		}
	case raftpb.MsgHeartbeat, raftpb.MsgApp, raftpb.MsgSnap:
		if current && !n.leading() {
			n.election.due = n.now.Add(leaderSilence)
		}
		if current && m.GetType() == raftpb.MsgHeartbeat && m.GetCommit() > n.log.end().Index {
			n.distrust = true // the leader counts on entries that a trusted disk had lost
			return
		}
		if current && n.contradicts(m, e.Leaps) {
			n.doubt()
			return
		}
		if len(m.GetEntries()) > 0 && n.congested() {
			return
		}
		if e.Members != nil {
			n.offered[m.GetSnapshot().GetMetadata().GetIndex()] = Snapshot{Members: *e.Members, Leaps: e.Leaps}
		}
	default:
	}
	_ = n.raft.Step(m) // fails for a response from a seat that is gone
}

// mayProbe reports whether Raft may see a follower's answer to a heartbeat.
//
// Until a follower has acknowledged an append, Raft meets each such answer with that
// append again, of up to 1 MiB. Every round of reads is a heartbeat, so a follower that
// wakes from a freeze answers thousands at once. One in each reprobeAfter is let through;
// the rest are as if lost, and the next that passes confirms their reads too.
func (n *Node) mayProbe(follower uint64) bool {
	probing := false
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		probing = probing || id == follower && progress.State == tracker.StateProbe
	})
	if !probing {
		return true
	}
	p := n.peer(controllerOf(follower))
	if n.now < p.reprobe {
		return false
	}
	p.reprobe = n.now.Add(reprobeAfter)
	return true
}

// route delivers one of Raft's messages, which may be to itself.
func (n *Node) route(m *raftpb.Message) {
	to := controllerOf(m.GetTo())
	switch {
	case m.GetTo() == n.seat.raftID():
		_ = n.raft.Step(m) // fails if the node has been removed
	case to == n.config.Self: // an earlier seat, in a membership that is out of date
	case m.GetType() == raftpb.MsgSnap:
		n.sendSnapshot(n.peer(to), m)
	case m.GetType() == raftpb.MsgPreVote || m.GetType() == raftpb.MsgVote:
		n.peer(to).plea, n.replea = m, n.now.Add(heartbeat)
		fallthrough
	default:
		n.send(n.peer(to), envelope{}, m)
	}
}

// handle carries out what Raft has decided.
func (n *Node) handle(ready raft.Ready) {
	if ready.SoftState != nil {
		n.changeRole(ready.SoftState)
	}
	if state := ready.HardState; !raft.IsEmptyHardState(state) {
		if state.GetTerm() != n.ballot.Term {
			n.writer.edit()
		}
		n.ballot.Term, n.ballot.Commit = state.GetTerm(), state.GetCommit()
	}
	installed := !raft.IsEmptySnap(ready.Snapshot)
	if installed {
		n.install(ready.Snapshot)
	}
	clear(n.offered)
	if len(ready.Entries) > 0 {
		must(n.log.Append(ready.Entries))
		n.writer.append(ready.Entries)
	}
	for _, state := range ready.ReadStates {
		n.confirmRead(state)
	}

	var applied []*raftpb.Message
	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			n.stored(m.GetResponses())
		case raftpb.MsgStorageApply:
			applied = m.GetResponses()
		default:
			n.route(m)
		}
	}
	if installed {
		n.restore()
	}
	for _, e := range ready.CommittedEntries {
		n.apply(e)
	}
	for _, m := range applied {
		n.route(m)
	}
}

// stored tells Raft at once that its entries are in the log, so that a node with a
// stalled disk goes on applying what others have stored. Only promises wait.
func (n *Node) stored(responses []*raftpb.Message) {
	for _, m := range responses {
		switch m.GetType() {
		case raftpb.MsgStorageAppendResp, raftpb.MsgPreVoteResp:
			n.route(m)
		case raftpb.MsgVoteResp:
			if !m.GetReject() && n.lead == 0 {
				n.awaitElection()
			}
			n.afterWrite(m)
		default:
			if m.GetIndex() == 0 { // it only tells a leader of a higher term, as after a start
				n.route(m)
			} else {
				n.afterWrite(m)
			}
		}
	}
}

func (n *Node) apply(e *raftpb.Entry) {
	n.noteLeap(e.GetTerm())
	n.applied = position{Term: e.GetTerm(), Index: e.GetIndex()}
	n.snapshots.grown += len(e.GetData()) + entryOverhead
	switch {
	case isChange(e):
		n.applyChange(decodeChange(e))
	case len(e.GetData()) > 0:
		index, data := e.GetIndex(), e.GetData()
		n.outbox.bytes += len(data) + entryOverhead
		n.outbox.add(func(m Machine) { m.Apply(index, data) })
	}
}
