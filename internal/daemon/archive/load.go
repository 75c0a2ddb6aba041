package archive

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	bolt "go.etcd.io/bbolt"

	"splay/internal/base/wait"
)

const (
	// A damaged file has the first suffix while its records are copied out of it, and the second from then on.
	salvaging, salvaged = ".salvaging", ".damaged"

	warmEvery = 10 * time.Minute
	// warmPause follows each batchBytes, which makes about 130 MB/s.
	warmPause = 8 * time.Millisecond
)

// warm reads a file into the kernel's cache.
//
// bbolt reads through a mapping. A goroutine that waits for the disk in a page fault cannot be preempted, so the
// next garbage collection would stop the leases and Raft until the disk answers. One that waits in read(2) holds up nobody.
func warm(ctx context.Context, path string) {
	f, err := os.Open(path)
	if err != nil {
		return // bbolt meets the same fault
	}
	defer f.Close()
	for buffer := make([]byte, batchBytes); err == nil && wait.For(ctx, warmPause); {
		_, err = f.Read(buffer)
	}
}

// load opens the file and checks every record, unless it is open and sound. A damaged
// one is set aside, and a new one gets all that can still be read. The caller holds writing.
func (s *Store) load(ctx context.Context) error {
	s.mu.Lock()
	open, damaged := s.file != nil, s.damaged
	s.mu.Unlock()
	if open && !damaged {
		return nil
	}
	err, path := errDamaged, s.config.Path
	if !damaged {
		err = s.open(ctx)
	}
	if errors.Is(err, errDamaged) {
		slog.Error("the history is being rebuilt from what can be read, and from the other controllers", "kept_as", path+salvaged, "error", err)
		s.detach()
		err = os.Rename(path, path+salvaging)
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			err = s.open(ctx)
		}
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

func (s *Store) open(ctx context.Context) error {
	warm(ctx, s.config.Path)
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(s.config.Path), 0o700); err != nil {
		return err
	}
	f, err := openFile(s.config.Path, false)
	if err != nil {
		return err
	}
	found := newIndex(s.config.Streams)
	err = f.view(func(b *bolt.Bucket) error {
		return b.ForEach(func(key, value []byte) error {
			r, err := decode(key, value)
			found.apply(added(r))
			return err
		})
	})
	if err != nil {
		f.close()
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.file, s.index, s.damaged = f, found, false
	return nil
}

// salvage copies the sound records of a file that has been set aside, if there is one. After a crash it begins again.
func (s *Store) salvage(ctx context.Context) error {
	path := s.config.Path + salvaging
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	old, _ := openFile(path, true) // one that does not open has nothing to give
	defer old.close()

	batch := newQueue(pendingBytes)
	err = old.view(func(b *bolt.Bucket) error {
		// A cursor that has panicked at a page goes on with the next. The count ends a walk that goes round in circles.
		c := b.Cursor()
		step, ended := c.First, false
		for left := info.Size() / valueHead; left > 0 && !ended && ctx.Err() == nil; left-- {
			_ = guarded(func() error { // what is damaged is left out
				key, value := step()
				ended = key == nil
				r, err := decode(key, value)
				if err == nil {
					r.Value = bytes.Clone(r.Value)
					batch.add([]Record{r})
				}
				return err
			})
			step = c.Next
			if batch.bytes >= batchBytes {
				if err := s.write(batch.sorted()); err != nil {
					return err
				}
				batch = newQueue(pendingBytes)
				wait.For(ctx, fetchPause)
			}
		}
		return ctx.Err()
	})
	if err != nil && !errors.Is(err, errDamaged) {
		return err
	}
	if err := s.write(batch.sorted()); err != nil {
		return err
	}
	return os.Rename(path, s.config.Path+salvaged)
}
