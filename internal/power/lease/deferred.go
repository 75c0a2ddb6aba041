package lease

import (
	"cmp"
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/bounds"
	"splay/internal/power/curtail"
)

// On a sealed site a new floor can wait for minutes: see yield.go. Its machine may be switched on meanwhile, but it has no key and no job.
// So a lower cap needs room only for that machine's idle draw. A ramp makes that room along its way, and has all of it at its end:
//
//	left out = Above + Ramped × (Cap − the order's watts) ÷ (the line's top − the order's watts)

// Deferral is the part of a feeder's waiting floors that a lower cap can come into force without.
type Deferral struct {
	// Above is what the floors are above the machines' idle draw, and Ramped is that draw, until an operator's cut counts it.
	Above  site.Watts `cbor:"1,keyasint,omitempty" since:"4" wire:"1"`
	Ramped site.Watts `cbor:"2,keyasint,omitempty" since:"4" wire:"2"`
}

// Defer adds a floor that has just been enrolled to its feeder's Deferral, unless it is covered already.
// A curtailment that holds is no longer in force, and becomes a cut of the machine's idle draw. With atOnce, so does a standing cap.
func (b *Book) Defer(id site.FeederID, floor, idle site.Watts, atOnce bool) {
	f := b.Feeders[id]
	if f.Reserved < f.Floors && idle <= floor {
		f.Deferred = Deferral{f.Deferred.Above + floor - idle, f.Deferred.Ramped + idle}
		if atOnce || b.heldDown(curtail.Scope{}, b.Cap) {
			b.InForce = min(b.InForce+idle, NoCap)
		}
		if f.InForce != 0 && (atOnce || b.heldDown(curtail.OnFeeder(id), f.Cap)) {
			f.InForce += idle
		}
		b.write(id, f)
	}
}

// heldDown reports whether a cap of some watts has come down to those of a curtailment.
func (b *Book) heldDown(scope curtail.Scope, watts site.Watts) bool {
	return slices.ContainsFunc(b.Cuts, func(cut curtail.Cut) bool { return cut.Scope == scope && watts == cut.Course.Watts })
}

// without returns what is surely left once a waiting floor has been released.
func (d Deferral) without(floor site.Watts) Deferral {
	return Deferral{max(d.Above-floor, 0), max(d.Ramped-max(floor-d.Above, 0), 0)}
}

// Ramped returns the idle draw that a ramp of the site or of a feeder has to make room for.
func (b *Book) Ramped(scope curtail.Scope) (watts site.Watts) {
	for _, f := range b.pages(scope) {
		watts += f.Deferred.Ramped
	}
	return watts
}

// BesideIdle returns what the site or a feeder may draw with the machines that wait for their floors, or 0 if none does.
// Those are switched on already, so no cap is known to hold until it has room for this.
func (b *Book) BesideIdle(scope curtail.Scope) (watts site.Watts) {
	waits := false
	for _, f := range b.pages(scope) {
		watts += f.Reserved + f.Charge
		if f.Deferred != (Deferral{}) {
			watts, waits = watts+max(f.Floors-f.Reserved-f.Deferred.Above, 0), true
		}
	}
	if !waits {
		return 0
	}
	return watts
}

// isCut reports whether an operator's order would lower the site's cap or a feeder's.
func (b *Book) isCut(scope curtail.Scope, watts site.Watts) bool {
	was := b.Ordered()
	if scope.OnFeeder {
		page, _ := b.page(scope.Feeder)
		was = cmp.Or(page.Ordered(), NoCap)
	}
	return watts != 0 && watts < was
}

// countIdle has the caps count all of the idle draw from now on, if an order is a cut.
func (b *Book) countIdle(scope curtail.Scope, watts site.Watts) {
	if !b.isCut(scope, watts) {
		return
	}
	pages := b.pages(scope)
	for i := range pages {
		pages[i].Deferred.Ramped = 0
	}
}

// pages returns those beneath the site's cap or a feeder's.
func (b *Book) pages(scope curtail.Scope) []Feeder {
	switch {
	case scope == curtail.Scope{}:
		return b.Feeders
	case scope.OnFeeder && int(scope.Feeder) < len(b.Feeders):
		return b.Feeders[scope.Feeder:][:1]
	}
	return nil
}

// deferred returns the part of the floors that the site's cap or a feeder's needs no room for to be in force.
// One that is down at the floors allows no share at all.
func (b *Book) deferred(row bounds.Row) site.Watts {
	var above, ramped site.Watts
	pages := b.pages(row.Scope)
	for i := range pages {
		above += pages[i].Deferred.Above
		ramped += pages[i].Deferred.Ramped
	}
	if above+ramped == 0 || row.Room(bounds.ForJobs) <= 0 {
		return 0
	}
	return above + b.rampLeft(row.Scope, row.Present).Of(ramped)
}

// rampLeft returns the least part of its way that any curtailment of a cap has yet to go from some watts, or 0 if there is none.
func (b *Book) rampLeft(scope curtail.Scope, watts site.Watts) Part {
	left, curtailed := Whole, false
	for i := range b.Cuts {
		if cut := &b.Cuts[i]; cut.Scope == scope {
			left, curtailed = min(left, PartOf(watts-cut.Course.Watts, cut.Top-cut.Course.Watts)), true
		}
	}
	if !curtailed {
		return 0
	}
	return left
}
