package corridor

import "splay/internal/base/site"

// protectedGain keeps protected jobs at their peaks until the ceiling is far under any floor.
const protectedGain = 20

// protect sets the highest level of the protected jobs. A node that has only those keeps their peaks with no lease. On one that also has
// others, what they have above its even limit takes up width that no least draw can close, so it gets half of the least width at most.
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
