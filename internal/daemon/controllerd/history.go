package controllerd

import (
	"cmp"
	"context"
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

func (c *Config) archive() *archive.Store {
	path := filepath.Join(cmp.Or(c.HistoryDir, c.DataDir), HistoryFile)
	return archive.New(archive.Config{Path: path, Streams: history.Streams(), KeepFree: logRoom})
}

// History has keep take the records of a backup's history, in batches.
type History func(keep func([]archive.Record) error) error

// restoreHistory adds a backup's records to the history of a controller that does not run.
func restoreHistory(config *Config, read History) error {
	store := config.archive()
	defer store.Close()
	store.Tell(clock.Wall(), nil)
	return read(func(records []archive.Record) error {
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
