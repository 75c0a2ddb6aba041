package level

import (
	"cmp"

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

// handOverMargin is the part of the budget by which the draw is held over the bottom during a hand-over.
const handOverMargin = 0.25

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
