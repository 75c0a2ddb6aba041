package controllerd

import (
	"errors"
	"log/slog"
	"slices"
	"sync"

	"splay/internal/base/mono"
	"splay/internal/cluster/consensus"
	"splay/internal/daemon/loop"
	"splay/internal/daemon/peer"
	"splay/internal/daemon/store"
)

const (
	raftBacklog = 8192
	// raftBatch is how many inputs may share one round of Raft.
	raftBatch = 256
)

// raftPlane drives the Raft node: its loop, its disk and its streams. It never waits for
// the Controller, so nothing that takes that long can cost a heartbeat or start an election.
type raftPlane struct {
	*process
	inbox *loop.Loop
	disk  Disk
	// called tells the Controller that the node has calls for it.
	called *loop.Signal

	// mu is held for every call of the node, and never during a system call.
	mu   sync.Mutex
	node *consensus.Node
	// listed is the membership that the directory was last told of.
	listed []consensus.Member
}

// use calls the node from any goroutine.
func (r *raftPlane) use(call func(*consensus.Node)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	call(r.node)
}

// deliver queues an input for the node.
func (r *raftPlane) deliver(input func(mono.Time, *consensus.Node)) {
	r.inbox.Must(func(now mono.Time) { r.use(func(n *consensus.Node) { input(now, n) }) })
}

// Next implements [loop.Machine].
func (r *raftPlane) Next() (next mono.Time) {
	r.use(func(n *consensus.Node) { next = n.Next() })
	return next
}

// Tick implements [loop.Machine].
func (r *raftPlane) Tick(now mono.Time) {
	var called bool
	r.use(func(n *consensus.Node) {
		n.Tick(now)
		called = n.HasCalls()
		if members := n.Members().Members; !slices.Equal(members, r.listed) {
			r.listed = members
			for _, member := range members {
				r.directory.set(member.ID, member.Address)
			}
		}
	})
	if called {
		r.called.Raise()
	}
}

// route returns a lane that leads to m's address. A former controller's id may be an allocator's now, whose address must stay.
func (r *raftPlane) route(m *consensus.Message) peer.Lane {
	listed := func(member consensus.Member) bool { return member.ID == m.To }
	if m.Stray || r.roster.Load().Allocators[m.To] != "" && !slices.ContainsFunc(r.listed, listed) {
		r.directory.setStray(m.To, m.Address)
		return peer.Strays
	}
	r.directory.set(m.To, m.Address)
	return peer.Consensus
}

// Send implements [consensus.Ports].
func (r *raftPlane) Send(m *consensus.Message) {
	lane := r.route(m)
	send := func(lane peer.Lane) {
		data, err := m.MarshalBinary()
		if err != nil {
			r.control.Halt(err)
			return
		}
		r.peers.Send(m.To, lane, append([]byte{consensusFrame}, data...))
	}
	if m.Bulky() {
		go send(peer.Snapshots)
	} else {
		send(lane)
	}
}

// Write implements [consensus.Ports].
func (r *raftPlane) Write(b *consensus.Batch) {
	go func() {
		err := r.disk.Write(b)
		if errors.Is(err, store.ErrBroken) {
			r.control.Halt(err)
			return
		}
		if err != nil {
			slog.Error("cannot write to the disk", "error", err)
		}
		r.deliver(func(now mono.Time, n *consensus.Node) { n.Written(now, b, err) })
	}()
}
