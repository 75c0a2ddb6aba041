package runner

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/daemon/clock"
	"splay/internal/power/wire"
)

func TestAFullDiskCostsNeitherTheResultNorEarlierOutput(t *testing.T) {
	disk := t.TempDir()
	if err := unix.Mount("splay", disk, "tmpfs", 0, "size=1m"); err != nil {
		t.Skip("cannot mount a small disk:", err)
	}
	t.Cleanup(func() { must(t, unix.Unmount(disk, unix.MNT_DETACH)) })
	r := newRig(t, shell(`echo $$; until [ -e full ]; do sleep 0.02; done; seq 100000`), func(c *Config) { c.Dir = filepath.Join(disk, "tasks") })
	first := fmt.Sprintln(r.pids(1)[0])
	if os.WriteFile(filepath.Join(disk, "fill"), make([]byte, 2<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	r.touch("full")
	r.expectEnd(wire.TaskDone, 0)
	r.Close()
	r.open()
	r.assign()
	r.expectEnd(wire.TaskDone, 0)
	r.expectOutput(first)
	r.expectOutput("bytes of output were dropped here")

	r.next(shell("true"))
	r.expectEnd(wire.TaskUnfit, 0)
}

func TestASupervisorWaitsForADiskThatTakesNothing(t *testing.T) {
	r := newRig(t, shell(`echo $$; until [ -e finish ]; do sleep 0.02; done`))
	pid := r.pids(1)[0]
	draft := r.dir(key{12, 1}).path(draftFile)
	must(t, os.Remove(draft))
	must(t, os.Mkdir(draft, 0o700)) // no write to it can succeed
	r.touch("finish")
	r.await("the command's exit", func() bool { return parentOf(pid) == 0 })
	time.Sleep(4 * pollEvery)
	must(t, os.Remove(draft))
	r.expectEnd(wire.TaskDone, 0)
}

func TestTheLogGoesOnAfterAFullDisk(t *testing.T) {
	dir := taskDir(t.TempDir())
	w := openLog(dir, 8000)
	fmt.Fprint(w, "before")
	good := w.file
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	must(t, err)
	defer full.Close()
	w.file = full
	for range 100 {
		fmt.Fprint(w, strings.Repeat("x", 100))
	}
	w.file = good
	fmt.Fprint(w, "after")
	w.Close()
	got, err := os.ReadFile(dir.piecePath(0))
	must(t, err)
	if want := "before\nsplay: 10000 bytes of output were dropped here, since the node's disk was full or failing\nafter"; string(got) != want {
		t.Errorf("the log is %q", got)
	}
}

func TestAChattyUserErasesOnlyTheirOwnLogs(t *testing.T) {
	const logBytes = 8000
	r := newRig(t, as("alice", shell("echo precious")), func(c *Config) { c.LogBytes = logBytes })
	r.expectEnd(wire.TaskDone, 0)
	hers := r.task.Job
	for range keepLogs + 4 {
		r.next(as("bob", shell(fmt.Sprintf("head -c %d /dev/zero", logBytes))))
		r.expectEnd(wire.TaskDone, 0)
	}
	r.await("an early tidy", func() bool { return r.dir(key{hers + 1, 1}).logBytes() == 0 })
	r.tidy(clock.Now())
	if piece, err := r.ReadLog(hers, 1, 0, 100); !bytes.Equal(piece.Data, []byte("precious\n")) {
		t.Errorf("alice's log is %q, %v", piece.Data, err)
	}
	if kept := r.dir(key{r.task.Job - 1, 1}).logBytes(); kept != logBytes {
		t.Errorf("%d bytes are left of one of bob's newest logs", kept)
	}
}

func TestATaskDirectoryThatIsPrivateIsNotWritten(t *testing.T) {
	dir := t.TempDir()
	must(t, os.Chmod(dir, 0o755))
	var first, second unix.Stat_t
	must(t, makePrivate(dir))
	must(t, unix.Stat(dir, &first))
	time.Sleep(20 * time.Millisecond) // for the clock of the files' times to move
	must(t, makePrivate(dir))
	must(t, unix.Stat(dir, &second))
	if first.Mode&0o777 != 0o700 || second.Ctim != first.Ctim {
		t.Errorf("its mode is %o, and it was changed at %v and then at %v", first.Mode, first.Ctim, second.Ctim)
	}
}
