package store

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"

	"go.etcd.io/bbolt"

	"splay/internal/cluster/consensus"
)

// bbolt checks only its own meta pages, so every value ends in a CRC-32C of its
// key and itself.

func checksum(key, body []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, body)
}

func seal(key, body []byte) []byte { return binary.BigEndian.AppendUint32(body, checksum(key, body)) }

func unseal(key, value []byte) (body []byte, ok bool) {
	end := len(value) - crc32.Size
	if end < 0 {
		return nil, false
	}
	return value[:end], binary.BigEndian.Uint32(value[end:]) == checksum(key, value[:end])
}

func put(bucket *bbolt.Bucket, key []byte, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return bucket.Put(key, seal(key, body))
}

func get(bucket *bbolt.Bucket, key []byte, into any) (found bool, err error) {
	value := bucket.Get(key)
	if value == nil {
		return false, nil
	}
	if body, ok := unseal(key, value); !ok || json.Unmarshal(body, into) != nil {
		return false, fmt.Errorf("the %s record is %w", key, ErrDamaged)
	}
	return true, nil
}

// An entry is its term in 8 bytes, its kind in one, and then its data.
const (
	entryHeader = 9
	kindCommand = 0
	kindChange  = 1
)

func encodeEntry(key []byte, e consensus.Entry) []byte {
	kind := byte(kindCommand)
	if e.Change {
		kind = kindChange
	}
	body := binary.BigEndian.AppendUint64(make([]byte, 0, entryHeader+len(e.Data)+crc32.Size), e.Term)
	return seal(key, append(append(body, kind), e.Data...))
}

func decodeEntry(key, value []byte) (consensus.Entry, bool) {
	body, ok := unseal(key, value)
	if !ok || len(key) != 8 || len(body) < entryHeader {
		return consensus.Entry{}, false
	}
	return consensus.Entry{
		Index:  binary.BigEndian.Uint64(key),
		Term:   binary.BigEndian.Uint64(body),
		Change: body[8] == kindChange,
		Data:   bytes.Clone(body[entryHeader:]),
	}, true
}
