// Package roofline works out, from a scenario's physics alone, the most goodput that its cap allows.
//
// It is a fluid model. The jobs' phases interleave perfectly, so only the mean of their watts must fit
// the cap. Each watt goes where it buys the most work, and moves there at once. A job starts the moment
// that it fits. Faults, fairness and the swing promise are left out, since they only cost goodput.
package roofline

import (
	"slices"
	"time"

	"splay/internal/lab/scenario"
)

// Bounds are the most goodput under two ways of paying for a watt.
type Bounds struct {
	// Physical pays for the watts that are drawn.
	Physical float64
	// Granted pays for those that the limits allow, as any scheme of grants must.
	Granted float64
	// Roofline is the one that applies: Physical if a surge rating lets the limits pass the grants.
	Roofline float64
}

// lateStart is about how long a cluster takes to lift its nodes off their floors.
const lateStart = 4 * time.Second

// Of returns a scenario's bounds.
func Of(s *scenario.Scenario) Bounds {
	b := Bounds{Physical: most(s, drawn)}
	b.Granted = min(most(s, allowed), b.Physical)
	if b.Roofline = b.Granted; s.Site.Surge != nil {
		b.Roofline = b.Physical
	}
	return b
}

// most returns the best goodput of any manner. Where jobs end, the greedy one need not be the best:
// work that is not done before the settle time is left to count after it, and the order of starts
// decides which cards stand idle.
func most(s *scenario.Scenario, pay payment) float64 {
	manners := []manner{{}}
	if slices.ContainsFunc(s.Groups, func(g scenario.Group) bool { return g.WorkS != nil }) {
		late := min(lateStart, scenario.Seconds(s.SettleS))
		manners = []manner{{}, {begins: late}, {inOrder: true}, {begins: late, inOrder: true}}
	}
	best := 0.0
	for _, m := range manners {
		best = max(best, newFlow(s, pay, m).goodput())
	}
	return best
}
