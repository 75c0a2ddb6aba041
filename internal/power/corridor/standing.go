package corridor

import (
	"iter"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A standing node asks only once a second: see lease/stand.go. The ledger needs no more, since a node widens only by an order and
// counts as last entered meanwhile. But the corridor would move slowly. So the keeper says whom to call for an order,
// and a node asks by itself once an order holds.

// A change of under 1/callWorth of the peak waits for the node's heartbeat.
const callWorth = 100

// Excuse records that a node need not ask again until so long after its latest report.
func (k *Keeper) Excuse(id site.NodeID, leave time.Duration) {
	if m := k.index[id]; m != nil {
		m.leave = leave
	}
}

// Opened reports whether the ledger has opened.
func (k *Keeper) Opened() bool { return k.opened }

// Awaited yields the standing nodes that the latest plan has an order for that is worth a call.
func (k *Keeper) Awaited(now mono.Time) iter.Seq[site.NodeID] {
	return func(yield func(site.NodeID) bool) {
		for _, m := range k.members {
			idle := m.leave > 0 && !m.pending && !m.silent(now)
			if idle && k.worthCalling(now, m) && !yield(m.ID) {
				return
			}
		}
	}
}

func (k *Keeper) worthCalling(now mono.Time, m *member) bool {
	slight, worth := m.Hardware.Peak/callWorth, false
	for i := range m.report.Groups {
		group := &m.report.Groups[i]
		next := k.proposer.propose(m, group)
		worth = worth || group.Tests && group.Least > group.Shows
		if next == group.Setting || next == (Setting{}) {
			continue
		}
		waits := group.Job != 0 && !group.Open
		moves := max(next.Limit-group.Limit, group.Limit-next.Limit, next.Least-group.Least, group.Least-next.Least)
		worth = worth || waits || moves >= slight
	}
	if !worth {
		return false
	}
	orders, _, _ := k.fitting(now, m)
	return orders != nil
}

// HasNews reports whether the node's settings have all acted, and its keeper could use a later report than this one.
// What a job is seen to need changes slowly, and waits for the next.
func (n *Node) HasNews(now mono.Time, told *Report) bool {
	news := n.ticket != told.Ticket || n.firm != told.Firm
	for i := range told.Groups {
		group := &told.Groups[i]
		for slot := range group.Slots.All {
			c := &n.cards[slot]
			if now < c.settles {
				return false
			}
			news = news || c.granted != group.Setting || c.holds != group.Holds || c.use.Job != group.Job || c.use.Shows != group.Shows
		}
	}
	return news
}
