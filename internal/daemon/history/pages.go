package history

import (
	"crypto/rand"
	"maps"
	"slices"
	"strings"

	"splay/internal/daemon/archive"
)

const (
	// storeEvery is how often a page that has grown is stored, and so how much a leader that is killed can lose.
	storeEvery = second
	// urgentEvery takes its place once an excursion begins, and for as long as the whole site has one, since
	// the leader may be about to lose its power. It is multiplied by the pages that the class has for one interval.
	urgentEvery = second / 10
	// mostReadingBytes is five times what a minute of samples takes. A meter that sends more gets another page.
	mostReadingBytes = 16 << 10
	// closeAfter is how long a page whose interval is over waits for late readings. One that is later still opens another.
	closeAfter = 30 * second
	// forgetAfter is how long a series is remembered after its last reading. It outlasts any meter's patience.
	forgetAfter = 20 * minute
)

// mostStretches bounds each list of a stored tally.
var mostStretches = [classes]int{siteClass: 128, meterClass: 32, limitClass: 8}

// place is what a page is for.
type place struct {
	class class
	tier  int
	start millis
	shard shard
	full  archive.ID // its id, once it takes no more
}

// page is one that is being written.
type page struct {
	place
	head
	id      archive.ID
	version uint64
	entries []*entry // in order of name

	stored                millis // when it last was, or was opened
	grown, urgent, closed bool
}

// entry is one series' part of a page.
type entry struct {
	name string
	page *page
	tally
	readings []byte
	latest   reading
}

// series is what is remembered of one between its readings.
type series struct {
	name    string
	class   class
	latest  reading
	entries [tiers]*entry // that the latest went to
	// gathered has readings of one minute that are on no page yet. They are urgent if an excursion began in them.
	gathered tally
	urgent   bool
	evidence float64 // that it is over its limit
	motion   motion
}

// since returns the span of a reading at some time.
func (s *series) since(at, patience millis) millis { return spanBetween(s.latest.at, at, patience) }

func spanBetween(before, at, patience millis) millis {
	if span := at - before; 0 < span && span <= patience {
		return span
	}
	return 0
}

// binder has the pages that one leader is writing.
type binder struct {
	now       millis
	pages     map[place]*page
	series    [classes]map[string]*series
	gathering []*series // those with gathered readings
}

func newBinder() *binder {
	return &binder{pages: map[place]*page{}, series: [classes]map[string]*series{{}, {}, {}}}
}

func (b *binder) seriesOf(name string) *series {
	c := classOf(name)
	s := b.series[c][name]
	if s == nil {
		s = &series{name: name, class: c}
		b.series[c][name] = s
	}
	return s
}

// write adds a reading to its page in each tier. Those of feeders and named limits are so many that they are first gathered, until fileGathered.
func (b *binder) write(s *series, r reading) {
	r.doubtful = s.mayBeNoise(r)
	urgent := r.exceeds() && (s.class == siteClass || !s.latest.exceeds())
	s.latest = r
	if !s.class.keeps(readingTier) {
		if s.gathered.last != 0 && s.gathered.last/minute != r.at/minute {
			b.fileGathered()
		}
		if s.gathered.last == 0 {
			b.gathering = append(b.gathering, s)
		}
		s.gathered.add(r, false)
		s.urgent = s.urgent || urgent
		return
	}
	e := b.grow(s, readingTier, r.at, urgent)
	e.readings = appendReading(e.readings, r, &e.latest)
	if p := e.page; len(e.readings) > mostReadingBytes {
		delete(b.pages, p.place)
		p.full, p.closed = p.id, true
		b.pages[p.place] = p
	}
	for tier := readingTier + 1; tier < tiers; tier++ {
		e := b.grow(s, tier, r.at, urgent)
		e.add(r, listsGaps(s.name))
		e.thin()
	}
}

// fileGathered adds what write has gathered to the pages.
func (b *binder) fileGathered() {
	for _, s := range b.gathering {
		t := &s.gathered
		for tier := readingTier + 1; tier < tiers; tier++ {
			e := b.grow(s, tier, t.last, s.urgent)
			e.page.first = min(e.page.first, max(t.first, t.last-t.last%minute))
			e.mergeFigures(t)
			for _, excursion := range t.stretches[excursions] {
				e.note(excursions, excursion)
			}
			e.thin()
		}
		t.clear()
		s.urgent = false
	}
	b.gathering = b.gathering[:0]
}

// grow returns the entry that is about to take a reading.
func (b *binder) grow(s *series, tier int, at millis, urgent bool) *entry {
	e := s.entries[tier]
	if e == nil || e.page.closed || at < e.page.start || at >= e.page.start+tierLengths[tier] {
		e = b.entryOf(s, tier, at)
		s.entries[tier] = e
	}
	p := e.page
	p.first, p.last = min(p.first, at), max(p.last, at)
	p.grown, p.urgent = true, p.urgent || urgent
	return e
}

func (e *entry) thin() {
	for list, stretches := range e.stretches {
		if most := mostStretches[e.page.class]; len(stretches) > most {
			e.stretches[list], e.page.thinned = thinned(stretches, most), 1
		}
	}
}

func (b *binder) entryOf(s *series, tier int, at millis) *entry {
	where := place{class: s.class, tier: tier, start: at - at%tierLengths[tier], shard: shardOf(s.name, b.shardBits(s.class))}
	p := b.pages[where]
	if p == nil {
		// The pages of an interval open together, and take turns to be stored.
		p = &page{place: where, head: head{first: at, last: at}, stored: b.now - millis(where.shard.ending)*storeEvery>>where.shard.bits}
		p.id[0], p.id[1] = where.shard.bits, where.shard.ending
		_, _ = rand.Read(p.id[2:]) // it never fails
		b.pages[where] = p
	}
	i, found := slices.BinarySearchFunc(p.entries, s.name, func(e *entry, name string) int { return strings.Compare(e.name, name) })
	if !found {
		p.entries = slices.Insert(p.entries, i, &entry{name: s.name, page: p})
	}
	return p.entries[i]
}

func (b *binder) shardBits(c class) uint8 { return c.shardBits(len(b.series[c])) }

// due returns the pages that are to be stored now, or with all set every one that has grown.
func (b *binder) due(all bool) (records []archive.Record) {
	for where, p := range b.pages {
		waited := max(b.now-p.stored, p.stored-b.now) // the clock may have been set back
		over := b.now < p.start || b.now >= p.start+tierLengths[p.tier]
		patience := storeEvery
		if p.urgent {
			patience = min(urgentEvery<<b.shardBits(p.class), storeEvery)
		}
		switch {
		case p.grown && (all || waited >= patience):
			p.version++
			p.stored, p.grown, p.urgent = b.now, false, false
			key := archive.Key{Stream: p.class.stream(p.tier), At: p.start.time(), ID: p.id}
			records = append(records, archive.Record{Key: key, Version: p.version, Value: p.encode()})
		case !p.grown && over && waited >= closeAfter:
			p.closed = true
			delete(b.pages, where)
		}
	}
	return records
}

// setTime takes the time, and once a minute forgets the series that have ended.
func (b *binder) setTime(now millis) {
	if now/minute != b.now/minute {
		for _, known := range b.series {
			maps.DeleteFunc(known, func(_ string, s *series) bool { return now-s.latest.at > forgetAfter })
		}
	}
	b.now = now
}
