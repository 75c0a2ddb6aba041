package rig

import "splay/internal/lab/scenario"

// Rewire orders a change of the wiring, once those before it are in force.
func (u *Users) Rewire(next scenario.Rewiring) {
	if u.rewirings = append(u.rewirings, next); len(u.rewirings) == 1 {
		u.sendRewiring()
	}
}

func (u *Users) sendRewiring() {
	u.cluster.Rewire(u.rewirings[0], func() {
		u.meter.Rewired(u.cluster.Now())
		if u.rewirings = u.rewirings[1:]; len(u.rewirings) > 0 {
			u.sendRewiring()
		}
	})
}
