package level

import (
	"math"

	"splay/internal/power/lease"
)

// An observer compares what the claims predicted with what the nodes then measured:
//
//	measured(t) = predicted(t − delay) + bias + surprise(t) × (1 − F) × S
//
// S and F are as in outlook, so the surprise is an error in β. Both sides include the
// ballast, and so it does not matter whether a node can tell ballast from its job.
type observer struct {
	past    [200]prediction // a ring that covers the slowest sensors
	count   int
	seconds float64 // for which it has compared

	bias     float64 // in watts
	surprise float64
	// smoothed is the surprise as the feed saw it, and usual is the largest of late that chance explains.
	smoothed, usual float64
	// over and under are the surprises to be ready for, each way. Both are positive.
	over, under float64

	// skew is the mean of each step of drawing.ahead, less that of the step in which an offer
	// acts. An edge that is overdue is always expected at once, so it is not 0.
	skew [aheadSlots]float64
}

// A prediction is made at an age of the feeder.
type prediction struct {
	age     float64
	watts   float64 // the draw beside the fixed one, the bias and idle
	idle    float64 // the ballast of accelerators with no job
	open    float64 // (1 − F) × S
	running float64 // the summed peak of the accelerators that it is of
}

func (o *observer) predict(p prediction) {
	o.past[o.count%len(o.past)] = p
	o.count++
}

// recall returns the prediction made at an age, and how far those within edgeSlackS of it lay under and over it.
func (o *observer) recall(age float64) (p *prediction, under, over float64) {
	low, high := math.Inf(1), math.Inf(-1)
	for i := o.count - 1; i >= max(o.count-len(o.past), 0); i-- {
		q := &o.past[i%len(o.past)]
		if p == nil || p.age > age {
			p = q
		}
		if q.age < age-edgeSlackS {
			break
		}
		if q.age < age+edgeSlackS {
			low, high = min(low, q.watts), max(high, q.watts)
		}
	}
	return p, p.watts - low, high - p.watts
}

// compare takes the survey's measurement. The mean reading in it is a renewal old,
// and the mean prediction was for half a renewal after the offer's lead. The part stalled of the jobs is in a stall.
func (o *observer) compare(r *round, calm, stalled float64) {
	if o.count == 0 || r.rejoining() {
		return
	}
	p, under, over := o.recall(r.age - (r.mean(r.lead+r.sensing) + lease.Renewal*3/2).Seconds())
	if r.running > p.running { // a job has started, and the readings may or may not show it yet
		return
	}
	// Jobs and nodes that have gone since are no surprise.
	miss := r.measured - r.fixed - p.idle - p.watts*r.running/max(p.running, 1)
	o.seconds += r.elapsed
	o.bias += (miss - o.bias) * weight(r.elapsed, min(o.seconds/2, biasMemoryS))
	// A bias that came from jobs computing more than their claims said must stall with them,
	// or the feeder would count on watts that nobody draws, and fill too little.
	if stalled > troubled {
		o.bias -= max(o.bias-max(miss, 0), 0) * stalled * weight(r.elapsed, stalledBiasS)
	}
	// Nor is a large edge that comes a little early or late, which foreseen allows for.
	miss -= o.bias
	miss -= clamp(miss, min(r.chance()/4-under, 0), max(over-r.chance()/4, 0))
	o.surprise = clamp(miss/max(p.open, r.width, 1), -1, 1)
	o.smoothed += (o.surprise*r.draw.blur() - o.smoothed) * weight(r.elapsed, staggerS)
	o.remember(r, calm)
}

// remember works out the surprises to be ready for.
func (o *observer) remember(r *round, calm float64) {
	d := &r.draw
	chance, unforeseen := d.part(max(r.chance(), r.width/4)), d.part(d.unforeseen)
	// What is seen in a lock or a stall says nothing of the usual error.
	o.usual = min(max(o.usual*(1-weight(r.elapsed, mix(alarmMemoryS, surpriseMemoryS, calm))), calm*math.Abs(o.smoothed)), chance)
	// Only jobs whose edges are not known can surprise again by more than chance, and they do so within a few cycles.
	fade := 1 - weight(r.elapsed, clamp(surpriseCycles*d.cycles/max(d.unforeseen, r.chance(), 1), alarmMemoryS, Window.Seconds()))
	o.over = min(max(o.over*fade, o.smoothed, o.usual), unforeseen+max(o.usual, chance/2))
	o.under = min(max(o.under*fade, -o.smoothed, o.usual), unforeseen+max(o.usual, chance/2))
	// Jobs that began to compute together will end together, and those whose edges are not known will not say when.
	o.under = max(o.under, min(o.over, unforeseen)*together)
}

// foreseen returns how far the known edges will take β up and down around the time that an offer acts.
// A limit acts on a job as it starts, but ballast must be there before the job ends, so it looks further for a fall.
func (o *observer) foreseen(r *round) (rise, fall float64) {
	for i, watts := range r.draw.ahead {
		change := watts - r.draw.ahead[1]
		o.skew[i] += (change - o.skew[i]) * weight(r.elapsed, min(r.age, biasMemoryS))
		if change -= o.skew[i]; i <= aheadSlots/2 {
			rise = max(rise, change)
		}
		fall = max(fall, -change)
	}
	return r.draw.part(rise), r.draw.part(fall)
}
