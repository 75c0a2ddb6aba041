package lease

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/bounds"
	"splay/internal/power/curtail"
)

// Lowering says why the Cap of a Book or of a page is not the one that the operator ordered. It is zero while the two are the same.
// A Cap is always what the grants are to fit, so the rest of the protocol knows nothing of this:
//
//	Cap = max(floors, min(Ordered, To))
type Lowering struct {
	// Ordered is the standing cap, which may be under the floors, and Rated is its rating.
	Ordered site.Watts `cbor:"1,keyasint,omitempty" wire:"1"`
	Rated   site.Surge `cbor:"2,keyasint,omitzero" wire:"2"`
	// To is what a curtailment lowers it to for now, or 0, and Surge is the highest rating meanwhile.
	To    site.Watts `cbor:"3,keyasint,omitempty" wire:"3"`
	Surge site.Surge `cbor:"4,keyasint,omitzero" wire:"4"`
}

// over returns the Lowering with its standing cap filled in, given the present cap and rating.
func (l Lowering) over(watts site.Watts, surge site.Surge) Lowering {
	if l == (Lowering{}) {
		return Lowering{Ordered: watts, Rated: surge}
	}
	return l
}

// resolve returns the cap and the rating that it comes to, and what is to be kept of it.
// lowest is the lowest standing bound on the same nodes. If that is not the cap itself, it allows no surge.
func (l Lowering) resolve(lowest bounds.Row) (site.Watts, site.Surge, Lowering) {
	isCap := lowest.Ordered >= bounds.OrNone(l.Ordered)
	if l.To == 0 && isCap && lowest.Fits(bounds.AtFloors) {
		return l.Ordered, l.Rated, Lowering{}
	}
	lowest.Ordered = min(lowest.Ordered, bounds.OrNone(l.To))
	switch {
	case !lowest.Fits(bounds.AtFloors):
		return lowest.Load(bounds.AtFloors), site.Surge{}, l
	case !isCap:
		return lowest.Ordered, site.Surge{}, l
	case l.Ordered == 0:
		return lowest.Ordered, l.Surge, l
	}
	return lowest.Ordered, l.Rated.Min(l.Surge), l
}

// Standing returns the site's cap and rating as the operator ordered them, with what lowers them now.
func (b *Book) Standing() Lowering { return b.Lowering.over(b.Cap, b.Surge) }

// Standing is as the Book's.
func (f *Feeder) Standing() Lowering { return f.Lowering.over(f.Cap, f.Surge) }

// Ordered returns the site's cap as the operator ordered it. It is what anything that lasts should be judged by.
func (b *Book) Ordered() site.Watts { return b.Standing().Ordered }

// Ordered is as the Book's.
func (f *Feeder) Ordered() site.Watts { return f.Standing().Ordered }

// ForceCap is SetCap or SetFeederCap for an order that may be under the floors. The grants then go down to the floors.
func (b *Book) ForceCap(scope curtail.Scope, watts site.Watts, surge site.Surge) {
	b.countIdle(scope, watts)
	b.editLowering(scope, func(l *Lowering) { l.Ordered, l.Rated = watts, surge })
}

// EnrolFloorless is Enrol for a node that adds nothing to the floors, which no cap refuses.
func (b *Book) EnrolFloorless(id site.FeederID) (ticket uint64, err error) {
	f, err := b.page(id)
	if err != nil {
		return 0, err
	}
	b.Enrolled++
	b.write(id, f)
	return b.Enrolled, nil
}

// ForceEnrol is Enrol for a node that draws its floor whether or not that fits. A cap that it passes is then one under the floors.
func (b *Book) ForceEnrol(id site.FeederID, floor site.Watts) (ticket uint64) {
	f := b.Feeders[id]
	b.Lowering, f.Lowering = b.Standing(), f.Standing()
	f.Floors += floor
	b.Enrolled++
	b.write(id, f)
	return b.Enrolled
}

// Lower holds the site's cap or a feeder's down for a curtailment, or with 0 lets it go.
func (b *Book) Lower(scope curtail.Scope, watts site.Watts, surge site.Surge) {
	b.editLowering(scope, func(l *Lowering) { l.To, l.Surge = watts, surge })
}

// Lowered reports whether any cap is not the one that was ordered.
func (b *Book) Lowered() bool {
	return b.Lowering != Lowering{} || slices.ContainsFunc(b.Feeders, func(f Feeder) bool { return f.Lowering != Lowering{} })
}

// Unlower puts every cap back as it was ordered, and removes one that is under its floors. It is for a copy that only judges what could ever fit.
func (b *Book) Unlower() {
	b.Cap = b.lowest().Obeyed(NoCap)
	b.Lowering = Lowering{}
	for i := range b.Feeders {
		f := &b.Feeders[i]
		f.Cap = f.Bound().Obeyed(NoCap) % NoCap
		f.Lowering = Lowering{}
	}
}

// SetCuts replaces what the nodes are told of the curtailments.
func (b *Book) SetCuts(cuts []curtail.Cut) {
	b.Cuts = cuts
	b.Version++
}

func (b *Book) editLowering(scope curtail.Scope, edit func(*Lowering)) {
	if !scope.OnFeeder {
		lowering := b.Standing()
		edit(&lowering)
		b.followOrders(lowering)
		return
	}
	f, err := b.page(scope.Feeder)
	if err != nil {
		return
	}
	lowering := f.Standing()
	edit(&lowering)
	f.follow(lowering)
	b.write(scope.Feeder, f)
}

func (f *Feeder) follow(lowering Lowering) {
	f.Cap, f.Surge, f.Lowering = lowering.resolve(f.Bound().IfOrdered(lowering.Ordered))
	if f.Cap == 0 || f.InForce != 0 && f.Cap > f.InForce {
		f.InForce = f.Cap
	}
}

// followLowerings brings the caps up to date with their Lowerings and with the floors.
func (b *Book) followLowerings() {
	if b.Lowering != (Lowering{}) {
		b.Cap, b.Surge, b.Lowering = b.Lowering.resolve(b.lowest())
		b.InForce = max(b.InForce, b.Cap)
	}
	for i := range b.Feeders {
		if f := &b.Feeders[i]; f.Lowering != (Lowering{}) {
			f.follow(f.Lowering)
		}
	}
}

// Beneath returns what the grants beneath the site or a feeder are known to fit, and what a rating lets their draw come to.
func (b *Book) Beneath(scope curtail.Scope) (inForce, surging site.Watts) {
	rated := func(watts site.Watts, surge site.Surge) site.Watts {
		return site.Watts(float64(watts) * max(surge.Ratio, 1))
	}
	if !scope.OnFeeder {
		return b.Kept(), rated(b.Kept(), b.SurgeInForce())
	}
	if int(scope.Feeder) >= len(b.Feeders) || b.Feeders[scope.Feeder].InForce == 0 {
		return NoCap, NoCap
	}
	f := &b.Feeders[scope.Feeder]
	return b.KeptBy(f), rated(b.KeptBy(f), f.SurgeInForce())
}
