package archive

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"os"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"golang.org/x/sys/unix"

	"splay/internal/base/site"
)

var errDamaged = errors.New("the file is damaged")

// bucket has all the records. A change of their layout must take another name.
var bucket = []byte("records-1")

// mappedBytes is more than a file can come to, so that it is never mapped anew. That would hold up the whole process's page faults.
const mappedBytes = 8 << 30

// file is a bbolt database, whose damage is an error and no panic. A nil file has no records.
type file struct {
	db     *bolt.DB
	handle *os.File
}

// guarded turns bbolt's panics, and faults on its mapping, into errDamaged.
func guarded(use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errDamaged, cause)
		}
	}()
	return use()
}

func openFile(path string, readOnly bool) (*file, error) {
	f := &file{}
	options := &bolt.Options{Timeout: time.Second, ReadOnly: readOnly, InitialMmapSize: mappedBytes}
	options.OpenFile = func(name string, flag int, mode os.FileMode) (handle *os.File, err error) {
		f.handle, err = os.OpenFile(name, flag, mode)
		return f.handle, err
	}
	err := guarded(func() (err error) {
		f.db, err = bolt.Open(path, 0o600, options)
		return err
	})
	if err == nil {
		f.db.AllocSize = batchBytes
		return f, nil
	}
	f.close()
	// bbolt has no one error for what it finds in a file. Whatever is not the system's is that.
	if _, system := errors.AsType[unix.Errno](err); !system && !errors.Is(err, bolterrors.ErrTimeout) {
		err = errors.Join(errDamaged, err)
	}
	return nil, err
}

// close lets go of the file at once. After a panic bbolt may hold its own locks for ever, so nobody waits for it.
func (f *file) close() {
	if f == nil || f.handle == nil {
		return
	}
	_ = unix.Flock(int(f.handle.Fd()), unix.LOCK_UN) // it fails only if bbolt has closed the file
	if f.db == nil {
		_ = f.handle.Close()
		return
	}
	go f.db.Close()
}

func (f *file) checkRoom(keepFree uint64) error {
	var disk unix.Statfs_t
	if err := unix.Fstatfs(int(f.handle.Fd()), &disk); err != nil {
		return err
	}
	if free := disk.Bavail * uint64(disk.Bsize); free < keepFree {
		return fmt.Errorf("the disk has %d MiB free, and the last %d MiB are left to the log", free>>20, keepFree>>20)
	}
	return nil
}

func (f *file) view(read func(*bolt.Bucket) error) error {
	if f == nil {
		return nil
	}
	return guarded(func() error {
		return f.db.View(func(tx *bolt.Tx) error {
			if b := tx.Bucket(bucket); b != nil {
				return read(b)
			}
			return nil
		})
	})
}

// scan yields outside any transaction, since an open one keeps the writer from using pages again.
func (f *file) scan(r Range) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		next, end := Key{Stream: r.Stream, At: r.From}.encode(), Key{Stream: r.Stream, At: r.To}.encode()
		for most := 4; next != nil; most = min(4*most, 256) {
			var batch []Record
			from := next
			next = nil
			err := f.view(func(b *bolt.Bucket) error {
				c, seen := b.Cursor(), 0
				for key, value := c.Seek(from); key != nil && bytes.Compare(key, end) < 0; key, value = c.Next() {
					if bytes.Compare(key, from) < 0 || len(key) < keyTail {
						return fmt.Errorf("%w: its keys are out of order", errDamaged)
					}
					if seen == most {
						next = bytes.Clone(key)
						return nil
					}
					seen++
					if r.Match != nil && !r.Match(ID(key[len(key)-len(ID{}):])) {
						continue
					}
					record, err := decode(key, value)
					if err != nil {
						return err
					}
					record.Value = bytes.Clone(record.Value)
					batch = append(batch, record)
				}
				return nil
			})
			if err != nil {
				yield(Record{}, err)
				return
			}
			for _, record := range batch {
				if !yield(record, nil) {
					return
				}
			}
		}
	}
}

// get returns the record of a key, or nil.
func (f *file) get(key Key) (found *Record, err error) {
	err = f.view(func(b *bolt.Bucket) error {
		found, err = get(b, key)
		return err
	})
	return found, err
}

func get(b *bolt.Bucket, key Key) (*Record, error) {
	value := b.Get(key.encode())
	if value == nil {
		return nil, nil
	}
	r, err := decode(key.encode(), value)
	r.Value = bytes.Clone(r.Value)
	return &r, err
}

// transaction changes a file, and tells note of each change.
type transaction struct {
	records *bolt.Bucket
	note    func(change)
}

func (f *file) update(write func(transaction) error) error {
	return guarded(func() error {
		return f.db.Update(func(tx *bolt.Tx) error {
			b, err := tx.CreateBucketIfNotExists(bucket)
			if err != nil {
				return errors.Join(errDamaged, err)
			}
			b.FillPercent = 1 // records come in order of time
			return write(transaction{records: b})
		})
	})
}

func (tx transaction) put(r Record) error {
	old, err := get(tx.records, r.Key)
	if err != nil || old != nil && !r.entry().newer(old.entry()) {
		return err
	}
	if old != nil {
		tx.note(added(*old).undone())
	}
	tx.note(added(r))
	return tx.records.Put(r.encode(), r.encodeValue())
}

// leastWanted returns the time of the next record to go from a stream. That is the oldest, unless some lie further ahead
// than that lies back. Either their clock or the present one is then wrong. Their oldest goes, which does least harm both ways.
func (tx transaction) leastWanted(stream string, now site.Time) (site.Time, error) {
	c := tx.records.Cursor()
	oldest, err := decode(c.Seek(Key{Stream: stream}.encode()))
	if err != nil || now == 0 {
		return oldest.At, err
	}
	key, value := c.Seek(Key{Stream: stream, At: now.Add(max(now.Sub(oldest.At), time.Hour))}.encode())
	if key == nil || bytes.Compare(key, Key{Stream: stream, At: End}.encode()) >= 0 {
		return oldest.At, nil
	}
	ahead, err := decode(key, value)
	return ahead.At, err
}

// drop deletes the records of one instant, of which there must be some.
func (tx transaction) drop(stream string, at site.Time) error {
	c, from, end := tx.records.Cursor(), Key{Stream: stream, At: at}.encode(), Key{Stream: stream, At: at + 1}.encode()
	missing := fmt.Errorf("%w: a record has gone", errDamaged)
	for key, value := c.Seek(from); key != nil && bytes.Compare(key, end) < 0; key, value = c.Seek(from) {
		r, err := decode(key, value)
		if err != nil {
			return err
		}
		tx.note(added(r).undone())
		if err := c.Delete(); err != nil {
			return err
		}
		missing = nil
	}
	return missing
}
