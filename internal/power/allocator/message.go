package allocator

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// perMessage is the most items of a long list that go in one datagram.
const perMessage = 128

// Message is a datagram between Hosts. It may be lost, repeated or late. All of
// its fields are exported and optional, and it encodes to well under 60 kB.
type Message struct {
	Boot uint64    // the sender's
	Sent mono.Time // on its clock

	Ping *lease.Ping
	Pong *lease.Pong
	// Status comes with a Pong.
	Status *Status

	Loads    []Load          // to all, ten times a second
	Steering *wire.Steering  // from the leader
	Bequests []lease.Bequest // to a counting primary

	// These go to the leader.
	Changes []lease.Change
	Ended   []Ended
	Heard   *Heard

	Query *Query
	Rows  *Rows

	Fetch *Fetch // from an allocator to a controller
	Page  *Page

	Memory *Memory // to all, twice a second for each feeder

	// Faults keeps its place for the last release, which sends it. Nothing reads it.
	Faults []Fault
}

// Fault is the last release's.
type Fault struct {
	Node site.NodeID
	Bad  site.Slots
	Most site.Watts
}

// Memory is what the Host that serves a feeder leaves to the next.
type Memory struct {
	Feeder site.FeederID
	Level  level.Memory
}

// Status is how a controller stands.
type Status struct {
	Role    Role
	Applied uint64
	// Clock is the site time as the Pong was sent; 0 if the sender only has a guess.
	Clock site.Time
	Pace  time.Duration // as in lease.Grant
	// Version is an allocator's [Config.Version].
	Version string
	// Vocabulary is a controller's [Update.Vocabulary]. An allocator's is relaysKill, which a controller of 064e19d asks for.
	Vocabulary uint32
	// Covers are the sender's own. Covering is set unless it is of the last release, which makes none.
	Covers   []Cover
	Covering bool
	// Sound is its latest report that every source is, unless that is too old to be of use.
	Sound *SoundAge
}

// relaysKill is the Vocabulary from which a Host passes [wire.Task.Kill] on to the nodes.
const relaysKill = 2

// Load is one Host's account of one feeder.
type Load struct {
	Feeder site.FeederID
	Epoch  lease.Epoch
	Total  FeederTotal
	// Frozen and Want are the primary's. Want is negative until it has settled.
	Frozen, Want site.Watts
	// Stuck and Failed are as in [lease.Load], for the nodes that this Host serves. An earlier release sends no Failed.
	Stuck, Failed site.Watts
	// Loans is the primary's. The last release sends none.
	Loans *Loans
}

// Heard marks the nodes lately served: bit i of the whole stands for node First + i.
type Heard struct {
	First site.NodeID
	Bits  []uint64
	// With Fitted, it marks instead those that have confirmed the slices of that [lease.Wiring.Changed].
	Fitted uint64
}

// Query asks what a Host last heard from some nodes.
type Query struct {
	Boot, Read uint64
	Sent       mono.Time
	Nodes      []site.NodeID
	// Hurry makes those nodes confirm as soon as they can.
	Hurry bool
}

// Rows answers a Query, in as many messages as it takes.
type Rows struct {
	Boot, Read uint64    // the Query's
	Asked      mono.Time // its Sent
	Rows       []Row
	// Part counts this message from 0 among the answer's Parts. Earlier releases give no Parts.
	Part, Parts uint8
}

// Row is a node's last word to a Host. The node spoke after the instant Echo on
// that Host's clock. A Row whose Grant has no Server tells only when the node called.
type Row struct {
	Grant NodeGrant
	Echo  mono.Time
}

// Clone returns a copy that shares nothing that the sender may change. A Host
// reuses only the Message itself, and never changes what it has pointed one to.
func (m *Message) Clone() *Message {
	c := *m
	return &c
}

// chunks yields a list in pieces that fit a datagram.
func chunks[T any](list []T) func(yield func([]T) bool) { return slices.Chunk(list, perMessage) }
