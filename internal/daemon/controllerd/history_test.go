package controllerd

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"splay/internal/base/site"
	"splay/internal/daemon/archive"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/history"
)

// onSmallDisk returns the configuration of a controller whose disk has 8 MiB.
func onSmallDisk(t *testing.T) *Config {
	t.Helper()
	dir := t.TempDir()
	if err := unix.Mount("splay", dir, "tmpfs", 0, "size=8m"); err != nil {
		t.Skip("cannot mount a small disk:", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
	return &Config{ID: 1, DataDir: dir, Peers: map[site.ControllerID]string{1: "127.0.0.1:7600"}}
}

// foundingWithHistory returns the founding of a backup whose history has some records of 100 kB.
func foundingWithHistory(records int) Founding {
	founding := NewFounding([]byte("state"))
	now := clock.Wall()
	founding.History = func(keep func([]archive.Record) error) error {
		for i := range records {
			key := archive.Key{Stream: history.Streams()[0].Name, At: now, ID: archive.ID{byte(i)}}
			if err := keep([]archive.Record{{Key: key, Value: make([]byte, 100_000)}}); err != nil {
				return err
			}
		}
		return nil
	}
	return founding
}

func TestASmallHistoryIsRestoredToASmallDisk(t *testing.T) {
	const records = 10
	config := onSmallDisk(t)
	if err := Found(config, foundingWithHistory(records)); err != nil {
		t.Fatal(err)
	}
	restored := config.archive()
	defer restored.Close()
	if err := restored.Commit(); err != nil { // which opens the file
		t.Fatal(err)
	}
	found := 0
	for _, err := range restored.All(nil) {
		if err != nil {
			t.Fatal(err)
		}
		found++
	}
	if found != records {
		t.Errorf("%d of %d records were restored", found, records)
	}
}

func TestARestoredHistoryNeverCrowdsOutTheLog(t *testing.T) {
	config := onSmallDisk(t)
	for range 3 { // A repeated attempt must take no more of the disk than the first.
		err := Found(config, foundingWithHistory(60))
		if err == nil || !strings.Contains(err.Error(), "left to the log") {
			t.Fatalf("a history of 6 MB on a disk of 8 MiB: got %v", err)
		}
	}
	if err := Found(config, NewFounding(make([]byte, 2<<20))); err != nil {
		t.Errorf("a restore without the history then failed: %v", err)
	}
}
