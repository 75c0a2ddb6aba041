package corridor

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// This file is the planner's use of a store that gives. Such a store carries the jobs' peaks, so the corridor need only
// hold their mean. One that stayed up at their peaks would fill the store in their rests, and ballast would burn again.

const (
	// meanOver is the time constant of each of the two stages that smooth a feeder's draw.
	meanOver = 8 * time.Second
	// aboveMean is how far the corridor's top is over that mean, as a part of the narrowest bound.
	aboveMean = 0.4
	// lentUse is the part of its watts on which a feeder plans the limits that a store raises. The rest is for watts that change hands.
	lentUse = 0.995
)

// average follows the mean of a draw that swings.
type average struct {
	at          mono.Time
	rough, mean float64
}

func (a *average) note(now mono.Time, watts float64, over time.Duration) {
	if a.at == 0 {
		a.rough, a.mean = watts, watts
	}
	weight := min(now.Sub(a.at).Seconds()/over.Seconds(), 1)
	a.rough += weight * (watts - a.rough)
	a.mean += weight * (a.rough - a.mean)
	a.at = now
}

// lean lowers the ceiling toward the mean draw, as far as the store makes that up to the jobs.
func (p *planner) lean(now mono.Time, k *Keeper) {
	if k.offer == (Stamp{}) || k.terms.Store.Give == 0 || now.Sub(k.offer.At) > k.terms.Store.For {
		return
	}
	store := k.terms.Store
	top := site.Watts((1-store.Ending)*k.drawn.average.mean) + part(aboveMean, k.narrowest()) - k.rest()
	forMean := highest(0, p.ceiling, func(l level) bool {
		return p.sum(func(it *item) site.Watts { return it.shut(p.goal(it, l)).Most }) <= top
	})
	var needed level
	for i := range p.items {
		if it := &p.items[i]; it.Job != 0 {
			short := it.hw.Afford(part(min(store.Give, p.wished.give), it.hw.Peak))
			needed = max(needed, level((min(it.job.need, it.hw.Peak)-short)*site.Watts(fullLevel)/it.hw.Peak))
		}
	}
	p.ceiling = min(p.ceiling, max(forMean, needed))
}

// raise returns the part of their peaks by which the limits can be over their settings, all alike, on the watts that the feeder has.
func (p *planner) raise(now mono.Time, k *Keeper, share site.Watts) float64 {
	store := k.terms.Store
	if store == nil || store.Give == 0 || p.rests {
		return 0
	}
	if store.Beyond {
		var floors site.Watts
		for _, m := range k.members {
			if !m.silent(now) {
				floors += m.Hardware.NodeFloor()
			}
		}
		share += part(max(k.terms.Ratio-1, 0), share+floors)
	}
	steps := highest(0, fullLevel/giveStep, func(steps level) bool {
		cost := p.sum(func(it *item) site.Watts {
			limit := it.Limit
			if it.Open && it.Job != 0 {
				limit = min(limit+it.hw.Afford((steps*giveStep).of(it.hw)), it.hw.Peak)
			}
			return it.hw.Cost(limit) - it.hw.Cost(it.hw.Floor)
		})
		return cost <= part(lentUse, share)
	})
	return float64(steps*giveStep) / float64(fullLevel)
}
