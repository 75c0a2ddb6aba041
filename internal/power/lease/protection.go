package lease

import (
	"sort"

	"splay/internal/base/site"
)

// A node with protected jobs has an allocation that covers them. With P the part of its weight that those have,
//
//	allocation = Part × weight + Boost × P
//
// The Boost is Whole − Part as long as the share can afford that, so the Part falls to 0 before any protected job is slowed.
// It changes by the same recount as the Part. But P also falls on a live node, when such a job ends, and a node that has not
// confirmed since may still count the old one. So the page keeps Ever, which is at least the sum of the highest P that each
// node may count. With Away as in allocation.go, the second terms add up to no more than either of
//
//	Highest × Ever        Boost × Basis + Highest × Away

// Protection is the part of a feeder's page for the protected jobs. It is zero on a feeder that has never had one.
type Protection struct {
	// Boost is Epoch's, and Highest is the most that any node may still have.
	Boost   Part `cbor:"1,keyasint,omitempty" wire:"1"`
	Highest Part `cbor:"2,keyasint,omitempty" wire:"2"`
	// Basis is the sum of P as Epoch opened.
	Basis site.Watts `cbor:"3,keyasint,omitempty" wire:"3"`
	Ever  site.Watts `cbor:"4,keyasint,omitempty" wire:"4"`
	// Now is the sum of P at present, and Grown the sum of its rises since Epoch opened.
	Now   site.Watts `cbor:"5,keyasint,omitempty" wire:"5"`
	Grown site.Watts `cbor:"6,keyasint,omitempty" wire:"6"`
}

// Protect records a change of some node's P. It goes with [Book.Reweigh].
func (b *Book) Protect(id site.FeederID, change site.Watts) {
	p := &b.Feeders[id].Protection
	p.Now, p.Grown = p.Now+change, p.Grown+max(change, 0)
	b.Version++
}

// Allocation returns a node's in the feeder's latest epoch.
func (f *Feeder) Allocation(weight, protected site.Watts) site.Watts {
	return f.Part.Of(weight) + f.Protection.Boost.Of(min(protected, weight))
}

// MostOf returns the highest allocation that one node may have, unless it has missed the end of a protected job.
func (f *Feeder) MostOf(weight, protected site.Watts) site.Watts {
	return min(f.Highest.Of(weight)+f.Protection.Highest.Of(protected), weight)
}

// Allots reports whether any of the feeder's nodes may have an allocation.
func (f *Feeder) Allots() bool { return f.Highest > 0 || f.Protection.Highest > 0 }

// Lowers reports whether some node may have a higher allocation than the latest epoch gives it.
func (f *Feeder) Lowers() bool {
	p := &f.Protection
	return f.Part < f.Highest || p.Boost.Over(p.Basis) < p.Highest.Over(p.Ever)
}

// Equal returns the Part that some watts afford once the protected jobs are covered.
func (f *Feeder) Equal(watts site.Watts) Part {
	protected := f.Protection.Basis
	if protected >= f.Basis {
		return PartOf(watts, f.Basis)
	}
	return PartOf(watts-protected, f.Basis-protected)
}

// Most returns the most that the allocations of nodes of some weight can come to.
func (f *Feeder) Most(weight site.Watts) site.Watts {
	return min(f.Highest.Over(weight)+f.Protection.Most(weight), weight)
}

// Most returns the most that boosts can add to the allocations of nodes of some weight.
func (p *Protection) Most(weight site.Watts) site.Watts { return p.Highest.Over(min(p.Ever, weight)) }

// needs returns what boosts add to the allocations, if nodes of some weight have not heard of the latest.
func (p *Protection) needs(away site.Watts) site.Watts {
	return min(p.Highest.Over(p.Ever), p.Boost.Over(p.Basis)+p.Highest.Over(away))
}

// needsFor returns what the allocations would come to after an Open that only the silent nodes missed.
func (f *Feeder) needsFor(open *Change, silent site.Watts) site.Watts {
	next := *f
	next.Protection = f.Protection.opened(open.Boost)
	return next.needs(open.Part, min(silent, f.Basis))
}

// opened returns the Protection of the next epoch.
func (p *Protection) opened(boost Part) Protection {
	if p.Now == 0 {
		boost = 0
	}
	return Protection{Boost: boost, Highest: max(p.Highest, boost), Basis: p.Now, Ever: p.Ever + p.Grown, Now: p.Now}
}

// settle ends a recount that nodes of some weight have missed.
func (p *Protection) settle(away site.Watts) {
	p.Ever = min(p.Ever, p.Basis+away)
	if away == 0 {
		p.Highest = p.Boost
	}
}

// favourProtected gives an Open the Boost that covers the protected jobs, and lowers its Part to pay for that.
// ceiling is the highest Part that the outage cap allows.
func (l *Load) favourProtected(page *Feeder, open *Change, ceiling Part) {
	if page.Protection == (Protection{}) {
		return
	}
	next := *page
	next.Basis, next.Protection = l.Basis, Protection{}
	room := min(open.Share-page.Failed, next.needs(ceiling, l.away()))
	// A height runs through the Boosts with no Part, and then through the Parts with all the Boost.
	at := func(height int) (part, boost Part) {
		part = Part(max(height-int(Whole), 0))
		return part, min(Part(height), Whole-part)
	}
	tooHigh := func(height int) bool {
		part, boost := at(height)
		away := l.unexcused()
		if part > 0 && part < page.Highest {
			away += (l.Basis - away) / stragglers
		}
		next.Protection = page.Protection.opened(boost)
		return next.needs(part, away) > room
	}
	height := max(sort.Search(int(Whole+open.Part)+1, tooHigh)-1, 0)
	// Silent nodes count at the highest Part and the highest Boost together. So beside many, a lower Part with its higher Boost
	// needs more than the present ones do, and the search can end at no Part at all although nothing need change.
	present := int(Whole + min(page.Part, open.Part))
	if height < present && !tooHigh(present) {
		height = present
	}
	open.Part, open.Boost = at(height)
	open.Boost = page.Protection.opened(open.Boost).Boost
}

// protectFirst has each feeder's protected jobs served before any ordinary job, with what failed accelerators and silent nodes leave of total.
func (b *Book) protectFirst(total site.Watts, claims []claim) {
	all := b.sum(func(f *Feeder) site.Watts { return f.Protection.Now })
	for i := range claims {
		total -= max(claims[i].stuck, claims[i].away)
	}
	part := PartOf(total, all)
	for i := range claims {
		c, protected := &claims[i], part.Of(b.Feeders[i].Protection.Now)
		c.stuck, c.least = c.stuck+protected, max(c.least-protected, 0)
		if c.want > 0 {
			c.want = max(c.want-float64(protected), 0)
		}
	}
}
