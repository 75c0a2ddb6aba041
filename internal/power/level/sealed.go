package level

import (
	"time"

	"splay/internal/base/mono"
)

// resurvey is the time between two surveys of a sealed feeder, which is that between two of its summaries.
const resurvey = 100 * time.Millisecond

// serveSealed stands for the leveller where a corridor sets the node's limits, and an operator's budget leaves the leader no use
// for the band. It plans nothing, and returns the level that the node has. It only keeps the summary, and the pools that bind, up to date.
func (f *Feeder) serveSealed(now mono.Time, demand *Demand, books Books) Offer {
	if now.Sub(f.planned) >= max(resurvey, f.heartbeat) {
		// What the loops have learnt is of offers that nobody follows. With none, the feeder counts as one whose nodes are
		// just arriving, which is surveyed and not planned. A node that has no order yet is then offered what its neighbours have.
		f.loops = loops{offer: evenOffer(highest)}
		f.plan(now, books)
	}
	return evenOffer(demand.Level)
}

func evenOffer(level float32) Offer {
	return Offer{Level: level, Wide: level, Rest: level, Mean: level, Static: level, Line: level}
}
