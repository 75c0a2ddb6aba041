package agentd

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAnAgentStartsOnAFullDiskAndNeverReusesABoot(t *testing.T) {
	dir := t.TempDir()
	if err := unix.Mount("splay", dir, "tmpfs", 0, "size=64k"); err != nil {
		t.Skip("cannot mount a small disk:", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
	var last uint64
	for start := range 3 {
		r, err := openRecord(dir)
		if err != nil {
			t.Fatal(err)
		}
		clock := time.Now().AddDate(-start, 0, 0) // it goes back, and so is no help
		if err := r.nextBoot(clock); err != nil || r.Boot <= last {
			t.Fatalf("start %d has boot %d after %d: %v", start, r.Boot, last, err)
		}
		last = r.Boot
		r.lock.Close()
		if os.WriteFile(filepath.Join(dir, "fill"), make([]byte, 1<<20), 0o600) == nil {
			t.Fatal("the disk is not full")
		}
	}
}

func TestAnAgentStartsOnADiskThatTakesNothingOnlyIfItsClockIsAhead(t *testing.T) {
	stored := time.Now()
	for step, starts := range map[time.Duration]bool{time.Hour: true, -time.Hour: false} {
		r := &record{path: filepath.Join(t.TempDir(), "missing", recordFile)} // no write there can succeed
		r.Boot = uint64(stored.UnixMicro())
		if err := r.nextBoot(stored.Add(step)); err == nil != starts {
			t.Errorf("with the clock moved by %v, the error is %v", step, err)
		}
	}
}
