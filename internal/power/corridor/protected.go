package corridor

import (
	"slices"

	"splay/internal/base/site"
)

// protectedGain keeps protected jobs at their peaks until the ceiling is far under any floor.
const protectedGain = 20

// protect sets the highest level of the protected jobs. Their nodes' allocations normally cover their peaks. Where one does not,
// what they have above it takes up width that no least draw can close, so it gets half of the least width at most.
func (p *planner) protect(narrowest site.Watts) {
	p.protected = highest(0, fullLevel, func(l level) bool {
		above := p.sum(func(it *item) site.Watts {
			if !it.Protected {
				return 0
			}
			return max(min(l.of(it.hw), it.job.need)-it.firm, 0)
		})
		return above <= part(busyWidth/2, narrowest)
	})
}

// giveWay lowers the ceiling until the ordinary jobs leave room in the corridor for what the protected ones lack. Watts then
// pass from the first to the second inside the corridor, which is far quicker than moving it.
func (p *planner) giveWay(k *Keeper) {
	rise := func(it *item, ceiling level) site.Watts {
		if it.Fresh || !it.Open {
			return 0
		}
		goal := min(p.goal(it, ceiling), max(it.job.need, it.hw.Floor))
		if !it.Protected || goal <= it.Limit+p.step.of(it.hw) {
			goal = min(goal, it.Limit)
		}
		return it.hw.Cost(goal) - it.hw.Cost(it.Limit)
	}
	full := p.ceiling
	if !k.opened || !slices.ContainsFunc(p.items, func(it item) bool { return rise(&it, full) > 0 }) {
		return
	}
	_, up := k.ledger.room()
	up = max(up-part(startReserve, k.narrowest()), 0)
	p.ceiling = highest(min(full, fullLevel/protectedGain), full, func(l level) bool {
		return p.sum(func(it *item) site.Watts { return rise(it, l) }) <= up
	})
}

// firmLimits are the limits that a node's accelerators are sure to keep with no lease.
type firmLimits struct{ protected, others site.Watts }

// divideFirm gives the protected accelerators what an even limit on all of them comes to, up to their peaks, and the others the rest.
func divideFirm(even site.Watts, protected int, hw *site.Hardware) firmLimits {
	first, all := site.Watts(protected), site.Watts(hw.Accelerators)
	if first == 0 || first == all || even <= hw.Floor {
		return firmLimits{even, even}
	}
	above := all * (even - hw.Floor)
	each := min(above/first, hw.Peak-hw.Floor)
	return firmLimits{hw.Floor + each, hw.Floor + (above-first*each)/(all-first)}
}

func (f firmLimits) of(protected bool) site.Watts {
	if protected {
		return f.protected
	}
	return f.others
}

func (r *Report) firm(hw *site.Hardware) firmLimits {
	protected := 0
	for i := range r.Groups {
		if r.Groups[i].Protected {
			protected += r.Groups[i].Slots.Count()
		}
	}
	return divideFirm(r.Firm, protected, hw)
}

func (n *Node) divideFirm(even site.Watts) firmLimits {
	protected := 0
	for i := range n.cards {
		if n.cards[i].use.Protected {
			protected++
		}
	}
	return divideFirm(even, protected, n.hw)
}
