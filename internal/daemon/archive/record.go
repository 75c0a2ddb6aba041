package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"splay/internal/base/site"
)

// Key names a record. At is not negative.
type Key struct {
	Stream string    `cbor:"1,keyasint"`
	At     site.Time `cbor:"2,keyasint"`
	ID     ID        `cbor:"3,keyasint"`
}

// ID tells apart the records of one instant.
type ID [16]byte

// Group is how an ID begins.
type Group [2]byte

// Record is what a Store keeps. Of two with one Key it keeps that with the higher Version, so a record may grow.
type Record struct {
	Key
	Version uint64 `cbor:"4,keyasint"`
	Value   []byte `cbor:"5,keyasint"`
}

// Entry stands for a record, without its value.
type Entry struct {
	Key
	Version uint64 `cbor:"4,keyasint"`
	Sum     uint64 `cbor:"6,keyasint"`
}

// newer orders the records of one key. The sum breaks a tie, so that all stores choose the same.
func (e Entry) newer(than Entry) bool {
	return cmp.Or(cmp.Compare(e.Version, than.Version), cmp.Compare(e.Sum, than.Sum)) > 0
}

// entry works out the record's sum, which is stored with it.
func (r Record) entry() Entry {
	sum := xxhash.New()
	head := binary.BigEndian.AppendUint64(append([]byte(r.Stream), r.ID[:]...), uint64(r.At))
	_, _ = sum.Write(binary.BigEndian.AppendUint64(head, r.Version)) // a hash takes every write
	_, _ = sum.Write(r.Value)
	return Entry{r.Key, r.Version, sum.Sum64()}
}

// size is what a record counts against a bound. The constant is for its other columns, and its entry in SQLite's index.
func (r Record) size() int64 { return int64(len(r.Value)) + 120 }

func (k Key) compare(other Key) int {
	return cmp.Or(cmp.Compare(k.At, other.At), bytes.Compare(k.ID[:], other.ID[:]), cmp.Compare(k.Stream, other.Stream))
}
