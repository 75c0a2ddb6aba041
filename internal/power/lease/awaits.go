package lease

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/curtail"
)

// OnlyCurtailmentAwaits reports whether a feeder's unseen accelerators hold back no answer but a curtailment's. That is so if
// no standing limit or floor waits, and the standing caps are no lower than those that were in force as the note was made.
func (b *Book) OnlyCurtailmentAwaits(id site.FeederID) bool {
	if b.LimitsWait && !b.OnlyCurtailedWait || b.Covered < b.Enrolled || int(id) >= len(b.Feeders) {
		return false
	}
	f := &b.Feeders[id]
	curtailed := b.Lowering.To != 0 || f.Lowering.To != 0 || b.OnlyCurtailedWait
	siteStands := f.Unseen.Site <= b.lowest().Ordered
	feederStands := f.Unseen.Own <= f.Bound().Ordered
	return curtailed && siteStands && feederStands
}

// ramps reports whether some curtailment comes down by a ramp. Nobody waits for the answer to each of its steps.
func (b *Book) ramps() bool {
	return slices.ContainsFunc(b.Cuts, func(c curtail.Cut) bool { return c.Course.Down > 0 })
}

// UnconfirmedCut returns a feeder's part of a cut that is not confirmed yet, of the site's standing cap or of its own.
// A first cap is no step of any known size, and counts for nothing.
func (b *Book) UnconfirmedCut(id site.FeederID) site.Watts {
	return b.cutSince(&b.Feeders[id], b.Feeders[id].Unseen)
}

// AwaitedCut is [Book.UnconfirmedCut] for a sealed feeder's keeper, given its last answer. A note that was made under a first cap keeps
// no trace of a later cut, which waits for it all the same. So such a cut is measured from the cap in force, and is remembered
// once the grants fit it. Without it the keeper may have no room for the tests that the cut waits for, for a whole window.
func (b *Book) AwaitedCut(id site.FeederID, last site.Watts) site.Watts {
	if int(id) >= len(b.Feeders) {
		return 0
	}
	f, cut := &b.Feeders[id], b.UnconfirmedCut(id)
	firstCapWaits := f.Unseen.Site == NoCap && b.Ordered() < NoCap || f.Unseen.Own == NoCap && f.Ordered() != 0
	if !firstCapWaits {
		return cut
	}
	return max(cut, last, b.cutSince(f, Unseen{}))
}

// cutSince returns a feeder's part of the fall from the caps that are in force, or from those of a note, to the ordered ones.
func (b *Book) cutSince(f *Feeder, noted Unseen) site.Watts {
	var ofSite, own site.Watts
	if before := max(b.InForce, noted.Site); before > b.Ordered() && before < NoCap {
		ofSite = PartOf(f.Floors, b.Floors()).Of(before - b.Ordered())
	}
	if before := max(f.InForce, noted.Own); f.Ordered() != 0 && before < NoCap {
		own = before - f.Ordered()
	}
	return max(ofSite, own)
}
