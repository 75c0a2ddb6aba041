package level

import "splay/internal/base/site"

// The last release had no fill. Its Offer.Least was the least draw of every accelerator, and its nodes stood in
// for late jobs under Offer.StandIn. This file translates both ways, so that ballast works during an upgrade.

// withoutFills returns the offer for a node of the last release.
func (o Offer) withoutFills(claims []Claim, hw *site.Hardware) Offer {
	o.StandIn = o.Readiness > 0
	var least, accelerators float64
	burning := false
	for i := range claims {
		c := &claims[i]
		fill, n := c.Fill(&o, hw), float64(c.Accelerators)
		least += n * mix(float64(c.RestDraw), c.Draw(c.ComputeLimit(&o, hw), hw), fill)
		accelerators, burning = accelerators+n, burning || fill > 0 && n > 0
	}
	if burning {
		o.Least = max(o.Least, float32(least/accelerators/float64(hw.Peak)))
	}
	return o
}

// Translated returns the offer in this release's terms, whichever release made it. Claim.Fill does the rest.
func (o Offer) Translated() Offer {
	if o.Fills {
		return o
	}
	if o.StandIn {
		o.Readiness = 1
	}
	if o.Stalled && o.Resume != 0 {
		o.Level, o.Wide, o.Rest = min(o.Level, o.Resume), min(o.Wide, o.Resume), min(o.Rest, o.Resume)
	}
	o.Bridge = o.Deepest > 0
	return o
}

// fillAsked returns the offer's fill for the claim, before its cushion.
func (c *Claim) fillAsked(offer *Offer, hw *site.Hardware) float64 {
	if offer.Fills || offer.Least == 0 {
		return float64(offer.Fill)
	}
	rest := float64(c.RestDraw)
	return clamp((float64(offer.Least)*float64(hw.Peak)-rest)/max(c.Draw(c.ComputeLimit(offer, hw), hw)-rest, 1), 0, 1)
}
