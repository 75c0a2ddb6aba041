package events

import (
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/usage"
)

const (
	keepRestores = 64
	// idsSkipped is the least that a restore adds to the last event's id, so that whoever follows them misses none.
	idsSkipped = 1_000_000_000
)

// Recording says for what time the events and the usage are known, and holds what the next events are told from.
type Recording struct {
	On bool `cbor:"1,keyasint,omitempty"`
	// Began is when they began, and LastJob the latest job then. Both are 0 if the cluster has had them from its founding.
	Began   site.Time  `cbor:"2,keyasint,omitempty"`
	LastJob site.JobID `cbor:"3,keyasint,omitempty"`
	// Latest is the time of the last command, and Restores are the times from that of a backup to its restore.
	Latest   site.Time      `cbor:"4,keyasint,omitempty"`
	Restores []usage.Period `cbor:"5,keyasint,omitempty"`
	// Folded is the latest month of which some usage has lost its date: see [usage.MaxRows].
	Folded usage.Month `cbor:"6,keyasint,omitempty"`

	// Term is that of the last election on record, and Silent are the nodes on record as silent, in order.
	Term   uint64        `cbor:"7,keyasint,omitempty"`
	Silent []site.NodeID `cbor:"8,keyasint,omitempty"`
	// Notes identify the latest that were recorded.
	Notes []uint64 `cbor:"9,keyasint,omitempty"`
	// Reforms are the orders on the membership that Raft has yet to carry out.
	Reforms []Reform `cbor:"10,keyasint,omitempty"`
}

// Recorder adds the events that are told from a Recording, and from nothing else in the state.
type Recorder struct {
	*Recording
	Log *Log
}

// MarkGap notes that the record, if it has begun, lacks the time from its backup until a restore.
func (r *Recording) MarkGap(now site.Time) {
	if r.On {
		r.Restores = appendLatest(r.Restores, usage.Period{From: min(r.Latest, now), To: now}, keepRestores)
	}
}

// Restore records a restore, and forgets the old cluster's leader and its orders on the membership.
func (r Recorder) Restore(now site.Time) {
	r.Latest, r.Term, r.Reforms = now, 0, nil
	// The ids follow the time too, so that they pass those of an earlier restore from the same backup.
	r.Log.SkipTo(max(r.Log.Last()+idsSkipped, uint64(time.Duration(now).Milliseconds())))
	r.Log.Add(&Event{At: now, Kind: Restored})
}

// ForgetSilent takes a removed node off the list of the silent ones.
func (r *Recording) ForgetSilent(id site.NodeID) {
	if i, listed := slices.BinarySearch(r.Silent, id); listed {
		r.Silent = slices.Concat(r.Silent[:i], r.Silent[i+1:])
	}
}

// appendLatest returns a new slice of the last limit of items and item. A Recording's slices are shared with the state's clones.
func appendLatest[T any](items []T, item T, limit int) []T {
	return slices.Concat(items[max(0, len(items)+1-limit):], []T{item})
}
