package lease

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// The pools pass watts between any two nodes of a feeder, so they cannot keep a named limit such as a rack.
// Ceilings do. A node has a slice of each limit above it, and the slices of a limit add up to no more than
// it (package wiring). The node's ceiling is its least slice. The invariant, for each pool of each limit, is
//
//	Σ what its nodes may draw ≤ Σ their slices
//
// A node keeps its ceiling through any outage. Its allocation is no higher, and any server may lease it that
// much. It holds more only on a loan, which ends with the answer that last stated it. There are two things to lend:
//
//   - The slices that other nodes have promised to this one server: see limit.go.
//   - The reserve of a redundant supply, until a report that every source is sound grows old.
//
// # Lowering a ceiling
//
// The slices are in the nodes' records, and the Book says only when they last changed. That is all that a lagging server needs:
//
//	0       Raft commits the change, and Book.Wiring names its Version. Nodes follow as their servers hear of it.
//	W       a majority have that Book, so no server can now find its older records to be the latest
//	W+1.5s  nothing that was stated from older records is still good (Term + Outdated); asks from now on confirm
//	then    Raft commits which nodes did not. They count at their old ceilings, and the others' slices shrink to fit.

// Outdated is how long a server goes on stating ceilings after it last knew its records to be the latest.
// An allocator fetches the new ones meanwhile, so no loan ends for that.
const Outdated = time.Second

// Ceiling is what an answer says of the named limits above a node. The zero Ceiling says that none can bind.
type Ceiling struct {
	Kind CeilingKind `wire:"1"`
	// Watts is the node's ceiling. Loan, which is no lower, is the most that it may hold until the answer's lease ends.
	Watts site.Watts `wire:"2"`
	Loan  site.Watts `wire:"3"`
	// Promise asks the node to go on promising, and the server counts it at no less than Keep.
	Promise bool       `wire:"4"`
	Keep    site.Watts `wire:"5"`
}

// CeilingKind says how much a server knows of a node's ceiling.
type CeilingKind uint8

// The kinds of Ceiling.
const (
	NoCeiling CeilingKind = iota
	CeilingStated
	CeilingUnknown // the server's records may be out of date, so the node keeps what it has
)

// Bounds is what an ask says of the node's ceiling.
type Bounds struct {
	// Ceiling is the node's. Highest is the most that it may still hold on the strength of any.
	Ceiling site.Watts `wire:"1"`
	Highest site.Watts `wire:"2"`
	// Promise is how long the node's promise to the session's server lasts.
	Promise time.Duration `wire:"3"`
	Keep    site.Watts    `wire:"4"` // as that server last said
	// Earlier is the same for its promise to another, with the Credit that follows it. That server's Boot is
	// Former, and it counts the node at no less than Carried.
	Earlier time.Duration `wire:"5"`
	Former  uint64        `wire:"6"`
	Carried site.Watts    `wire:"7"`
	// Answered is the Seq of the ask whose answer gave Keep.
	Answered uint64 `wire:"8"`
}

// Rewire records that the nodes' slices have changed. For reportLasts after the sources with a digest
// were all seen to be sound, leases may use the reserve.
func (b *Book) Rewire(sources uint64, reportLasts time.Duration) {
	b.Version++
	b.Wiring = Wiring{Changed: b.Version, Fitted: b.Wiring.Fitted, Sources: sources, ReportLasts: reportLasts}
}

// Fit records that every node has its latest ceiling, or is allowed for.
func (b *Book) Fit() {
	b.Version++
	b.Wiring.Fitted = b.Wiring.Changed
}

// Wiring is the Book's word on the named limits, however many there are.
type Wiring struct {
	// Changed is the Version at which the slices last changed, and Fitted the latest of those that the nodes are known to fit.
	Changed uint64 `cbor:"1,keyasint,omitempty" since:"3" wire:"1"`
	Fitted  uint64 `cbor:"2,keyasint,omitempty" since:"3" wire:"2"`
	// Sources and ReportLasts are as in [Book.Rewire].
	Sources     uint64        `cbor:"3,keyasint,omitempty" since:"3" wire:"3"`
	ReportLasts time.Duration `cbor:"4,keyasint,omitempty" since:"3" wire:"4"`
}

// Fitting reports whether some node may have a ceiling that the slices do not allow for.
func (w *Wiring) Fitting() bool { return w.Fitted != w.Changed }

// promiseFor returns how long a node promises for. A loan may rest on the promise only while that outlasts
// a Term, and the server has no later one until the ask after the next.
func promiseFor(between time.Duration) time.Duration { return Term + 2*between + 2*Review }

// longestPromise is that of a node of an overloaded server. One that rests makes none.
var longestPromise = promiseFor(SlowestPace)

// A node that gives up 1/hurriedPart of its range says so at once.
const hurriedPart = 25

// outlet is the part of a Holder that concerns the named limits.
type outlet struct {
	ceiling site.Watts
	// former is a higher ceiling, under which the node may hold what it had until formerUntil.
	former      site.Watts
	formerUntil mono.Time
	// loan is the latest, and lasts until loanUntil. What the node holds now, it may hold until permitted.
	loan                 site.Watts
	loanUntil, permitted mono.Time

	promise, earlier promise
	keep             site.Watts // as the latest one's server said
	carried          site.Watts // away from the earlier one's server
}

// promise is to a server, until an instant.
type promise struct {
	to    Incarnation
	until mono.Time
}

// newOutlet keeps any promise that the node's last agent can have made.
func newOutlet(now mono.Time, config *HolderConfig) outlet {
	unknown := promise{until: now.Add(longestPromise)}
	return outlet{ceiling: config.Inherited.Allocation, promise: unknown, earlier: unknown}
}

// takeCeiling takes what an answer says of the named limits. The node held so much before it.
func (h *Holder) takeCeiling(now mono.Time, grant *Grant, newest bool, before site.Watts) {
	o, told, ends := &h.outlet, &grant.Ceiling, grant.Sent.Add(min(grant.For, Term-Drift))
	timely := grant.For > 0 && now < ends && told.Kind != CeilingUnknown
	if timely {
		h.setCeiling(now, told, before)
	}
	// A server that has no promise of the node's cannot renew its loan, and need not end it early.
	lender := newest && o.promise.to == h.ask.Server
	keeps := !lender && told.Loan < min(o.loan, before) && now.Add(Renewal) < h.recalled()
	if timely && !keeps && (ends >= o.loanUntil || newest && told.Loan > o.loan) {
		o.loan, o.loanUntil = told.Loan, ends
	}

	held := h.holds()
	if unlent := held - max(before, h.most(now)); unlent > 0 { // as when the answer is late
		h.ask.Returned += unlent
		held -= unlent
	}
	switch {
	case held > before:
		o.permitted = o.loanUntil
	case held <= o.loan:
		o.permitted = max(o.permitted, o.loanUntil)
	}

	if timely && newest && told.Promise {
		h.promiseUntil(now, grant.Sent.Add(min(promiseFor(h.between()), longestPromise)))
	}
	if newest && o.promise.to == h.ask.Server {
		h.hurried = h.hurried || o.keep-max(told.Keep, held) > h.span/hurriedPart // a neighbour is waiting for that
		o.keep = told.Keep
	}
}

// promiseUntil promises to the session's server, unless two others may still count the node.
func (h *Holder) promiseUntil(now, until mono.Time) {
	switch o := &h.outlet; {
	case o.promise.to == h.ask.Server:
		o.promise.until = max(o.promise.until, until)
	case now >= o.earlier.until.Add(Credit):
		o.earlier, o.promise, o.carried = o.promise, promise{h.ask.Server, until}, max(h.ask.Carried-h.ask.Gap, o.keep)
		if now >= o.permitted { // The last server may never have had room for a loan that has ended.
			o.carried = min(o.carried, max(o.ceiling, o.keep))
		}
	}
}

func (h *Holder) setCeiling(now mono.Time, told *Ceiling, held site.Watts) {
	o, next := &h.outlet, site.Watts(NoCap)
	if told.Kind == CeilingStated {
		next = max(told.Watts, 0)
	}
	if next < held && held <= o.ceiling { // The guard's order runs on, and the limits take time to fall.
		if now >= o.formerUntil {
			o.former = 0
		}
		o.permitted = h.until()
		o.former, o.formerUntil = max(o.former, held), max(o.formerUntil, o.permitted)
	}
	o.ceiling, h.allocation = next, min(h.allocation, next)
}

// recalled returns when the limits must start down to the ceiling. That is early enough to hand the loan
// back before it ends, so that the node goes on under its lease.
func (h *Holder) recalled() mono.Time {
	return h.outlet.loanUntil.Add(-h.lead - min(h.lead, Renewal) - 2*ahead)
}

// most returns the most that the named limits let the agent order now.
func (h *Holder) most(now mono.Time) site.Watts {
	if now < h.recalled() {
		return max(h.outlet.ceiling, h.outlet.loan)
	}
	return h.outlet.ceiling
}

// permitted returns until when the named limits let the node hold what it does.
func (h *Holder) permitted() mono.Time {
	if h.holds() <= h.outlet.ceiling {
		return mono.Never
	}
	return h.outlet.permitted
}

// Usable returns what the agent may order now.
func (h *Holder) Usable(now mono.Time) Usable {
	usable := h.usable(now)
	usable.Watts = min(usable.Watts, h.most(now))
	if usable.Watts > h.outlet.ceiling {
		usable.Changes = min(usable.Changes, h.recalled())
	}
	return usable
}

// bounds returns what an ask is to say of the ceiling.
func (h *Holder) bounds(now mono.Time) Bounds {
	o := &h.outlet
	b := Bounds{Ceiling: min(o.ceiling, h.span)}
	b.Highest = b.Ceiling
	if now < o.formerUntil {
		b.Highest = max(b.Highest, o.former)
	}
	if h.imported.watts > 0 {
		b.Highest = h.span
	}
	earlier, carried := o.earlier, o.carried
	switch {
	case o.promise.to == h.ask.Server && o.promise.to.ID != 0:
		b.Promise, b.Keep, b.Answered = max(o.promise.until.Sub(now), 0), o.keep, h.served
	case now < o.earlier.until:
		earlier.until, carried = max(earlier.until, o.promise.until), min(carried, max(h.ask.Carried-h.ask.Gap, o.keep))
	default:
		earlier, carried = o.promise, max(h.ask.Carried-h.ask.Gap, o.keep)
	}
	if left := earlier.until.Add(Credit).Sub(now); left > 0 {
		b.Earlier, b.Former, b.Carried = left, earlier.to.Boot, carried
	}
	return b
}
