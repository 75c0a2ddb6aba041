package rhythm

import (
	"math"
	"time"

	"splay/internal/mono"
	"splay/internal/site"
)

// Gaps between readings, in seconds.
const (
	denseGap  = 0.007
	searchGap = 0.045 // while no edge can be predicted
	sparseGap = 0.1
)

// longestQuiet is how long, in seconds, a job may pause unexpectedly and still
// be thought to have its rhythm.
const longestQuiet = 120

// guess is a predicted instant and its variance.
type guess struct{ at, variance float64 }

// Forecast predicts the edges, were the task to compute under limit from now on.
func (e *Estimator) Forecast(now mono.Time, limit site.Watts) Forecast {
	f := Forecast{Need: e.hw.Peak, Duty: 1}
	if need := e.levels.need; need > 0 && (e.average == 0 || e.computeLength() > 1.2*e.average) {
		f.Need = e.headroom(need)
	}
	witness, rest := e.witness()
	f.Rest, f.RestDraw = f.Need, f.Need
	if rest > 0 {
		f.Rest, f.RestDraw = min(e.headroom(rest), f.Need), site.Watts(rest)
	}
	if e.nodes > 1 {
		f.Rest = min(max(f.Rest, site.Watts(e.levels.telling())), f.Need)
	}
	if witness.known() {
		witness.predict(now, limit, &f)
		f.Known = witness.resolves() && e.sureEnough()
		f.Rough = !f.Known
		f.Duty = float64(f.End-f.Start) / float64(f.Next-f.Start)
	}
	return f
}

// predict fills in the edges of a known rhythm.
func (e *Estimator) predict(now mono.Time, limit site.Watts, f *Forecast) {
	t, allowed := e.seconds(now), e.allowed(limit)
	var start, end guess
	ahead := 0 // quiet phases before the one that follows End
	if f.Started = e.phase == computing; f.Started {
		start, end = guess{e.since, e.blur}, e.predictEnd(t, allowed)
	} else {
		start, _ = e.predictStart(t)
		pace := paceAt(allowed / e.natural)
		perWork := 1 / e.work.worth(pace)
		length := e.work.work * perWork
		variance := e.work.doubt(effort{}.plus(pace, length)) + e.work.jitterVariance()
		end, ahead = guess{start.at + length, start.variance + variance*perWork*perWork}, 1
	}
	rest := e.rests.expected(ahead)
	f.Start, f.StartError = e.instant(start.at), duration(math.Sqrt(start.variance))
	f.End, f.EndError = e.instant(end.at), duration(math.Sqrt(end.variance))
	f.Next, f.NextError = e.instant(end.at+rest.mean), duration(math.Sqrt(end.variance+e.rests.variance(rest)))
}

// Model describes the rhythm in site time.
func (e *Estimator) Model(clock *site.Clock) Model {
	high := e.levels.high()
	m := Model{High: site.Watts(high), Low: site.Watts(high), Rest: site.Watts(high)}
	witness, rest := e.witness()
	if rest > 0 {
		m.Low, m.Rest = site.Watts(min(e.levels.low(), rest, high)), site.Watts(min(rest, high))
	}
	if witness.known() {
		witness.describe(clock, &m)
	}
	if m.Pause > 0 && e.levels.paused > 0 {
		m.Low = min(m.Low, site.Watts(e.levels.paused))
	}
	return m
}

// describe fills in the timing of a known rhythm.
func (e *Estimator) describe(clock *site.Clock, m *Model) {
	m.Known = true
	r := &e.rests
	m.Compute, m.Exchange = duration(e.computeLength()), duration(r.exchange.mean)
	m.Start = clock.Site(e.instant(e.started))
	if e.phase == quiet { // the end is the later news
		m.Start = clock.Site(e.instant(e.since - e.computeLength()))
	}
	if r.every > 0 {
		m.Every, m.Step, m.Pause = r.every, r.step%r.every, duration(r.long.mean-r.exchange.mean)
	} else if r.pausedOnce() {
		m.Step, m.Pause = r.step, duration(r.long.mean-r.exchange.mean)
		m.Watched = time.Duration(r.before+r.step+2)*(m.Compute+m.Exchange) + m.Pause
	}
}

// Speed is the speed, from 0 to 1, at which the task has been found to compute under limit.
func (e *Estimator) Speed(limit site.Watts) float64 {
	witness, _ := e.witness()
	return witness.work.worth(paceAt(e.allowed(limit) / witness.natural))
}

// MeanDraw is one accelerator's mean draw while the task computes under limit.
func (e *Estimator) MeanDraw(limit site.Watts) float64 { return min(e.allowed(limit), e.natural) }

// headroom returns the lowest limit that a phase of that draw does not touch.
func (e *Estimator) headroom(draw float64) site.Watts {
	return min(max(site.Watts(draw*(1.015+e.hw.SensorNoise)), e.hw.Floor), e.hw.Peak)
}

// known reports whether the job has a rhythm, and has not left it in this phase.
func (e *Estimator) known() bool {
	if e.confidence <= 0 || e.paces == 0 || e.rests.exchange.samples == 0 || !e.whole ||
		e.work.jitter.variance > mostJitter*mostJitter {
		return false
	}
	if e.phase == computing {
		return e.work.worth(e.done) < 2.5*e.work.work
	}
	return e.sure-e.since < longestQuiet+e.rests.long.mean
}

// sureEnough reports whether the task may act on its edges, given that one
// member that errs holds back its whole gang. A slow sensor cannot tell that
// from an exchange, so in a large gang one error would set off the next.
func (e *Estimator) sureEnough() bool {
	return e.nodes == 1 || e.confidence > 2 && (e.average < slowAverage || e.nodes == 2 || e.last.at < e.hookedUntil)
}

func (e *Estimator) computeLength() float64 {
	if e.paces == 0 {
		return 0
	}
	return e.work.work / e.work.worth(e.usual)
}

// period is the length of the longest cycle.
func (e *Estimator) period() float64 {
	return e.computeLength() + max(e.rests.exchange.mean, e.rests.long.mean)
}

// denied is the instant until which the phase is known to have lasted, at t.
func (e *Estimator) denied(t float64) float64 {
	if t < e.hookedUntil {
		return t
	}
	return e.sure
}

// remaining returns the mean and deviation of what is left of something that
// was expected to have left more to go, give or take deviation, and is not over.
// Near zero it follows a truncated normal; well overdue, it expects half as long again.
func remaining(left, deviation float64) (float64, float64) {
	switch z := left / deviation; {
	case z >= 2:
		return left, deviation
	case z >= -1:
		return deviation * (0.8 + z*(0.383+z*0.108)), deviation * (0.62 + 0.19*z)
	case z >= -2.5:
		return deviation * 0.525, deviation * 0.43
	default:
		more := 0.525*deviation + (-left-2.5*deviation)/2
		return more, more * 0.82
	}
}

// predictEnd predicts the end of the compute phase, whose limit is to be
// allowed once every limit that has been set has taken effect.
func (e *Estimator) predictEnd(t, allowed float64) guess {
	w := &e.work
	held := e.held
	if held < e.usualDraw*0.9 { // a member that is far behind soon asks for more
		held = e.usualDraw
	}
	pace := paceAt(min(allowed, held) / e.natural)
	speed := w.worth(pace)
	left := w.work - w.worth(e.done)
	whole := e.done.plus(pace, max(left, 0)/speed)
	deviation := math.Sqrt(w.doubt(whole) + w.jitterVariance() + e.blur)

	from, horizon := e.denied(t), max(t+e.hw.Actuation.Seconds(), e.limits.last().from)
	if from > e.sure {
		_, unspent := e.spend(e.sure, from, math.Inf(1))
		left -= unspent
	}
	left, deviation = remaining(left, deviation)
	at, spent := e.spend(from, horizon, left)
	deviation /= speed
	return guess{at + (left-spent)/speed, deviation * deviation}
}

// spend runs through the recorded limits from one instant to another, or until
// so much work is done. It returns when it stopped and the work done by then.
func (e *Estimator) spend(from, to, work float64) (at, spent float64) {
	for i := range e.limits.size {
		begin, end := e.limits.span(i, from, to)
		if end <= begin {
			continue
		}
		speed := e.work.worth(paceAt(min(float64(e.limits.at(i).watts), e.held) / e.natural))
		if spent+speed*(end-begin) >= work {
			return begin + (work-spent)/speed, work
		}
		spent += speed * (end - begin)
	}
	return to, spent
}

// predictStart predicts the end of the quiet phase. If it has outlasted every
// known length, it is adrift: the start is kept out of reach, so that no watts
// wait for it, and only a reading can find it.
func (e *Estimator) predictStart(t float64) (start guess, adrift bool) {
	denied := e.denied(t)
	for _, l := range [...]*length{e.rests.expected(0), &e.rests.long} {
		deviation := math.Sqrt(e.rests.variance(l) + e.blur)
		if left := e.since + l.mean - denied; l.samples > 0 && left > -4*deviation-0.02 {
			left, deviation = remaining(left, deviation)
			return guess{denied + left, deviation * deviation}, false
		}
	}
	const reach = 1.5
	return guess{t + reach, reach * reach / 36}, true
}

// nextEdge predicts the end of the phase, whichever it is.
func (e *Estimator) nextEdge(t float64) (edge guess, adrift bool) {
	if e.phase == quiet {
		return e.predictStart(t)
	}
	return e.predictEnd(t, float64(e.limits.last().watts)), false
}

// expectsEdge reports whether an edge at the true time t would be no surprise.
func (e *Estimator) expectsEdge(t float64) bool {
	if !e.known() {
		return false
	}
	edge, adrift := e.nextEdge(t)
	return !adrift && (edge.at-t)*(edge.at-t) < 16*edge.variance+denseGap*denseGap
}

// readingGap returns how long after t to read again: soon only near an edge.
func (e *Estimator) readingGap(t float64) float64 {
	switch {
	case t < e.hookedUntil:
		return sparseGap
	case e.suspectActive:
		return 2 * denseGap
	case !e.known() && t-e.since > 60:
		return sparseGap
	case !e.known():
		return searchGap
	}
	edge, adrift := e.nextEdge(t)
	if adrift {
		return searchGap
	}
	deviation := math.Sqrt(edge.variance)
	step := min(max(deviation/2.5, denseGap, e.average/50), sparseGap)
	if e.average >= slowAverage && e.last.at > edge.at+4*deviation {
		return searchGap // the edge has passed, and the mean has yet to show it
	}
	if e.phase == computing && e.average < slowAverage && !e.last.limited {
		edge.at += e.average
	}
	return min(max(edge.at-2.2*deviation-e.last.at, step), sparseGap, max(e.rests.exchange.mean/2, searchGap))
}
