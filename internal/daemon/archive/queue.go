package archive

import (
	"bytes"
	"maps"
	"slices"
)

// queue holds the records that wait for a disk or a peer, one for each key. Past its limit it loses the oldest.
type queue struct {
	records      map[Key]Record
	bytes, limit int64
}

func newQueue(limit int64) queue { return queue{records: map[Key]Record{}, limit: limit} }

func (q *queue) add(records []Record) {
	for _, r := range records {
		old, known := q.records[r.Key]
		if known && !r.entry().newer(old.entry()) {
			continue
		}
		if known {
			q.bytes -= old.size()
		}
		q.records[r.Key] = r
		q.bytes += r.size()
	}
	for q.bytes > q.limit {
		q.remove(q.sorted()[:len(q.records)/4+1])
	}
}

// remove takes records out, unless newer ones have taken their places.
func (q *queue) remove(records []Record) {
	for _, r := range records {
		if held, known := q.records[r.Key]; known && held.Version == r.Version && bytes.Equal(held.Value, r.Value) {
			delete(q.records, r.Key)
			q.bytes -= r.size()
		}
	}
}

func byKey(a, b Record) int { return a.compare(b.Key) }

func (q *queue) sorted() []Record { return slices.SortedFunc(maps.Values(q.records), byKey) }

func (q *queue) within(r Range) (records []Record) {
	for key, record := range q.records {
		if r.holds(key) {
			records = append(records, record)
		}
	}
	slices.SortFunc(records, byKey)
	return records
}

// firstBytes returns the records up to the one that reaches some size.
func firstBytes(records []Record, enough int64) []Record {
	var size int64
	for i, r := range records {
		size += r.size()
		if size >= enough {
			return records[:i+1]
		}
	}
	return records
}
