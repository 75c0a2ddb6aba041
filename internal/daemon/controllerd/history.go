package controllerd

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"splay/internal/base/wait"
	"splay/internal/daemon/api"
	"splay/internal/daemon/archive"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/history"
)

const (
	// HistoryFile is in the data directory, unless the configuration gives it another.
	HistoryFile = "history.db"
	// logRoom is what the history leaves free on its disk, for Raft's log and snapshots.
	logRoom = 512 << 20
	// lastWrite is the longest that a stopping controller waits for the history's disk.
	lastWrite = time.Second
)

func (c *Config) historyPath() string {
	return filepath.Join(cmp.Or(c.HistoryDir, c.DataDir), HistoryFile)
}

func (c *Config) archive() *archive.Store {
	return archive.New(archive.Config{Path: c.historyPath(), Streams: history.Streams(), KeepFree: logRoom})
}

// History has keep take the records of a backup's history, in batches.
type History func(keep func([]archive.Record) error) error

// restoreHistory adds a backup's records to the history of a controller that does not run.
// If that fails and the controller had no history before, it is left with none, so that the next attempt has the same room.
func restoreHistory(config *Config, read History) error {
	path := config.historyPath()
	_, err := os.Stat(path)
	isNew := errors.Is(err, fs.ErrNotExist)
	store := config.archive()
	err = addRecords(store, read)
	store.Close()
	if err != nil && isNew {
		_ = os.Remove(path + "-wal") // SQLite's log, which a close removes unless the disk is full
		_ = os.Remove(path)          // the restore has failed either way
	}
	return err
}

// addRecords leaves as much of the disk free as the records take, up to logRoom. A large history then cannot crowd out the log, and
// a small one does not stop a restore to a disk that has less than logRoom free, on which a controller runs well.
func addRecords(store *archive.Store, read History) error {
	store.Tell(clock.Wall(), nil)
	var restored uint64
	return read(func(records []archive.Record) error {
		for _, record := range records {
			restored += uint64(len(record.Value))
		}
		store.SetKeepFree(min(restored, logRoom))
		store.Put(records...)
		return store.Commit()
	})
}

// keepHistory returns soon after ctx ends, even if the history's disk hangs.
func keepHistory(ctx context.Context, server *api.Server) {
	keeping, ended := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer ended()
		server.KeepHistory(ctx)
	}()
	<-ctx.Done()
	wait.For(keeping, lastWrite)
}
