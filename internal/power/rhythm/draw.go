package rhythm

import "math"

// drawEdges finds edges in the draw. Only a draw at the exchange's level or under
// it is quiet: anything between may be a micro-batch or a slowed compute phase.
type drawEdges struct {
	cycle    *cycle
	smoothed float64 // watts, of a slow sensor

	// level is the mean of the draw since it last jumped, which it did as entered
	// says, from before.
	level   plateau
	before  float64
	entered verdict
	rival   rival

	// suspect is an edge that has yet to last, and suspected how many samples show it.
	suspect   verdict
	suspected int
	// wavered is set if the last sample went against what was believed, but only just. It said unclear.
	wavered bool
	unclear verdict
	// lows are the latest stretches of quiet samples, and dipped is when one last proved a dip.
	lows   lows
	dipped float64

	// crests are the highest draws ÷ what the limit allowed, in this stretch of computing and the last.
	crests    [2]plateau
	stretched float64 // the seconds in this one
}

func (d *drawEdges) take(e *Estimator, r reading) {
	c, l := d.cycle, &e.levels
	// A mean shows the middle of its window. A brief one shows a start almost at once,
	// but an end only when it holds nothing else.
	switch {
	case e.slow():
		r = d.smooth(r, e.average)
	case c.phase == computing:
		r.at -= e.average
	default:
		r.at -= e.average / 8
	}
	doubt := e.hw.Actuation.Seconds() + e.average/2
	setting := e.limits.inForce(r.at)
	r.limit, r.onPurpose = float64(setting.watts), setting.onPurpose
	r.lowest, r.highest = e.limits.bounds(r.at-2*doubt, r.at+doubt)
	d.follow(r, l)
	d.lows.gap += (r.seconds - d.lows.gap) / 16
	r.lasted = max(r.at-d.entered.at, 0) + r.seconds/2

	moved := l.take(r, d.level, c)
	threshold := l.threshold(r)
	v := verdict{computing: r.watts > threshold, after: c.sure, at: r.at}
	if moved { // what was learned is of other phases
		c.forget()
		c.trail.reach(d.entered.at, c.phase)
		width := d.entered.at - d.entered.after
		crossed := d.before > 0 && d.before > threshold != v.computing && d.level.mean > threshold == v.computing
		c.begin(v.computing, d.entered.at-width/2, width*width/12, crossed)
		d.suspected, d.lows = 0, lows{from: d.entered.at, gap: d.lows.gap}
	}
	c.obscured = c.obscured || l.obscures(r.limit)
	if v.computing && e.nodes > 1 {
		d.noteHeld(e, r)
	}
	d.weigh(e, r, v, threshold)
}

// smooth averages a slow sensor's noise away, which costs little more blur.
func (d *drawEdges) smooth(r reading, average float64) reading {
	smoothing := average / 8
	if d.smoothed == 0 {
		d.smoothed = r.watts
	}
	d.smoothed += (r.watts - d.smoothed) * r.seconds / (r.seconds + smoothing)
	r.watts, r.at, r.noise = d.smoothed, r.at-smoothing-average/2, r.noise*0.65
	return r
}

func (d *drawEdges) follow(r reading, l *levels) {
	if math.Abs(r.watts-d.level.mean) > l.hysteresis()*r.watts {
		d.rival.end(d.level, d.entered.at, r.at, l, d.cycle)
		d.before, d.level, d.entered = d.level.mean, plateau{}, verdict{after: r.at - r.seconds, at: r.at}
	}
	d.level.add(r.watts)
	d.rival.observe(r, l)
}

// weigh moves the cycle on by a verdict. An edge counts once it has lasted, and is
// then dated from its first sample.
func (d *drawEdges) weigh(e *Estimator, r reading, v verdict, threshold float64) {
	c := d.cycle
	// A sample that is within noise of the threshold changes nothing by itself.
	believed := c.agrees(v) == (d.suspected == 0)
	plain := math.Abs(r.watts-threshold) > 2*r.noise*r.watts
	if d.wavered = !believed && !plain && !d.wavered && c.phase != unseen; d.wavered {
		d.unclear = v
		return
	}
	if !v.computing {
		d.lows.until = v.at
	}
	if c.phase == unseen || c.agrees(v) {
		if d.suspected > 0 && v.computing {
			d.lows.end()
			d.dipped = v.at
		}
		d.suspected = 0
		c.take(v)
		return
	}
	if d.suspected++; d.suspected == 1 {
		if d.suspect = v; d.unclear.at > c.sure {
			d.suspect = d.unclear
		}
		if !v.computing {
			d.lows.from = d.suspect.at
		}
	}
	if lasted := v.at - d.suspect.at; lasted < e.average/8 && e.slow() || !v.computing && !c.blip(d.suspect.at) && lasted < d.debounce(v.at) {
		return
	}
	if v.computing {
		d.lows.end()
		if r.least > threshold {
			d.suspect = c.unmask(d.suspect)
		}
	}
	d.suspected = 0
	c.take(d.suspect)
	c.advance(v.at)
}

// debounce is how long a quiet must last, at t, to be an exchange and not a dip
// between micro-batches.
func (d *drawEdges) debounce(t float64) float64 {
	usual, resolved := d.lows.usual()
	if !resolved { // any second sample will do
		return denseGap / 2
	}
	c, dip := d.cycle, min(usual/3, longestDip)
	if !c.known() || c.rests.exchange.mean < 0.7*dip {
		return dip
	}
	if end, _ := c.nextEdge(t); t-d.dipped > 3*c.period() && end.at-t < 4*math.Sqrt(end.variance) {
		return 0
	}
	return min(c.rests.exchange.mean/2, usual/2, 3*longestDip)
}

// noteHeld works out what holds a gang back if this node's limit does not. A
// low micro-batch draws as little as that, so it goes by the highest draw of late.
func (d *drawEdges) noteHeld(e *Estimator, r reading) {
	if d.stretched += r.seconds; d.stretched > max(d.cycle.length/4, sparseGap) {
		d.crests, d.stretched = [2]plateau{1: d.crests[0]}, 0
	}
	d.crests[0].follow(r.watts/(e.levels.reach*r.limit), r.noise)
	e.held = math.Inf(1)
	if part := max(d.crests[0].mean, d.crests[1].mean); part < 0.98 {
		e.held = part * r.limit
	}
}
