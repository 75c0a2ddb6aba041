package archive

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"time"

	"splay/internal/base/durable"
	"splay/internal/base/wait"
)

const (
	// A damaged file has the first suffix while its records are copied out of it, and the second from then on.
	salvaging, salvaged = ".salvaging", ".damaged"

	// checkEvery is how often the whole file is read, so that damage is mended while the peers still have the records.
	checkEvery = 24 * time.Hour
	// checkPause follows each batchBytes of that, which keeps it under 200 MB/s.
	checkPause = 5 * time.Millisecond
)

// load opens the file and checks it, unless that was done lately. A damaged one
// is set aside, and a new one gets all that can still be read. The caller holds writing.
func (s *Store) load(ctx context.Context) error {
	s.mu.Lock()
	open, damaged := s.file != nil, s.damaged
	s.mu.Unlock()
	if open && !damaged && time.Since(s.checked) < checkEvery {
		return nil
	}
	err, path := errDamaged, s.config.Path
	if !damaged {
		err = s.open(ctx)
	}
	if errors.Is(err, errDamaged) {
		s.detach()
		if failure := move(path, path+salvaging); failure != nil {
			return errors.Join(err, failure)
		}
		slog.Error("the history is being rebuilt from what can be read, and from the other controllers", "kept_as", path+salvaged, "error", err)
		err = s.open(ctx)
	}
	if err != nil {
		return err
	}
	if err := s.salvage(ctx); err != nil {
		s.detach()
		return err
	}
	return nil
}

// move renames a database with its log, if it has one.
func move(from, to string) error {
	_ = os.Remove(to + "-wal") // there is seldom one, and the rename meets any other fault
	for _, suffix := range []string{"", "-wal"} {
		if err := os.Rename(from+suffix, to+suffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// open opens the file unless it is open, and makes the index afresh.
func (s *Store) open(ctx context.Context) (err error) {
	f := s.file
	if f == nil {
		if err := os.MkdirAll(filepath.Dir(s.config.Path), 0o700); err != nil {
			return err
		}
		f, err = openFile(s.config.Path, settings, schema)
		if err != nil {
			return err
		}
	}
	found, err := f.check(ctx, s.config.Streams)
	if err != nil {
		if f != s.file {
			f.close()
		}
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if f != s.file {
		s.opened = time.Now()
	}
	s.file, s.index, s.damaged, s.checked = f, found, false, time.Now()
	return nil
}

// check reads every record, and returns their index.
func (f *file) check(ctx context.Context, streams []Stream) (index, error) {
	found, read := newIndex(streams), int64(0)
	for _, stream := range streams {
		for r, err := range f.scan(Range{Stream: stream.Name, To: End}, nil) {
			if err != nil {
				return nil, err
			}
			found.apply(added(r))
			read += r.size()
			if read >= batchBytes && !wait.For(ctx, checkPause) {
				return nil, ctx.Err()
			}
			read %= batchBytes
		}
	}
	return found, f.hold(func(db *sql.DB) error {
		var verdict string
		err := db.QueryRow(`PRAGMA integrity_check(1)`).Scan(&verdict)
		if err == nil && verdict != "ok" {
			return fmt.Errorf("%w: %.200q", errDamaged, verdict)
		}
		return err
	})
}

// salvage copies the sound records of a file that has been set aside, if there is one. After a crash it begins again.
func (s *Store) salvage(ctx context.Context) error {
	path := s.config.Path + salvaging
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	// The second setting lets SQLite read a file that has been cut short. One that does not open even so has nothing to give.
	old, _ := openFile(path, `PRAGMA locking_mode = EXCLUSIVE`, `PRAGMA writable_schema = ON`)
	err := s.copyRows(ctx, old)
	old.close()
	if err != nil && s.file.checkRoom(s.config.KeepFree) != nil && s.hasSoundPeer() {
		slog.Error("the damaged history is deleted, since there is no room to copy it; the rest comes from the other controllers", "file", path)
		return errors.Join(durable.Remove(path+"-wal"), durable.Remove(path))
	}
	if err != nil {
		return err
	}
	return move(path, s.config.Path+salvaged)
}

// SalvagedAlone returns the damaged file from which the Store was rebuilt, if it has no peer to supply what could not be read.
// It returns "" once somebody has deleted that file.
func (s *Store) SalvagedAlone() (damaged string) {
	s.mu.Lock()
	alone := len(s.peers) == 0
	s.mu.Unlock()
	damaged = s.config.Path + salvaged
	if _, err := os.Stat(damaged); err != nil || !alone {
		return ""
	}
	return damaged
}

// hasSoundPeer reports whether some peer has lately said that it can write, and has caught up.
func (s *Store) hasSoundPeer() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.peers {
		if p.inTouch() && p.whole {
			return true
		}
	}
	return false
}

// copyRows goes by the rows' numbers, which needs no index. Where it can read none, it skips twice as many each time.
func (s *Store) copyRows(ctx context.Context, old *file) error {
	for next, skip := int64(0), int64(1); skip < math.MaxInt32; {
		var rows []row
		_ = old.read(nil, func(db *sql.DB) (err error) { // what is damaged is left out
			rows, err = selectRows(db, `WHERE rowid >= ? ORDER BY rowid LIMIT 256`, next)
			return err
		})
		var batch []Record
		from, size := next, int64(0)
		for _, r := range rows {
			if r.sound && r.number >= next && r.number < next+math.MaxInt32 {
				batch, next, size = append(batch, r.Record), r.number+1, size+r.size()
			}
		}
		if next == from {
			next, skip = next+skip, 2*skip
			continue
		}
		skip = 1
		began := time.Now()
		if err := s.write(batch); err != nil {
			return err
		}
		if !pace(ctx, size, time.Since(began)) {
			return ctx.Err()
		}
	}
	return nil
}
