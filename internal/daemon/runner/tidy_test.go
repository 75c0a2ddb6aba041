package runner

import (
	"os"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/daemon/clock"
	"splay/internal/power/wire"
)

func TestANodesWrongWallClockErasesNoLog(t *testing.T) {
	r := newRig(t, shell("echo precious"))
	r.expectEnd(wire.TaskDone, 0)
	r.Run(nil)
	r.SetSiteTime(site.Time(time.Now().UnixNano()))
	dir := r.dir(key{r.task.Job, 1})
	// It ended while the wall clock was a year behind, which is the same as its being a year ahead now.
	must(t, os.Chtimes(dir.path(resultFile), time.Time{}, time.Now().AddDate(-1, 0, 0)))
	r.tidy(clock.Now())
	r.expectOutput("precious")

	// After a reboot only the file's date is left.
	dated, err := os.Stat(dir.path(resultFile))
	must(t, err)
	must(t, os.WriteFile(dir.path(resultFile), []byte(`{"state": 2, "at": 1, "boot": "earlier"}`), 0o600))
	must(t, os.Chtimes(dir.path(resultFile), time.Time{}, dated.ModTime()))
	r.tidy(clock.Now())
	r.expectOutput("precious")
	r.tidy(clock.Now().Add(2 * keepEnded))
	if dir.ended() {
		t.Error("the log of an earlier boot never expires")
	}
}

func TestShortTasksLeaveABoundedNumberOfDirectories(t *testing.T) {
	const kept = 3
	r := newRig(t, as("alice", shell("echo precious")), func(c *Config) { c.keepRecords = kept })
	r.expectEnd(wire.TaskDone, 0)
	hers := key{r.task.Job, 1}
	for range 2 * kept {
		r.next(as("bob", shell("true")))
		r.expectEnd(wire.TaskDone, 0)
	}
	r.Run(nil)
	r.await("the oldest of bob's to go", func() bool {
		r.tidy(clock.Now())
		left, _ := r.onDisk()
		return len(left) == kept
	})
	if !r.dir(hers).ended() || !r.dir(key{r.task.Job, 1}).ended() {
		t.Error("alice's only task, or bob's newest, is gone")
	}
}

func TestALostTasksLogIsNotAgedByTheWallClock(t *testing.T) {
	r := newRig(t, shell("echo precious"))
	r.expectEnd(wire.TaskDone, 0)
	r.Run(nil)
	r.SetSiteTime(site.Time(time.Now().AddDate(1, 0, 0).UnixNano()))
	lost := &task{runner: r.Runner, dir: r.dir(key{r.task.Job, 1}), log: r.config.Log}
	lost.finish(result{State: wire.TaskLost}, "")
	r.tidy(clock.Now())
	r.expectOutput("precious")
}
