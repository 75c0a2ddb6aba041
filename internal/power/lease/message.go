package lease

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// Term is the longest that a lease lasts.
const Term = 500 * time.Millisecond

// Renewal is how often a node that has a lease asks for it to be extended.
const Renewal = 100 * time.Millisecond

// A busy server has it wait up to SparingRenewal instead, and an overloaded one up to SlowestPace.
// If that is not enough, it leaves some feeders on their allocations, and their nodes wait up to RestingPace.
const (
	SparingRenewal = 150 * time.Millisecond
	SlowestPace    = 180 * time.Millisecond
	RestingPace    = 270 * time.Millisecond
)

// Drift is taken off every lease and added to every wait for one to end. It
// covers clocks that each run up to 2,000 ppm fast or slow.
const Drift = 2 * time.Millisecond

// Epoch numbers one feeder's recounts from 1. Every watt belongs to an epoch.
type Epoch uint64

// Incarnation is one run of a controller's process.
type Incarnation struct {
	ID site.ControllerID `cbor:"ID" wire:"1"`
	// Boot differs at every start, even one from an empty or old disk.
	Boot uint64 `cbor:"Boot" wire:"2"`
}

// Serial orders all that one node ever sends.
type Serial struct {
	Boot uint64 `wire:"1"` // rises at each start of the agent
	Seq  uint64 `wire:"2"` // rises with each round of asks
}

func (s Serial) after(t Serial) bool {
	return s.Boot > t.Boot || s.Boot == t.Boot && s.Seq > t.Seq
}

// Ask is the lease protocol's part of a node's request. It describes the node's
// one session in full, so no ask depends on another arriving. Controllers other
// than the session's only extend the lease.
type Ask struct {
	Serial Serial    `wire:"1"`
	Sent   mono.Time `wire:"2"` // on the node's clock, which dates the lease

	Session uint64      `wire:"3"` // rises within Serial.Boot; 0 if the node has none
	Server  Incarnation `wire:"4"` // who keeps the session
	Epoch   Epoch       `wire:"5"` // the session's
	Carried site.Watts  `wire:"6"` // what the node brought into the session
	From    Epoch       `wire:"7"` // the epoch that Carried belonged to
	// Returned is the total handed back in this session.
	Returned site.Watts `wire:"8"`
	// Overdrawn is what the devices may draw beyond Held: after a lapse, or
	// when one disobeys. That much of the pool is given to nobody.
	Overdrawn site.Watts `wire:"9"`

	// Held is what the node was entitled to as it asked, and Echo is the latest Grant.Stamp
	// that it had from the server, and Lag how long it had had that. Reads of
	// grants rest on the three.
	Held site.Watts    `wire:"10"`
	Echo mono.Time     `wire:"11"`
	Lag  time.Duration `wire:"12"`

	// For Pledge after Sent, the node draws no more than it holds, or than Taken. It has no allocation over Allocation.
	Pledge     time.Duration `wire:"14"`
	Taken      site.Watts    `wire:"15"`
	Allocation site.Watts    `wire:"16"`

	Bounds Bounds `wire:"17"`
	// Gap is how far under the node's floor Taken and the session's watts count from, and Spare is how much of that it can do without.
	Gap   site.Watts `wire:"18"`
	Spare site.Watts `wire:"19"`
	// Imported is what the node still has of the session's server's [Import].
	Imported site.Watts `wire:"20"`
	// Lapsed says that the lease came back from a lapse within the last [LapseTold]. It is only for the record of events.
	Lapsed bool `wire:"350"`
	// CanStand says that the node would stand if it had leave, and Stood is how much of Lag it had leave for: see stand.go.
	CanStand bool          `wire:"60"`
	Stood    time.Duration `wire:"61"`
}

// Earliest returns an instant on the server's clock that is no later than the
// asking, however long the ask then waited. It needs an Echo.
func (a *Ask) Earliest() mono.Time {
	return a.Echo.Add(Shrunk(a.Lag))
}

// Grant is the lease protocol's part of a controller's reply.
type Grant struct {
	Serial Serial    `wire:"1"` // the ask's
	Sent   mono.Time `wire:"2"` // the ask's
	Boot   uint64    `wire:"3"` // of the controller that answers
	Stamp  mono.Time `wire:"4"` // its clock as it answers

	// Watts of epoch Oldest or later are leased until For after Sent.
	Oldest Epoch         `wire:"5"`
	For    time.Duration `wire:"6"`

	// Session is the ask's if this controller keeps it, and otherwise 0.
	Session uint64 `wire:"7"`
	// Given is the session's total, with what was carried in.
	Given site.Watts `wire:"8"`
	// Again asks the node to ask again at once, because a read is waiting.
	Again bool `wire:"9"`

	Route Route `wire:"10"`

	// Pace is the least time that the node is to leave between its asks, unless its
	// lease is in danger. It is 0 unless the server is overloaded.
	Pace time.Duration `wire:"11"`
	// Sparing asks the node to renew only after about SparingRenewal with no other ask.
	Sparing bool `wire:"12"`

	// Uncovered is the end of For in which the node may hold no more than its allocation.
	Uncovered time.Duration `wire:"13"`
	// Allocation is the node's in the Route's epoch. It lowers its own to that at once, and raises it only if Raises is set.
	Allocation site.Watts `wire:"14"`
	Raises     bool       `wire:"15"`
	// Lend asks the node to go on pledging.
	Lend bool `wire:"16"`

	Ceiling Ceiling `wire:"17"`
	// Gaps says that the feeder's watts include its nodes' gaps.
	Gaps bool `wire:"18"`
	// Import is the zero Import unless it extends the node's.
	Import Import `wire:"19"`
	// Trial is the Book's, while anything waits for floors, ceilings or unseen accelerators.
	Trial uint64 `wire:"870"`
	// Leave, unless it is 0, lets the node stand, and wait so long before it asks again. Any server but the session's only prolongs the leave.
	Leave time.Duration `wire:"60"`
	// Rests says that the node's feeder rests so that its nodes can stand. The node then waits for a slow server: see backoff.go.
	Rests bool `wire:"61"`
}

// Route tells a node where its watts belong. It is advice: no choice of server
// can break the cap.
type Route struct {
	Epoch   Epoch       `wire:"1"` // the feeder's latest
	Primary Incarnation `wire:"2"`
	Up      bool        `wire:"3"` // whether the controller that answers hears the primary
	// Standby is where to go without the primary, so that a feeder's nodes all
	// meet in one pool.
	Standby Incarnation `wire:"4"`
	// Rating is Epoch's.
	Rating Rating `wire:"5"`
	// Strain is the primary's, if it is up. Only a standing site tells it.
	Strain Strain `wire:"60"`
}

// Strain says why a primary that is up may be late with its answers.
type Strain uint8

// The degrees of Strain.
const (
	Steady     Strain = iota
	Unsteady          // the site's machines stall often
	Slow              // it has just stalled, or most servers are strained
	Overloaded        // it has lately had to pace its nodes
)
