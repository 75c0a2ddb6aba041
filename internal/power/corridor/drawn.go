package corridor

import (
	"math"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// drawnFor is how long a feeder's measured draw is remembered.
const drawnFor = time.Minute

// Drawn is what a feeder has lately been measured to draw. A site that feedback has kept
// so far is sealed about that draw, so that sealing is no step. The zero Drawn is ready for use.
type Drawn struct {
	latest  site.Watts
	past    history
	average average
	// whole has the readings that covered nearly all of the nodes, and none does before wholeFrom.
	whole     history
	wholeFrom mono.Time
	// bound is since when the site has had any limit, or 0 if it has none.
	bound mono.Time
}

// Note takes the draw, and whether the site has any limit.
func (d *Drawn) Note(now mono.Time, watts site.Watts, bounded bool) {
	d.latest = watts
	d.average.note(now, float64(watts), meanOver)
	d.past.note(now, Range{watts, watts}, time.Second, drawnFor)
	if now >= d.wholeFrom {
		d.whole.note(now, Range{watts, watts}, time.Second, drawnFor)
	}
	if !bounded {
		d.bound = 0
	} else if d.bound == 0 {
		d.bound = now
	}
}

// Covers takes how many of the feeder's nodes are heard. The readings lag behind that by up to some time.
func (d *Drawn) Covers(now mono.Time, heard, nodes int, lag time.Duration) {
	const mayMiss = 20 // one in so many
	if mayMiss*(nodes-heard) > nodes {
		d.wholeFrom = now.Add(lag) + 1
	}
}

func (d *Drawn) since(at mono.Time) Range { return d.past.hull(Range{d.latest, d.latest}, at) }

// middle returns the middle of the draw's range in the last few cycles, if the site has had a limit all that time.
func (d *Drawn) middle(now mono.Time) (watts site.Watts, known bool) {
	const span = 15 * time.Second
	seen := d.since(now.Add(-span))
	return seen.Least + seen.Width()/2, d.bound != 0 && now.Sub(d.bound) >= span
}

// widenByDraw returns a range of sums that also covers the measured draw under the present limits, as far as it then stays within the narrowest bound.
//
// A reading that missed nodes is too low, and would take the range down to that width. A feeder that has only just been heard would then
// lose up to a whole bound of its first window. So such a reading counts no lower than [Keeper.unseenRise] allows.
func (k *Keeper) widenByDraw(now mono.Time, r Range) Range {
	d, rest, width := k.drawn, k.rest(), k.narrowest()
	from := max(d.bound, now.Add(-drawnFor))
	seen := d.since(from).minus(Range{rest, rest})
	lowest := r.Least - k.unseenRise() + rest
	seen.Least = max(seen.Least, d.whole.hull(Range{lowest, lowest}, from).Least-rest)
	// Readings that are not taken together miss the extremes, and one of under nothing is of nodes that were not heard.
	// The highest was surely drawn, so it counts whether or not it fits.
	r.Most = max(r.Most, seen.Most+width/32)
	r.Least = min(r.Least, max(seen.Least-width/8, 0, r.Most-width))
	r.Most = max(r.Most, min(seen.Most+width/8, r.Least+width))
	return r
}

// unseenRise returns how far the draw is taken to have risen before the nodes first reported: by all that their limits were above their floors, and by the largest job's floors.
func (k *Keeper) unseenRise() site.Watts {
	var aboveFloors, largest site.Watts
	jobs := map[site.JobID]site.Watts{}
	for _, m := range k.members {
		if m.report == nil {
			continue
		}
		aboveFloors += m.aboveFloor
		for i := range m.report.Groups {
			if group := &m.report.Groups[i]; group.Open {
				jobs[group.Job] += site.Watts(group.Slots.Count()) * (m.Hardware.Floor - m.Hardware.Idle)
				largest = max(largest, jobs[group.Job])
			}
		}
	}
	return aboveFloors + largest
}

// aboveFloor returns by how much feedback has raised the limits of the working accelerators. It is all that a node can draw
// if an earlier keeper has given it orders, or if its new agent does not know the limits.
func (r *Report) aboveFloor(hw *site.Hardware) (watts site.Watts) {
	for i := range r.Groups {
		group := &r.Groups[i]
		switch count := site.Watts(group.Slots.Count()); {
		case !group.Fresh || group.Limit == 0:
			watts += count * anything(hw).Most
		case group.Open:
			watts += count * max(hw.Cost(group.Limit)-hw.Cost(hw.Floor), 0)
		}
	}
	return watts
}

// Edges are what a feeder's draw is known to lie between, and by how much its sensors may err. The zero Edges know nothing.
type Edges struct {
	Range
	tolerance site.Watts
}

// Edges returns those of the last moment.
func (k *Keeper) Edges(now mono.Time) Edges {
	const deviations = 5
	var bias, variance float64
	for _, m := range k.members {
		if k.partial || m.silent(now) || m.report.Soft {
			return Edges{}
		}
		for _, group := range m.report.Groups {
			count, most := float64(group.Slots.Count()), float64(group.Holds.Most+m.Hardware.Idle)
			noise := most * m.Hardware.SensorNoise
			bias, variance = bias+count*most*m.Hardware.SensorError, variance+count*noise*noise
		}
	}
	rest, tolerance := k.rest(), site.Watts(bias+deviations*math.Sqrt(variance))
	return Edges{k.ledger.past.hull(k.ledger.sums, now.Add(-silence)).plus(Range{rest, rest}), tolerance}
}

// Correct returns the best estimate of the feeder's draw, from the sum of its nodes' readings. A sum that is outside the corridor by
// no more than the sensors may err is taken to be at its edge. One that is further out stands, and can contradict the ledger.
func (e Edges) Correct(measured site.Watts) site.Watts {
	if measured < e.Least-e.tolerance || measured > e.Most+e.tolerance {
		return measured
	}
	return min(max(measured, e.Least), e.Most)
}
