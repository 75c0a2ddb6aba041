package allocator

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// lapsesPerMessage is the most lapsed nodes in one message of telemetry.
const lapsesPerMessage = 8 * perMessage

// noteLapse passes on a node's word that its lease had lapsed, about three times for each lapse.
// The nodes of a resting feeder are left without leases on purpose.
func (n *node) noteLapse(now mono.Time, ask *lease.Ask) {
	if ask.Lapsed && now >= n.nextLapse && !n.feeder.loans.Resting {
		n.nextLapse = now.Add(lease.LapseTold / 3)
		n.feeder.lapsed = append(n.feeder.lapsed, n.ID)
	}
}

// takeLapsed returns the next message's part of the nodes that have lapsed.
func (f *feeder) takeLapsed() (some []site.NodeID) {
	count := min(len(f.lapsed), lapsesPerMessage)
	some, f.lapsed = f.lapsed[:count], f.lapsed[count:]
	return some
}
