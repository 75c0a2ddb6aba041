package consensus_test

import (
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/daemon/store"
)

const ms = time.Millisecond

type event struct {
	at  mono.Time
	seq int
	run func()
}

type events []event

func (q events) Len() int      { return len(q) }
func (q events) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q events) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].seq < q[j].seq
}
func (q *events) Push(e any) { *q = append(*q, e.(event)) }
func (q *events) Pop() any {
	e := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return e
}

// violation is what a cluster panics with when a promise is broken.
type violation string

// cluster runs nodes in virtual time, and checks at every step that they apply one
// history, apply no command twice, and serve no stale read.
type cluster struct {
	random *rand.Rand
	now    mono.Time
	queue  events
	seq    int
	hosts  []*host // hosts[0] is controller 1

	delay, jitter      time.Duration
	loss, repeat, late float64
	sync               time.Duration
	cut                map[[2]site.ControllerID]bool
	snapshotBytes      int
	encode             bool // pass messages through their encoding
	unaware            bool // no encoded answer says that a history is lost, as in earlier releases
	addressed          bool // messages go by address, and not by id
	keepVotes          bool // as in the latest format
	unsettled          bool // no machine takes a new membership as settled

	commands  uint64
	history   map[uint64]uint64 // index to digest of all commands up to it
	indexOf   map[uint64]uint64 // command to index
	newest    uint64            // highest index applied anywhere
	leaders   map[uint64]site.ControllerID
	sentBytes int    // of every encoded message
	trace     uint64 // digest of every delivery
}

func newCluster(seed uint64, size int) *cluster { return newClusterOf(seed, size, false) }

func newClusterOf(seed uint64, size int, addressed bool) *cluster {
	c := &cluster{
		addressed: addressed,
		random:    rand.New(rand.NewPCG(seed, 0)), now: 1,
		delay: ms / 4, jitter: ms / 4, sync: ms, snapshotBytes: 8 << 10,
		cut:     map[[2]site.ControllerID]bool{},
		history: map[uint64]uint64{}, indexOf: map[uint64]uint64{}, leaders: map[uint64]site.ControllerID{},
	}
	var founders []consensus.Member
	for range size {
		h := c.addHost()
		founders = append(founders, consensus.Member{ID: h.id, Address: h.address()})
	}
	for _, h := range c.hosts {
		_ = h.disk.Write(consensus.Found(7, founders, 0, make([]byte, 8)))
		h.start()
	}
	return c
}

func (c *cluster) addHost() *host {
	h := &host{cluster: c, id: site.ControllerID(len(c.hosts) + 1)}
	h.machine, c.hosts = h.id, append(c.hosts, h)
	return h
}

// addTwin returns a new machine with the id of another.
func (c *cluster) addTwin(of *host) *host {
	h := c.addHost()
	h.id = of.id
	return h
}

// at returns the machine with a controller of this id at this address, if there is one.
func (c *cluster) at(id site.ControllerID, address string) *host {
	for _, h := range c.hosts {
		if h.id == id && (!c.addressed || h.address() == address) {
			return h
		}
	}
	return nil
}

func (c *cluster) failf(format string, args ...any) {
	panic(violation(fmt.Sprintf("at %v: ", c.now.Sub(0)) + fmt.Sprintf(format, args...)))
}

func (c *cluster) after(d time.Duration, run func()) {
	c.seq++
	heap.Push(&c.queue, event{c.now.Add(max(d, 0)), c.seq, run})
}

func (c *cluster) upTo(d time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(d) + 1))
}

// until runs until done or the limit, and reports done.
func (c *cluster) until(limit time.Duration, done func() bool) bool {
	end := c.now.Add(limit)
	for !done() {
		if len(c.queue) == 0 || c.queue[0].at > end {
			c.now = end
			return false
		}
		e := heap.Pop(&c.queue).(event)
		c.now = e.at
		e.run()
	}
	return true
}

func (c *cluster) run(d time.Duration) { c.until(d, func() bool { return false }) }

func (c *cluster) leader() *host {
	for _, h := range c.hosts {
		if h.node != nil && h.leader == h.id {
			return h
		}
	}
	return nil
}

// others returns the running hosts but these.
func (c *cluster) others(but ...*host) []*host {
	return slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool { return h.node == nil || slices.Contains(but, h) })
}

func (c *cluster) separate(a, b *host, cut bool) {
	c.cut[[2]site.ControllerID{a.machine, b.machine}], c.cut[[2]site.ControllerID{b.machine, a.machine}] = cut, cut
}

// commit proposes through h, as a client would, until h has applied a command.
func (c *cluster) commit(h *host, limit time.Duration) bool {
	first := c.commands + 1
	for end := c.now.Add(limit); c.now < end; {
		h.propose()
		if c.until(10*ms, func() bool { return h.command >= first }) {
			return true
		}
	}
	return false
}

// host is one controller's machine: its disk, and its node and state while it runs.
type host struct {
	*cluster

	id      site.ControllerID
	machine site.ControllerID // its place in hosts, from 1
	spelt   string            // how this boot spells its address, if not as the others do
	disk    store.Memory
	stalled mono.Time     // the disk, until
	paused  mono.Time     // the process, until
	slower  time.Duration // its disk is, at each write
	stuck   bool          // the machine collects nothing

	node    *consensus.Node
	timer   mono.Time
	applied uint64
	digest  uint64
	command uint64 // the last applied
	leader  site.ControllerID
	members consensus.Membership
	reads   []read
	sought  []site.NodeID
	served  int
}

type read struct{ ticket, atLeast uint64 }

func (h *host) address() string {
	if !h.addressed {
		return ""
	}
	return fmt.Sprint("m", h.machine)
}

func (h *host) start() { h.startWith(h.hosts...) }

// startWith starts the controller with these peers in its configuration.
func (h *host) startWith(peers ...*host) {
	*h = host{cluster: h.cluster, id: h.id, machine: h.machine, disk: h.disk, stalled: h.stalled, timer: mono.Never}
	config := consensus.Config{Self: h.id, Boot: h.random.Uint64() | 1, SnapshotBytes: h.snapshotBytes, Addresses: map[site.ControllerID]string{}}
	for _, other := range peers {
		config.Peers, config.Addresses[other.id] = append(config.Peers, other.id), other.address()
	}
	config.Addresses[h.id], config.Clock = h.address(), site.Time(h.now)
	h.node = consensus.New(h.now, config, h.disk.Load(), h)
	h.wake()
}

// crash drops the writes under way.
func (h *host) crash() { h.node = nil }

// later runs f on the present boot, when it is not paused.
func (h *host) later(d time.Duration, f func()) {
	node := h.node
	h.after(d, func() {
		switch {
		case node == nil || h.node != node:
		case h.now < h.paused:
			h.later(h.paused.Sub(h.now), f)
		default:
			f()
			h.wake()
		}
	})
}

func (h *host) wake() {
	at := h.node.Next()
	if at >= h.timer {
		return
	}
	h.timer = at
	h.later(at.Sub(h.now), func() {
		if h.timer == at {
			h.timer = mono.Never
			if h.node.Tick(h.now); !h.stuck {
				h.node.Collect(h.now).Make(h)
			}
		}
	})
}

func (h *host) propose() {
	h.commands++
	command := binary.BigEndian.AppendUint64(nil, h.commands)
	h.later(0, func() { _ = h.node.Propose(command) })
}

func (h *host) read() {
	h.later(0, func() { h.reads = append(h.reads, read{h.node.Read(), h.newest}) })
}

func (h *host) Send(m *consensus.Message) {
	to := h.at(m.To, m.Address)
	if to == nil || h.cut[[2]site.ControllerID{h.machine, to.machine}] || h.random.Float64() < h.loss {
		return
	}
	if h.encode {
		data, err := m.MarshalBinary()
		if h.unaware {
			data = bytes.Replace(data, []byte("Lost\xf5"), []byte("Lost\xf4"), 1) // CBOR's true and false
		}
		if m = new(consensus.Message); err != nil || m.UnmarshalBinary(data) != nil {
			h.failf("a message did not survive its encoding")
		}
		h.sentBytes += len(data)
		h.trace = fold(h.trace, binary.BigEndian.AppendUint64(data, uint64(h.now)))
	}
	m.Origin = cmp.Or(h.spelt, h.address())
	for again := true; again; again = h.random.Float64() < h.repeat {
		delay := h.delay + h.upTo(h.jitter)
		if h.random.Float64() < h.late {
			delay += h.upTo(2 * time.Second)
		}
		h.after(delay, func() { to.later(0, func() { to.node.Receive(to.now, m) }) })
	}
}

func (h *host) Write(b *consensus.Batch) {
	h.later(max(h.stalled.Sub(h.now), 0)+h.slower+h.sync/2+h.upTo(h.sync), func() {
		err := h.disk.Write(b)
		h.later(0, func() { h.node.Written(h.now, b, err) })
	})
}

func fold(digest uint64, data []byte) uint64 {
	hash := fnv.New64a()
	hash.Write(binary.BigEndian.AppendUint64(nil, digest))
	hash.Write(data)
	return hash.Sum64()
}

func (h *host) Restore(index uint64, snapshot []byte) {
	if index < h.applied {
		h.failf("controller %d went back from %d to %d", h.id, h.applied, index)
	}
	h.applied, h.digest = index, binary.BigEndian.Uint64(snapshot)
}

func (h *host) Apply(index uint64, command []byte) {
	h.applied, h.digest, h.command = index, fold(h.digest, command), binary.BigEndian.Uint64(command)
	if digest, known := h.history[index]; known && digest != h.digest || !known && index < h.newest {
		h.failf("controller %d applied another history at index %d", h.id, index)
	}
	if first, known := h.indexOf[h.command]; known && first != index {
		h.failf("command %d was applied at %d and at %d", h.command, first, index)
	}
	if _, known := h.history[index]; !known && h.newest > 0 && fold(h.history[h.newest], command) != h.digest {
		h.failf("controller %d applied index %d without the command at %d", h.id, index, h.newest)
	}
	h.history[index], h.indexOf[h.command], h.newest = h.digest, index, max(h.newest, index)
}

func (h *host) snapshot() []byte { return binary.BigEndian.AppendUint64(nil, h.digest) }

func (h *host) Capture(index uint64) {
	snapshot := h.snapshot()
	h.later(h.upTo(20*ms), func() { h.node.Captured(index, snapshot) })
}

func (h *host) Sought(readers []site.NodeID) { h.sought = append(h.sought, readers...) }

func (h *host) Readable(ticket uint64) {
	for ; len(h.reads) > 0 && h.reads[0].ticket <= ticket; h.reads = h.reads[1:] {
		if h.applied < h.reads[0].atLeast {
			h.failf("controller %d served a read at index %d that began after %d", h.id, h.applied, h.reads[0].atLeast)
		}
		h.served++
	}
}

func (h *host) Reconfigured(members consensus.Membership) {
	h.members = members
	if !h.unsettled {
		h.node.Settle(members.Version)
	}
	if h.keepVotes {
		h.node.KeepVotes()
	}
}

func (h *host) Led(leader site.ControllerID, term uint64) {
	h.leader = leader
	if leader != h.id {
		return
	}
	if other := h.leaders[term]; other != 0 && other != leader {
		h.failf("controllers %d and %d both led term %d", other, leader, term)
	}
	h.leaders[term] = leader
}

func (h *host) standing() consensus.Standing { return h.node.Status().Standing }
