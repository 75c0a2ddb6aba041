package rhythm

import (
	"math"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/sense"
)

// Estimator follows one task on one node.
//
// Edges can come from the draw, from the throttle flag and from the job's hook.
// Each source keeps a cycle of its own, so that none can mislead another, and the
// draw's is used whenever it is good enough. Every prediction starts from the last
// edge seen, so a job that is thrown out of its stride is found again at its next.
//
// Inside, times are seconds since origin.
type Estimator struct {
	hw      *site.Hardware
	nodes   int
	origin  mono.Time
	average float64 // the sensor's

	limits  limits
	levels  levels
	draw    drawEdges
	flag    flagEdges
	marks   hookEdges
	probe   probe
	assumed assumed

	working bool // the task has drawn more than an idle accelerator
	last    reading
	held    float64   // the limit to which another node of the gang holds the task
	wanted  mono.Time // the next sample
}

// reading is a sample, dated in true time.
type reading struct {
	at, seconds float64 // it stands for so many seconds before at
	watts       float64
	noise       float64 // relative
	throttled   bool
	least       float64 // as in sense.Sample
	onPurpose   bool    // limit is a deliberate delay
	lasted      float64 // seconds since the draw last jumped
	// limit was in force then. A write may act early or late, so the reading may
	// show any from lowest to highest.
	limit, lowest, highest float64
}

// New returns an Estimator that has seen nothing of a task whose limit is the
// floor, and whose job runs on so many nodes.
func New(now mono.Time, hw *site.Hardware, nodes int) *Estimator {
	e := &Estimator{hw: hw, nodes: nodes, origin: now, wanted: now, average: hw.SensorAverage.Seconds(), held: math.Inf(1)}
	e.begin(0)
	e.Limit(now, hw.Floor, false)
	return e
}

// begin forgets what the task drew before a time.
func (e *Estimator) begin(at float64) {
	e.levels, e.draw = newLevels(e.hw, e.nodes, e.slow()), drawEdges{cycle: newCycle(e)}
	e.levels.warm += at
}

// Limit records the task's limit from an instant on. onPurpose marks a
// deliberate delay, which Model leaves out.
func (e *Estimator) Limit(from mono.Time, limit site.Watts, onPurpose bool) {
	e.limits.add(setting{e.seconds(from), float32(limit), onPurpose})
}

// Take takes a sample that was made now.
func (e *Estimator) Take(now mono.Time, s sense.Sample) {
	t := e.seconds(now)
	r := reading{at: max(t-s.Age.Seconds(), e.last.at), watts: max(s.Watts, 1), noise: s.Noise, throttled: s.Throttled, least: s.Least}
	if t < s.Age.Seconds() { // it shows the time before the task
		e.wanted = e.origin.Add(s.Age + time.Millisecond)
		return
	}
	if r.seconds = r.at - e.last.at; r.seconds > longestGap {
		r.seconds = 0
		e.draw.cycle.phase = unseen
		e.draw.cycle.whole = false
	}
	// A job's accelerators are idle while it starts up. That is no exchange, and would overstate its swing.
	if !e.working && r.watts > idleUnder*float64(e.hw.Idle) {
		if e.working = true; e.last.watts > 0 {
			e.begin(r.at)
		}
	}
	if e.slow() && e.nodes == 1 {
		r.limit = float64(e.limits.inForce(r.at).watts)
		e.flag.take(e, r, s.CleanFlag)
	}
	e.last = r
	e.draw.take(e, r)
	e.marks.observe(e, r)
	e.limits.forget(min(e.draw.cycle.sure, r.at-2*(e.average+e.hw.Actuation.Seconds())))
	e.wanted = e.instant(t + e.readingGap(t))
}

// Next returns when the next sample is wanted.
func (e *Estimator) Next() mono.Time { return e.wanted }

// witness returns the cycle whose edges are the best evidence.
func (e *Estimator) witness() *cycle {
	switch c := e.draw.cycle; {
	case !e.slow() && c.known():
		return c
	case e.flag.credible(e):
		return e.flag.cycle
	case e.marks.credible(e):
		return e.marks.cycle
	default:
		return c
	}
}

// restDraw returns what the task draws in a cycle's exchange; 0 if that is not known.
func (e *Estimator) restDraw(c *cycle) float64 {
	switch c {
	case e.flag.cycle:
		return e.flag.rest * (1 + 2*e.hw.SensorNoise)
	case e.marks.cycle:
		return e.marks.restDraw(e)
	}
	return e.levels.rest
}

// faint reports whether the limit at an instant left computing so little above the
// exchange that an edge there may be noise, or the limit's own doing.
func (e *Estimator) faint(at float64) bool {
	lowest, _ := e.limits.bounds(at-searchGap, at+searchGap)
	return e.levels.reach*lowest < e.levels.rest*(1.02+5*e.levels.noise)
}

// pace returns the x at which the gang computes if this node has a limit.
func (e *Estimator) pace(limit float64) float64 { return min(limit, e.held) / float64(e.hw.Peak) }

func (e *Estimator) slow() bool { return e.average >= slowAverage }

func (e *Estimator) seconds(t mono.Time) float64 { return float64(t-e.origin) * 1e-9 }

func (e *Estimator) instant(seconds float64) mono.Time { return e.origin.Add(duration(seconds)) }

func duration(seconds float64) time.Duration { return time.Duration(seconds * 1e9) }
