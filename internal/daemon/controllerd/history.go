package controllerd

import (
	"cmp"
	"context"
	"path/filepath"
	"time"

	"splay/internal/base/wait"
	"splay/internal/daemon/api"
	"splay/internal/daemon/archive"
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

func (p *process) archive() *archive.Store {
	path := filepath.Join(cmp.Or(p.config.HistoryDir, p.config.DataDir), HistoryFile)
	return archive.New(archive.Config{Path: path, Streams: history.Streams(), KeepFree: logRoom})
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
