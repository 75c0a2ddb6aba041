package level

// A limit under a job's exchange hides its swing, and the default budget goes by the swings that were seen. Jobs that rose
// together from their floors would all stay hidden until the last moment, and rise by the least budget for half an hour.
// So while a band climbs under jobs that have shown nothing, they go up a ladder. A few take all of the rise, show their
// swings, and so widen the band for the next. Each is lifted slowly, since a band cannot climb for a minute after a dip.

const (
	// ladderTakesS is the least time in which all the jobs are lifted, or let down again.
	ladderTakesS = 60
	// A ladder is worth its unequal speeds only for a climb of over ladderFrom budgets.
	ladderFrom = 4
	// ladderAhead is how many jobs are lifted at once whose limits still hide them.
	ladderAhead = 2
	// A job is lifted from −MostShift to MostShift as Offer.Ladder passes it by rungWidth.
	rungWidth = 0.04
	// It is given up if those that it has lifted swing by under ladderPays of the way from floor to peak.
	ladderPays = 0.15
)

// bared is the jobs on the ladder that have shown their whole swings, with sums as in fleet.
type bared struct{ jobs, squares, spans float64 }

// ladder returns Offer.Ladder.
func (f *Feeder) ladder(r *round) float32 {
	was, step := float64(f.offer.Ladder), r.elapsed/ladderTakesS
	hidden := was > 0 || r.shownJobs < r.jobs/2 && f.anchor.afforded-f.band.top > ladderFrom*r.width
	climbs := f.band.climbing && r.Limit == 0 && !r.Free && !r.returning() && f.band.sinceStart > Window.Seconds()
	// Swings that hardly widen the band would leave a few jobs at the flat tops of their curves, and the rest at their floors.
	gentle := r.bared.jobs >= ladderAhead && r.bared.squares < ladderPays*ladderPays*r.bared.spans
	f.ladderFailed = f.band.climbing && (f.ladderFailed || gentle)
	switch {
	case !hidden || !climbs || f.ladderFailed:
		step = -step
	case r.lifted >= ladderAhead:
		step = 0
	}
	return float32(clamp(was+step, 0, 1+rungWidth))
}

// Rung returns what the ladder adds to the claim's level.
func (c *Claim) Rung(offer *Offer) float32 {
	if offer.Ladder == 0 {
		return 0
	}
	passed := func(rung float64) float64 { return clamp((float64(offer.Ladder)-rung)/rungWidth, 0, 1) }
	return float32(MostShift * (2*passed(c.Job.Fraction()) - passed(0)))
}
