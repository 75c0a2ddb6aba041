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

// perMessage is the most items of a long list that go in one Message.
const perMessage = 128

// Message is what one Host sends another, in as many datagrams as it takes. It arrives whole or not at all,
// and may be repeated or late. All of its fields are exported and optional.
type Message struct {
	Boot uint64    `wire:"1"` // the sender's
	Sent mono.Time `wire:"2"` // on its clock

	Ping *lease.Ping `wire:"3"`
	Pong *lease.Pong `wire:"4"`
	// Status comes with a Pong.
	Status *Status `wire:"5"`
	// Wall comes with a controller's Ping, and is what its machine's wall clock read then.
	Wall site.Time `wire:"1050"`

	Loads    []Load          `wire:"6"` // to all, ten times a second
	Steering *wire.Steering  `wire:"7"` // from the leader
	Bequests []lease.Bequest `wire:"8"` // to a counting primary

	// These go to the leader.
	Changes []lease.Change `wire:"9"`
	Ended   []Ended        `wire:"10"`
	Heard   *Heard         `wire:"11"`

	Query *Query `wire:"12"`
	Rows  *Rows  `wire:"13"`

	Fetch *Fetch `wire:"14"` // from an allocator to a controller
	Page  *Page  `wire:"15"`

	Memory *Memory `wire:"16"` // to all, twice a second for each feeder

	RequestTimes *RequestTimes `wire:"510"` // from an allocator to the controllers, once a second
}

// Memory is what the Host that serves a feeder leaves to the next.
type Memory struct {
	Feeder site.FeederID `wire:"1"`
	Level  level.Memory  `wire:"2"`
}

// Status is how a controller stands.
type Status struct {
	Role    Role   `wire:"1"`
	Applied uint64 `wire:"2"`
	// Clock is the site time as the Pong was sent; 0 if the sender only has a guess.
	Clock site.Time     `wire:"3"`
	Pace  time.Duration `wire:"4"` // as in lease.Grant
	// Version is an allocator's [Config.Version].
	Version string `wire:"5"`
	// Covers are the sender's own.
	Covers []Cover `wire:"7"`
	// Sound is its latest report that every source is, unless that is too old to be of use.
	Sound *SoundAge `wire:"9"`
	// Shift is the [Seed.Shift] of Clock. Steady is the steady time, or 0 if the sender does not know it.
	Shift  time.Duration `wire:"1050"`
	Steady site.Time     `wire:"1051"`
	// Behind is the sender's part of [Clocks.Behind], or 0.
	Behind site.Time `wire:"70"`
}

// Load is one Host's account of one feeder.
type Load struct {
	Feeder site.FeederID `wire:"1"`
	Epoch  lease.Epoch   `wire:"2"`
	Total  FeederTotal   `wire:"3"`
	// Frozen and Want are the primary's. Want is negative until it has settled.
	Frozen site.Watts `wire:"4"`
	Want   site.Watts `wire:"5"`
	// Stuck and Failed are as in [lease.Load], for the nodes that this Host serves. An earlier release sends no Failed.
	Stuck  site.Watts `wire:"6"`
	Failed site.Watts `wire:"7"`
	// Loans is the primary's.
	Loans *Loans `wire:"8"`
	// Overdrawn is as in [lease.Load].
	Overdrawn bool `wire:"640"`
	// Unseen is as in [lease.Load], for the nodes that this Host serves.
	Unseen site.Watts `wire:"560"`
	// WithinLimits is as in [lease.Load]. An earlier release never sets it.
	WithinLimits bool `wire:"561"`
	// UnheardInUse is as in [lease.Load], for the others.
	UnheardInUse site.Watts `wire:"870"`
	// Standing counts those of the nodes that it serves which have leave to stand.
	Standing int `wire:"60"`
	// Shortages come with Loans.
	Shortages []Shortage `wire:"1150"`
}

// Heard marks the nodes lately served: bit i of the whole stands for node First + i.
type Heard struct {
	First site.NodeID `wire:"1"`
	Bits  []uint64    `wire:"2"`
	// With Fitted, it marks instead those that have confirmed the slices of that [lease.Wiring.Changed].
	Fitted uint64 `wire:"3"`
	// With Seen too, it marks only those of them that have no unseen accelerator since that [lease.Book.Trial].
	Seen uint64 `wire:"870"`
}

// Query asks what a Host last heard from some nodes.
type Query struct {
	Boot  uint64        `wire:"1"`
	Read  uint64        `wire:"2"`
	Sent  mono.Time     `wire:"3"`
	Nodes []site.NodeID `wire:"4"`
	// Hurry makes those nodes confirm as soon as they can.
	Hurry bool `wire:"5"`
}

// Rows answers a Query, in as many messages as it takes.
type Rows struct {
	Boot  uint64    `wire:"1"`
	Read  uint64    `wire:"2"` // the Query's
	Asked mono.Time `wire:"3"` // its Sent
	Rows  []Row     `wire:"4"`
	// Part counts this message from 0 among the answer's Parts. Earlier releases give no Parts.
	Part  uint8 `wire:"5"`
	Parts uint8 `wire:"6"`
}

// Row is a node's last word to a Host. The node spoke after the instant Echo on
// that Host's clock. A Row whose Grant has no Server tells only when the node called.
type Row struct {
	Grant NodeGrant `wire:"1"`
	Echo  mono.Time `wire:"2"`
}

// Clone returns a copy that shares nothing that the sender may change. A Host
// reuses only the Message itself, and never changes what it has pointed one to.
func (m *Message) Clone() *Message {
	c := *m
	return &c
}

// chunks yields a list in pieces that fit a Message.
func chunks[T any](list []T) func(yield func([]T) bool) { return slices.Chunk(list, perMessage) }
