package events

import (
	"bytes"
	"iter"
	"slices"

	"splay/internal/base/site"
)

// Query picks the events that meet all the conditions that it sets.
type Query struct {
	// From and To bound the time, which is From or later, and before To.
	From, To site.Time
	// After and Before bound the ids, and are themselves left out.
	After, Before uint64
	// Kinds, unless it is nil, are the only ones wanted.
	Kinds []Kind
	// Nodes picks the events about any of them.
	Nodes []site.NodeID
	Job   site.JobID
	// User picks the events that the user asked for, or that are about their jobs, quota or tokens.
	User string

	OldestFirst bool
	// Public shows only what those who are no operators may see. The rest cannot be searched for either.
	Public bool
	// Pause, if set, is called before each page is searched. The search ends if it returns false.
	Pause func() bool
}

// Find yields the events that a query picks, in order of id. It is for a log that nobody changes meanwhile.
func (l *Log) Find(q Query) iter.Seq[*Event] {
	return func(yield func(*Event) bool) {
		var cursors []*cursor
		for i := range l.shelves {
			if q.wants(l.shelves[i].Label) {
				cursors = append(cursors, &cursor{Query: &q, shelf: &l.shelves[i]})
			}
		}
		for {
			var first *cursor
			var firstID uint64
			for _, c := range cursors {
				id, more := c.peek()
				if more && (first == nil || (id < firstID) == q.OldestFirst) {
					first, firstID = c, id
				}
			}
			switch {
			case first == nil:
				return
			case len(first.picked) > 0:
				if !yield(first.picked[0]) {
					return
				}
				first.picked = first.picked[1:]
			case q.Pause != nil && !q.Pause():
				return
			default:
				first.turn()
			}
		}
	}
}

// cursor is a search's place in one shelf. A page is read only once its ids are the next of all
// the shelves', so a short answer costs little however far back some rare kind's last event is.
type cursor struct {
	*Query
	shelf  *Shelf
	passed int      // pages
	picked []*Event // the rest of those from the last page
}

// peek returns the id of the next event, or of the first that the next page may give.
func (c *cursor) peek() (id uint64, more bool) {
	if len(c.picked) > 0 {
		return c.picked[0].ID, true
	}
	for ; c.passed <= len(c.shelf.Full); c.passed++ {
		switch page := c.page(); {
		case !c.overlaps(page):
		case c.OldestFirst:
			return page.FirstID, true
		default:
			return page.LastID, true
		}
	}
	return 0, false
}

func (c *cursor) page() *Page {
	n := c.passed
	if !c.OldestFirst {
		n = len(c.shelf.Full) - n
	}
	if n == len(c.shelf.Full) {
		return &c.shelf.Open
	}
	return &c.shelf.Full[n]
}

func (c *cursor) turn() {
	if c.mayHold(c.shelf.Label, c.page()) {
		c.picked = c.read(c.page())
	}
	c.passed++
}

// Dropped yields each shelf that has lost events which the query might have picked.
func (l *Log) Dropped(q Query) iter.Seq[*Shelf] {
	return func(yield func(*Shelf) bool) {
		for i := range l.shelves {
			shelf := &l.shelves[i]
			if q.wants(shelf.Label) && q.overlaps(&shelf.Dropped) && !yield(shelf) {
				return
			}
		}
	}
}

func (q *Query) wants(label Label) bool {
	group := label.Kind.Group()
	switch {
	case q.Public && label.Kind.Private():
		return false
	case q.Job != 0 && group != "job":
		return false
	case len(q.Nodes) > 0 && group != "job" && group != "node" && group != "card":
		return false
	}
	return q.Kinds == nil || slices.Contains(q.Kinds, label.Kind)
}

func (q *Query) overlaps(p *Page) bool {
	inTime := (q.From == 0 || p.Latest >= q.From) && (q.To == 0 || p.Earliest < q.To)
	return inTime && p.LastID > q.After && (q.Before == 0 || p.FirstID < q.Before)
}

// mayHold rules most pages out without decoding them. CBOR has one way to write each number and
// each string, so a page with an event about a job, a user or a node holds those very bytes.
func (q *Query) mayHold(label Label, p *Page) bool {
	holds := func(value any) bool { return bytes.Contains(p.Data, encode(value)) }
	switch {
	case q.Job != 0 && !label.Bulk && !holds(q.Job):
		return false
	case q.User != "" && !holds(q.User):
		return false
	}
	return len(q.Nodes) == 0 || slices.ContainsFunc(q.Nodes, func(id site.NodeID) bool { return holds(id) })
}

// PicksJobs reports whether the query names no job, or one that the event is about.
func (q *Query) PicksJobs(e *Event) bool {
	return q.Job == 0 || e.Job <= q.Job && q.Job <= max(e.Job, e.LastJob)
}

func (q *Query) picks(e *Event) bool {
	switch {
	case !q.overlaps(&Page{FirstID: e.ID, LastID: e.ID, Earliest: e.began(), Latest: e.At}):
		return false
	case !q.PicksJobs(e):
		return false
	case q.User != "" && q.User != e.User && q.User != e.By:
		return false
	}
	return len(q.Nodes) == 0 || slices.ContainsFunc(q.Nodes, func(id site.NodeID) bool { return slices.Contains(e.Nodes, id) })
}

func (q *Query) read(p *Page) (picked []*Event) {
	var e Event
	for data := p.Data; len(data) > 0; {
		e = Event{}
		data = must(decoding.UnmarshalFirst(data, &e))
		if q.Public {
			e.redact()
		}
		if q.picks(&e) {
			picked = append(picked, new(e))
		}
	}
	if !q.OldestFirst {
		slices.Reverse(picked)
	}
	return picked
}

// Withheld stands in [Event.By] for a name that the reader may not see. No name holds a control character.
const Withheld = "\x00"

func (e *Event) redact() {
	e.Token = ""
	own := e.Job != 0 && e.By == e.User
	if e.By != "" && !e.Kind.Signed() && !own {
		e.By = Withheld
	}
}
