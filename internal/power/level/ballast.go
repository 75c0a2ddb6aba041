package level

import (
	"cmp"
	"math"

	"splay/internal/base/site"
)

// ballast is what a feeder burns, or is ready to, whatever its jobs do in the next moment.
type ballast struct {
	readiness
	// standing is the least fill: that of the readiness, or what is left of the last one, which is let down slowly.
	standing float64
	idle     float64 // as Offer.Least
	idleDraw float64 // what that burns
	deepest  float64 // as in Offer
	bridge   bool    // as in Offer
	braced   bool    // as in Offer
	// These are as in Offer.
	ebb, ebbBeneath float64
}

// prepare returns the round's ballast, and allows for it in the outlook and the window.
func (f *Feeder) prepare(r *round, o *outlook, w *window) (b ballast) {
	b.idle, b.ebb, b.ebbBeneath = f.hold(r)
	if f.band.fall.held {
		b.idleDraw = r.idleBurning(&f.offer)
		o.beside += b.idleDraw
	}
	// However few jobs are left, the fall from those that have ended may still have to be held.
	// Ballast that holds it already comes down by the budget too, even if no job waits any more.
	// The band takes only a part of the budget, so its bottom can be above the jobs though the whole fall fits the widest.
	deep := f.band.highest-r.fixed > f.band.widest || f.band.bottom > f.anchor.unlimited
	falling := (r.bridges() || f.offer.Least > 0 && r.budget > 0) && deep || f.band.fall.held
	allowed := r.Ballast && (!r.Free || falling)
	if allowed {
		b.deepest = r.deepest()
		b.bridge = r.bridges()
		b.braced = r.hasBudget() && f.braces(r, o)
	}
	// Jobs whose whole swing fits the budget cannot fall through it, except by ending.
	// While power is returning, too few swings have been seen to say what the band is.
	if !allowed || r.Limit == 0 && r.swings <= r.width && !falling || r.returning() || f.band.releasedFor > 0 {
		w.bottom, f.band.fall.still = math.Inf(-1), false
		return b
	}
	o.burnable = r.draw.part(r.draw.burnable)

	if !f.band.fall.held {
		b.idle, b.idleDraw = f.replace(r)
		o.beside += b.idleDraw
	}

	// Readiness goes by the trend, so that it costs no writes while nothing happens.
	natural := o.draw(envelope{f.envelope.level, 0}, 0)
	f.natural += (natural - f.natural) * r.trending()
	spend := readinessCost * r.measured
	if r.Ready {
		spend = math.Inf(1)
	}
	if f.stall.alarm < troubled { // the trend of a stall says nothing of the next
		f.readiness.move(r, max(f.natural-f.band.bottom, r.many()*r.use*r.width/2), spend)
	}
	b.readiness = f.readiness
	// Once a stall shows, every job that is due to start is expected not to.
	b.standIn = max(b.standIn, f.stall.alarm)
	o.below = max(o.below, max(-f.observer.surprise, 0)+f.stall.alarm*r.draw.part(min(b.fall, r.draw.onset.fall)))

	// Jobs that are in step have new limits or delays, so they may all end sooner than foreseen, or start later.
	o.below = max(o.below, f.stall.bunched)

	// A full fill hides the surprises that called for it, and one dip costs a climb a minute. So a coarse feeder stays ready for an unforeseen edge.
	// Ballast also hides a start, so a level that rose during a filled rest would come down too late.
	if f.band.shortfall(r, &f.anchor) > 0 {
		o.above = max(o.above, r.coarseness()*f.envelope.fill)
		o.below = max(o.below, r.coarseness()*r.draw.part(min(r.edge(), r.draw.unforeseen)))
	}

	w.bottom = r.bottomForEnds(w, f.envelope.fill)
	o.unburnt = max(-f.observer.surprise*r.draw.all-o.busy.watts(f.envelope.level), 0) * (1 - f.envelope.fill)

	b.standing = f.envelope.fill * (1 - weight(r.elapsed, releaseS+min(releaseSmoothing*r.writes, mostSmoothingS)))
	b.standing = max(b.standing, b.fill)
	f.band.fall.still = f.band.standsStill(r, o.draw(envelope{f.envelope.level, 1}, 0)-f.observer.bias)
	if f.band.fall.still {
		b.standing = o.burnable
	}
	if b.standing < fillStep/2 {
		b.standing = 0
	}
	return b
}

// replace returns Offer.Least, and what the accelerators with no job then burn, while no fall is held.
func (f *Feeder) replace(r *round) (least, draw float64) {
	// Accelerators with no job replace the mean draw of the jobs that have gone. No level lowers
	// their limits, so they take no more than the share, which might otherwise not come into force.
	// New jobs are taken to compute all the time, so room is kept for their first rests.
	missing := f.band.bottom - f.anchor.unlimited
	// One feeder of several does not record the peaks that others may have cancelled, so it comes down more slowly.
	// Nor does it fill the dips that they may cancel, so its mean leaves room for its part of the site's.
	if f.offer.Least > 0 || r.bridges() && f.band.back(len(f.band.seconds)-1).running-r.running > r.width {
		part := cmp.Or(r.Part, 1)
		unit := min(part*site.Unit(r.squares+r.Squares), f.band.widest/site.SwingUnits)
		missing += (1 - part) * (sharedFallMargin*f.band.widest + sharedDip*unit)
	}
	if missing > 0 && f.band.sinceStart < firstRestS {
		missing += firstRestMargin * f.band.widest
	}
	if r.handingOver() > 0 {
		missing += handOverMargin * r.width
	}
	// The band remembers all of this ballast, so margins that took it over the top would lift it again and again.
	if r.Limit > 0 {
		missing = min(missing, max(f.band.top, f.band.bottom)-f.anchor.unlimited)
	}
	if missing > 0 && r.idle.peak > 0 {
		least = min((r.idle.idle+missing)/r.idle.peak, r.idle.afforded(r.limit-r.floors-r.refunded)-coarsestStep, 1)
		draw = max(least*r.idle.peak-r.idle.idle, 0)
		least = r.besideKept(least)
	}
	return least, max(draw, r.keptDraw-r.kept.idle)
}

// braces reports whether the jobs could fall by more than the budget from their exchanges' draw to idle.
// Nothing that is written after they have ended would act in time.
func (f *Feeder) braces(r *round, o *outlook) bool {
	fall := o.quiet.watts(highest) - r.running*r.installed.idle/max(r.installed.peak, 1)
	if f.offer.Braced {
		return fall > unbracedUnder*r.width
	}
	return fall > r.width
}

// besideKept returns the least draw, as a part of peak, under which the accelerators with no job have a
// given mean. Those that stand in for ended jobs burn more than their part, so the others burn less.
func (f *fleet) besideKept(mean float64) float64 {
	others := f.idle.peak - f.kept.peak
	if others <= 0 {
		return mean
	}
	return min(mean, max((mean*f.idle.peak-f.keptDraw)/others, f.idle.idle/f.idle.peak))
}

// reason says why the feeder burns ballast under a fill. Its nodes also burn some that it has not asked
// for: they stand in for jobs that are late or have ended, and hold up jobs that are too large to rest.
func (b *ballast) reason(r *round, fill float64, stall *stallWatch) Burning {
	switch {
	case fill > 0 && stall.alarm > troubled:
		return ForStalledJobs
	case b.idle > 0 && b.ebb == 0 || b.idleDraw >= 1 && r.held > 0 || r.beneath > 0:
		return ForEndedJobs
	case fill == 0 && b.cushion == 0 && r.ballast == 0:
		return NotBurning
	case stall.lasts(&r.draw):
		return ForStalledJobs
	case fill > 0:
		return ForJobsInStep
	case r.replacing > r.ballast/2:
		return ForEndedJobs
	case b.cushion == 0 && b.standIn == 0 && b.deepest > 0:
		return ForJobsInStep
	}
	return ForReadiness
}
