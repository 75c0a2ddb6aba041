package history

import (
	"crypto/rand"
	"maps"
	"slices"

	"splay/internal/base/site"
	"splay/internal/daemon/archive"
	"splay/internal/power/telemetry"
)

// This file counts the energy that each cap with a surge rating has yet to pay back, and hands the counts from one leader to the next.

// debtsPerStore is how many debts can be stored every urgentEvery. More are stored less often, but at least every storeEvery.
const debtsPerStore = 256

// electionGap is more than an election keeps from the record. The leases go on meanwhile, so the draw has no reason to fall.
const electionGap = 5 * second

// balance is a [telemetry.Debt] at some time, in joules. least is that of the nodes that are heard, and most has all that was not measured.
type balance struct {
	at          millis
	least, most float64
}

// excess returns the least and the most by which a reading is over its limit.
func (r reading) excess() (least, most site.Watts) {
	return r.value - r.limit, r.value + r.unheard + r.other - r.limit
}

// after returns the balance once a reading has been counted.
//
// For the least, the first electionGap of any gap before it counts as drawn at the cap, and the rest as if nothing was drawn.
// For the most, a rating that was in use when the gap began is used in full throughout.
func (b balance) after(r reading) balance {
	elapsed, span := (r.at - b.at).duration(), r.span.duration()
	least, most := r.excess()
	next := balance{r.at, telemetry.Debt(b.least, least, elapsed, span), telemetry.Debt(b.most, most, elapsed, span)}
	if span == 0 && b.most > 0 {
		next.most = telemetry.Debt(b.most, r.surge, elapsed, telemetry.SwingWindow)
		next.least = max(next.least-float64(r.limit)*max(r.at-b.at-electionGap, 0).seconds(), 0)
	}
	return next
}

// debt is one leader's count for one series.
//
// The last leader's balance may be read only after this one has begun to count from nothing. A debt never falls under 0,
// so one that had begun at B instead would now be the greater of this count and B + the sum of all excesses since.
type debt struct {
	balance
	first             reading // of this count
	leastSum, mostSum float64 // of the least and the most excesses after first, in joules
	inherited         balance // until the next reading takes it in
	lastOwed          millis
}

// count takes a reading, which would have followed the one before without a gap if that was within patience.
func (d *debt) count(r reading, patience millis) {
	if r.span == 0 && r.at-d.at > millisOf(telemetry.SwingWindow) {
		d.first, d.leastSum, d.mostSum = r, 0, 0
	}
	least, most := r.excess()
	d.leastSum += float64(least) * r.span.seconds()
	d.mostSum += float64(most) * r.span.seconds()
	d.balance = d.after(r)

	if d.inherited.most > 0 && d.inherited.at <= d.first.at+slowPatience { // or else the clock has been set back
		first := d.first
		first.span = spanBetween(d.inherited.at, first.at, patience)
		began := d.inherited.after(first)
		d.least, d.most = max(d.least, began.least+d.leastSum), max(d.most, began.most+d.mostSum)
	}
	d.inherited = balance{}
}

// ledger has the debts of one term. It is stored as one record, which is a page with one reading for each of owing.
type ledger struct {
	debts map[string]*debt // by series
	// owing has those that lately were not 0. One that has been paid stays for forgetAfter, to overrule any older term's record.
	owing   map[string]*debt
	record  archive.Record
	stored  millis
	changed bool
}

func newLedger(now millis) *ledger {
	l := &ledger{debts: map[string]*debt{}, owing: map[string]*debt{}}
	l.record.Stream, l.record.At = debtStream, now.time()
	_, _ = rand.Read(l.record.ID[:]) // it never fails
	return l
}

func (l *ledger) debtOf(series string) *debt {
	d := l.debts[series]
	if d == nil {
		d = &debt{}
		l.debts[series] = d
	}
	return d
}

// count takes a reading of a series, and returns its balance. With no rating nothing is owed.
func (l *ledger) count(series string, r reading, patience millis) balance {
	if r.surge == 0 {
		delete(l.debts, series)
		delete(l.owing, series)
		return balance{}
	}
	d := l.debtOf(series)
	owed := d.most > 0
	d.count(r, patience)
	if owed || d.most > 0 {
		l.owing[series], d.lastOwed, l.changed = d, r.at, true
	}
	return d.balance
}

// inherit takes the balances that earlier leaders left.
func (l *ledger) inherit(balances map[string]balance) {
	for series, left := range balances {
		l.debtOf(series).inherited = left
	}
}

// due returns the record if it is to be stored now, or with all set if it has changed. Once a minute it forgets what is over.
func (l *ledger) due(now millis, all bool) []archive.Record {
	patience := min(urgentEvery*millis(1+len(l.owing)/debtsPerStore), storeEvery)
	if !all && max(now-l.stored, l.stored-now) < patience { // the clock may have been set back
		return nil
	}
	if now/minute != l.stored/minute {
		maps.DeleteFunc(l.debts, func(_ string, d *debt) bool { return now-max(d.at, d.inherited.at) > forgetAfter })
		maps.DeleteFunc(l.owing, func(_ string, d *debt) bool { return now-d.lastOwed > forgetAfter })
	}
	l.stored = now
	if !l.changed {
		return nil
	}
	p := page{place: place{tier: readingTier}}
	for _, series := range slices.Sorted(maps.Keys(l.owing)) {
		d := l.owing[series]
		joules := reading{at: d.at, value: site.Watts(d.least), unheard: site.Watts(d.most - d.least)}
		p.entries = append(p.entries, &entry{name: series, readings: appendReading(nil, joules, &reading{})})
	}
	l.record.Version++
	l.record.Value, l.changed = p.encode(), false
	return []archive.Record{l.record}
}

// readBalances returns the latest balance of each series that any term but one has stored about some time.
// What cannot be read is a gap.
func readBalances(store *archive.Store, now millis, own archive.ID) map[string]balance {
	latest := map[string]balance{}
	for record, err := range store.Scan(archive.Range{Stream: debtStream, To: archive.End}, nil) {
		if err != nil || record.ID == own {
			continue
		}
		_, rows := openPage(record.Value)
		_ = rows.readings("", func(series []byte, joules reading) {
			if joules.at > max(latest[string(series)].at, now-forgetAfter) && joules.at <= now+slowPatience {
				latest[string(series)] = balance{joules.at, float64(joules.value), float64(joules.value + joules.unheard)}
			}
		})
	}
	return latest
}
