package sim

import (
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/controller"
)

// clusterID is that of every simulated cluster.
const clusterID consensus.ClusterID = 1

// exchangeMemberships takes the version of the membership that a request shows, and puts the server's in its place for
// the reply. It reports whether the node may be served.
func (l *life) exchangeMemberships(p *packet) bool {
	// An allocator asks the controllers for the version ten times a second, and tells them of a later one. Here that takes no time.
	controllers := []*life{l}
	if l.allocator {
		controllers = nil
		for _, m := range l.world.control.all {
			if m.life != nil && !m.allocator {
				controllers = append(controllers, m.life)
			}
		}
	}
	seen := p.membership
	p.membership = 0
	for _, c := range controllers {
		p.membership = max(p.membership, c.controller.Members().Version)
	}
	if seen > p.membership {
		for _, c := range controllers {
			c.later(handOver, func(*life) { c.controller.Witness(clusterID, seen) })
		}
	}
	if l.allocator {
		return len(controllers) == 0 || controller.MayServe(p.membership, seen)
	}
	return controller.MayServe(p.membership, seen) && l.controller.Standing() != consensus.Superseded
}
