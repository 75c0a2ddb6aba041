package rhythm

import (
	"math"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// Forecast predicts the edges, were the task to compute under limit from now on.
func (e *Estimator) Forecast(now mono.Time, limit site.Watts) Forecast {
	c, l := e.witness(), &e.levels
	f := Forecast{Need: e.hw.Peak, Probe: e.probe.by}
	if l.need > 0 && (e.average == 0 || c.length > 1.2*e.average) {
		f.Need = e.covering(l.need * (1 + needRoom + e.hw.SensorNoise))
	}
	f.Rest, f.RestDraw = f.Need, f.Need
	if rest := e.restDraw(c); rest > 0 {
		f.Rest, f.RestDraw = min(e.covering(l.distinct(rest)), f.Need), site.Watts(rest)
	}
	if c.known() {
		e.predict(c, e.seconds(now), float64(limit), &f)
		f.Known = e.actsOn(c)
		f.Rough = !f.Known
	} else {
		f.Duty = l.duty()
	}
	return f
}

// predict fills in the edges of a known rhythm.
func (e *Estimator) predict(c *cycle, t, limit float64, f *Forecast) {
	denied := c.sure
	if c == e.marks.cycle { // a mark would have come at once
		denied = max(denied, t)
	}
	var start, end guess
	ahead := 0 // quiet phases before the one that follows End
	if f.Started = c.phase == computing; f.Started {
		start, end = guess{c.since, c.blur}, c.predictEnd(denied, t+e.hw.Actuation.Seconds(), limit)
	} else {
		start, _ = c.predictStart(t, denied)
		end, ahead = c.predictCompute(start, limit), 1
	}
	rest := c.rests.expected(ahead)
	f.Start, f.StartError = e.instant(start.at), duration(math.Sqrt(start.variance))
	f.End, f.EndError = e.instant(end.at), duration(math.Sqrt(end.variance))
	f.Next, f.NextError = e.instant(end.at+rest.mean), duration(math.Sqrt(end.variance+c.rests.variance(rest)))
	f.Duty = 1 / (1 + c.rests.mean()*c.work.rate.at(e.pace(limit)))
}

// actsOn reports whether the task may hand watts back on a cycle's edges. One
// member that errs holds back its whole gang. A slow sensor cannot tell that
// from an exchange, so in a large gang one error would set off the next.
func (e *Estimator) actsOn(c *cycle) bool {
	if e.nodes > 1 && c.confidence <= 2 {
		return false
	}
	// A phase that is shorter than the sensor's mean repeats truly, but seems as long as the mean.
	return c != e.draw.cycle || !e.slow() || e.nodes <= 2 && min(c.length, c.rests.exchange.mean) > 1.2*e.average
}

// Model describes the rhythm in site time.
func (e *Estimator) Model(clock *site.Clock) Model {
	c, high := e.witness(), e.levels.high()
	m := Model{High: site.Watts(high), Low: site.Watts(high), Rest: site.Watts(high)}
	if rest := e.restDraw(c); rest > 0 {
		m.Rest = site.Watts(min(rest, high))
		m.Low = m.Rest
		// Dips that are deeper than the exchange may have been taken for it first.
		if c == e.draw.cycle {
			m.Low = max(m.Low, site.Watts(min(e.levels.likeliest, high)), site.Watts(e.shallowExchange(high)))
			m.Rest = m.Low
		}
	}
	if unfilled := e.levels.unfilled; unfilled > 0 {
		m.Low = min(m.Low, site.Watts(unfilled))
	}
	if c.known() {
		e.describe(c, clock, &m)
	}
	if m.Pause > 0 && e.levels.paused > 0 {
		m.Low = min(m.Low, site.Watts(e.levels.paused))
	}
	return m
}

// shallowExchange returns what the exchange draws if the draw's own cycle may have taken a dip for it, and else 0.
func (e *Estimator) shallowExchange(high float64) float64 {
	if e.slow() || e.marks.credible(e) {
		return e.marks.shallowExchange(e)
	}
	if draw := e.draw.rival.level(e.last.at, e.draw.cycle); draw < high {
		return draw
	}
	return 0
}

// describe fills in the timing of a known rhythm.
func (e *Estimator) describe(c *cycle, clock *site.Clock, m *Model) {
	m.Known = true
	r := &c.rests
	m.Compute, m.Exchange = duration(c.length), duration(r.exchange.mean)
	m.Start = clock.Site(e.instant(c.started))
	if c.phase == quiet { // the end is the later news
		m.Start = clock.Site(e.instant(c.since + c.waited - c.length))
	}
	if r.recurs() {
		m.Every, m.Step, m.Pause = r.every, r.step%r.every, duration(r.long.mean-r.exchange.mean)
	} else if r.pausedOnce() {
		m.Step, m.Pause = r.step, duration(r.long.mean-r.exchange.mean)
		m.Watched = duration(float64(r.before+r.step+2)*(c.length+r.exchange.mean)) + m.Pause
	}
	if m.Pause != 0 {
		m.Resumed = clock.Site(e.instant(r.resumed))
	}
}

// Speed is the speed, from 0 to 1, at which the task is expected to compute under
// limit. It is smooth up to the job's need, and concave from a quarter of peak.
func (e *Estimator) Speed(limit site.Watts) float64 {
	rate, need := &e.witness().work.rate, e.need()
	return rate.at(min(float64(limit)/float64(e.hw.Peak), need)) / rate.at(need)
}

// MeanDraw is one accelerator's mean draw while the task computes under limit.
func (e *Estimator) MeanDraw(limit site.Watts) float64 {
	return e.levels.meanDraw(float64(limit))
}

// Quiet is the draw under which the task is taken to be resting.
func (e *Estimator) Quiet() float64 { return (e.levels.rest + e.levels.distinct(e.levels.rest)) / 2 }

// need is the part of peak past which a higher limit gains nothing.
func (e *Estimator) need() float64 {
	if e.levels.need == 0 {
		return 1
	}
	return min(e.levels.need/e.levels.reach/float64(e.hw.Peak), 1)
}

// covering returns the limit that allows a draw.
func (e *Estimator) covering(draw float64) site.Watts {
	return min(max(site.Watts(draw/e.levels.reach), e.hw.Floor), e.hw.Peak)
}

// readingGap returns how long after t to read again: soon only near an edge.
func (e *Estimator) readingGap(t float64) float64 {
	c := e.witness()
	switch {
	case e.draw.wavered && !e.slow():
		return searchGap / 2
	case e.draw.suspected > 0 && !e.slow():
		return min(max((e.last.at-e.draw.suspect.at)/2, searchGap/2), sparseGap)
	case c == e.marks.cycle && c.known(), !c.known() && t-c.since > levelMemory:
		return sparseGap
	case !c.known():
		return searchGap
	}
	edge, adrift := c.nextEdge(t)
	if adrift {
		return searchGap
	}
	deviation := math.Sqrt(edge.variance)
	step := min(max(deviation/2.5, denseGap, e.average/50), sparseGap)
	return min(max(edge.at-2.2*deviation-c.sure, step), sparse(t, c.length), max(c.rests.exchange.mean/2, searchGap))
}

// sparse returns the longest gap after a reading at t, in a compute phase of some length. Readings at fixed times after
// each start would meet the same few points of a short phase in every cycle, and always miss its dips, or always find them.
// So they are closer there, and their gaps vary with t.
func sparse(t, length float64) float64 {
	if length > fewestReadings*sparseGap {
		return sparseGap
	}
	_, chance := math.Modf(t * 1000 * math.Phi)
	return min(max(length/fewestReadings, searchGap)*(0.5+chance), sparseGap)
}
