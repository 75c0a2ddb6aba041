package corridor

import (
	"slices"
	"time"

	"splay/internal/base/site"
)

// Setting is what one accelerator may have.
type Setting struct {
	Limit site.Watts `wire:"1"`
	Least site.Watts `wire:"2"`
	// Open says that a job may run on it. One that is not open draws its least draw and no more.
	Open bool `wire:"3"`
}

// span returns the range that an accelerator stays in once a setting has acted, lease or no lease.
func (s Setting) span(firm site.Watts, hw *site.Hardware) Range {
	least := min(s.Least, s.Limit)
	most := least
	if s.Open {
		most = hw.Cost(s.Limit)
	}
	return Range{max(min(least, firm)-hw.Idle, 0), max(most-hw.Idle, 0)}
}

// anything returns the range of an accelerator of which nothing is known.
func anything(hw *site.Hardware) Range { return Range{0, max(hw.Cost(hw.Peak)-hw.Idle, 0)} }

// Group is some of a node's accelerators that are alike in every way.
type Group struct {
	Slots   site.Slots `wire:"1"`
	Setting `wire:"2"`
	// Holds is the range that each will stay in until it takes another order.
	Holds Range `wire:"3"`
	// Fresh says that they have had no order yet. Their setting is then what feedback gave them.
	Fresh bool `wire:"4"`
	Use   `wire:"5"`
}

// Use is what runs on an accelerator. It is for the proposer, and never enters the ledger.
type Use struct {
	// Job runs on it, or waits for it to open. It is 0 if there is none.
	Job site.JobID `wire:"1"`
	// Need is the highest limit that the job is seen to use, and Low a least draw under which it is not seen to fall.
	Need site.Watts `wire:"2"`
	Low  site.Watts `wire:"3"`
	// Protected says that the job is to have at least what the node is sure to keep.
	Protected bool `wire:"7"`
	// Shows, unless it is 0, is the highest least draw that lets the job's own draw be seen, which is now due.
	Shows site.Watts `wire:"475"`
	// Peeks says that it is one of a few accelerators which are to show whether their job has hung, and so come down first.
	Peeks bool `wire:"100"`
	// Tests says that a cut waits for it to be seen, so that its least draw is to come down to Shows at once or not at all: see tests.go.
	Tests bool `wire:"476"`
}

// Report is a sealed node's part of a request. Nobody changes one that has been sent.
type Report struct {
	// Ticket is that of the latest grant that the node has taken.
	Ticket uint64  `wire:"1"`
	Groups []Group `wire:"2"`
	// Firm is the limit that every accelerator is sure to keep with no lease, on average: see divideFirm.
	Firm site.Watts `wire:"3"`
	// The node has stayed within Was for the last Covers, which is 0 until its first orders hold.
	Was    Range         `wire:"4"`
	Covers time.Duration `wire:"5"`
	// Earlier dates Was, from the latest range to the widest. It is sent only until the keeper's ledger has opened.
	Earlier []Earlier `wire:"1900"`
	// Adopts says that work may start on any accelerator at any time.
	Adopts bool `wire:"6"`
	// Soft says that its least draws follow a fall late or in part, and so bound nothing for sure.
	Soft bool `wire:"7"`
	// Past is the latest Grant.Past, or nil if the node has lately left its range without an order.
	Past *Range `wire:"8"`
	// Widest is the latest Grant.Widest.
	Widest site.Watts `wire:"9"`
	// Allotted says that its allocation covers even the least draws that are being eased down.
	Allotted bool `wire:"542"`
	// Relief is how much of its limits' cost the surge rating covers, so that it needs no grant for that.
	Relief site.Watts `wire:"75"`
}

// Fresh reports whether any accelerator has had no order yet.
func (r *Report) Fresh() bool {
	return slices.ContainsFunc(r.Groups, func(g Group) bool { return g.Fresh })
}

// holds returns the range of the whole node.
func (r *Report) holds() (sum Range) {
	for i := range r.Groups {
		sum = sum.plus(r.Groups[i].Holds.times(r.Groups[i].Slots.Count()))
	}
	return sum
}

// Order gives some accelerators a setting.
type Order struct {
	Slots   site.Slots `wire:"1"`
	Setting `wire:"2"`
}

// Grant is a sealed feeder's part of a reply. Nobody changes one that has been sent.
type Grant struct {
	// Ticket names the grant, and is 0 from a server that does not keep the corridor. A node takes each grant once.
	Ticket uint64  `wire:"1"`
	Orders []Order `wire:"2"`
	// Memory is how far back Report.Was is to look.
	Memory time.Duration `wire:"3"`
	// Past covers all of the feeder's sums in its longest window. It is nil until the keeper knows them.
	Past *Range `wire:"4"`
	// Equal, unless it is 0, stands for the node's allocation, which an outage cap keeps low. The operator has then ordered a fall
	// in an outage, and the corridor does not hold through one. It would otherwise keep the jobs near that cap all the time.
	Equal site.Watts `wire:"5"`
	// Shed has the node keep within its allocation, whatever it has been granted. A recount with a lower share cannot end until
	// the nodes have come down, and a new keeper cannot begin until the recount has ended.
	Shed bool `wire:"6"`
	// Release says that the site is no longer sealed. Each least draw is then to fall by Fade in a minute, so that the ballast does not go out in one step.
	Release bool       `wire:"7"`
	Fade    site.Watts `wire:"8"`
	// Widest, unless it is 0, is the widest that any of the feeder's nodes has lately been, for each of its accelerators.
	Widest site.Watts `wire:"9"`
	// Eases says that nothing waits for the watts of a lower allocation: see easing.go.
	Eases bool `wire:"310"`
	// EasesUnder, unless it is 0, says the same of an allocation up to so many watts. A ramp waits for those above it.
	EasesUnder site.Watts `wire:"4700"`
	// Descent comes with every grant of a keeper's, and is otherwise nil.
	Descent *Descent `wire:"541"`
	// Allowance is nil unless a store gives one.
	Allowance *Allowance `wire:"75"`
	// Surges lets the node use the feed's surge rating.
	Surges bool `wire:"76"`
}

// Doubt is a reason why a sealed site's limits are not guaranteed.
type Doubt uint8

// The doubts, from the least to the most lasting.
const (
	NoDoubt      Doubt = iota
	Contradicted       // the measured draw has passed a limit that the ledgers keep
	Unproven           // the corridor has not been known for a whole window
	Overdrawn          // a cut, lost power, a fault or a tighter limit has taken the ledger past a bound
	SilentNodes        // nodes that burn ballast have been silent, and may have lost their power
	OutageCap          // as in Grant.Equal
	SoftBallast        // as in Report.Soft
)

// Status is a keeper's account of its feeder.
type Status struct {
	// Corridor is the range of the whole draw, with the nodes' base and idle draws.
	Corridor Range `wire:"1"`
	// Moved is, for each window of the contract, the most by which the draw can have moved in the latest one.
	Moved []Bound `wire:"2"`
	Doubt Doubt   `wire:"3"`
	// Waiting counts the accelerators on which a job waits for the corridor to rise.
	Waiting int `wire:"4"`
	// Level is the mean limit of those that run one, as a part of their peak. Short says that some could use more.
	Level float64 `wire:"5"`
	Short bool    `wire:"6"`
	// Cleared is the [Contract.Clearance] that the least draws of all the nodes that are heard keep.
	Cleared float64 `wire:"475"`
	// Claims is nil until the ledger has opened.
	Claims *Claims `wire:"1900"`
	// Band is nil until then too, and unless the contract has a store.
	Band *Band `wire:"75"`
}
