// Package guard is the only writer of a node's power limits. It keeps their sum
// inside the lease, and has them within the node's allocation before the lease ends, whatever
// the agent does or fails to do.
//
// A call to a card blocks, and may never return. So the guard only starts calls,
// and is told when each has returned; no card can hold up another.
package guard

import (
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// Order is the agent's wish. Each one replaces the last, even in the middle of
// being carried out.
type Order struct {
	Seq    uint64       // rises with each order, across the agent's restarts too
	Limits []site.Watts // by accelerator
	// Budget is the most that the limits may cost above the node's floor at any
	// instant. A raise that does not fit waits for a lowering to take effect.
	Budget site.Watts
	// Expiry is when the lease ends.
	Expiry mono.Time
	// Least is each accelerator's least draw; nil or 0 means none. It costs nothing
	// of Budget, since an accelerator burns no more than its limit. It is ignored
	// unless Hardware.Ballast is set.
	Least []site.Watts

	// Fallback is what the limits may cost once Expiry has passed with no other order. They fall to fit
	// its Kept, with no least draw, and at its From they become Standing. If that is nil they stay.
	Fallback lease.Fallback
	Standing []site.Watts
	// Sealed says that the limits and least draws are a corridor's. The guard then keeps the least draws past Expiry.
	Sealed bool
	Fade   Fade
	// Lines take a sealed node's limits down from Standing for the curtailments that are coming.
	Lines []Line
	// Heeded is the Seq of the latest [Stale] that the agent has taken.
	Heeded uint64
	// Unaided, unless it is empty, says that Limits and Least use a store's allowance. It has what the accelerators go back to by Expiry.
	Unaided []Setting
}

// Status is the guard's answer: sent for each order, and whenever more than
// WriteTime changes.
type Status struct {
	Seq uint64 // of the latest order taken
	// Charged is the most that the accelerators can cost above the node's floor
	// from now until another order: each at the highest of its limit in force,
	// any limit still on its way, and the one ordered, as far as Budget allows
	// that. It exceeds Budget while a lowering, or a limit that somebody else
	// raised, is not yet known to be down.
	Charged site.Watts
	// Bad are the accelerators that hang, return errors, or show a limit other
	// than the one written. None of them is raised.
	Bad site.Slots
	// Hung are those of Bad that have not returned from a call, and Changed those
	// that show another limit, by somebody else's hand or because they are late.
	Hung, Changed site.Slots
	// WriteTime is the smoothed time that writing every card takes, divided by their number.
	WriteTime time.Duration
	// Stuck is the part of Charged that Bad accelerators cost beyond their ordered limits. No order frees it.
	Stuck site.Watts
	// Absent marks a status that the agent's driver gives while no guard can start, and it holds the floor itself.
	Absent bool
	// Unwritten are the accelerators whose limit or least draw has yet to be written as ordered. It is empty unless the order is Sealed.
	Unwritten site.Slots
	// Floored are those of Bad that hang or return errors, and are known to have no limit above their floor.
	Floored site.Slots
	// Stale is set from an order that came too late until one has heeded that.
	Stale *Stale
}

// Op is what a call does to a card, after reading its limit back.
type Op uint8

// The calls that a guard makes.
const (
	Check      Op = iota // nothing more
	SetLimit             // sets its limit
	SetLeast             // sets its least draw
	WriteLimit           // sets its limit, and reads nothing before or after
)

// Call is one use of one card.
type Call struct {
	Accelerator int
	Op          Op
	Watts       site.Watts
	// Looks has a Check ask whether the card has a job.
	Looks bool
}

// On makes the call on a device whose reads take no time. It is for the guard's drivers.
func (c Call) On(dev device.Limits) Result { return c.Timed(dev, func() mono.Time { return 0 }) }

// readsPerWrite is how many reads a call of SetLimit makes: one before the write, one after it, and the device's own.
const readsPerWrite = 3

// Timed makes the call on a device, and blocks for as long as the device does.
func (c Call) Timed(dev device.Limits, now func() mono.Time) (result Result) {
	read := func() (site.Watts, error) {
		limit, err := dev.Limit(c.Accelerator)
		if err != nil {
			return 0, err
		}
		return limit, nil
	}
	if result.Unread = c.Op == WriteLimit; !result.Unread {
		result.Limit, result.Err = read()
	}
	var err error
	switch c.Op {
	case Check:
		if c.Looks {
			tenanted, ok := dev.(device.Tenanted)
			result.Vacant = ok && tenanted.Vacant(c.Accelerator)
		}
	case SetLimit:
		err = dev.SetLimit(c.Accelerator, c.Watts)
		began := now()
		result.After, _ = read() // If it fails, so will the next call's.
		result.Reading, result.LeastMoved = readsPerWrite*now().Sub(began), leastFollowsLimit(dev)
	case WriteLimit:
		write := dev.SetLimit
		if verifying, ok := dev.(device.Verifying); ok {
			write = verifying.WriteLimit
		}
		err, result.LeastMoved = write(c.Accelerator, c.Watts), leastFollowsLimit(dev)
	case SetLeast:
		if stepwise, ok := dev.(device.Stepwise); ok {
			result.Unfinished, err = stepwise.StepLeast(c.Accelerator, c.Watts)
		} else {
			err = dev.SetLeast(c.Accelerator, c.Watts)
		}
	}
	if err != nil {
		result.Failed, result.Err = true, err
	}
	return result
}

func leastFollowsLimit(dev device.Limits) bool {
	relative, ok := dev.(device.Relative)
	return ok && relative.LeastFollowsLimit()
}

// Result is the outcome of a call.
type Result struct {
	// Limit is what the card read back before any write, and After what it did just
	// after the write of a limit. Each is 0 if it could not be read.
	Limit, After site.Watts
	// Unread says that neither read was tried.
	Unread bool
	// Reading is how much of a call of SetLimit went on reads.
	Reading time.Duration
	// Failed says that the write returned an error. It may have taken effect even so.
	Failed bool
	// Unfinished says that a least draw needs another call.
	Unfinished bool
	// LeastMoved says that the write of a limit has changed any least draw that the card had.
	LeastMoved bool
	// Vacant says that a call which Looks found no job.
	Vacant bool
	// Err is the error of the write, or else of the read. It is only for the log.
	Err error
}

// Ports is the guard's way out. It neither blocks nor calls back into the guard.
type Ports interface {
	// Status sends a status to the agent.
	Status(status Status)
	// Start begins a call on a card that is in no other. If the call is over at
	// once, Start returns its result and true. Otherwise the driver passes the
	// result to [Guard.Returned] when there is one.
	Start(call Call) (result Result, returned bool)
}
