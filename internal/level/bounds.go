package level

import "cmp"

// A round is what one planning of a feeder works from.
type round struct {
	*survey
	elapsed    float64 // seconds since the last
	hold, draw gauge   // of all the jobs
	limit      float64 // the feeder's floors and share

	// The gauge of the draw leaves out beside: the forecast's bias, and the ballast that is burnt.
	beside, burnt float64
	// budget is the site's swing budget, and part the feeder's part of that.
	budget, part float64

	// writing is the seconds that count of a node's time to write every accelerator once. The
	// costlier that is, the smaller are follow and rise: the parts of the way that the level
	// goes now toward the draw target, and up toward its other bounds.
	writing, follow, rise float64
}

func (f *Feeder) newRound(elapsed float64, s *survey, limit float64) round {
	r := round{
		survey: s, elapsed: elapsed, limit: limit,
		hold: s.local.hold.plus(1, &s.wide.hold), draw: s.local.draw.plus(1, &s.wide.draw),
		burnt: s.resting.watts(f.ballast.least), part: cmp.Or(f.steering.Part, 1),
		// Jobs that a limit holds down in both phases show no swing, and still need some room.
		budget:  max(Budget(f.steering.Limit, s.squares+f.steering.Squares), float64(f.steering.Steepest)),
		writing: max(s.mean(s.writing).Seconds()-freeWriting, 0),
	}
	r.beside = f.forecast.bias + r.burnt
	r.follow = weight(elapsed, min(targetSmoothing*r.writing, mostSmoothingS))
	r.rise = weight(elapsed, min(riseSmoothing*r.writing, mostSmoothingS))
	// A job must rise within the minute that its start is in. Where there are few, its
	// probe has also pushed the level down, which has to come back when that ends.
	if f.band.starting() || f.steering.Free && f.band.begun && f.band.sinceStart < probeOverS {
		r.follow, r.rise = max(r.follow, weight(elapsed, startTakes.Seconds()/3)), 1
	}
	return r
}

// middle returns the middle of the band. Only the cap and the top may hold the draw under it.
func (f *Feeder) middle(r *round) float64 { return f.band.bottom + riseUse*r.part*r.budget/2 }

// aim returns the draw target, and moves the level that aims at it. The grants
// cover limits at the level covered outright, and at afforded with the rating's help.
func (f *Feeder) aim(r *round, covered, afforded float64) float64 {
	// Limits that the grants cover outright cannot pass the cap.
	target := max(underCap(r, &f.wobble), r.draw.watts(covered)+r.beside)
	// Shaving needs quick writes, and would cost a striped job the deepest of all its feeders' cuts.
	agility := max(1-r.writing/slowestShaving, 0) * r.localShare()
	if f.steering.Free {
		agility = 0
	}
	if !f.offer.Stalled {
		unshaved := min(r.draw.watts(afforded)+f.forecast.bias, target-r.burnt)
		if shaved := f.target.shave(r.elapsed, unshaved, agility, r.survey); agility > 0 {
			target = min(max(shaved+r.burnt, f.middle(r)), target)
		}
	}
	// The aim stays near the level while something else holds that down.
	was := r.draw.watts(min(f.aimed, float64(f.offer.Level)+0.1))
	f.aimed = max(r.draw.fill(mix(was, target-r.beside, r.follow)), min(covered, r.draw.fill(target-r.beside)))
	return target
}

// bound moves the band. It returns the most that the feeder may be expected to draw,
// the highest level that keeps it there, and the level at which stalled jobs may resume.
func (f *Feeder) bound(r *round) (top, level, resume float64) {
	if !f.band.begun {
		f.beginBand(r.survey)
	}
	// Only a job that rests can draw more than expected, and its ballast narrows that.
	over := max(min(f.forecast.over, r.unspent), f.forecast.surprise, 0)
	over = f.wobble.shared(max(over-r.burnt*min(over/max(r.unspent, 1), 1), 0), r.part, r.localShare())
	f.band.move(r, &f.steering, over, f.wobble.common(f.forecast.under))

	// Jobs in step are held to what they will draw once they are scattered. Ballast
	// would otherwise have to let the draw down from their peaks afterwards.
	bias := max(f.forecast.bias, 0)
	ceiling := min(f.band.top, max(r.fixed+r.natural+r.chance()+bias, f.middle(r)))
	allAtOnce := r.full.fill(ceiling - r.fixed - bias)
	// Ballast stays a gap under the limits, so a wide gap needs higher ones to reach the bottom.
	reaching := min(f.band.bottom+gapMargin*r.gaps, f.band.top+(resumeUse-riseUse)*r.part*r.budget)
	resume = r.full.fill(max(ceiling, reaching) - r.fixed - bias)
	// The advice may be older than the latest starts, so the jobs are counted here too.
	if f.steering.Free && r.recovering == 0 && r.running <= r.part*Budget(f.steering.Limit, r.startSquares+f.steering.Squares) {
		return r.limit, highest, highest
	}
	// Jobs are not slowed to make room for ballast, unless the top itself is near.
	most := min(ceiling+r.burnt, f.band.top) - over
	return most, max(r.draw.fill(most-r.beside), allAtOnce), resume
}

// beginBand starts the band from the last allocator's, unless the feeder's power is only now returning.
func (f *Feeder) beginBand(s *survey) {
	low, high := s.measured, s.measured
	if f.steering.Highest > 0 && !s.returning() {
		low, high = min(low, float64(f.steering.Lowest)), max(high, float64(f.steering.Highest))
	}
	f.band.begin(low, high, s.running)
	f.even = f.aimed
}

// stalled reports whether so many jobs have stopped that their resuming would strain the budget.
func (f *Feeder) stalled(r *round) bool {
	missing := r.paused + max(-f.forecast.smoothed-r.chance()/2, 0)
	if f.offer.Stalled { // it ends at half of where it begins
		missing = 2 * (missing + min(r.paused, r.burn))
	}
	return !f.steering.Free && missing > stalledPart*r.part*r.budget
}
