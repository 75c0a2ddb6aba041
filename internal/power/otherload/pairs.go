package otherload

import (
	"cmp"
	"math"
	"slices"
	"time"

	"splay/internal/base/site"
)

const (
	// The readings of a window are kept, and at least someReadings. With those, over leastSpan, the figure may fall.
	window, leastSpan = time.Minute, 20 * time.Second
	// A noisy meter's are kept for up to longestWindow, until the error of their mean is under wantedError of a reading.
	longestWindow, wantedError = 5 * time.Minute, 0.0015
	// A large rise shows in fewReadings, and a smaller one in someReadings.
	fewReadings, someReadings = 3, 10
	// sureAt is the standard errors by which those few must be over the figure, and clipAt is the
	// standard deviations from their median at which a reading is cut off.
	sureAt, clipAt = 5, 4
	// They keep it from falling if they are suspectAt standard errors over the rest.
	suspectAt = 2.5
	// The figure is marginErrors standard errors over the estimate, and at least leastMargin of the meter's reading.
	marginErrors, leastMargin = 2, 0.001
)

// pair is a reading with the nodes' sum: at its likeliest lag, and at the shortest and the longest that it may have.
type pair struct {
	reading
	sums                  sums
	nodes, later, earlier float64
}

// pairs are the latest, the oldest first.
type pairs []pair

// with adds a pair and drops the old ones. fitted is ps.fitted().
func (ps pairs) with(p pair, fitted pairs) pairs {
	if ps = append(ps, p); len(ps) <= someReadings {
		return ps
	}
	deviation := fitted.deviation()
	ratio := deviation / (wantedError * p.watts)
	wanted := int(ratio * ratio)
	recent := ps.latest(max(len(ps.since(p.at.Add(-window))), someReadings))
	all := ps.latest(max(min(len(ps.since(p.at.Add(-longestWindow))), wanted), len(recent)))
	if older := all[:len(all)-len(recent)]; len(older) >= someReadings {
		older, lately := fitted.latest(len(all) - 1)[:len(older)], fitted.latest(len(recent)-1)
		if apart := deviation * math.Sqrt(1/float64(len(older))+1/float64(len(recent))); math.Abs(older.median()-lately.median()) > sureAt*apart {
			return recent // the older ones are of another load
		}
	}
	return all
}

func (ps pairs) since(at site.Time) pairs {
	i, _ := slices.BinarySearchFunc(ps, at, func(p pair, at site.Time) int { return cmp.Compare(p.at, at) })
	return ps[i:]
}

func (ps pairs) latest(count int) pairs { return ps[max(len(ps)-count, 0):] }

func (ps pairs) enough() bool {
	return len(ps) >= someReadings && ps[len(ps)-1].at.Sub(ps[0].at) >= leastSpan
}

func (ps pairs) medianOf(of func(*pair) float64) float64 {
	values := make([]float64, len(ps))
	for i := range ps {
		values[i] = of(&ps[i])
	}
	slices.Sort(values)
	return (values[len(values)/2] + values[(len(values)-1)/2]) / 2
}

// median returns the median of the meter less the nodes' sum.
func (ps pairs) median() float64 {
	return ps.medianOf(func(p *pair) float64 { return p.watts - p.nodes })
}

// deviation returns the standard deviation of that, from the median change between two readings. So
// neither a wild reading nor a step in the other load counts.
func (ps pairs) deviation() float64 {
	const medianToDeviation = 1.4826 / math.Sqrt2
	last := ps[0]
	return medianToDeviation * ps[1:].medianOf(func(p *pair) float64 {
		change := p.watts - p.nodes - (last.watts - last.nodes)
		last = *p
		return math.Abs(change)
	})
}

// underNodes reports whether the meter reads under the nodes, whatever its lag.
func (ps pairs) underNodes() bool {
	return ps.medianOf(func(p *pair) float64 { return p.watts - meanOfNodes*min(p.later, p.earlier) }) < 0
}

// bounds returns the range in which the other load's mean lies, for any lag that it may have:
//
//	mean(meter) − max(mean(later), mean(earlier))  to  mean(meter) − min(mean(later), mean(earlier))
//
// They differ only while the nodes' draw is on its way up or down.
func (ps pairs) bounds(deviation float64) (low, high float64) {
	low = ps.medianOf(func(p *pair) float64 { return p.watts - max(p.later, p.earlier) })
	high = ps.medianOf(func(p *pair) float64 { return p.watts - min(p.later, p.earlier) })
	if len(ps) <= fewReadings { // One wild reading would carry their mean.
		return low, high
	}
	var meter, later, earlier float64
	for _, p := range ps {
		meter += min(max(p.watts, min(p.later, p.earlier)+low-clipAt*deviation), max(p.later, p.earlier)+high+clipAt*deviation)
		later, earlier = later+p.later, earlier+p.earlier
	}
	count := float64(len(ps))
	return (meter - max(later, earlier)) / count, (meter - min(later, earlier)) / count
}

// An estimate is what the figure should rise or fall to. Each is Kept if the readings do not call for that.
type estimate struct {
	// leapTo is by the latest readings, which show a step in the load. The others are by all.
	leapTo, riseTo, fallTo site.Watts
}

// estimate raises the figure once even the low bound is over it, and lowers it once even the high
// bound is well under it. A leap or a fall goes to the high bound, so a lag errs toward care.
// The figure last leapt at the instant given.
func (ps pairs) estimate(s *Limit, leapt site.Time) estimate {
	deviation, kept := ps.deviation(), float64(s.Kept)
	errorOf := func(some pairs) float64 { return deviation / math.Sqrt(float64(len(some))) }
	marginOf := func(some pairs) float64 { return max(marginErrors*errorOf(some), leastMargin*ps[len(ps)-1].watts) }
	figure := func(some pairs, low, high float64) site.Watts {
		watts := site.Watts(high + marginOf(some))
		if low < float64(s.Most) { // doubt alone is no reason to keep more than for a silent meter
			watts = min(watts, s.Most)
		}
		return max(watts, s.Least)
	}

	e := estimate{s.Kept, s.Kept, s.Kept}
	low, high := ps.bounds(deviation)
	if low > kept && ps.enough() {
		e.riseTo = figure(ps, low, low)
	}
	for _, some := range []pairs{ps.latest(fewReadings), ps.latest(someReadings)} {
		lately, highest := some.bounds(deviation)
		if lately-sureAt*errorOf(some) > kept {
			e.leapTo = max(e.leapTo, figure(some, lately, highest))
		}
		// A rise that the figure still covers must not be averaged away as that falls.
		if highest-suspectAt*errorOf(some) > high {
			high = highest + marginOf(some)
		}
	}
	// The readings from before a leap are of another load, and those since may show that it fell short.
	if some := ps.since(leapt); len(some) > 0 && len(some) < len(ps) {
		lately, highest := some.bounds(deviation)
		if lately-errorOf(some) > kept && len(some) >= fewReadings {
			e.leapTo = max(e.leapTo, figure(some, lately, lately))
		}
		high = max(high, highest)
	}
	if high+2*marginOf(ps) < kept {
		e.fallTo = figure(ps, low, high)
	}
	return e
}
