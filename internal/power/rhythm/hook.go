package rhythm

import (
	"time"

	"splay/internal/base/mono"
)

// hookEdges takes edges from the marks that a job makes through its hook. A mark
// may be in the wrong place, so they count only where the sensors show no rhythm
// of their own, and the exchange gets whatever it is seen to draw between them.
type hookEdges struct {
	cycle  *cycle  // nil before the first mark
	marked float64 // when the last one came
	// highest is the highest draw between the marks of the latest exchanges, the present one first.
	highest [3]plateau
}

// Edge takes a mark from the job's hook.
func (e *Estimator) Edge(now mono.Time, compute bool) {
	h, t := &e.marks, e.seconds(now)
	if h.cycle == nil {
		h.cycle = newCycle(e)
	}
	h.marked = t
	if v := (verdict{computing: compute, after: t, at: t}); !h.cycle.agrees(v) {
		h.cycle.cross(v)
		h.cycle.whole = true
		if !compute && h.highest[0].samples > 0 {
			h.highest = [3]plateau{1: h.highest[0], 2: h.highest[1]}
		}
	}
}

// Wait records that the job is being kept waiting in its hook for so long.
func (e *Estimator) Wait(wait time.Duration) {
	for _, c := range [...]*cycle{e.draw.cycle, e.flag.cycle, e.marks.cycle} {
		if c != nil {
			c.waited += wait.Seconds()
		}
	}
}

func (h *hookEdges) observe(e *Estimator, r reading) {
	c := h.cycle
	if c == nil {
		return
	}
	c.advance(r.at)
	// The sensor's lag is not known exactly, so the start of an exchange is left out.
	into := r.at - c.since
	if c.phase != quiet || into < min(sparseGap, c.rests.exchange.mean/2) {
		return
	}
	limit := float64(e.limits.inForce(r.at).watts) * e.levels.reach
	switch {
	case r.throttled && (e.slow() || r.watts > nearLimit*limit):
		h.highest[0].follow(1.2*limit, r.noise)
	case into > e.average:
		h.highest[0].follow(r.watts, r.noise)
	}
}

func (h *hookEdges) credible(e *Estimator) bool {
	c := h.cycle
	if c == nil || e.last.at > h.marked+max(levelMemory, 4*c.period()) {
		return false
	}
	// A slow sensor that keeps time shows how long an exchange lasts at least.
	d := e.draw.cycle
	return !d.known() || c.known() && c.rests.exchange.mean > 0.8*d.rests.exchange.mean-e.average
}

func (h *hookEdges) restDraw(e *Estimator) float64 {
	if highest := max(h.highest[0].mean, h.highest[1].mean, h.highest[2].mean); highest > 0 {
		return highest
	}
	return e.levels.rest
}

// shallowExchange returns the draw between the marks of an exchange, if the sensors bear that out as a phase of its own, and else 0.
// A job that goes through 1,200, 2,000 and 1,650 W draws the same whichever of its two lows is the exchange. The draw alone
// takes the deeper, which can more than double the job's swing. Marks that are in the wrong place have the compute phase's draw
// between them, or only a moment of a step on the way down.
func (h *hookEdges) shallowExchange(e *Estimator) float64 {
	if e.slow() || !h.credible(e) {
		return 0
	}
	draw := h.restDraw(e)
	if draw > e.levels.high()*(1-e.levels.hysteresis()) || draw < e.levels.distinct(e.levels.rest) {
		return 0
	}
	return draw
}
