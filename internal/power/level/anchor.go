package level

// An anchor is what the running jobs would draw if they were scattered, with no ballast but that of a held fall.
// It comes from their claims, so no fill and no lock can move it. On a coarse feeder it is higher: see coarse.go.
type anchor struct {
	// unlimited is that draw with no limits, and afforded is what the grants allow of it.
	unlimited, afforded float64

	missed    float64 // the mean of what the jobs really drew, less what their claims say
	permitted float64 // the mean draw at the highest level that the grants allow
	crest     float64 // the same if every job computed all the time
	running   float64 // as in fleet, at the last move
}

// move takes the highest level that the grants allow, and the forecast's bias.
func (a *anchor) move(r *round, o *outlook, afforded, bias float64) {
	d, gain := &r.draw, r.trending()
	// The claims overstate the anchor until the jobs are known, so what they have really drawn bounds it.
	a.missed += (r.measured - r.ballast + r.beneath + d.withheld - d.scattered - r.fixed - a.missed) * gain
	a.unlimited = r.fixed + d.scattered + min(a.missed, max(bias, 0))
	// The grants may allow new jobs all that they want.
	a.permitted += max(r.running-a.running, 0) * d.scattered / max(r.running, 1)
	a.running = r.running
	a.permitted += (min(o.draw(envelope{level: afforded}, 0), r.limit) - a.permitted) * gain
	// The band is of readings, which pass the limit before the draw does if the sensors err high.
	a.crest += (min(o.draw(envelope{afforded, 1}, 0), r.limit+clamp(bias, 0, r.unsure)) - a.crest) * gain
	mean := min(a.unlimited, a.permitted, r.limit)
	a.unlimited = r.withRoomForAnEdge(a.unlimited, o.draw(envelope{highest, 1}, 0))
	a.afforded = min(r.withRoomForAnEdge(mean, a.crest), a.unlimited)
	a.unlimited += r.held
	a.afforded += r.held
}
