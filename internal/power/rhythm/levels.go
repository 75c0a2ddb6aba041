package rhythm

import (
	"math"

	"splay/internal/base/site"
)

// plateau is the mean of the readings since the draw last moved.
type plateau struct{ mean, samples float64 }

func (p *plateau) add(watts float64) {
	p.samples = min(p.samples+1, 16)
	p.mean += (watts - p.mean) / p.samples
}

// follow takes a reading into the highest plateau. One that lies above it by more
// than noise begins a new one.
func (p *plateau) follow(watts, noise float64) {
	switch above, band := watts-p.mean, (3.5*noise+0.002)*p.mean; {
	case p.samples == 0 || above > band:
		*p = plateau{watts, 1}
	case above > -band:
		p.add(watts)
	}
}

// window holds the extremes of some seconds.
type window struct {
	top    plateau // the highest draw
	roomy  int     // readings of it that were well under their limit
	bitten float64 // the highest draw at which a limit bit
	low    float64 // the lowest draw; 0 if there was none
}

// levels learns what the task draws in each phase.
type levels struct {
	slow  bool
	peak  float64
	warm  float64 // a mean holds some of the time before the task until then
	noise float64 // relative, of the typical sample
	// floor is the least limit to which another node of the gang can hold it; 0 if there is none.
	floor float64
	// roomyUnder is the part of what its limit allows under which a draw is the job's own.
	roomyUnder float64
	// ownUnder is the same for the histogram, which needs no room to spare.
	ownUnder float64
	// reach is the draw for each watt of a limit that bites. The cards' overshoot,
	// their sensors' gain and their unequal needs are all in it.
	reach     float64
	mostReach float64 // by the configured bounds
	pressure  float64 // the running mean of draw ÷ limit

	histogram   histogram
	faded       float64 // when it last was
	rest        float64 // the exchange's draw; 0 while none stands out
	likeliest   float64 // the level that is best now, which becomes rest only if it is far better
	spread      float64 // how far above it quiet readings typically lie
	rested      float64 // when the draw was last that low
	unfilled    float64 // rest under a slow sensor, before ballast raised it,
	filledUntil float64 // which it may have done until then
	paused      float64 // the draw in the last long pause; 0 before the first

	windows [2]window // the current one first
	turned  float64   // when the current one began
	summit  summit
	need    float64 // the compute phase's highest natural draw; 0 while limits hide it
}

func newLevels(hw *site.Hardware, nodes int, slow bool) levels {
	l := levels{slow: slow, peak: float64(hw.Peak), noise: hw.SensorNoise, reach: firstReach, roomyUnder: nearLimit, ownUnder: atLimit, histogram: histogram{width: 1.1 * float64(hw.Peak) / bins}}
	l.mostReach = (1 + hw.Overshoot) * (1 + hw.SensorError + l.noise)
	l.warm = hw.SensorAverage.Seconds()
	if nodes > 1 {
		l.floor, l.roomyUnder, l.ownUnder = float64(hw.Floor), gangNearLimit, nearLimit
	}
	return l
}

// hysteresis is the least relative difference between two levels.
func (l *levels) hysteresis() float64 { return max(leastSwing, 5*l.noise) }

// high is the highest draw of late.
func (l *levels) high() float64 { return max(l.windows[0].top.mean, l.windows[1].top.mean) }

// distinct returns the lowest draw that cannot be mistaken for an exchange's. A
// resting limit must allow it, or a compute phase that starts early would not show.
func (l *levels) distinct(rest float64) float64 { return rest * (1.025 + 7*l.noise) }

// obscures reports whether a limit lets computing draw so little more than the exchange that noise can swap them.
func (l *levels) obscures(limit float64) bool { return l.reach*limit < l.rest*(1.01+4*l.noise) }

// threshold is the highest that r may be and still be quiet.
func (l *levels) threshold(r reading) float64 {
	allowed := l.reach * r.limit
	if allowed < l.rest*1.02 { // both phases are held to the limit
		return nearLimit * l.reach * r.lowest
	}
	if l.rest == 0 {
		return 0
	}
	top := min(max(l.high(), l.rest*(1+l.hysteresis())), allowed)
	if l.slow {
		return (l.rest + top) / 2
	}
	room := max(5*r.noise*l.rest, 0.04*(top-l.rest), 6*l.spread)
	if l.floor > 0 {
		top = min(top, max(l.reach*l.floor, l.distinct(l.rest)))
	}
	return l.rest + min(room, (top-l.rest)/2)
}

// take takes a reading that belongs to a level, and to a cycle. It reports whether
// the exchange has turned out to be another part of the job.
func (l *levels) take(r reading, level plateau, c *cycle) (moved bool) {
	l.noise += (r.noise - l.noise) / 32
	l.learnReach(r, level)
	isQuiet, span := r.watts <= l.threshold(r), 1.5*c.period()
	if isQuiet || r.onPurpose { // a pause or a delay must not make it forget what computing draws
		span += longestQuiet
	}
	top := r
	if r.watts < r.least*(1+leastSwing) && l.high() > 0 { // it may be ballast, and not the job's
		top.watts = min(r.watts, l.high())
	}
	l.extremes(top, level, span)
	if !isQuiet {
		l.summit.take(top, level, l)
	}
	if c.phase == quiet && isQuiet && c.known() && r.at-c.since-c.waited > 2*c.rests.exchange.mean {
		if level.samples > 2 && r.lasted > longestDip {
			l.paused = level.mean
		}
		if c.rests.step >= rarePause || float64(c.rests.step)*(c.length+c.rests.exchange.mean) > longestCycle {
			return false
		}
	}

	due := l.count(r, isQuiet, c.period())
	if l.slow {
		l.rest = l.trough()
		if r.least > 0 {
			l.filledUntil = r.at + levelMemory
		}
		if r.at > l.filledUntil || l.rest > 0 && (l.rest < l.unfilled || l.unfilled == 0) {
			l.unfilled = l.rest
		}
		return false
	}
	astray := math.Abs(r.watts-l.rest) > l.hysteresis()*l.rest && r.watts < nearLimit*l.high()
	return (due || astray || l.rest == 0) && l.chooseRest()
}

// count takes a reading into the histogram, and reports whether another second has passed.
func (l *levels) count(r reading, isQuiet bool, period float64) (due bool) {
	h := &l.histogram
	// What is known of the exchange stands for as long as the limit hides it.
	hidden := l.obscures(r.lowest)
	if h.total += r.seconds; isQuiet && !hidden || r.watts < (l.ownUnder-2*r.noise)*l.reach*r.lowest {
		h.add(r.watts, r.seconds, r.lasted)
	}
	if above := r.watts - l.rest; isQuiet && above > 0 { // real exchanges are rougher than the sensor's noise
		l.spread += (min(above, 3*l.spread+0.01*l.rest) - l.spread) / 32
	}
	// A level that does not come back was a pause.
	if isQuiet || hidden {
		l.rested = r.at
	} else if l.rest > 0 && r.at-l.rested > max(longestCycle, 2*period) {
		h.drop(l.rest * (1 + l.hysteresis()))
		l.rested = r.at
	}
	due = r.at-l.faded > 1
	if due {
		if !hidden {
			h.fade(math.Exp((l.faded - r.at) / levelMemory))
		}
		l.faded = r.at
	}
	return due
}

// chooseRest takes for the exchange the level q under which most energy could be handed
// back: (high − q) × the time at or under q. Dips between micro-batches are too
// brief or too shallow to win, and a gang's slow moments too scattered.
// It reports whether that changes which part of the time is quiet.
func (l *levels) chooseRest() (moved bool) {
	h, high := &l.histogram, l.high()
	if high < l.rest*(1+l.hysteresis()) { // the limit hides the swing
		high = max(high, l.summit.mean)
	}
	band := 3 * l.noise
	level, best := h.best(high, high*(1-l.hysteresis()), band)
	if l.rest > 0 {
		l.rest = h.centre(l.rest, band)
	}
	l.likeliest = level
	before, after := h.under(&h.lasting, l.rest*(1+band)), h.under(&h.lasting, level*(1+band))
	moved = math.Abs(level-l.rest) > l.hysteresis()*l.rest && min(before, after) < 0.85*max(before, after)
	margin := betterLevel
	if level > l.rest {
		margin = betterHigherLevel
	}
	if best == 0 || moved && best <= margin*h.worth(high, l.rest*(1+band)) {
		return false
	}
	if l.rest = level; moved { // what passed for a pause may have been the exchange
		l.paused = 0
	}
	return moved
}

// trough is the lowest that a slow sensor has lately shown, if it shows a swing.
func (l *levels) trough() float64 {
	low := l.windows[0].low
	if before := l.windows[1].low; before > 0 {
		low = min(low, before)
	}
	if low *= 1 + 2*l.noise; low < l.high()*(1-l.hysteresis()) {
		return low
	}
	return 0
}

// learnReach raises reach to any draw that is kept up, and lets it fall only while
// the limit is known to bite.
func (l *levels) learnReach(r reading, level plateau) {
	ratio := r.watts / r.highest
	if level.samples == 1 {
		l.pressure = ratio
	}
	l.pressure += (ratio - l.pressure) / 4
	if level.samples < 3 {
		return
	}
	biting := !l.slow && r.throttled && r.watts > l.threshold(r) && r.lowest > 0.98*r.highest && ratio > 0.9*l.reach
	if biting || l.pressure > l.reach*(1+l.noise) {
		l.reach += (min(ratio, l.mostReach) - l.reach) / 8
	}
}

// extremes remembers a reading for at least span seconds.
func (l *levels) extremes(r reading, level plateau, span float64) {
	w := &l.windows[0]
	if r.at-l.turned > max(span, leastWindow) {
		// The highest draw is the natural one if it had room to spare, and no higher limit bit.
		if high := l.high(); w.roomy >= 3 && w.top.mean > high*(1-leastSwing/2) && w.top.mean > w.bitten {
			l.need = high
		}
		l.windows, l.turned = [2]window{1: *w}, r.at
	}
	if r.at > l.warm && (w.low == 0 || r.watts < w.low) {
		w.low = r.watts
	}
	if w.top.follow(r.watts, r.noise); w.top.samples == 1 && w.top.mean == r.watts {
		w.roomy = 0
	}
	if r.watts > w.top.mean*(1-3*r.noise) && w.top.mean < l.roomyUnder*min(l.reach, 1)*r.lowest {
		w.roomy++
	}
	if r.throttled && (l.slow || level.mean > 0.98*l.reach*r.lowest) {
		bite := r.watts
		if l.slow {
			bite = l.reach * r.limit
		}
		if w.bitten = max(w.bitten, bite); l.reach*r.lowest > l.need {
			l.need = 0
		}
	}
	if l.need > 0 && w.top.samples > 3 && w.top.mean > l.need {
		l.outgrow(w.top.mean, r)
	}
}

// outgrow takes a draw that is above the need. If it has room under its limit, it is the new need. If it fills
// its limit, nobody can tell how much more the job wants, and the need is forgotten. A need that followed such
// a draw would always seem to be met:
//
//	0 s   a job is first seen in a long rest, at 230 W    need 230, limit 236
//	14 s  it begins to compute, and wants 1,300 W         it draws the 240 that the limit lets through
//	15 s  the need follows the draw                       need 240, and the limit is as good as right, for ever
func (l *levels) outgrow(draw float64, r reading) {
	switch {
	case draw < atLimit*l.reach*r.lowest:
		l.need = draw
	case draw > l.need*(1+needRoom):
		l.need = 0
	}
}

// duty is the share of the time in which the draw has been over the exchange's.
func (l *levels) duty() float64 {
	if h := &l.histogram; l.rest > 0 && h.total > 0 {
		return max(1-h.under(&h.seconds, l.rest*(1+l.hysteresis()))/h.total, 0)
	}
	return 1
}

// meanDraw is E[min(natural draw, what limit allows)] over a compute phase. A
// draw that a limit has hidden is taken to be as high as the job's need.
func (l *levels) meanDraw(limit float64) float64 {
	top := l.reach * limit
	if l.need > 0 {
		top = min(top, l.need)
	}
	if l.slow {
		return top
	}
	return top - l.histogram.shortfall(l.rest*(1+l.hysteresis()), top)
}
