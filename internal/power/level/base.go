package level

import (
	"math"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/nodemeter"
)

// A node's processors and fans draw more with a job than without, and no accelerator's sensor shows that. Every
// draw that a feeder works with counts the whole stated base, so the band must allow for the true one itself.
//
// What a node's own meter shows of it moves the band's history the other way, which is the same as counting it in the draw.
//
// Where no meter has shown it, the base has moved since an earlier second by anything between 0 and
//
//	d = baseWithJob × the stated base × the change in the part of the accelerators that have a job
//
// Under an operator's budget the band is right for all of those: a fall lifts its bottom by −d, and a rise lowers its
// top by d. The other edge stays, since the base may not have moved at all. So the band closes as the doubt grows:
//
//	0:00  the budget is 15 kW, and the accelerators may draw from 70 to 82 kW
//	0:05  jobs have ended whose bases may have drawn 4 kW. Ballast holds the accelerators over 74 kW
//	0:30  that is now 24 kW. No draw is right for both 0 and 24 kW, so they are held from 80 to 82 kW
//	1:30  the ends have left the window, and the ballast comes down by the budget
//
// The default budget makes no room for that doubt, which would slow every ramp of every site that has no meters.

const (
	// baseWithJob is the most of its stated base that is taken to come and go with a node's jobs.
	baseWithJob = 0.5
	// baseShowsS is the time constant with which a meter's report follows the base.
	baseShowsS = 4
	// baseNoise is the error of that report, as a part of the peak of the node's busy accelerators.
	baseNoise = 0.03
	// narrowestBand is the part of the feeder's budget that doubt about the bases always leaves the band.
	narrowestBand = 0.15
)

// bases is how far a feeder's bases have moved, in watts.
type bases struct {
	// metered is the sum of the changes that the meters have shown, and counted is the part of it that the band has taken.
	metered, counted float64
	// unseen is the most that starts and ends since the last round may have added to that. It is negative for a fall.
	unseen float64
}

// follow takes a leased node's request, which came some time after its last. was is what its
// meter said then, and started is by how much the summed peak of its busy accelerators has risen.
func (b *bases) follow(m *member, was nodemeter.Report, started float64, elapsed time.Duration) {
	step := baseWithJob * float64(m.hw.Base) * started / float64(site.Watts(m.hw.Accelerators)*m.hw.Peak)
	b.unseen += step
	if !was.Follows || !m.demand.Meter.Follows {
		return
	}
	b.metered += float64(m.demand.Meter.Base - was.Base)
	m.unshown += step
	if m.demand.Meter.State == nodemeter.Sound {
		shown := m.unshown * weight(elapsed.Seconds(), baseShowsS)
		m.unshown -= shown
		b.unseen -= shown
	}
}

// unmetered reports whether the node has a base that may be moving unseen. Only an idle node's meter is believed when it repeats itself.
func (m *member) unmetered() bool {
	meter := &m.demand.Meter
	return m.hw.Base > 0 && (!meter.Follows || meter.State != nodemeter.Sound && m.running > 0)
}

// enter tells the band how the bases have moved since the last round. A meter's window and the cards' never quite
// agree, so each edge of a job shows in the base. That noise would take up a narrow band's room to climb, and is left out.
func (b *bases) enter(band *band, f *fleet) {
	noise := baseNoise * f.running / math.Sqrt(float64(max(f.nodes, 1)))
	moved := b.metered - b.counted
	moved -= clamp(moved, -noise, noise)
	band.shift(-moved, -moved, 0)
	for i := range band.seconds {
		band.seconds[i].unseen += b.unseen
	}
	b.counted, b.unseen = b.counted+moved, 0
}

// allowForBases narrows the band by what the bases may have moved unseen, and returns its top.
func (b *band) allowForBases(r *round, top float64) float64 {
	b.unseenRise = 0
	if r.Limit == 0 {
		return top
	}
	sureBottom, sureTop := b.bottom, top
	for i := range b.seconds {
		h := &b.seconds[i]
		low, high := h.allows(r)
		sureBottom, sureTop = max(sureBottom, low-h.unseen), min(sureTop, high-h.unseen)
	}
	room := max(top-b.bottom-narrowestBand*r.width, 0)
	taken := min(room/max(sureBottom-b.bottom+top-sureTop, 1), 1)
	b.bottom, b.unseenRise = mix(b.bottom, sureBottom, taken), top-sureTop
	return mix(top, sureTop, taken)
}
