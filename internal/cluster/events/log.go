package events

import (
	"cmp"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"splay/internal/base/site"
)

// The log has two pools of fixed size: one for the changes that operators and automation order, and one for all
// that merely happens. Within a pool each kind has a shelf of its own. A full pool drops the oldest page of its
// largest shelf, so a flood pushes out only itself:
//
//	an event under Keep old is dropped only while its shelf is the largest of a full pool
//
// Say that a site's failed cards take 2 MiB, and that a million jobs then fill the pool. The jobs' three shelves
// settle at about 31 MiB each, and lose their oldest pages. The cards lose nothing, and the orders are not even
// in that pool. Nothing is dropped for its age alone, but old events are the first to make room.
//
// The applier depends on these sizes, so changing one needs a new format version.
const (
	OrderBytes = 32 << 20
	OtherBytes = 96 << 20
	Keep       = 31 * 24 * time.Hour

	// A shelf of up to smallShelf bytes keeps even its old events, since dropping them would gain little.
	smallShelf = 1 << 20
	pageBytes  = 16 << 10
	// partPages is the most full pages in one record of a snapshot.
	partPages = 8
	// An event about more than fewNodes is shelved apart, so that whole sites' outages do not push out single nodes'.
	fewNodes = 64
)

// Label names a shelf.
type Label struct {
	Kind    Kind `cbor:"1,keyasint"`
	Ordered bool `cbor:"2,keyasint,omitempty"`
	// Bulk is for events about many nodes or many jobs.
	Bulk bool `cbor:"3,keyasint,omitempty"`
}

// Page is a run of one shelf's events, as a sequence of CBOR items.
type Page struct {
	FirstID  uint64    `cbor:"1,keyasint"`
	LastID   uint64    `cbor:"2,keyasint"`
	Earliest site.Time `cbor:"3,keyasint"`
	Latest   site.Time `cbor:"4,keyasint"`
	Events   uint64    `cbor:"5,keyasint"`
	Data     []byte    `cbor:"6,keyasint,omitempty"`
}

// cover extends the page's bounds over those of a later one.
func (p *Page) cover(later *Page) {
	if p.Events == 0 {
		p.FirstID, p.Earliest, p.Latest = later.FirstID, later.Earliest, later.Latest
	}
	p.LastID, p.Earliest, p.Latest = later.LastID, min(p.Earliest, later.Earliest), max(p.Latest, later.Latest)
	p.Events += later.Events
}

// Shelf holds the events of one Label, the oldest first.
type Shelf struct {
	Label Label `cbor:"1,keyasint,omitzero" since:"3"`
	// Dropped has the bounds of all the events that are gone, and no data.
	Dropped Page   `cbor:"2,keyasint,omitzero" since:"3"`
	Full    []Page `cbor:"3,keyasint,omitempty" since:"3"`
	Open    Page   `cbor:"4,keyasint,omitzero" since:"3"`

	bytes int
	// loose counts the pages that have been cut off Full, and that its array still holds in memory.
	loose int
}

// Log is the events that are kept. The zero Log is empty.
type Log struct {
	shelves []Shelf // in the order of their first events
	last    uint64
}

// Clone returns a copy that later changes to either do not reach. The two share their events'
// bytes: the original appends only beyond the copy's length, and the copy has no room to append in.
func (l *Log) Clone() Log {
	c := Log{shelves: slices.Clone(l.shelves), last: l.last}
	for i := range c.shelves {
		shelf := &c.shelves[i]
		shelf.Full, shelf.Open.Data = slices.Clip(shelf.Full), slices.Clip(shelf.Open.Data)
	}
	return c
}

// Last returns the id of the latest event, or 0.
func (l *Log) Last() uint64 { return l.last }

// SkipTo passes over the ids up to one. It lasts through a snapshot only once another event has been added.
func (l *Log) SkipTo(id uint64) { l.last = max(l.last, id) }

// Shelves returns what a snapshot stores. The caller must not change it. A long shelf
// comes in parts, so that no record is large. All but the first have only full pages.
func (l *Log) Shelves() (parts []Shelf) {
	for _, shelf := range l.shelves {
		first := shelf
		first.Full = shelf.Full[:min(len(shelf.Full), partPages)]
		parts = append(parts, first)
		for pages := range slices.Chunk(shelf.Full[len(first.Full):], partPages) {
			parts = append(parts, Shelf{Label: shelf.Label, Full: pages})
		}
	}
	return parts
}

// Load takes the next of a snapshot's shelves.
func (l *Log) Load(shelf *Shelf) {
	shelf.bytes = len(shelf.Open.Data)
	for _, page := range shelf.Full {
		shelf.bytes += len(page.Data)
	}
	l.last = max(l.last, shelf.Open.LastID)
	whole := l.shelf(shelf.Label)
	if whole.bytes == 0 {
		*whole = *shelf
		return
	}
	whole.Full, whole.bytes = append(whole.Full, shelf.Full...), whole.bytes+shelf.bytes
}

// Add numbers an event and stores it. It keeps no part of it.
func (l *Log) Add(e *Event) {
	l.last++
	e.ID = l.last
	data := encode(e)
	shelf := l.shelf(Label{Kind: e.Kind, Ordered: e.ordered(), Bulk: e.LastJob != 0 || len(e.Nodes) > fewNodes})
	if len(shelf.Open.Data) >= pageBytes {
		shelf.Open.Data = slices.Clone(shelf.Open.Data) // without the room that append has left
		shelf.Full = append(shelf.Full, shelf.Open)
		shelf.Open = Page{}
	}
	shelf.Open.cover(&Page{FirstID: e.ID, LastID: e.ID, Earliest: e.began(), Latest: e.At, Events: 1})
	shelf.Open.Data = append(shelf.Open.Data, data...)
	shelf.bytes += len(data)
	if shelf.Open.Events == 1 || len(data) > pageBytes { // so a pool is over its size by at most two pages a shelf
		l.makeRoom(shelf.Label.Ordered, e.At)
	}
}

func (e *Event) began() site.Time { return min(cmp.Or(e.Since, e.At), e.At) }

func (l *Log) shelf(label Label) *Shelf {
	for i := range l.shelves {
		if l.shelves[i].Label == label {
			return &l.shelves[i]
		}
	}
	l.shelves = append(l.shelves, Shelf{Label: label})
	return &l.shelves[len(l.shelves)-1]
}

// makeRoom drops pages until one of the pools fits.
func (l *Log) makeRoom(ordered bool, now site.Time) {
	room := OtherBytes
	if ordered {
		room = OrderBytes
	}
	for {
		used := 0
		var largest, largestOld *Shelf
		for i := range l.shelves {
			shelf := &l.shelves[i]
			if shelf.Label.Ordered != ordered {
				continue
			}
			used += shelf.bytes
			if len(shelf.Full) == 0 {
				continue
			}
			largest = larger(largest, shelf)
			if shelf.bytes > smallShelf && now.Sub(shelf.Full[0].Latest) > Keep {
				largestOld = larger(largestOld, shelf)
			}
		}
		if used <= room || largest == nil {
			return
		}
		cmp.Or(largestOld, largest).dropPage()
	}
}

func larger(best, other *Shelf) *Shelf {
	if best == nil || other.bytes > best.bytes {
		return other
	}
	return best
}

func (s *Shelf) dropPage() {
	s.Dropped.cover(&s.Full[0])
	s.bytes -= len(s.Full[0].Data)
	s.Full = s.Full[1:] // a clone may still read the page, so it cannot be cleared
	s.loose++
	if s.loose > len(s.Full)/16 {
		s.Full, s.loose = append([]Page(nil), s.Full...), 0
	}
}

// One event may name every node of a site.
var decoding = must(cbor.DecOptions{MaxArrayElements: 1 << 24, UTF8: cbor.UTF8DecodeInvalid}.DecMode())

func encode(value any) []byte { return must(cbor.Marshal(value)) }

// must is for coding this package's own data, which a checksum guards on its way. Only a bug can make that fail.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
