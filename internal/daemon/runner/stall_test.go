package runner

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/daemon/clock"
	"splay/internal/power/wire"
)

func TestADiskThatAnswersOnlyWithErrorsMakesItsNodeUnfit(t *testing.T) {
	r := newRig(t, shell("true"))
	r.expectEnd(wire.TaskDone, 0)
	must(t, os.RemoveAll(r.config.Dir))
	must(t, os.Symlink(r.config.Dir, r.config.Dir)) // no path through a loop can be looked up
	defer os.Remove(r.config.Dir)
	r.next(shell("true"))
	r.expectEnd(wire.TaskUnfit, 0)
}

// stalledRig's task waits just before its hand-over until thaw is called, since its warden is slow to open a FIFO.
func stalledRig(t *testing.T, patience time.Duration) (r *rig, thaw func()) {
	fifo := filepath.Join(t.TempDir(), "stall")
	must(t, unix.Mkfifo(fifo, 0o600))
	self, err := os.Executable()
	must(t, err)
	r = newRig(t, shell("touch began"), func(c *Config) {
		c.diskPatience, c.Warden = patience, []string{"/bin/sh", "-c", `: <"$1"; exec "$0" ward`, self, fifo}
	})
	thaw = func() {
		writer, err := os.OpenFile(fifo, os.O_RDWR, 0)
		must(t, err)
		r.await("the record of the end", r.dir(key{12, 1}).ended)
		must(t, writer.Close())
	}
	t.Cleanup(thaw)
	return r, thaw
}

func TestATaskThatItsDiskHoldsUpIsGivenBackAndNeverBegins(t *testing.T) {
	r, thaw := stalledRig(t, time.Second)
	r.expectEnd(wire.TaskUnfit, 0)
	thaw()
	r.Close()
	r.open()
	r.assign()
	r.expectEnd(wire.TaskUnfit, 0)
	r.expectOutput("its disk does not answer")
	if _, err := os.Stat(filepath.Join(r.scratch, "began")); err == nil {
		t.Error("it began")
	}
}

func TestAStopEndsATaskThatItsDiskHoldsUp(t *testing.T) {
	r, _ := stalledRig(t, time.Hour)
	r.await("the directory", r.dir(key{12, 1}).exists)
	r.task.Stop = true
	r.assign()
	r.expectEnd(wire.TaskUnfit, 0)
}

func TestADiskThatStallsUnderATaskNeitherHoldsNorMisdatesItsEnd(t *testing.T) {
	r := newRig(t, shell(`touch began; until [ -e finish ]; do sleep 0.02; done; echo accuracy; exit 3`), func(c *Config) { c.endPatience = time.Second })
	r.await("the command", func() bool { return r.touched("began") })
	dir := r.dir(key{12, 1})
	must(t, unix.Mkfifo(dir.piecePath(0), 0o600)) // the first write to the log waits for a reader
	thaw := func() {
		reader, err := os.OpenFile(dir.piecePath(0), os.O_RDWR, 0)
		must(t, err)
		r.await("the record of the end", dir.ended)
		must(t, reader.Close())
	}
	t.Cleanup(thaw)
	r.touch("finish")
	r.expectEnd(wire.TaskFailed, 3)
	r.expectOutput("bytes of output were dropped")
	r.Run(nil) // the controllers have its end
	r.expectOutput("bytes of output were dropped")

	stalled := clock.Now()
	thaw()
	var stored result
	must(t, dir.load(resultFile, &stored))
	if stored.ExitCode != 3 || stored.At == 0 || stored.At > stalled {
		t.Errorf("the disk came back after %v, and has the result %+v", stalled, stored)
	}
}

func TestATaskIsKnownToHaveNoProcessWhileItsEndWaitsForTheDisk(t *testing.T) {
	r := newRig(t, shell(`touch began; until [ -e finish ]; do sleep 0.02; done; echo accuracy`), func(c *Config) { c.endPatience = time.Hour })
	r.await("the command", func() bool { return r.touched("began") })
	dir := r.dir(key{12, 1})
	must(t, unix.Mkfifo(dir.piecePath(0), 0o600)) // the first write to the log waits for a reader
	t.Cleanup(func() {
		reader, err := os.OpenFile(dir.piecePath(0), os.O_RDWR, 0)
		must(t, err)
		r.await("the record of the end", dir.ended)
		must(t, reader.Close())
	})
	if r.Vacated(12, 1) {
		t.Error("it was said to have no process while it ran")
	}
	r.touch("finish")
	r.await("word that no process is left", func() bool { return r.Vacated(12, 1) })
	if ended := r.Ended(nil); len(ended) > 0 {
		t.Errorf("it was reported as %+v before its log was stored", ended)
	}
}
