package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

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

func (r Record) entry() Entry {
	sum := xxhash.New()
	_, _ = sum.Write(binary.BigEndian.AppendUint64(r.encode(), r.Version)) // a hash takes every write
	_, _ = sum.Write(r.Value)
	return Entry{r.Key, r.Version, sum.Sum64()}
}

// size is what a record counts against a bound. The constant is for its key, its header and bbolt's.
func (r Record) size() int64 { return int64(len(r.Value)) + 80 }

func (k Key) compare(other Key) int {
	return cmp.Or(cmp.Compare(k.At, other.At), bytes.Compare(k.ID[:], other.ID[:]), cmp.Compare(k.Stream, other.Stream))
}

// In the file, a key is the stream, a zero byte, the time and the id. A value is
// the sum, the version and the record's value. Numbers have 8 bytes, the highest first.
const keyTail, valueHead = 1 + 8 + len(ID{}), 16

func (k Key) encode() []byte {
	key := append([]byte(k.Stream), 0)
	return append(binary.BigEndian.AppendUint64(key, uint64(max(k.At, 0))), k.ID[:]...)
}

func (r Record) encodeValue() []byte {
	value := binary.BigEndian.AppendUint64(make([]byte, 0, valueHead+len(r.Value)), r.entry().Sum)
	return append(binary.BigEndian.AppendUint64(value, r.Version), r.Value...)
}

// decode checks a stored record. Its Value is a part of value.
func decode(key, value []byte) (Record, error) {
	if len(key) < keyTail || len(key) > 256 || len(value) < valueHead {
		return Record{}, fmt.Errorf("%w: a record has a wrong length", errDamaged)
	}
	stream, tail := key[:len(key)-keyTail], key[len(key)-keyTail:]
	r := Record{Key{string(stream), site.Time(binary.BigEndian.Uint64(tail[1:])), ID(tail[9:])}, binary.BigEndian.Uint64(value[8:]), value[valueHead:]}
	if tail[0] != 0 || r.entry().Sum != binary.BigEndian.Uint64(value) {
		return Record{}, fmt.Errorf("%w: a record does not match its sum", errDamaged)
	}
	return r, nil
}
