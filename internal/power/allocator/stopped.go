package allocator

import (
	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// A silent node may have the highest allocation that it can ever have heard of, so no recount frees those watts. But
// an agent that stops with its node at the floor says so as its last word, and the replicated state marks the node
// Stopped. Such a node confirms every lower Part without a word. It still counts at its peak against the loans,
// since its accelerators return to that if the driver reloads.
//
// The invariant is that a node which any up-to-date list shows as Stopped has no allocation. The hard case is a quick restart:
//
//	0      agent 7 writes its boot number to its disk, and sends its last word, which is delayed
//	0.1 s  agent 8 asks a server, whose list says nothing of a stop
//	0.2 s  the last word is committed
//
// So each request carries the boot number of the node's latest last word, and only a server whose list shows that
// one as taken back lets the node raise its allocation. Taking it back is a reweighing. The node is therefore
// not counted until the next epoch, and that epoch's primary cannot end its recount with an older list.

// resumed reports whether this Host's list shows that the node has taken back its latest last word.
func (n *node) resumed(request *wire.Request) bool {
	return !n.Stopped && request.LastStop <= n.LastStop
}

// confirmed reports whether the node is known to have no more than the latest epoch's Part.
func (n *node) confirmed() bool {
	return n.Stopped || n.pledge.confirmed == n.feeder.ledger.Page().Epoch
}

// stoppedWeight returns the node's part of [lease.Load.Stopped].
func (n *Node) stoppedWeight() site.Watts {
	if !n.Stopped {
		return 0
	}
	return n.Weight
}
