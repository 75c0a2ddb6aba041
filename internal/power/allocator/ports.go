// Package allocator is the lease plane of one process as a state machine, the
// [Host]. It answers nodes, pings the other Hosts, and runs recounts. It shares no
// memory with Raft, the disk or the API, so none of them can delay a lease.
//
// Every controller has a Host. An allocator is a process that has nothing else:
// it learns the Book and the nodes from the controllers' Hosts.
package allocator

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/nodemeter"
	"splay/internal/power/wire"
	"splay/internal/power/wiring"
)

// Config is what a Host knows when its process starts.
type Config struct {
	ID site.ControllerID
	// Boot is not 0, and differs at every start, even from an empty or old disk.
	Boot uint64
	// Clock is what the machine's wall clock reads: see [Host.SetWall].
	Clock site.Time
	// Allocator says that the process is no controller. Version then names its release.
	Allocator bool
	Version   string
}

// Ports is a Host's whole world. No method blocks or calls back into the Host.
type Ports interface {
	// Send sends a datagram to another controller's Host, never to this one. It
	// copies or encodes the message before it returns.
	Send(to site.ControllerID, message *Message)
	// Telemetry sends to the leader's controller, which may be this process's. It
	// copies or encodes the telemetry before it returns.
	Telemetry(to site.ControllerID, telemetry *wire.Telemetry)
	// Call sends a call to the address that a node last asked from: see stand.go.
	Call(node site.NodeID)
	// Tell queues news for this process's controller, in order and without loss.
	// The receiver owns it.
	Tell(news News)
}

// Update is what a controller tells its Host, in order and without loss. Every
// field is optional, and the Host owns all that it points to.
type Update struct {
	// Ready says that the controller has applied a ReadIndex begun after its
	// start, and that this and earlier Updates reflect it. Until then the Host
	// answers nobody.
	Ready bool
	// Book is a Clone of the applied Book, sent whenever its Version has changed.
	Book *lease.Book
	// Applied is Raft's applied index. Allocators move off a controller that lags.
	Applied uint64
	// Role is sent when Raft's leader or term changes.
	Role *Role
	// Seed comes with the Role that makes this controller the leader.
	Seed *Seed
	// Nodes are new or changed, and Removed are no longer enrolled.
	Nodes   []Node
	Removed []site.NodeID
	// Tallies are by feeder, and come with every change of a node.
	Tallies []Tally
	// Sealed comes with Applied, and says that the site is.
	Sealed bool
	// ShareWeights are a sealed site's, as [lease.WeightOf] reads them. They come with Applied.
	ShareWeights []lease.Part
	// Allots comes with Applied, and says that the log's format has allocations.
	Allots bool
	// NotesDeaths comes with Applied too, and says that the format has [lease.Book.BesideDead].
	NotesDeaths bool
	// Steering is given to the leader's Host, which passes it to the others.
	Steering *wire.Steering
	Reads    []Read
	// Soundness is a report that this controller has taken.
	Soundness *Soundness

	// Controllers is all that an allocator's Host is ever told: whom to ask for a Book.
	Controllers []site.ControllerID
}

// Tally is what the replicated state sums up of a feeder's nodes, revoked ones included. Its fields are as in [lease.Load].
type Tally struct{ Least, Basis, Recorded, Gaps site.Watts }

// Role is Raft's leadership as this controller sees it.
type Role struct {
	Leader site.ControllerID `wire:"1"` // 0 if unknown
	Term   uint64            `wire:"2"`
}

// Node is what the replicated state says of one node.
type Node struct {
	ID         site.NodeID     `wire:"1"`
	Feeder     site.FeederID   `wire:"2"`
	Hardware   site.Hardware   `wire:"3"`
	Assignment wire.Assignment `wire:"4"`
	Era        uint64          `wire:"5"` // for the driver, which derives the node's key from it
	// NextEra, unless it is 0, gives a second key that counts.
	NextEra uint64 `wire:"753"`
	// Weight is what its allocation is a part of, in the epochs of its feeder after Weighed.
	Weight  site.Watts  `wire:"7"`
	Weighed lease.Epoch `wire:"8"`
	// Stopped says that its last agent left it no allocation. LastStop is the boot number of the latest that said so.
	Stopped  bool   `wire:"9"`
	LastStop uint64 `wire:"10"`
	// Outlet has its slices of the named limits. Nodes of one rack have the same Rack.
	Outlet wiring.Outlet `wire:"11"`
	Rack   uint32        `wire:"12"`
	// Fenced says that a command may be powering it off.
	Fenced bool `wire:"13"`
	// Above are the limits that its load can reach, by their places in the wiring.
	Above []int `wire:"14"`
	// Need is what its tasks need above the floor for the least level.
	Need site.Watts `wire:"300"`
	// Metered says that one of the limits above it has a meter.
	Metered bool `wire:"60"`
}

// News is what a Host tells its controller. Every field is optional. Changes,
// Ended, Alive and Silent are told to the leader only: the Hosts bring them to
// the leader's Host among themselves.
type News struct {
	// Changes are to be proposed and given to Book.Apply. Those lost are told again.
	Changes []lease.Change
	// Ended repeats each status until the node's assignment reflects it.
	Ended []Ended
	// Alive and Silent are the nodes that some controller has begun to hear, and
	// that none has heard for Silence. A new leader is told of every node: at once
	// if it is alive, and after Silence if it is not.
	Alive, Silent []site.NodeID
	// Overdue has, for each of Silent, the least time since the node should have asked again.
	Overdue []time.Duration
	// Unsure, which comes with Clock, says that a node may at present be Silent through no fault of its own.
	Unsure bool
	// Unaffected, which comes with Unsure, are the feeders of whose nodes that is not so.
	Unaffected []site.FeederID
	// Witnessed is a Book.Version that a majority of its voters have. The voters
	// must not change again until it has reached Book.VotersSince.
	Witnessed uint64

	Clock    *site.Clock // ten times a second
	Clocks   *Clocks     // with Clock
	Counters *Counters   // once a second
	// Resting, which comes with Counters, lists the feeders that rest. Unlending lists those that would whatever their jobs needed.
	Resting, Unlending []site.FeederID
	Answers            []Answer
	// Minute is the leader's latest, as in wire.Steering.
	Minute []wire.Second
	// Advice is the leader's latest for the feeders.
	Advice []level.Steering
	// Fit is told to the leader, and again until the Book has it.
	Fit *Fit
}

// Silence is how long a node goes unheard before it is reported silent.
const Silence = 2 * time.Second

// Ended is a node's report of a task's end.
type Ended struct {
	Node   site.NodeID     `wire:"1"`
	Status wire.TaskStatus `wire:"2"`
	// Meter is the task's final count. Telemetry would bring it only after the job has ended.
	Meter wire.Meter `wire:"3"`
	// Made is as in [wire.Request].
	Made site.Time `wire:"4"`
}

// MaxRead is the most nodes that one Read may name.
const MaxRead = 1000

// Read asks any controller's Host about grants. It gets exactly one Answer: as
// soon as every node has confirmed, and within ReadTimeout whatever fails.
type Read struct {
	ID    uint64
	Nodes []site.NodeID // none, for the feeders' totals alone
	// Stale accepts what the allocators last heard, without waiting for the nodes.
	Stale bool
}

// ReadTimeout is how long a Read waits for nodes to confirm.
const ReadTimeout = 400 * time.Millisecond

// Answer answers a Read.
type Answer struct {
	ID      uint64
	Grants  []NodeGrant   // in the order of Read.Nodes
	Feeders []FeederTotal // by feeder
}

// NodeGrant is one node's grant by its own word. Unless it is Stale, the node
// held exactly that at some instant during the read. The instants of different
// nodes differ, so a page is no snapshot.
type NodeGrant struct {
	Node  site.NodeID   `wire:"1"`
	Watts site.Watts    `wire:"2"` // floor included
	Stale bool          `wire:"3"`
	Age   time.Duration `wire:"4"` // the most that a stale grant can have
	// Server is the controller that heard it. If 0, none that answered has ever
	// heard the node, Watts is its floor, and the grant is Stale.
	Server site.ControllerID `wire:"5"`
	Epoch  lease.Epoch       `wire:"6"`

	Draw       site.Watts    `wire:"7"`
	RoundTrip  time.Duration `wire:"8"`
	BadSensors site.Slots    `wire:"9"`
	BadLimits  site.Slots    `wire:"10"`
	Version    string        `wire:"11"` // of its agent

	// Called is how long ago, at most, a Host had a request from the node, even one that it did not serve.
	// It is 0 if none is known.
	Called time.Duration `wire:"12"`
	// Allocation is the most that the node may draw with no lease, floor included.
	Allocation site.Watts       `wire:"13"`
	Meter      nodemeter.Report `wire:"14"`
}

// FeederTotal sums what a feeder's nodes last said. It is always stale.
type FeederTotal struct {
	Nodes   int           `wire:"1"` // that are being served
	Granted site.Watts    `wire:"2"` // floors included
	Draw    site.Watts    `wire:"3"` // as measured
	Pool    site.Watts    `wire:"4"` // free to be given
	Age     time.Duration `wire:"5"` // of the oldest word in the sums
}

// Counters count from the Host's start, except for the gauges at the end.
type Counters struct {
	Requests   uint64 // answered
	Ignored    uint64 // repeated, late, from an unknown node, or before Ready
	Shed       uint64 // dropped unopened, because of an overload
	Extensions uint64 // answered for a session that another controller keeps
	Unvouched  uint64 // answered with no lease, for want of a majority
	Calls      uint64 // made to standing nodes
	Sessions   uint64 // opened
	Recounts   uint64 // finished as primary

	RequestTimes RequestTimes

	Nodes      int           // being served
	Primaries  int           // feeders that this Host is the primary of
	Frozen     site.Watts    // of those feeders' shares, neither in the pool nor with a served node
	Pace       time.Duration // what the nodes are told; 0 unless this Host is overloaded
	Deaf       bool          // it is ready, and no majority answers its pings
	Allocators []Allocator   // as in the Book
	Resting    int           // feeders of the site whose nodes are left on their allocations
	Standing   int           // nodes of the site that hold no lease by choice
	Stuck      []site.Watts  // by feeder, as in [lease.Load]; nil unless this Host's controller leads
	ReserveFor time.Duration // how much longer leases may use the reserve, with no further report
	Exposure
}

// Allocator is how one allocator looks from a Host.
type Allocator struct {
	ID site.ControllerID
	Up bool
	// The rest is its last word.
	Nodes   int // being served
	Pace    time.Duration
	Version string

	RequestTimes RequestTimes
}

// Stands reports whether the site's nodes stand, so that a driver may let their requests gather for longer.
func (h *Host) Stands() bool { return h.siteStands() }
