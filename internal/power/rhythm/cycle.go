package rhythm

import (
	"cmp"
	"math"
)

type phase uint8

const (
	unseen phase = iota
	computing
	quiet
)

// verdict says that the task was computing, or quiet, at an instant. If that is
// news, the edge lies between after and at.
type verdict struct {
	computing bool
	after, at float64
}

// cycle turns one source's edges into the lengths of phases. A compute phase is
// measured in work, so that its end is predicted however the limit moves.
type cycle struct {
	task *Estimator

	// The phase under way.
	phase       phase
	whole       bool    // it was seen to begin
	since, blur float64 // when it began, and the variance of that
	sure        float64 // it is known to have lasted until then
	done        effort  // of a compute phase, up to sure
	free        effort  // the part of that which was not delayed on purpose,
	freeSeconds float64 // and its length
	obscured    bool    // for a part of it, the limit was too low to show an edge
	faint       bool    // it began under a limit that hardly showed that
	waited      float64 // seconds of a quiet phase that the job spent waiting in its hook

	// The phases before it.
	confidence int
	started    float64 // the latest start of compute
	usual      effort  // of one second of late, deliberate delays aside
	paces      int     // phases in usual
	length     float64 // of a compute phase at that pace; 0 before the first

	interrupted interrupted

	work  workload
	rests rests
	trail trail
}

// interrupted is a quiet phase as it stood when compute seemed to begin.
type interrupted struct {
	since, blur, waited, started float64
	confidence                   int
	whole                        bool
	rests                        rests
	blips                        int // that it has been resumed after
}

func newCycle(task *Estimator) *cycle {
	return &cycle{task: task, work: newWorkload(), rests: rests{jitter: newJitter()}}
}

// forget drops the lengths of the phases, but keeps the speed curve.
func (c *cycle) forget() {
	c.confidence, c.paces, c.length, c.whole, c.interrupted = 0, 0, 0, false, interrupted{}
	c.work.samples, c.work.jitter, c.rests = 0, newJitter(), rests{jitter: newJitter()}
}

// agrees reports whether v shows the phase that is under way.
func (c *cycle) agrees(v verdict) bool {
	return c.phase != unseen && v.computing == (c.phase == computing)
}

// take moves the phase on by a verdict.
func (c *cycle) take(v verdict) {
	if !c.agrees(v) {
		c.cross(v)
	}
	c.advance(v.at)
}

// advance records that the phase lasted until t.
func (c *cycle) advance(t float64) {
	limits := &c.task.limits
	for i := uint8(0); c.phase == computing && i < limits.size; i++ {
		if begin, end := limits.span(i, c.sure, t); end > begin {
			s := limits.at(i)
			x := c.task.pace(float64(s.watts))
			c.done.add(x, end-begin)
			if !s.onPurpose {
				c.free.add(x, end-begin)
				c.freeSeconds += end - begin
			}
		}
	}
	c.sure = max(c.sure, t)
}

// cross ends the phase at the edge that v shows, and begins the other.
func (c *cycle) cross(v verdict) {
	after := max(v.after, c.sure)
	width := max(v.at-after, 0)
	edge, blur := after+width/2, width*width/12
	c.advance(edge)
	c.trail.reach(edge, c.phase)
	q := &c.interrupted
	switch {
	case c.blip(edge):
		c.begin(false, q.since, q.blur, q.whole)
		c.sure, c.waited, c.started, c.confidence, c.rests = edge, q.waited, q.started, q.confidence, q.rests
		q.blips++
		return
	case c.phase == quiet:
		*q = interrupted{c.since, c.blur, c.waited, c.started, c.confidence, c.whole, c.rests, q.blips}
	default:
		*q = interrupted{}
	}
	switch seconds := edge - c.since; {
	case !c.whole || seconds <= 0 || c.obscured && c.misread(seconds):
	case c.phase == computing:
		c.learnCompute(seconds, (c.blur+blur)/(seconds*seconds))
	default:
		c.learnQuiet(edge, c.blur+blur)
	}
	c.begin(v.computing, edge, blur, c.phase != unseen)
}

// learnQuiet takes a quiet phase that lasted until end, whose length has that variance.
func (c *cycle) learnQuiet(end, variance float64) {
	seconds := end - c.since
	fits := c.rests.learn(max(seconds-c.waited, seconds/100), variance)
	c.rests.date(end-c.waited, c.started)
	if fits && c.confidence >= 0 && !c.work.strayed {
		c.confidence = min(c.confidence+1, mostConfidence)
	}
}

// misread reports whether the phase, had it lasted so long, is too far from the usual to be one phase.
func (c *cycle) misread(seconds float64) bool {
	if c.phase == computing {
		return c.work.samples > 0 && math.Abs(math.Log(c.done.dot(&c.work.rate))) > mostMisread
	}
	return c.rests.exchange.samples > 0 && math.Abs(math.Log((seconds-c.waited)/c.rests.expected(0).mean)) > mostMisread
}

// unmask dates a start that was seen under ballast, which hides a first micro-batch
// that draws less. One that seems late by no more than a dip is taken
// to have been late by one deviation, so that a longer exchange is still learned in time.
func (c *cycle) unmask(v verdict) verdict {
	rest, half := c.rests.expected(0), (v.at-c.sure)/2
	latest := c.since + c.waited + rest.mean + math.Sqrt(c.rests.variance(rest)+c.blur+half*half/3)
	if late := v.at - half - latest; c.known() && late > 0 && late < min(c.length/3, longestDip) {
		c.sure -= late
		return verdict{true, c.sure, v.at - late}
	}
	return v
}

// blip reports whether a compute phase that ended at t would be too brief to be one.
// A start is acted on at once, so such a mistake is undone afterwards.
func (c *cycle) blip(t float64) bool {
	q := &c.interrupted
	usual := cmp.Or(c.length, math.Inf(1))
	if c.confidence <= 0 { // the length may be that of several cycles
		usual = min(usual, c.since-q.since)
	}
	return c.phase == computing && q.since > 0 && q.blips < mostBlips && t-c.since < min(blipPart*usual, longestBlip)
}

func (c *cycle) begin(compute bool, at, blur float64, whole bool) {
	c.phase, c.whole, c.since, c.sure, c.blur = quiet, whole, at, at, blur
	if compute {
		c.phase, c.started = computing, at
	}
	c.done, c.free, c.freeSeconds, c.waited, c.obscured, c.faint = effort{}, effort{}, 0, 0, false, c.task.faint(at)
}

// learnCompute takes a compute phase, whose length has that relative variance.
func (c *cycle) learnCompute(seconds, variance float64) {
	first := c.work.samples == 0
	// A phase of a reading or two fits anything, so it proves nothing.
	if c.work.learn(&c.done, variance, c.faint || c.task.faint(c.since+seconds), c.task.appetite()) && math.Sqrt(variance)*seconds < mostBlur*c.length {
		c.confidence = min(max(c.confidence+1, c.confidence/2+1), mostConfidence)
	} else if !first {
		c.confidence = max(c.confidence-3, leastConfidence)
	}
	if !c.work.strayed && c.freeSeconds >= seconds/4 {
		// A real change of speed, as on the way up from the floor, is taken at once.
		if math.Abs(c.free.dot(&c.work.rate)/c.freeSeconds*c.length-1) > 0.05 {
			c.paces = 0
		}
		c.paces = min(c.paces+1, paceMemory)
		for i := range c.usual {
			c.usual[i] += (c.free[i]/c.freeSeconds - c.usual[i]) / float64(c.paces)
		}
	}
	if c.paces > 0 {
		c.length = 1 / c.usual.dot(&c.work.rate)
	}
}

// known reports whether the job has a rhythm, and has not left it in this phase.
func (c *cycle) known() bool {
	if c.confidence <= 0 || c.paces == 0 || c.rests.exchange.samples == 0 || !c.whole ||
		c.work.jitter.variance > mostJitter*mostJitter {
		return false
	}
	if c.phase == computing {
		return c.done.dot(&c.work.rate) < 2.5
	}
	return c.sure-c.since < longestQuiet+c.rests.long.mean
}

// period is the length of the longest cycle.
func (c *cycle) period() float64 { return c.length + max(c.rests.exchange.mean, c.rests.long.mean) }
