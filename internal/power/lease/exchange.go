package lease

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// Exchange is one server's imports and exports among some feeders. imports.go has the protocol.
type Exchange struct {
	members []*Ledger
	// until is how long all of the exports are known to be kept.
	until mono.Time
}

// A feeder trades only if its own cap has room for 1/leastRoom of its share. With less it could not follow the others' level.
const leastRoom = 8

// trade is a Ledger's part in an Exchange.
type trade struct {
	imports, exports site.Watts
	// extends says that its imports may go on in this round, and trades that it may also add to them and to its exports.
	extends, trades bool
}

// Importer is what a server remembers of one node's import, and must keep until that has ended.
type Importer struct {
	watts site.Watts
	until mono.Time
	boot  uint64
}

// Watts returns the most that the node can have imported from this server.
func (i *Importer) Watts() site.Watts { return i.watts }

// Begin starts a round, in which [Exchange.Enter] is to be called for each of its feeders, and then [Exchange.Settle].
func (e *Exchange) Begin() { e.members = e.members[:0] }

// Enter adds a feeder whose cover has just been seen to. wanted says that it would gain by trading, and
// short that one of its nodes waits for watts which only its own pools can give.
//
// Only the server that minted the latest watts may trade, and only while it is still the primary. So no
// two do at once: the next has waited out the first one's leases before it minted.
func (e *Exchange) Enter(now mono.Time, l *Ledger, wanted, short bool) {
	minted := l.find(l.page.Minted)
	sole := l.Primary() && minted != nil && minted.recount != nil
	l.extends = wanted && sole
	// At the others' level its nodes might never hand back those watts, or the ones that a recount must burn.
	sheds := short || l.Overdue() || l.Cutting()
	roomy := l.MostImports() >= l.page.Share/leastRoom
	l.trades = l.extends && roomy && !sheds && l.exportsUntil() >= now.Add(Cover)
	if l.trades || l.imports+l.exports > 0 {
		e.members = append(e.members, l)
	}
}

// exportsUntil returns for how long the Ledger's exports may be leased.
func (l *Ledger) exportsUntil() mono.Time {
	if l.since < l.page.Oldest {
		return 0
	}
	return l.covered
}

// Settle ends a round. It moves the exports that their feeders need back to those that can spare them.
func (e *Exchange) Settle() {
	for _, l := range e.members {
		l.exports -= e.export(l, l.recalls())
	}
	e.until = mono.Never
	for _, l := range e.members {
		if l.trades || l.exports > 0 {
			e.until = min(e.until, l.exportsUntil())
		}
	}
}

// recalls returns how much of its exports a feeder needs back: for its cover, for its silent nodes, or for a recount to burn.
func (l *Ledger) recalls() site.Watts {
	if !l.trades {
		return l.exports
	}
	return min(max(-l.surplus(), 0), l.exports)
}

// surplus returns what the pools have beyond all that they are to keep and to burn. It may be negative.
func (l *Ledger) surplus() site.Watts {
	surplus := -max(l.owed, l.withheld) - l.exports
	for _, a := range l.accounts {
		if a.epoch < l.since {
			continue
		}
		surplus += a.pool - a.overdrawn
		if a.recount != nil {
			surplus -= max(a.recount.count-a.recount.share, 0)
		}
	}
	return surplus
}

// export has the other feeders export up to so many more watts to one, and returns how many they do.
func (e *Exchange) export(to *Ledger, watts site.Watts) (exported site.Watts) {
	for _, l := range e.members {
		if l.trades && l != to && exported < watts {
			more := min(max(l.surplus(), 0), watts-exported)
			l.exports, exported = l.exports+more, exported+more
		}
	}
	return exported
}

// Trades reports whether the feeder may import and export in this round.
func (l *Ledger) Trades() bool { return l.trades }

// NetImports returns what the feeder's nodes have imported, less what it exports.
func (l *Ledger) NetImports() site.Watts { return l.imports - l.exports }

// MostImports returns what the feeder's own cap has room for beside its charge.
func (l *Ledger) MostImports() site.Watts { return max(l.page.Reach-l.page.Charge, 0) }

// Spare returns how much more a feeder's nodes could get from the others: by taking its exports back, and then by importing.
func (e *Exchange) Spare(l *Ledger) site.Watts {
	if !l.trades {
		return 0
	}
	var spare site.Watts
	for _, other := range e.members {
		if other.trades && other != l {
			spare += max(other.surplus(), 0)
		}
		spare -= other.recalls()
	}
	return max(min(spare, l.MostImports()-l.NetImports()), 0)
}

// Recall frees up to so many of a feeder's exported watts for its own nodes.
func (e *Exchange) Recall(l *Ledger, watts site.Watts) {
	if watts > 0 && l.exports > 0 {
		l.exports -= e.export(l, min(watts, l.exports, e.Spare(l)))
	}
}

// Take books the newest ask of a node that this server serves.
func (e *Exchange) Take(l *Ledger, i *Importer, ask *Ask) {
	if ask.Serial.Boot == i.boot { // The guard of an earlier agent keeps that one's import until it ends.
		e.release(l, i, i.watts-max(ask.Imported, 0))
	}
}

// Expire frees a node's import if that has ended.
func (e *Exchange) Expire(now mono.Time, l *Ledger, i *Importer) {
	if now >= i.until {
		e.release(l, i, i.watts)
	}
}

// release takes back imported watts, and ends as many exports: first those that are recalled, and then the importer's own.
func (e *Exchange) release(l *Ledger, i *Importer, watts site.Watts) {
	if watts <= 0 {
		return
	}
	i.watts, l.imports = i.watts-watts, l.imports-watts
	end := func(l *Ledger, most site.Watts) {
		ended := min(watts, most)
		l.exports, watts = l.exports-ended, watts-ended
	}
	for _, member := range e.members {
		end(member, member.recalls())
	}
	end(l, l.exports)
	for _, member := range e.members {
		end(member, member.exports)
	}
}

// Give answers the ask that Take has booked. It extends the node's import for as much of a lease as it can, and adds up
// to so many watts if that is for longer than least. It returns the zero Import if the node's is to run out.
func (e *Exchange) Give(now mono.Time, l *Ledger, i *Importer, ask *Ask, watts site.Watts, lease, least time.Duration) Import {
	lasts := min(lease, Shrunk(min(e.until, now.Add(Cover)).Sub(now)))
	if !l.extends || l.imports > l.MostImports() || lasts <= 0 || i.watts > 0 && ask.Serial.Boot != i.boot {
		return Import{}
	}
	if watts > 0 && lasts > least {
		more := e.export(l, min(watts, e.Spare(l), l.MostImports()-l.imports))
		i.watts, l.imports = i.watts+more, l.imports+more
	}
	if i.watts == 0 {
		return Import{}
	}
	i.until, i.boot = max(i.until, now.Add(lasts+Drift)), ask.Serial.Boot
	return Import{i.watts, lasts}
}
