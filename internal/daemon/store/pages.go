package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"os"

	"go.etcd.io/bbolt"
)

// bbolt trusts its pages. One wrong bit in a length or a page number has it recurse for
// ever, fill the memory, or panic on a goroutine of its own, which nothing can recover;
// its own Check does the same. So the pages are first walked here, with every number
// bounded. This is bbolt's file format 2, in the machine's byte order:
//
//	page:           id u64, flags u16, count u16, overflow u32, and then count elements
//	branch element: pos u32, key size u32, child page u64
//	leaf element:   flags u32, pos u32, key size u32, value size u32
//	bucket's value: root page u64, sequence u64, and then an inline page if the root is 0
//
// An element's key lies pos bytes after the element, and its value follows the key.
const (
	pageHeaderBytes   = 16
	elementBytes      = 16
	bucketHeaderBytes = 16
	metaBytes         = 56 // between a meta page's header and its FNV-1a checksum
	metaPages         = 2
	newPages          = 4 // in a database to which nothing has been written

	branchPage    = 0x01
	leafPage      = 0x02
	bucketElement = 0x01
)

var native = binary.NativeEndian

// discardIfUnused empties a file that is too short for a database, if that is because a full disk cut
// its creation short. Its first meta page then ends in transaction 0, which the first commit overwrites.
func discardIfUnused(path string) error {
	const end = pageHeaderBytes + metaBytes
	data, err := os.ReadFile(path)
	switch {
	case err != nil:
		return err
	case len(data) < end || native.Uint64(data[end-8:]) != 0:
		return fmt.Errorf("%s, of only %d bytes, is %w", databaseName, len(data), ErrDamaged)
	}
	return os.Truncate(path, 0)
}

// checkMetas requires both meta pages to be whole. bbolt would pass over a damaged one in
// silence, and so forget the last transaction. Each lies in one sector, so no power cut tears it.
func checkMetas(file io.ReaderAt, db *bbolt.DB) error {
	for id := range metaPages {
		var meta [metaBytes + 8]byte
		_, err := file.ReadAt(meta[:], int64(id*db.Info().PageSize+pageHeaderBytes))
		if errors.Is(err, io.EOF) {
			return damagedPage(uint64(id), "the file ends before it")
		}
		if err != nil {
			return err
		}
		sum := fnv.New64a()
		sum.Write(meta[:metaBytes])
		if sum.Sum64() != native.Uint64(meta[metaBytes:]) {
			return damagedPage(uint64(id), "its checksum is wrong")
		}
	}
	return nil
}

// checkPages requires that the transaction's pages form trees, with their keys in order. If first is not nil,
// it passes over the pages that no change to the keys from first on can touch, so it reads only a few before an append.
func checkPages(file io.ReaderAt, tx *bbolt.Tx, first []byte) error {
	pageBytes := int64(tx.DB().Info().PageSize)
	w := walk{file: file, pageBytes: pageBytes, reached: make([]bool, tx.Size()/pageBytes), first: first}
	return w.page(uint64(tx.Cursor().Bucket().Root()), subtree{buckets: true})
}

// walk reads each page at most once.
type walk struct {
	file      io.ReaderAt
	pageBytes int64
	reached   []bool // by page id
	first     []byte // the lowest key whose pages matter, or nil
}

// subtree is what a page's parent says of it.
type subtree struct {
	// Every key k has from ≤ k < before. A nil bound is none.
	from, before []byte
	// buckets is true in the root's tree, whose values are all buckets, and in no other.
	buckets bool
}

func damagedPage(id uint64, cause string) error {
	return fmt.Errorf("page %d of %s (%s) is %w", id, databaseName, cause, ErrDamaged)
}

func (w *walk) page(id uint64, within subtree) error {
	data, err := w.read(id, 1)
	if err != nil {
		return err
	}
	if native.Uint64(data) != id {
		return damagedPage(id, "it has another page's number")
	}
	if overflow := uint64(native.Uint32(data[12:])); overflow > 0 {
		rest, err := w.read(id+1, overflow)
		if err != nil {
			return err
		}
		data = append(data, rest...)
	}
	return w.elements(id, data, within)
}

func (w *walk) read(id, count uint64) ([]byte, error) {
	if end := uint64(len(w.reached)); id < metaPages || id >= end || count > end-id {
		return nil, damagedPage(id, "it lies outside the database")
	}
	for i := range count {
		if w.reached[id+i] {
			return nil, damagedPage(id+i, "it is used twice")
		}
		w.reached[id+i] = true
	}
	data := make([]byte, int64(count)*w.pageBytes)
	_, err := w.file.ReadAt(data, int64(id)*w.pageBytes)
	if errors.Is(err, io.EOF) {
		err = damagedPage(id, "the file ends before it")
	}
	return data, err
}

// element is a branch's key and child, or a leaf's key and value.
type element struct {
	key, value []byte
	child      uint64
	flags      uint32
}

// parse returns a page's elements, or false if any part of them lies outside it.
func parse(data []byte) (elements []element, branch, ok bool) {
	if len(data) < pageHeaderBytes {
		return nil, false, false
	}
	flags, count := native.Uint16(data[8:]), int(native.Uint16(data[10:]))
	branch = flags == branchPage
	if !branch && flags != leafPage || branch && count == 0 || pageHeaderBytes+count*elementBytes > len(data) {
		return nil, false, false
	}
	elements = make([]element, count)
	for i := range elements {
		e, raw := &elements[i], data[pageHeaderBytes+i*elementBytes:]
		field := func(n int) uint64 { return uint64(native.Uint32(raw[4*n:])) }
		var pos, keyBytes, valueBytes uint64
		if branch {
			pos, keyBytes, e.child = field(0), field(1), native.Uint64(raw[8:])
		} else {
			e.flags, pos, keyBytes, valueBytes = native.Uint32(raw), field(1), field(2), field(3)
		}
		if keyBytes == 0 || pos+keyBytes+valueBytes > uint64(len(raw)) {
			return nil, false, false
		}
		e.key, e.value = raw[pos:][:keyBytes], raw[pos+keyBytes:][:valueBytes]
	}
	return elements, branch, true
}

func (w *walk) elements(id uint64, data []byte, within subtree) error {
	elements, branch, ok := parse(data)
	if !ok {
		return damagedPage(id, "its contents do not fit it")
	}
	// bbolt finds a page in its parent by the page's first key.
	if within.from != nil && (len(elements) == 0 || !bytes.Equal(elements[0].key, within.from)) {
		return damagedPage(id, "its first key is not the one in its parent")
	}
	for i, e := range elements {
		before := within.before
		if i+1 < len(elements) {
			before = elements[i+1].key
		}
		var err error
		switch {
		case before != nil && bytes.Compare(e.key, before) >= 0:
			err = damagedPage(id, "its keys are out of order")
		case branch && i+2 < len(elements) && bytes.Compare(elements[i+2].key, w.first) <= 0:
			// The first key is at least two children further on. The one between is checked, since a deletion may merge pages.
		case branch:
			err = w.page(e.child, subtree{e.key, before, within.buckets})
		case within.buckets && e.flags == bucketElement:
			err = w.bucket(id, e.value)
		case within.buckets || e.flags != 0:
			err = damagedPage(id, "a value is of the wrong kind")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// bucket checks the bucket that a value in page id describes.
func (w *walk) bucket(id uint64, value []byte) error {
	if len(value) < bucketHeaderBytes {
		return damagedPage(id, "a bucket is cut short")
	}
	inline := value[bucketHeaderBytes:]
	switch root := native.Uint64(value); {
	case root == 0:
		return w.elements(id, inline, subtree{})
	case len(inline) == 0:
		return w.page(root, subtree{})
	}
	return damagedPage(id, "a bucket has two roots")
}
