package lease

import (
	"math"

	"splay/internal/base/site"
)

// A node's allocation is what it may draw above its floor with no lease, for as long as it likes:
//
//	allocation = Part × weight
//
// The Part is its feeder's, and belongs to an epoch. The weight is the node's range from floor to peak, and a
// feeder's Basis is the sum of the weights as the epoch opened. The invariant of this file is
//
//	Σ allocations of a feeder's nodes ≤ its Charge
//
// A recount is the handshake that changes a Part. A node lowers its allocation as soon as it hears of the open, and
// raises it only once the recount is done. A node that has not confirmed the lower Part may have any earlier one, so
// the page keeps the Highest of those, and the weight that was Away. The last step leaves a charge for both:
//
//	Part × (Basis − Away) + Highest × Away
//
// pledge.go and reserve.go say how a node lends the allocation that it is not using.

// Part is a fraction of a node's range from its floor to its peak, in steps of 1/Whole.
type Part uint16

// Whole is the Part with which a node may draw its peak.
const Whole Part = 10_000

// Of returns the watts of a weight that a node gets, rounded down.
func (p Part) Of(weight site.Watts) site.Watts { return weight * site.Watts(p) / site.Watts(Whole) }

// Over returns the watts that are kept for a weight, rounded up.
func (p Part) Over(weight site.Watts) site.Watts {
	return (weight*site.Watts(p) + site.Watts(Whole) - 1) / site.Watts(Whole)
}

// PartOf returns the highest Part of a weight that fits some watts.
func PartOf(watts, weight site.Watts) Part {
	if weight <= 0 {
		return 0
	}
	return Part(math.Floor(float64(Whole) * min(max(float64(watts)/float64(weight), 0), 1)))
}

// Allocated returns the most that the feeder's nodes may draw above their floors with no lease.
func (f *Feeder) Allocated() site.Watts {
	if f.Counting() {
		return min(f.Most(f.Basis), f.Charge)
	}
	return min(f.needs(f.Part, f.Away), f.Charge)
}

// ChargeBeside returns the charge that is left once any recount has ended, if nodes of some weight miss it.
func (f *Feeder) ChargeBeside(away site.Watts) site.Watts {
	if !f.Counting() {
		return f.Charge
	}
	return max(f.Share, min(f.needs(f.Part, min(away, f.Basis)), f.Charge))
}

// needs returns what the allocations come to with a Part, if nodes of some weight have not heard of it.
func (f *Feeder) needs(part Part, away site.Watts) site.Watts {
	watts := part.Over(f.Basis)
	if part < f.Highest {
		watts = part.Over(f.Basis-away) + f.Highest.Over(away)
	}
	return max(watts, min(watts+f.Protection.needs(away), f.Basis))
}

// OutageDraw returns the most that the site may draw while no node has a lease.
// An OutageCap is in force once this is within it.
func (b *Book) OutageDraw() site.Watts { return b.Floors() + b.sum(b.inOutage) }

// inOutage returns the most that a feeder's nodes may draw above their floors with no lease, failed accelerators included.
func (b *Book) inOutage(f *Feeder) site.Watts {
	return min(b.Unleased(f)+f.known(), max(f.Basis, f.known()))
}

// Unleased is [Feeder.Allocated], except in a restored Book that is Held. Its charges say nothing of the allocations that were given after the backup.
func (b *Book) Unleased(f *Feeder) site.Watts {
	if b.Held {
		return f.needs(f.Part, f.Away)
	}
	return f.Allocated()
}

// SetOutageCap orders the most that the site may draw with no lease, or with 0 leaves that to the caps.
// If floors that nobody could refuse come to pass it, no node has an allocation.
func (b *Book) SetOutageCap(watts site.Watts) error {
	if err := refuseFloors(b.OutageBound().IfOrdered(watts), 0); err != nil {
		return err
	}
	b.OutageCap = watts
	if b.CoversExactly {
		b.settle()
	} else {
		b.Version++
	}
	return nil
}

// CoverExactly sets CoversExactly.
func (b *Book) CoverExactly() {
	b.CoversExactly = true
	b.settle()
}

// outageHasRoom reports whether the allocations leave the floors all the room under the outage cap that they can.
func (b *Book) outageHasRoom() bool {
	if !b.CoversExactly || b.Held || b.Covered == b.Enrolled {
		return true
	}
	return b.OutageBound().InForce() || b.sum(b.Unleased) == 0
}

// Reweigh records that a node's weight has changed, and returns the last epoch of its feeder that does not count the new one.
func (b *Book) Reweigh(id site.FeederID) Epoch {
	if !b.Allotting {
		return 0
	}
	b.Reweighed = true
	b.Version++
	return b.Feeders[id].Epoch
}

// openAllocations gives a page that has just been opened its Part. No node may rise to that yet.
func (b *Book) openAllocations(f *Feeder, c *Change) {
	if b.Reweighed || !b.Allotting {
		b.Allotting, b.Reweighed, b.Weighed = true, false, b.Version+1 // the one that this change makes
	}
	f.Basis, f.Away = c.Basis, min(f.Away, c.Basis)
	f.Part, f.Raises = min(c.Part, PartOf(f.Share, f.Basis)), false
	f.Highest = max(f.Highest, f.Part)
	f.Protection = f.Protection.opened(min(c.Boost, Whole-f.Part, PartOf(f.Share-f.Part.Over(f.Basis), f.Protection.Now)))
}

// settleAllocations ends a recount that nodes of some weight have confirmed. It returns the charge to leave, which
// is over the one proposed if the others may still have more than that has room for.
func (b *Book) settleAllocations(f *Feeder, confirmed, charge site.Watts) site.Watts {
	f.Away = max(f.Basis-confirmed, 0)
	if f.Away == 0 || !f.Lowers() {
		f.Highest, f.Away = f.Part, 0
	}
	f.Protection.settle(f.Away)
	need := f.needs(f.Part, f.Away)
	charge = max(charge, min(need, f.Charge))
	f.Raises = need <= charge
	return charge
}
