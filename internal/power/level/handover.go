package level

import (
	"cmp"
	"math"

	"splay/internal/base/site"
)

// Under an operator's budget, one job may draw more than the whole budget, and it can end at any moment. Nothing that is
// written after its end acts in time. So its draw passes to the ballast in three steps, with no gap between them:
//
//	before  while it computes, the job has a least draw that lets it fall by no more than Offer.Deepest
//	0.0 s   it ends. Its accelerators keep their limits, and stand in with the draw of the phase that it was in
//	0.3 s   the stand-in begins to fade, and the other accelerators with no job take up what it gives up
//	9.3 s   they all burn the same
//
// Each step is a little early or late on some node. So until the last, the feeder holds the draw inside the band, and not on its bottom.
// journal/handing-over-an-ended-job.md has what each rule gains.

const (
	// handOverMargin is the part of the budget by which the draw is held over the bottom during a hand-over.
	handOverMargin = 0.25
	// Jobs become outsize as their span from floor to peak goes from outsizeFrom to outsizeAt of the budget.
	outsizeFrom, outsizeAt = 0.3, 0.6
	// As many of those as run may end in one instant, from fewestEnds to mostEnds, and fall by deepestFall between them.
	fewestEnds, mostEnds = 2, 4
	// Their draw is held over the bottom by fillMargin of the swing that is filled, up to mostFillMargin of the budget.
	fillMargin, mostFillMargin = 0.3, 0.35
	// That leaves at least leastWindow of it under the top.
	leastWindow = 0.3
	// While ballast replaces such jobs, the band's bottom is higher by endsMargin of the budget.
	endsMargin = 0.25
)

// outsize goes from 0 to 1 as the jobs become outsize, by a mean that is weighted by their sizes. It is 0 under the default budget.
func (r *round) outsize() float64 {
	if r.Limit == 0 {
		return 0
	}
	spans := r.running * (1 - r.installed.floor/max(r.installed.peak, 1))
	part := r.spans / max(spans, 1) / r.budget
	return clamp((part-outsizeFrom)/(outsizeAt-outsizeFrom), 0, 1)
}

// deepest returns Offer.Deepest. One job's fall adds to that of a curtailment's ramp in the same minute, so it has only what the ramp has left.
func (r *round) deepest() float64 {
	together := clamp(math.Round(r.jobs/cmp.Or(r.Part, 1)), fewestEnds, mostEnds)
	budget := float64(r.Limit)
	left := max(deepestFall*budget-float64(r.Ramped), leastFall*budget)
	return min(mix(deepestFall, deepestFall/together, r.outsize())*budget, left)
}

// bottomForEnds returns the bottom to hold under a fill. It is over the window's, since jobs may end just as others rest.
func (r *round) bottomForEnds(w *window, fill float64) float64 {
	margin := r.outsize() * min(fillMargin*fill*r.draw.all, mostFillMargin*r.width)
	return max(w.bottom, min(w.bottom+margin, w.top-leastWindow*r.width))
}

// ends remembers outsize jobs for as long as their draw is in the window.
type ends struct{ outsize, seconds float64 }

// margin returns by how much the band's bottom is raised, for the dips that slow accelerators leave as such jobs end together.
func (e *ends) margin(r *round) float64 {
	e.seconds += r.elapsed
	if r.outsize() >= e.outsize || e.seconds > Window.Seconds() {
		*e = ends{outsize: r.outsize()}
	}
	if r.idleBallast == 0 && r.keptDraw == 0 {
		return 0
	}
	return endsMargin * e.outsize * r.width
}

// handingOver returns the ballast of the accelerators that stand in for large jobs. It is 0 under the default
// budget, which shrinks as such a job ends, so that a draw which was held any higher could not come down in time.
func (r *round) handingOver() float64 {
	if r.Limit == 0 {
		return 0
	}
	return r.keptDraw - r.kept.idle
}

// roomToEnd returns Offer.Room, given how far the feeder's mean draw is over its bottom.
func (r *round) roomToEnd(over float64) site.Watts {
	if r.Limit > 0 {
		return 0
	}
	return 1 + site.Watts(over/cmp.Or(r.Part, 1))
}
