package lease

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/bounds"
)

// A small feeder has too few jobs for their rests to even out, and its share moves only by recounts. So the small feeders
// that have one primary pool their watts. A node imports watts that another feeder exports, by keeping them in its pools.
// The invariant, at each server and at every instant, is
//
//	Σ what its nodes have imported ≤ Σ the exports of the feeders that it has covered
//
// An export never leaves its feeder's books. It is kept with what the cover owes, and a recount counts it as any pooled watt.
// An import never enters its node's session. No other server extends it, and it is in no pledge and no Fallback. It is a lease
// on the exporters' watts, so it ends with their covers, and is not extended once the epoch of one of those is closed.
// A successor therefore need know nothing of either:
//
//	0       the primary dies
//	0.5 s   every import has ended, and the standby has extended the rest of each lease
//	0.9 s   a recount mints the exports again, with all else that was in the primary's pools
//
// The site's cap holds because the charges still bound the sum. A feeder's own cap holds because its charge and its imports
// stay within its Reach. That belongs to an epoch, and the Book counts it under the cap as it does a charge.

// SmallFeeder is the most nodes of a feeder that pools its watts.
const SmallFeeder = 100

// Import is what a node may draw beside the watts of its session, for some time after it asked.
type Import struct {
	Watts site.Watts    `wire:"1"`
	For   time.Duration `wire:"2"`
}

// Carries returns the most that the feeder's nodes may draw above their floors.
func (f *Feeder) Carries() site.Watts { return max(f.Charge, f.Reached) }

// reach returns the highest Reach that an epoch of a feeder with some Basis could open with now.
func (b *Book) reach(f *Feeder, basis site.Watts) site.Watts {
	switch {
	case b.Held || b.derating():
		return 0
	case f.Cap == 0:
		return basis
	case f.Cap != f.InForce || f.Floors != f.Reserved: // Cuts and newcomers tend to come in runs, and would each wait for a recount.
		return 0
	}
	return max(min(f.Bound().Room(bounds.ForJobs), basis), 0)
}

// openReach gives a page that has just been opened its Reach.
func (b *Book) openReach(f *Feeder, c *Change) {
	f.Reach = 0
	if c.Imports {
		f.Reach = b.reach(f, c.Basis)
	}
	f.Reached = max(f.Reached, f.Reach)
}

// reachChanges reports whether a feeder should be recounted for its Reach alone.
func (s *Steward) reachChanges(now mono.Time, book *Book, open *Change) bool {
	page := &book.Feeders[open.Feeder]
	if page.Reached > max(page.Bound().Room(bounds.ForJobs), page.Charge) {
		return true
	}
	rested := s.settled(now) && lasted(now, s.watches[open.Feeder].opened, reshareEvery)
	return open.Imports && rested && exceeds(book.reach(page, open.Basis), max(page.Reach, page.Charge))
}

// Any reports whether a named limit can bind some node.
func (l *Limits) Any() bool { return len(l.outlets) > 0 }

// imported is a Holder's import.
type imported struct {
	watts site.Watts
	until mono.Time
	from  Incarnation
}

// takeImport takes the newest answer of the session's server. The server goes by what the node's latest ask
// said that it has, so only the answer to that ask can raise it.
func (h *Holder) takeImport(now mono.Time, grant *Grant) {
	have, until := &h.imported, grant.Sent.Add(min(grant.Import.For, Term-Drift))
	if h.outlet.ceiling < h.span { // The named limits count only the watts of sessions.
		return
	}
	if until <= now || grant.Import.Watts < have.watts || have.watts > 0 && have.from != h.ask.Server {
		return
	}
	if have.watts > 0 && until < have.until { // The guard may have been told of the later instant.
		return
	}
	if grant.Serial == h.ask.Serial {
		have.watts = grant.Import.Watts
	}
	have.until, have.from = until, h.ask.Server
}

// importedUntil returns when the node's import ends, or [mono.Never] if it has none.
func (h *Holder) importedUntil() mono.Time {
	if h.imported.watts == 0 {
		return mono.Never
	}
	return h.imported.until
}

// importedFrom returns what the node has imported from a server.
func (h *Holder) importedFrom(server Incarnation) site.Watts {
	if h.imported.from != server {
		return 0
	}
	return h.imported.watts
}
