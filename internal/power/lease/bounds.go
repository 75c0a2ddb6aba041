package lease

import (
	"fmt"

	"splay/internal/base/site"
	"splay/internal/power/bounds"
	"splay/internal/power/curtail"
)

// This file makes the rows of the table of bounds that the Book knows, and works out the terms beneath them.

// WholeSite is the [bounds.Row.Place] of a bound on the site. A feeder's is its id.
const WholeSite = MaxFeeders

// SiteBounds returns every standing bound on the whole site, with its cap first.
func (b *Book) SiteBounds() bounds.Table {
	return bounds.Table{
		b.Bound(),
		b.OutageBound(),
	}
}

// Bound returns the row of the site's cap.
func (b *Book) Bound() bounds.Row { return b.siteRow(bounds.SiteCap, b.Ordered()) }

// OutageBound returns the row of the outage cap.
func (b *Book) OutageBound() bounds.Row {
	return b.siteRow(bounds.OutageCap, bounds.OrNone(b.OutageCap))
}

func (b *Book) siteRow(kind bounds.Kind, ordered site.Watts) bounds.Row {
	return bounds.Row{Kind: kind, Ordered: ordered, Present: b.Cap, Beneath: (*bookSums)(b), Place: WholeSite}
}

// FeederBound returns the row of the cap of a feeder that has a page.
func (b *Book) FeederBound(id site.FeederID) bounds.Row {
	row := b.Feeders[id].Bound()
	row.Scope, row.Beneath, row.Place = curtail.OnFeeder(id), (*bookSums)(b), int(id)
	return row
}

// Bound is [Book.FeederBound] for one who has only the page. It has no Scope, and knows only the floors, the leases and the imports.
func (f *Feeder) Bound() bounds.Row {
	return bounds.Row{Kind: bounds.FeederCap, Ordered: bounds.OrNone(f.Ordered()), Present: bounds.OrNone(f.Cap), Beneath: (*pageSums)(f)}
}

// BoundsOver returns the standing bounds over a feeder's nodes.
func (b *Book) BoundsOver(id site.FeederID) bounds.Table {
	if int(id) >= len(b.Feeders) {
		return b.SiteBounds()
	}
	return append(b.SiteBounds(), b.FeederBound(id))
}

// lowest returns the bound that the site's leases are to fit, but for any curtailment.
func (b *Book) lowest() bounds.Row { return b.SiteBounds().KeptBy(bounds.Recounts).Lowest() }

// followOrders ends a change of one of the [Book.SiteBounds] that recounts keep. lowering is [Book.Standing], unless the change was to that.
func (b *Book) followOrders(lowering Lowering) {
	b.Lowering = lowering
	b.settle()
}

// Shareable returns the most that new shares may add up to. While the Book is Held that is nothing.
func (b *Book) Shareable() site.Watts {
	if b.Held {
		return 0
	}
	return b.Bound().Room(bounds.ForJobs)
}

// Unsettled returns the lowest figure of the site or a feeder that has room for what no recount waits for: the peaks of dead nodes,
// and the store's last possible order. The proof of every bound counts it. The store lies above all feeders, and so bears on none.
func (b *Book) Unsettled(scope curtail.Scope) site.Watts {
	switch {
	case scope == curtail.Scope{}:
		return max(b.BesideDead, b.BesideStore)
	case scope.OnFeeder && int(scope.Feeder) < len(b.Feeders):
		return b.Feeders[scope.Feeder].BesideDead
	}
	return 0
}

// FeedInForce is InForce, or the cap before a cut while an order of the store's may keep the feed over that cut.
func (b *Book) FeedInForce() site.Watts { return max(b.InForce, b.BesideStore) }

// refuseFloors returns an error if a bound has no room for the floors beneath it and some more.
func refuseFloors(row bounds.Row, more site.Watts) error {
	if row.Room(bounds.AtFloors) >= more {
		return nil
	}
	load := row.Load(bounds.AtFloors) + more
	if row.Scope.OnFeeder {
		return fmt.Errorf("%w: on %v, %v is under %v", ErrBelowFloors, row.Scope, row.Ordered, load)
	}
	return fmt.Errorf("%w: %v is under %v", ErrBelowFloors, row.Ordered, load)
}

// pageSums is the [bounds.Source] of one page.
type pageSums Feeder

func (p *pageSums) Sum(_ int, term bounds.Term) site.Watts {
	switch f := (*Feeder)(p); term {
	case bounds.Floors:
		return f.Floors
	case bounds.Leased:
		return f.Charge
	case bounds.Imported:
		return f.Carries() - f.Charge
	default:
		panic(bounds.Unknown("the lease table", term))
	}
}

// bookSums is the [bounds.Source] of the site and of every feeder.
type bookSums Book

func (s *bookSums) Sum(place int, term bounds.Term) site.Watts {
	if place == WholeSite {
		return (*Book)(s).sumOnSite(term)
	}
	return (*Book)(s).sumOnFeeder(site.FeederID(place), term)
}

func (b *Book) sumOnSite(term bounds.Term) site.Watts {
	switch term {
	case bounds.Floors:
		return b.Floors()
	case bounds.Deferred:
		return b.deferred(b.Bound())
	case bounds.Leased:
		return b.Charges()
	case bounds.Imported:
		return 0
	case bounds.Drawable:
		failed := b.sum(func(f *Feeder) site.Watts { return f.Failed })
		return max(b.sum(b.drawableOnSite), failed)
	case bounds.Confirmed:
		return max(b.Confirmed(), b.BesideIdle(curtail.Scope{}))
	case bounds.Unleased:
		return b.OutageDraw()
	default:
		panic(bounds.Unknown("the lease table", term))
	}
}

func (b *Book) sumOnFeeder(id site.FeederID, term bounds.Term) site.Watts {
	switch f := &b.Feeders[id]; term {
	case bounds.Deferred:
		return b.deferred(b.FeederBound(id))
	case bounds.Drawable:
		return max(f.Carries(), b.drawable(f), f.Failed)
	case bounds.Confirmed:
		if f.InForce == 0 {
			return NoCap
		}
		return max(b.ConfirmedBy(f), b.BesideIdle(curtail.OnFeeder(id)))
	case bounds.Unleased:
		return f.Floors + b.inOutage(f)
	default:
		return (*pageSums)(f).Sum(0, term)
	}
}
