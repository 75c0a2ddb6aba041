package rhythm

// flagEdges finds edges in the throttle flag. The flag is never averaged, so it
// shows edges that a slow sensor smears or hides, but only if the limit bites
// all through each compute phase and at no other time.
type flagEdges struct {
	cycle *cycle
	clean bool
	// Since some cycles ago, with older ones fading: the energy that was not
	// drawn under a biting limit, and the seconds in which it was.
	energy, seconds float64
	rest            float64 // their ratio at the last start; 0 before it
}

func (f *flagEdges) take(e *Estimator, r reading, clean bool) {
	last := &e.last
	// A flag that goes off as the limit is raised is telling of the limit, not of the job.
	if f.cycle == nil || last.throttled && !r.throttled && r.limit > last.limit*(1+leastSwing) && f.cycle.confidence > 0 {
		*f = flagEdges{cycle: newCycle(e)}
	}
	f.clean = clean
	if r.throttled && !last.throttled && f.seconds > 0 {
		// Over whole cycles a moving mean holds the same energy as the draw.
		f.rest = max(f.energy/f.seconds, float64(e.hw.Idle))
		f.energy, f.seconds = f.energy*0.7, f.seconds*0.7
	}
	if f.energy += r.watts * r.seconds; r.throttled {
		f.energy -= r.limit * max(e.levels.reach, 1+e.hw.Overshoot) * r.seconds
	} else {
		f.seconds += r.seconds
	}
	c := f.cycle
	if c.phase != computing && c.work.samples == 0 { // no whole cycle has begun
		f.energy, f.seconds = 0, 0
	}
	c.take(verdict{computing: r.throttled, after: c.sure, at: r.at})
}

func (f *flagEdges) credible(e *Estimator) bool {
	if f.cycle == nil || !f.clean || f.cycle.confidence < 2 || f.rest == 0 || !f.cycle.known() {
		return false
	}
	// If the flag is off for part of the compute phase too, the rest comes out far too high.
	l := &e.levels
	return f.rest < l.high()*0.85 && (l.rest == 0 || f.rest < l.rest+0.08*l.high())
}
