package archive

import (
	"database/sql"
	"errors"
	"fmt"
	"iter"
	"net/url"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"modernc.org/sqlite"
	codes "modernc.org/sqlite/lib"

	"splay/internal/base/site"
	"splay/internal/daemon/cpushare"
)

var (
	errDamaged = errors.New("the file is damaged")
	errSlow    = errors.New("the disk is too slow")
	errNotOpen = errors.New("the file is not open")
)

const (
	// A change of the table's layout must give it another name.
	schema = `CREATE TABLE IF NOT EXISTS records (
		stream TEXT NOT NULL, at INTEGER NOT NULL, id BLOB NOT NULL, version INTEGER NOT NULL, sum INTEGER NOT NULL, value BLOB,
		UNIQUE (stream, at, id))`
	selectRecords = `SELECT rowid, stream, at, id, version, sum, value FROM records `

	// readPatience is how long a reader waits for the file to be free.
	readPatience = 2 * time.Second
	// mostCost is about the processor time of the largest read. One that takes longer has waited for the disk.
	mostCost = 5 * time.Millisecond
)

// settings are made in this order. With an exclusive lock SQLite maps no memory, and so waits for the disk only in system
// calls. That matters: a goroutine that waits in a page fault cannot be preempted, so the next garbage collection would
// stop the leases and Raft until the disk answered. Checkpoints are small, so that Raft's next sync waits for little.
var settings = `PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
	PRAGMA wal_autocheckpoint = 64; PRAGMA journal_size_limit = 4000000; PRAGMA cell_size_check = ON; PRAGMA temp_store = MEMORY`

// file is an SQLite database with one connection. A nil file has no records.
type file struct {
	path string
	turn chan struct{} // has a value while the connection is in use
	db   *sql.DB       // nil once it is closed
}

// openFile opens a database, and runs some statements.
func openFile(path string, statements ...string) (*file, error) {
	db, err := sql.Open("sqlite", "file:"+url.PathEscape(path))
	if err != nil {
		return nil, err
	}
	db.SetMaxOpenConns(1)
	for _, statement := range statements {
		if _, err := db.Exec(statement); err != nil {
			return nil, errors.Join(diagnose(err), db.Close())
		}
	}
	return &file{path, make(chan struct{}, 1), db}, nil
}

// diagnose marks an error of the database as damage, unless it is one that a sound file can give.
func diagnose(err error) error {
	if err == nil || errors.Is(err, errDamaged) {
		return err
	}
	if cause, ok := errors.AsType[*sqlite.Error](err); ok {
		unreadable := cause.Code() == codes.SQLITE_IOERR_CORRUPTFS || cause.Code() == codes.SQLITE_IOERR_SHORT_READ
		switch cause.Code() & 0xff {
		case codes.SQLITE_FULL, codes.SQLITE_IOERR, codes.SQLITE_BUSY, codes.SQLITE_CANTOPEN, codes.SQLITE_NOMEM, codes.SQLITE_PERM:
			if !unreadable {
				return err
			}
		}
	}
	return fmt.Errorf("%w: %w", errDamaged, err)
}

// hold waits for the connection, for as long as that takes.
func (f *file) hold(use func(*sql.DB) error) error {
	f.turn <- struct{}{}
	return f.useAndFree(use)
}

// read is hold for a reader, which has no turn on the processors while it may be waiting for the disk. The task may be nil.
func (f *file) read(task *cpushare.Task, use func(*sql.DB) error) error {
	if f == nil {
		return nil
	}
	defer task.Pause()()
	select {
	case f.turn <- struct{}{}:
	case <-time.After(readPatience):
		return errSlow
	}
	began := time.Now()
	err := f.useAndFree(use)
	task.Charge(min(time.Since(began), mostCost))
	return err
}

func (f *file) useAndFree(use func(*sql.DB) error) error {
	defer func() { <-f.turn }()
	if f.db == nil {
		return errNotOpen
	}
	return diagnose(use(f.db))
}

func (f *file) close() {
	if f == nil {
		return
	}
	_ = f.hold(func(db *sql.DB) error { // each transaction has been synced
		f.db = nil
		return db.Close()
	})
}

func (f *file) checkRoom(keepFree uint64) error {
	var disk unix.Statfs_t
	if err := unix.Statfs(filepath.Dir(f.path), &disk); err != nil {
		return err
	}
	if free := disk.Bavail * uint64(disk.Bsize); free < keepFree {
		return fmt.Errorf("the disk has %d MiB free, and the last %d MiB are left to the log", free>>20, keepFree>>20)
	}
	return nil
}

// querier is a database or a transaction.
type querier interface {
	Query(query string, args ...any) (*sql.Rows, error)
}

// row is a stored record. It is sound if it matches its sum.
type row struct {
	Record
	number int64
	sound  bool
}

// selectRows returns the rows that some clauses pick, up to any error.
func selectRows(q querier, clauses string, args ...any) (found []row, err error) {
	rows, err := q.Query(selectRecords+clauses, args...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var (
			r            row
			id           []byte
			version, sum int64
		)
		err := rows.Scan(&r.number, &r.Stream, (*int64)(&r.At), &id, &version, &sum, &r.Value)
		copy(r.ID[:], id)
		r.Version = uint64(version)
		r.sound = err == nil && r.entry().Sum == uint64(sum)
		found = append(found, r)
	}
	return found, rows.Err()
}

// selectSound is selectRows, but fails unless all are sound.
func selectSound(q querier, clauses string, args ...any) (records []Record, err error) {
	rows, err := selectRows(q, clauses, args...)
	for _, r := range rows {
		if !r.sound {
			return nil, fmt.Errorf("%w: a record does not match its sum", errDamaged)
		}
		records = append(records, r.Record)
	}
	return records, err
}

// scan yields only while the connection is free. Its batches grow, since many readers want just the first record.
func (f *file) scan(r Range, task *cpushare.Task) iter.Seq2[Record, error] {
	var groups strings.Builder
	for _, group := range r.Groups {
		fmt.Fprintf(&groups, "%X ", group[:])
	}
	const clauses = `WHERE stream = ?1 AND (at, id) > (?2, ?3) AND at < ?4 AND (?5 = '' OR instr(?5, hex(substr(id, 1, 2)))) ORDER BY at, id LIMIT ?6`
	return func(yield func(Record, error) bool) {
		after := Key{Stream: r.Stream, At: r.From - 1}
		for i := range after.ID {
			after.ID[i] = 0xff
		}
		for most, more := 2, true; more; most = min(8*most, 128) {
			var batch []Record
			err := f.read(task, func(db *sql.DB) (err error) {
				batch, err = selectSound(db, clauses, r.Stream, after.At, after.ID[:], r.To, groups.String(), most)
				for _, record := range batch {
					if record.compare(after) <= 0 || !r.holds(record.Key) {
						return fmt.Errorf("%w: its index leads to the wrong records", errDamaged)
					}
					after = record.Key
				}
				return err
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
			more = len(batch) == most
		}
	}
}

// get returns the record of a key, or nil.
func (f *file) get(key Key, task *cpushare.Task) (found *Record, err error) {
	err = f.read(task, func(db *sql.DB) error {
		found, err = get(db, key)
		return err
	})
	return found, err
}

func get(q querier, key Key) (*Record, error) {
	found, err := selectSound(q, `WHERE stream = ? AND at = ? AND id = ?`, key.Stream, key.At, key.ID[:])
	if len(found) == 0 {
		return nil, err
	}
	return &found[0], err
}

// transaction changes a file, and tells note of each change.
type transaction struct {
	*sql.Tx
	note func(change)
}

func (f *file) update(note func(change), write func(transaction) error) error {
	return f.hold(func(db *sql.DB) error {
		tx, err := db.Begin()
		if err != nil {
			return err
		}
		if err := write(transaction{tx, note}); err != nil {
			_ = tx.Rollback() // SQLite may have done so already
			return err
		}
		return tx.Commit()
	})
}

func (tx transaction) put(r Record) error {
	old, err := get(tx, r.Key)
	if err != nil || old != nil && !r.entry().newer(old.entry()) {
		return err
	}
	if old != nil {
		tx.note(added(*old).undone())
	}
	tx.note(added(r))
	_, err = tx.Exec(`INSERT INTO records VALUES (?1, ?2, ?3, ?4, ?5, ?6) ON CONFLICT DO UPDATE SET version = ?4, sum = ?5, value = ?6`,
		r.Stream, r.At, r.ID[:], int64(r.Version), int64(r.entry().Sum), r.Value)
	return err
}

// leastWanted returns the next record to go from a stream. That is the oldest, unless some lie further ahead than that
// lies back. Either their clock or the present one is then wrong. Their oldest goes, which does the least harm both ways.
func (tx transaction) leastWanted(stream string, now site.Time) (Record, error) {
	const first = `WHERE stream = ? AND at >= ? ORDER BY at, id LIMIT 1`
	oldest, err := selectSound(tx, first, stream, 0)
	if len(oldest) == 0 {
		return Record{}, errors.Join(err, errors.New("a record has gone"))
	}
	ahead, err := selectSound(tx, first, stream, now.Add(max(now.Sub(oldest[0].At), time.Hour)))
	if len(ahead) == 0 || now == 0 {
		return oldest[0], err
	}
	return ahead[0], err
}

// drop deletes the records of one instant, of which there must be some.
func (tx transaction) drop(stream string, at site.Time) error {
	const which = `WHERE stream = ? AND at = ?`
	records, err := selectSound(tx, which, stream, at)
	if err != nil || len(records) == 0 {
		return errors.Join(err, errors.New("a record has gone"))
	}
	for _, r := range records {
		tx.note(added(r).undone())
	}
	_, err = tx.Exec(`DELETE FROM records `+which, stream, at)
	return err
}
