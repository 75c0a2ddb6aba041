// Package store keeps a Raft node's log and snapshot: in a directory for the
// daemon, and in memory, with faults, for the simulator.
package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"splay/internal/base/durable"
	"splay/internal/cluster/consensus"
)

// Format is the version of the stored format that this release writes.
const Format = 1

const databaseName = "raft.db"

// newTransaction is bbolt's transaction id in a database to which nothing has been written.
const newTransaction = 1

var (
	metaBucket, logBucket             = []byte("meta"), []byte("log")
	formatKey, ballotKey, snapshotKey = []byte("format"), []byte("ballot"), []byte("snapshot")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// ErrDamaged marks a directory whose contents fail their checks.
var ErrDamaged = errors.New("damaged: if the other controllers are well, move the directory away and start again, and this one will copy their state; " +
	"if there are none, move it away and restore a backup")

// ErrBroken marks a write after which nothing is known of what the disk holds. A failed
// sync may have dropped the pages that it could not write, so a second try could succeed
// and store nothing. Every later write fails too, and the process must stop.
var ErrBroken = errors.New("the disk can no longer be trusted, so this controller stops; check the device")

// Disk is a controller's data directory, locked against other processes.
type Disk struct {
	dir string
	db  *bbolt.DB
	// file is the database again, for the checks of its pages.
	file *os.File
	// turn is held to begin a transaction, and throughout one that writes. A panic in bbolt leaves its own locks held, so nobody may wait for those.
	turn sync.Mutex
	// damage is what was found in a turn. bbolt's locks may be held from then on.
	damage error

	writing sync.RWMutex // read-held by each write, so that Close can wait
	broken  atomic.Pointer[error]
	files   sync.Mutex // guards the snapshot files and staged
	staged  map[*consensus.Snapshot]snapshotRecord
}

// Open opens or creates the store in dir and returns what it holds. It is empty,
// with a nil Snapshot, until written to: see [consensus.Found].
func Open(dir string) (*Disk, consensus.Stored, error) {
	d := &Disk{dir: dir, staged: map[*consensus.Snapshot]snapshotRecord{}}
	stored, formatted, err := d.read()
	if err == nil && !formatted {
		err = d.checkUnused()
	}
	if err == nil {
		// The free list is rebuilt at each start instead of being written at each commit.
		d.db, err = d.open(bbolt.Options{NoFreelistSync: true, FreelistType: bbolt.FreelistMapType})
	}
	if err == nil && !formatted {
		err = d.format()
	}
	if err == nil {
		d.file, err = os.Open(d.db.Path())
	}
	if err != nil {
		if d.db != nil {
			_ = d.db.Close()
		}
		return nil, consensus.Stored{}, fmt.Errorf("data directory %s: %w", dir, err)
	}
	return d, stored, nil
}

func (d *Disk) open(options bbolt.Options) (*bbolt.DB, error) {
	options.Timeout = time.Second
	db, err := bbolt.Open(filepath.Join(d.dir, databaseName), 0o600, &options)
	switch {
	case errors.Is(err, bolterrors.ErrTimeout):
		return nil, errors.New("in use by another process")
	case errors.Is(err, bolterrors.ErrInvalid), errors.Is(err, bolterrors.ErrChecksum), errors.Is(err, bolterrors.ErrVersionMismatch):
		return nil, fmt.Errorf("%s is %w", databaseName, ErrDamaged)
	}
	return db, err
}

// guarded turns into an error bbolt's panic, or its fault in its mapping, on a page that makes no sense.
func guarded(use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%s (%v) is %w", databaseName, cause, ErrDamaged)
		}
	}()
	return use()
}

// read checks every page and every record before the database is opened for writing.
func (d *Disk) read() (stored consensus.Stored, formatted bool, err error) {
	path := filepath.Join(d.dir, databaseName)
	switch info, err := os.Stat(path); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return stored, false, err
	case err != nil || info.Size() == 0:
		return stored, false, os.MkdirAll(d.dir, 0o700)
	case info.Size() < int64(newPages*os.Getpagesize()):
		return stored, false, discardIfUnused(path)
	}
	err = guarded(func() error {
		db, err := d.open(bbolt.Options{ReadOnly: true})
		if err != nil {
			return err
		}
		defer func() { _ = db.Close() }()
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
		if err := checkMetas(file, db); err != nil {
			return err
		}
		return db.View(func(tx *bbolt.Tx) error {
			err := checkPages(file, tx, nil)
			if formatted = tx.ID() > newTransaction; formatted && err == nil {
				stored, err = d.load(tx)
			}
			return err
		})
	})
	return stored, formatted, err
}

// checkLayout requires a format that this release reads, and only the names that it has.
func checkLayout(tx *bbolt.Tx) error {
	meta := tx.Bucket(metaBucket)
	if meta == nil {
		return fmt.Errorf("the list of buckets is %w", ErrDamaged)
	}
	switch format, err := strconv.Atoi(string(meta.Get(formatKey))); {
	case err != nil || format < 1:
		return fmt.Errorf("the format number is %w", ErrDamaged)
	case format > Format:
		return fmt.Errorf("stored in format %d, and this release reads up to format %d: run the newer release that wrote it", format, Format)
	case tx.Bucket(logBucket) == nil:
		return fmt.Errorf("the list of buckets is %w", ErrDamaged)
	}
	return meta.ForEach(func(key, _ []byte) error {
		if !bytes.Equal(key, formatKey) && !bytes.Equal(key, ballotKey) && !bytes.Equal(key, snapshotKey) {
			return fmt.Errorf("the name of the record %.16q is %w", key, ErrDamaged)
		}
		return nil
	})
}

func (d *Disk) format() error {
	err := d.db.Update(func(tx *bbolt.Tx) error {
		meta, err := tx.CreateBucket(metaBucket)
		if err != nil {
			return err
		}
		if _, err := tx.CreateBucket(logBucket); err != nil {
			return err
		}
		return meta.Put(formatKey, []byte(strconv.Itoa(Format)))
	})
	return errors.Join(err, durable.SyncDir(d.dir), durable.SyncDir(filepath.Dir(filepath.Clean(d.dir))))
}

func (d *Disk) load(tx *bbolt.Tx) (stored consensus.Stored, err error) {
	if err := checkLayout(tx); err != nil {
		return stored, err
	}
	meta := tx.Bucket(metaBucket)
	var ballot ballotRecord
	if _, err := get(meta, ballotKey, &ballot); err != nil {
		return stored, err
	}
	stored.Ballot = ballot.Ballot
	var record snapshotRecord
	found, err := get(meta, snapshotKey, &record)
	if err == nil && found {
		stored.Snapshot, err = d.readSnapshot(record)
	}
	if err != nil {
		return stored, err
	}
	last := record.Index
	err = tx.Bucket(logBucket).ForEach(func(key, value []byte) error {
		last++
		entry, ok := decodeEntry(key, value)
		if !ok || entry.Index != last {
			return fmt.Errorf("log entry %d is %w", last, ErrDamaged)
		}
		stored.Entries = append(stored.Entries, entry)
		return nil
	})
	if err == nil && stored.Ballot.Commit > last {
		err = fmt.Errorf("the log, which ends at %d and is committed to %d, is %w", last, stored.Ballot.Commit, ErrDamaged)
	}
	if err == nil && ballot.Last > last {
		err = fmt.Errorf("the log, which ends at %d and was written to %d, is %w", last, ballot.Last, ErrDamaged)
	}
	return stored, err
}

// Write makes b durable, or changes nothing, or fails with [ErrBroken]. It blocks, and
// is safe to call from several goroutines: run each batch on its own.
func (d *Disk) Write(b *consensus.Batch) error {
	d.writing.RLock()
	defer d.writing.RUnlock()
	if broken := d.broken.Load(); broken != nil {
		return *broken
	}
	err := guarded(func() error { return d.write(b) })
	if err != nil && !repeatable(err) {
		err = fmt.Errorf("data directory %s: %w: %w", d.dir, err, ErrBroken)
		d.broken.Store(&err)
	}
	return err
}

// repeatable reports whether a write failed while it made, grew or filled a file, as on a
// full disk. Nothing that was stored before is then in doubt. bbolt gives the error of a
// failed sync bare, and that of a failed growth as text.
func repeatable(err error) bool {
	if failure, ok := errors.AsType[*fs.PathError](err); ok {
		return failure.Op == "open" || failure.Op == "write"
	}
	return strings.HasPrefix(err.Error(), "file resize error")
}

func (d *Disk) write(b *consensus.Batch) error {
	if b.Stage != nil {
		if _, err := d.stage(b.Stage); err != nil {
			return err
		}
		// Adopting the snapshot will free every page of the log, however long ago it was written.
		return d.checkAll()
	}
	var record snapshotRecord
	var err error
	if b.Snapshot != nil {
		if record, err = d.stage(b.Snapshot); err != nil {
			return err
		}
	}
	err = d.update(firstTouched(b), func(tx *bbolt.Tx) error {
		meta := tx.Bucket(metaBucket)
		if b.Snapshot != nil {
			if err := put(meta, snapshotKey, record); err != nil {
				return err
			}
		}
		return errors.Join(writeLog(tx, b), writeBallot(meta, b))
	})
	if err == nil && b.Snapshot != nil {
		d.sweep(b.Snapshot.Index)
	}
	return err
}

// firstTouched returns the first key of the log that writing b can touch, or nil if it can touch all.
func firstTouched(b *consensus.Batch) []byte {
	switch {
	case b.Snapshot != nil || b.Reset:
		return nil
	case len(b.Entries) == 0:
		return indexKey(math.MaxUint64)
	}
	return indexKey(b.Entries[0].Index)
}

// update is bbolt's Update for a file that may have been damaged since it was opened. It first checks the pages that bbolt
// will follow to the log's keys from first on. It rolls nothing back after a panic, since bbolt would then walk
// every page on a goroutine of its own, whose panic ends the process with no explanation.
func (d *Disk) update(first []byte, change func(*bbolt.Tx) error) error {
	return d.inTurn(func() error {
		tx, err := d.db.Begin(true)
		if err != nil {
			return err
		}
		err = checkPages(d.file, tx, first)
		if err == nil {
			err = change(tx)
		}
		if err != nil {
			_ = tx.Rollback() // this kind reads no page, and fails only if the transaction has ended
			return err
		}
		return tx.Commit()
	})
}

// checkAll checks every page, and holds up no write meanwhile.
func (d *Disk) checkAll() error {
	var tx *bbolt.Tx
	err := d.inTurn(func() (err error) {
		tx, err = d.db.Begin(false)
		return err
	})
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }()
	return checkPages(d.file, tx, nil)
}

// inTurn calls use, which begins a transaction, if no damage is known and the meta pages are whole.
func (d *Disk) inTurn(use func() error) error {
	d.turn.Lock()
	defer d.turn.Unlock()
	if d.damage != nil {
		return d.damage
	}
	if err := checkMetas(d.file, d.db); err != nil {
		return err
	}
	err := guarded(use)
	if errors.Is(err, ErrDamaged) {
		d.damage = err
	}
	return err
}

// ballotRecord is the ballot as it is stored, with the log's end.
type ballotRecord struct {
	consensus.Ballot
	// Last is the index of the last entry that was written, or 0 if that is not known, as before release 0.7.0. bbolt has no
	// checksum of how many keys a page holds, so damage can drop the last entries and leave a log that looks whole.
	// Commit would not show that, since it is stored a batch later than the entries that it covers.
	Last uint64 `json:"Last,omitempty"`
}

func writeBallot(meta *bbolt.Bucket, b *consensus.Batch) error {
	var record ballotRecord
	switch {
	case len(b.Entries) > 0:
		record.Last = b.Entries[len(b.Entries)-1].Index
	case !b.Reset:
		if _, err := get(meta, ballotKey, &record); err != nil {
			return err
		}
	}
	record.Ballot = b.Ballot
	return put(meta, ballotKey, record)
}

func writeLog(tx *bbolt.Tx, b *consensus.Batch) error {
	log, entries := tx.Bucket(logBucket), b.Entries
	if b.Snapshot != nil || b.Reset {
		// Few entries outlive a snapshot, so they move to a new bucket: that frees
		// the old one page by page, far faster than key by key.
		var kept [][2][]byte
		if !b.Reset {
			cursor := log.Cursor()
			for key, value := cursor.Seek(indexKey(b.Snapshot.Index + 1)); key != nil; key, value = cursor.Next() {
				kept = append(kept, [2][]byte{key, value})
			}
		}
		if err := tx.DeleteBucket(logBucket); err != nil {
			return err
		}
		var err error
		if log, err = tx.CreateBucket(logBucket); err != nil {
			return err
		}
		for _, pair := range kept {
			if err := log.Put(pair[0], pair[1]); err != nil {
				return err
			}
		}
	}
	if len(entries) == 0 {
		return nil
	}
	log.FillPercent = 1
	for _, entry := range entries {
		key := indexKey(entry.Index)
		if err := log.Put(key, encodeEntry(key, entry)); err != nil {
			return err
		}
	}
	for index := entries[len(entries)-1].Index + 1; log.Get(indexKey(index)) != nil; index++ {
		if err := log.Delete(indexKey(index)); err != nil {
			return err
		}
	}
	return nil
}

// Close waits for writes under way and releases the directory.
func (d *Disk) Close() error {
	d.writing.Lock()
	defer d.writing.Unlock()
	if d.damage != nil {
		return d.file.Close() // bbolt might wait for ever. The process stops, which releases the directory.
	}
	return errors.Join(d.db.Close(), d.file.Close())
}

func indexKey(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }
