package level

import "splay/internal/base/site"

// Nodes that come back from their allocations do not follow the offers at once. They get their leases over about a
// second, and each keeps its even limit until the feeder is covered. Until then the feeder is rejoining, and what it
// measures misleads in two ways:
//
//   - The draw is not levelled. On one feeder of eight it wobbles by about the whole width of the band, so a band
//     that began at one reading could lie far under the jobs' mean.
//   - The draw does not answer the offers. The observer would take that for a bias, and lower the level further.
//
// Either would take the jobs under their allocations as they began to follow. The band would remember that dip, and
// could rise from it only by its width in a minute. So a rejoining feeder learns no bias, and its band leaves room for
// what the nodes drew on their allocations on average:
//
//	every low ≥ Σ mean draw − unwatchedDip × width

// rejoining reports whether a tenth of the feeder has just come back from its allocations, and may not follow the offers yet.
func (f *fleet) rejoining() bool { return f.unsettled > f.running/10 }

// meanDraw returns what a node draws over its jobs' cycles, under the offer that it says it follows.
func (m *member) meanDraw() float64 {
	hw, d := &m.hw, &m.demand
	limit := site.Watts(d.Level * float32(hw.Peak))
	idle := float64(hw.Accelerators) - m.running/float64(hw.Peak)
	watts := float64(hw.Base) + idle*float64(max(hw.Idle, d.IdleLimit))
	for i := range d.Claims {
		c := &d.Claims[i]
		computing := c.Draw(max(min(limit, c.Need), hw.Floor), hw)
		resting := mix(min(float64(c.RestDraw), computing), computing, float64(d.Fill))
		watts += float64(c.Accelerators) * mix(computing, resting, float64(c.Resting))
	}
	return watts
}

// reachAllocations lifts the history of a rejoining feeder, and its top, to what the nodes drew on their allocations.
func (b *band) reachAllocations(r *round) {
	low := r.stood - unwatchedDip*r.width
	for i := range b.seconds {
		b.seconds[i].low = max(b.seconds[i].low, low)
	}
	b.top = max(b.top, low+r.use*r.width)
}
