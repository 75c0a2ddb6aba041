package consensus

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

const (
	maxQueued      = 1 << 16  // commands between two ticks
	maxUncommitted = 64 << 20 // bytes
	rereadAfter    = 100 * time.Millisecond
	maxReaders     = 256 // that one round of reads names
	roundHeader    = 16  // bytes of a round's context, before its readers
)

// AnyNode stands for the readers of a round that has too many to name.
const AnyNode site.NodeID = 0

// Refusals: after one of these, nothing was proposed.
var (
	ErrNoLeader = errors.New("no leader is known")
	ErrBusy     = errors.New("too many commands are waiting to be stored")
)

// Propose offers a command, which is not empty and never changes afterwards.
// Unless it is refused, the command is applied at most once, and may be lost:
// the caller recognises its own in Apply, and proposes again after a change of
// leader or a timeout.
func (n *Node) Propose(data []byte) error { return n.enqueue(command{data: data}) }

// ProposeAsLeader is Propose for a command that must never reach another leader, nor
// this node in another term. The machine may not have heard yet that the term is over.
func (n *Node) ProposeAsLeader(term uint64, data []byte) error {
	if !n.leads(term) {
		return ErrNoLeader
	}
	return n.enqueue(command{data, term})
}

// command is one that waits for the next tick.
type command struct {
	data []byte
	term uint64 // the only one in which it may be appended, or 0
}

func (n *Node) leads(term uint64) bool { return n.leading() && n.ballot.Term == term }

func (n *Node) enqueue(c command) error {
	switch {
	case n.lead == 0:
		return ErrNoLeader
	case len(n.queue) >= maxQueued, n.leading() && n.congested():
		return ErrBusy
	}
	n.queue, n.urgent = append(n.queue, c), true
	return nil
}

// propose hands on the queue as one batch. The library's own forwarding is not
// used, because a repeated message would repeat its commands.
func (n *Node) propose() {
	// Raft would drop them while it hands on the lead, which may fail.
	if n.leading() && (!n.steady() || n.raft.BasicStatus().LeadTransferee != 0) {
		return
	}
	commands := make([][]byte, 0, len(n.queue))
	for _, c := range n.queue {
		if c.term == 0 || n.leads(c.term) {
			commands = append(commands, c.data)
		}
	}
	n.queue = nil
	switch {
	case len(commands) == 0 || n.lead == 0:
	case n.leading():
		entries := make([]*raftpb.Entry, len(commands))
		for i, data := range commands {
			entries[i] = &raftpb.Entry{Data: data}
		}
		_ = n.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), Entries: entries}) // dropped if too much is uncommitted
	default:
		p := n.peer(n.lead)
		p.forwarded++
		n.send(p, envelope{Forward: &forward{Serial: p.forwarded, Commands: commands}}, nil)
	}
}

// reads tracks tickets: served ≤ confirmed ≤ asked ≤ wanted. One round is under
// way at a time, and all the reads that arrive meanwhile share the next.
type reads struct {
	wanted, asked, confirmed, served uint64

	retry   mono.Time
	waiting []confirmedRead // for their index to be applied
	readers []reader        // of the tickets that are not confirmed
}

type reader struct {
	ticket uint64
	node   site.NodeID
}

type confirmedRead struct{ ticket, index uint64 }

// Read begins a linearizable read, and returns the ticket that
// [Machine.Readable] will reach. The node keeps trying until it does.
func (n *Node) Read() uint64 {
	n.reads.wanted, n.urgent = n.reads.asked+1, true
	return n.reads.wanted
}

// ReadFor is [Node.Read] on behalf of one of the site's nodes, which the leader learns of by [Machine.Sought].
func (n *Node) ReadFor(node site.NodeID) uint64 {
	r, ticket := &n.reads, n.Read()
	if len(r.readers) == maxReaders {
		r.readers = r.readers[:0]
		node = AnyNode
	}
	r.readers = append(r.readers, reader{ticket, node})
	return ticket
}

func (n *Node) readsPending() bool { return n.reads.confirmed < n.reads.wanted && n.announced != 0 }

func (n *Node) askReads() {
	r := &n.reads
	if !n.readsPending() || r.confirmed < r.asked && n.now < r.retry {
		return
	}
	r.asked, r.retry = r.wanted, n.now.Add(rereadAfter)
	round := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, n.config.Boot), r.asked)
	// A round confirms the earlier ones too, and those may have been lost, so it names their readers again.
	for _, reader := range r.readers {
		round = binary.BigEndian.AppendUint32(round, uint32(reader.node))
	}
	n.tellReaders(round)
	n.raft.ReadIndex(round)
}

// tellReaders tells the machine of the readers that a round of reads names, if there are any.
func (n *Node) tellReaders(round []byte) {
	var readers []site.NodeID
	for at := roundHeader; at+4 <= len(round); at += 4 {
		readers = append(readers, site.NodeID(binary.BigEndian.Uint32(round[at:])))
	}
	if readers != nil {
		n.outbox.add(func(m Machine) { m.Sought(readers) })
	}
}

func (n *Node) confirmRead(state raft.ReadState) {
	r := &n.reads
	boot, ticket := binary.BigEndian.Uint64(state.RequestCtx), binary.BigEndian.Uint64(state.RequestCtx[8:])
	if boot == n.config.Boot && ticket > r.confirmed {
		r.confirmed = ticket
		r.readers = slices.DeleteFunc(r.readers, func(reader reader) bool { return reader.ticket <= ticket })
		r.waiting = append(r.waiting, confirmedRead{ticket: ticket, index: state.Index})
	}
}

func (n *Node) serveReads() {
	r := &n.reads
	served := r.served
	for len(r.waiting) > 0 && r.waiting[0].index <= n.applied.Index {
		r.served, r.waiting = r.waiting[0].ticket, r.waiting[1:]
	}
	if r.served > served {
		ticket := r.served
		n.outbox.add(func(m Machine) { m.Readable(ticket) })
	}
}

// Tail is the end of a node's log, committed or not.
type Tail struct {
	Commands [][]byte
	// Term and Index are those of the log's last entry.
	Term, Index uint64
}

// Tail returns the commands that follow an index, or none if a snapshot has replaced the first of them.
func (n *Node) Tail(after uint64) Tail {
	end := n.log.end()
	tail := Tail{Term: end.Term, Index: end.Index}
	if first, _ := n.log.FirstIndex(); first > after+1 {
		return tail
	}
	for _, entry := range n.log.between(after, end.Index) {
		if !isChange(entry) && len(entry.GetData()) > 0 {
			tail.Commands = append(tail.Commands, entry.GetData())
		}
	}
	return tail
}
