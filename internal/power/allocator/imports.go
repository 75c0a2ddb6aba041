package allocator

import (
	"slices"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/level"
)

// This file is a Host's part in pooling small feeders' watts. lease/imports.go has the protocol, and level/common.go the policy.

// poolSpan is how many consecutive feeders may pool their watts. It bounds the work of a request.
const poolSpan = 128

// pool is the watts that some of a Host's feeders have in common.
type pool struct {
	exchange  lease.Exchange
	common    level.Common
	importers []*node // whose imports may not have ended, even if they are no longer enrolled
}

// trade does a round of every pool, once the feeders' covers have been seen to. recalling is [Host.recalling].
func (h *Host) trade(now mono.Time, recalling bool) {
	for feeders := range slices.Chunk(h.feeders, poolSpan) {
		p := feeders[0].pool
		p.importers = slices.DeleteFunc(p.importers, func(n *node) bool {
			if !n.keepsImport(now, recalling) {
				p.exchange.Expire(now, n.feeder.ledger, &n.importer)
			}
			n.importing = n.importer.Watts() > 0
			return !n.importing
		})
		small := 0
		for _, f := range feeders {
			if f.ledger.Primary() && h.pools(f) {
				small++
			}
		}
		p.exchange.Begin()
		for _, f := range feeders {
			p.exchange.Enter(now, f.ledger, small > 1 && h.pools(f), now.Sub(f.floorless) < lately)
		}
		p.exchange.Settle()
	}
}

// pools reports whether a feeder is one that gains by pooling. A sealed one's limits move only as its corridor
// orders, and one whose named limits can bind has no room.
func (h *Host) pools(f *feeder) bool {
	return len(f.nodes) > 0 && len(f.nodes) <= h.smallFeeder && len(h.feeders) > 1 && !h.sealed() && !f.limits.Any()
}

// addPool adds to a node's books what it has imported, and what it could.
func (n *node) addPool(now mono.Time, books *level.Books, ask *lease.Ask, leased bool) {
	f := n.feeder
	f.pool.exchange.Take(f.ledger, &n.importer, ask)
	if n.held() < -n.spare {
		f.floorless = now
	}
	books.Held += n.importer.Watts()
	books.Imported, books.Deficit = f.ledger.NetImports(), f.deficit
	if leased && f.ledger.Trades() {
		books.Common, books.MostImports, books.Importable = &f.pool.common, f.ledger.MostImports(), f.pool.exchange.Spare(f.ledger)
	}
}

// recall returns how many of some watts the node can have from its own feeder, which takes back its exports for that.
func (n *node) recall(watts site.Watts, books *level.Books) site.Watts {
	f := n.feeder
	if books.Common == nil {
		return min(watts, max(books.Pool-f.recalled, 0))
	}
	f.pool.exchange.Recall(f.ledger, watts-books.Pool)
	return min(watts, max(f.ledger.Pool(&n.session)-f.recalled, 0))
}

// giveImport extends the node's import, and adds up to some watts to it. One that lives on its allocation,
// or lacks some of its floor, gets no more.
func (n *node) giveImport(now mono.Time, ask *lease.Ask, grant *lease.Grant, watts site.Watts) {
	f := n.feeder
	if n.pledge.taken > 0 || n.held() < 0 {
		watts = 0
	}
	grant.Import = f.pool.exchange.Give(now, f.ledger, &n.importer, ask, watts, grant.For-grant.Uncovered, n.shortestLoan())
	if !n.importing && n.importer.Watts() > 0 {
		n.importing, f.pool.importers = true, append(f.pool.importers, n)
	}
}
