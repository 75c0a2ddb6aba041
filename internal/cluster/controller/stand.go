package controller

import (
	"cmp"
	"slices"
)

// DefaultStandFrom is about as many sealed nodes as one core can renew the leases of. Standing nodes take an eighth of that, but
// lend nothing, and a dead one is noticed later. So a smaller site goes on renewing: see journal/standing-nodes.md.
const DefaultStandFrom = 4000

func (c *Config) standFrom() int { return cmp.Or(c.StandFrom, DefaultStandFrom) }

// stands returns [corridor.Contract.Stands].
func (l *leader) stands() bool {
	return l.state.Total().Nodes >= l.config.standFrom()
}

// MayStand reports whether the site is so large that its nodes may be standing. It allows for a state from a backup of a much smaller site.
func (c *Controller) MayStand() bool {
	const growth = 4
	return growth*c.state.Total().Nodes >= c.config.standFrom()
}

// metered returns [allocator.Node.Metered], given the limits above the node.
func (c *Controller) metered(above []int) bool {
	return slices.ContainsFunc(above, func(element int) bool { return c.state.Tree().Elements[element].Meter != 0 })
}
