package main

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// checkInForce requires that the grants fit any cap that a fresh read says is in force, at some instant of the read.
func checkInForce(r *record, v *verdict) {
	steps := make([][]step, len(r.Holds))
	for node := range steps {
		steps[node] = r.steps(node)
	}
	var count int
	for _, answer := range r.InForceReads {
		if answer.Stale || answer.Watts == 0 {
			continue
		}
		var least float64
		for node := range steps {
			least += floorW + slices.MinFunc(during(steps[node], answer.span), func(a, b step) int { return cmp.Compare(a.watts, b.watts) }).watts
		}
		count++
		if least > answer.Watts {
			v.breach("in %v a cap of %.0f W was said to be in force, and the nodes held at least %.0f W", answer.span, answer.Watts, least)
		}
	}
	v.saw("%d fresh reads of the cap in force", count)
}

// checkStanding requires that every node stands once the site is calm. Its evidence says how much standing the other checks saw.
func checkStanding(r *record, v *verdict) {
	var leased time.Duration
	for node := range r.Holds {
		for _, lease := range r.leases(node) {
			leased += max(min(lease.Until, r.Load.Until)-max(lease.From, r.Load.From), 0)
			if lease.Until > r.Ended-calm/5 && lease.From < r.Ended {
				v.breach("%s still had a lease in %v, and the site was calm from %v", nodeName(node), lease, r.Ended-calm)
			}
		}
	}
	share := 1 - leased.Seconds()/r.Load.length().Seconds()/float64(len(r.Holds))
	v.saw("%d nodes, which had no lease for %.0f%% of the load", len(r.Holds), 100*share)
}

// siteDraw returns the true draw of the whole site, for as long as every node has logged its own.
func (r *record) siteDraw() (draws []draw) {
	logged := span{0, never}
	for _, own := range r.Draws {
		if len(own) == 0 {
			return nil
		}
		logged = span{max(logged.From, own[0].From), min(logged.Until, own[len(own)-1].Until)}
	}
	var watts float64
	steps := r.drawSteps(wholeSite)
	for i := 0; i+1 < len(steps); i++ {
		watts += steps[i].drawW
		if s := (span{steps[i].at, steps[i+1].at}); s.length() > 0 && s.within(logged) {
			draws = append(draws, draw{span: s, Watts: watts})
		}
	}
	return draws
}

// checkGrid holds the site's true draw to the grid's limit in every window. It excuses nothing, so its scene cuts no cap and stops no hardware.
func checkGrid(r *record, v *verdict) {
	draws := slices.DeleteFunc(r.siteDraw(), func(d draw) bool { return d.From < r.Load.From })
	var widest float64
	reported := -gridWindow
	for i, d := range draws {
		var swing float64
		for j := i - 1; j >= 0 && draws[j].Until > d.From-gridWindow; j-- {
			swing = max(swing, d.Watts-draws[j].Watts, draws[j].Watts-d.Watts)
		}
		widest = max(widest, swing)
		if swing > r.GridW && d.From > reported+gridWindow {
			v.breach("in the %v before %v the draw moved by %.0f W, under a grid's limit of %.0f W", gridWindow, d.From, swing, r.GridW)
			reported = d.From
		}
	}
	v.saw("%d windows of the true draw; the widest swing was %.1f%% of the limit", len(draws), 100*widest/r.GridW)
}

// checkCurtailments holds the site's true draw to each order, plus the shortfall that its answer stated.
// An order is excused only if there was no majority in the second in which the nodes learn of it, or several nodes
// were at fault then. The others can always make up for one.
func checkCurtailments(r *record, v *verdict) {
	draws := r.siteDraw()
	var count, inFaults int
	var closest float64
	for _, order := range r.Curtailments {
		effect, _ := order.Tries.effect()
		if effect.Until == never || order.Holds.Until > r.Ended {
			continue
		}
		learning := span{effect.Until, effect.Until + time.Second}
		absent := slices.DeleteFunc(indexes(len(r.Holds)), func(node int) bool { return !r.excused(learning, node) })
		if len(absent) > 1 {
			continue
		}
		count++
		if slices.ContainsFunc(r.Faults, func(f fault) bool { return f.overlaps(order.Holds) }) {
			inFaults++
		}
		first := sort.Search(len(draws), func(i int) bool { return draws[i].Until > order.Holds.From })
		for _, d := range draws[first:] {
			if d.From >= order.Holds.Until {
				break
			}
			closest = max(closest, d.Watts/order.Watts)
			if d.Watts > order.Watts+order.ShortW {
				v.breach("in %v the draw was %.0f W, under a curtailment to %.0f W for %v", d.span, d.Watts, order.Watts, order.Holds)
				break
			}
		}
	}
	v.saw("%d curtailments of %d, %d of them beside a fault; the highest draw was %.1f%% of its order", count, len(r.Curtailments), inFaults, 100*closest)
}
