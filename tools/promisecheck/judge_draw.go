package main

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

// drawStep is a change in what some nodes draw, or in what they hold.
type drawStep struct {
	at           instant
	drawW, heldW float64
}

// drawSteps returns those of a feeder or the whole site, in order, with an empty one wherever a cap comes into force.
func (r *record) drawSteps(feeder int) (steps []drawStep) {
	for node, draws := range r.Draws {
		if feeder != wholeSite && feeder != node%feeders {
			continue
		}
		for _, d := range draws {
			steps = append(steps, drawStep{at: d.From, drawW: d.Watts}, drawStep{at: d.Until, drawW: -d.Watts})
		}
		held := -floorW
		for _, s := range r.steps(node) {
			steps, held = append(steps, drawStep{at: max(s.at, 0), heldW: s.watts - held}), s.watts
		}
	}
	for _, order := range r.Caps {
		steps = append(steps, drawStep{at: order.Tries.ack().Until + 1})
	}
	slices.SortStableFunc(steps, func(a, b drawStep) int { return cmp.Compare(a.at, b.at) })
	return steps
}

// checkDraw holds the draw of the site, and of each feeder that has a cap, to its rating:
// at most ratio × cap at any instant, and (ratio − 1) × cap × seconds of energy beyond
// the grants. With no rating the draw may not pass the grants.
func checkDraw(r *record, v *verdict) {
	const roundingW = 0.01
	var stretches, beyond int
	var deepest float64
	for feeder := wholeSite; feeder < feeders; feeder++ {
		// The debt is a part of the allowance, and keeps that part when the cap or the rating changes.
		var drawW, heldW, debt, lastAllowanceJ float64
		steps := r.drawSteps(feeder)
		for i := 0; i+1 < len(steps); i++ {
			drawW, heldW = drawW+steps[i].drawW, heldW+steps[i].heldW
			s := span{steps[i].at, steps[i+1].at}
			highest := func(figure func(*capOrder) float64) float64 {
				return r.highest(feeder, s, func(t try) bool { return t.InForce }, figure)
			}
			peakW := highest(func(o *capOrder) float64 { return max(o.Surge.Ratio, 1) * o.Watts })
			if s.length() == 0 || math.IsInf(peakW, 1) || drawW < roundingW && debt == 0 {
				continue
			}
			allowanceJ := highest(func(o *capOrder) float64 { return (o.Surge.Ratio - 1) * o.Watts * o.Surge.Seconds })
			if lastAllowanceJ = cmp.Or(allowanceJ, lastAllowanceJ); lastAllowanceJ > 0 {
				debt = max(debt+(drawW-heldW)*s.length().Seconds()/lastAllowanceJ, 0)
			}
			over := drawW > heldW+roundingW
			if stretches, deepest = stretches+1, max(deepest, debt); over {
				beyond++
			}
			switch {
			case drawW > peakW+roundingW:
				v.breach("in %v the draw was %.0f W, and the rating allows %.0f W (feeder %d; -1 is the site)", s, drawW, peakW, feeder)
			case over && allowanceJ == 0:
				v.breach("in %v the draw was %.0f W under grants of %.0f W and no rating (feeder %d; -1 is the site)", s, drawW, heldW, feeder)
			case over && debt > 1:
				v.breach("in %v the energy beyond the grants passed the rating's %.0f J (feeder %d; -1 is the site)", s, allowanceJ, feeder)
			}
		}
	}
	v.saw("%d stretches of draw, %d of them beyond the grants; at most %.0f%% of a rating was used", stretches, beyond, 100*deepest)
}

// leases returns the spans in which a node had a lease without a break, in order.
func (r *record) leases(node int) (leases []span) {
	for _, h := range r.Holds[node] {
		if last := len(leases) - 1; last >= 0 && h.From <= leases[last].Until {
			leases[last].Until = max(leases[last].Until, h.Until)
		} else if h.length() > 0 {
			leases = append(leases, h.span)
		}
	}
	return leases
}

// allocated reports whether a node had an allocation, lent or not, at any instant of a span.
func (r *record) allocated(node int, s span) bool {
	holds := r.Holds[node]
	first := sort.Search(len(holds), func(i int) bool { return holds[i].From > s.From })
	last := sort.Search(len(holds), func(i int) bool { return holds[i].From >= s.Until })
	return slices.ContainsFunc(holds[max(first-1, 0):max(last, first)], func(h hold) bool { return h.Allocation > 0 })
}

// checkFloors requires a node with no lease to draw no more than its floor and its allocation.
// One that has no allocation must soon burn no ballast. Any other puts that out at the pace of the swing budget.
func checkFloors(r *record, v *verdict) {
	var unleased, burning int
	for node, draws := range r.Draws {
		leases, steps := r.leases(node), r.steps(node)
		for _, d := range draws {
			leasedUntil, leasedAgain := -never+leaseTime, never
			next := sort.Search(len(leases), func(i int) bool { return leases[i].From > d.From })
			if next > 0 {
				leasedUntil = leases[next-1].Until
			}
			if next < len(leases) {
				leasedAgain = leases[next].From
			}
			if d.BallastW > 0 {
				burning++
			}
			if d.Until <= leasedUntil {
				continue
			}
			unleased++
			bare := span{max(d.From, leasedUntil) + 1, min(d.Until, leasedAgain)}
			bare.Until = max(bare.From, bare.Until-1)
			allowed := during(steps, bare)
			if slices.ContainsFunc(allowed, func(s step) bool { return d.Watts > floorW+s.watts }) {
				v.breach("%s drew %.0f W in %v, with no lease and no allocation for that%s", nodeName(node), d.Watts, d.span, r.starved(d.span))
			} else if d.BallastW > 0 && d.Until > leasedUntil+leaseTime && !r.allocated(node, d.span) {
				v.breach("%s burnt %.0f W of ballast in %v, long after its lease", nodeName(node), d.BallastW, d.span)
			}
		}
	}
	v.saw("%d stretches of draw with no lease; %d in all had ballast", unleased, burning)
}
