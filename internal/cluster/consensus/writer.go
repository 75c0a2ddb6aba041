package consensus

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"splay/internal/base/mono"
)

const (
	stalledAfter = 400 * time.Millisecond // a write that takes longer marks the disk as stalled
	rewriteAfter = 100 * time.Millisecond // a failed write
	maxUnwritten = 64 << 20               // bytes of entries that may wait for the disk
	maxHeld      = 4096                   // responses that may
)

// ErrStalled is [Status.Disk] while a write neither finishes nor fails.
var ErrStalled = errors.New("a write has not finished")

// writer keeps one batch under way and gathers the next, so that all that arrives
// during one sync shares the following one.
type writer struct {
	open  pending
	dirty bool // open must be written

	flight  pending // its batch is nil if none is under way
	since   mono.Time
	failure error
	retry   mono.Time // when to write flight again; zero unless it failed

	snapshot uint64 // index of the stored one
}

// pending is a batch, and the responses that would be lies without it.
type pending struct {
	batch *Batch
	bytes int
	held  []*raftpb.Message
}

func (p *pending) hold(m *raftpb.Message) {
	if len(p.held) >= maxHeld {
		p.held = slices.Delete(p.held, 0, maxHeld/2) // later responses imply the earlier
	}
	p.held = append(p.held, m)
}

// edit returns the batch being gathered, which will then be written.
func (w *writer) edit() *Batch {
	w.dirty = true
	return w.open.batch
}

func (w *writer) append(entries []*raftpb.Entry) {
	b := w.edit()
	if len(b.Entries) > 0 {
		first := b.Entries[0].Index
		b.Entries = b.Entries[:max(entries[0].GetIndex(), first)-first]
	}
	for _, e := range entries {
		b.Entries = append(b.Entries, Entry{Index: e.GetIndex(), Term: e.GetTerm(), Change: isChange(e), Data: e.GetData()})
		w.open.bytes += len(e.GetData()) + entryOverhead
	}
}

// install replaces the whole log with a leader's snapshot.
func (w *writer) install(s *Snapshot) {
	*w.edit() = Batch{Snapshot: s, Reset: true}
	w.open.bytes = 0
}

// adopt replaces the start of the log with the node's own snapshot.
func (w *writer) adopt(s *Snapshot) {
	b := w.edit()
	b.Snapshot = s
	if len(b.Entries) > 0 && b.Entries[0].Index <= s.Index {
		b.Reset, b.Entries, w.open.bytes = true, b.Entries[s.Index+1-b.Entries[0].Index:], 0
		for _, e := range b.Entries {
			w.open.bytes += len(e.Data) + entryOverhead
		}
	}
}

func (w *writer) congested() bool { return w.open.bytes > maxUnwritten }

func (w *writer) trouble(now mono.Time) error {
	if w.failure == nil && w.flight.batch != nil && now.Sub(w.since) >= stalledAfter {
		return ErrStalled
	}
	return w.failure
}

// afterWrite delivers a response once all that came before it is durable.
func (n *Node) afterWrite(m *raftpb.Message) {
	switch w := &n.writer; {
	case w.dirty:
		w.open.hold(m)
	case w.flight.batch != nil:
		w.flight.hold(m)
	default:
		n.route(m)
	}
}

func (n *Node) write() {
	w := &n.writer
	switch {
	case w.retry != 0 && n.now >= w.retry:
		w.retry = 0
	case w.dirty && w.flight.batch == nil:
		w.open.batch.Ballot = n.ballot
		w.flight, w.open, w.dirty, w.since = w.open, pending{batch: new(Batch)}, false, n.now
	default:
		return
	}
	n.ports.Write(w.flight.batch)
}

// Written takes the outcome of [Ports.Write]. A failed batch is tried again.
func (n *Node) Written(now mono.Time, b *Batch, err error) {
	n.now, n.urgent = now, true
	if b.Stage != nil {
		n.staged(b.Stage, err)
		return
	}
	w := &n.writer
	if w.failure = err; err != nil {
		w.retry = now.Add(rewriteAfter)
		return
	}
	if b.Snapshot != nil {
		w.snapshot = b.Snapshot.Index
	}
	held := w.flight.held
	w.flight = pending{}
	for _, m := range held {
		n.route(m)
	}
}
