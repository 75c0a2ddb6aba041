package runner

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"splay/internal/power/wire"
)

func (r *rig) ownLog() string {
	r.t.Helper()
	text, err := os.ReadFile(filepath.Join(r.scratch, "job.log"))
	must(r.t, err)
	return string(text)
}

func TestAJobsOwnLogIsNotEmptiedByOpeningItsOutputAnew(t *testing.T) {
	spec := shell("seq 100000; echo warning >/dev/stderr; echo more | tee /dev/stdout; echo finished")
	spec.LogFile = "job.log"
	r := newRig(t, spec)
	r.expectEnd(wire.TaskDone, 0)
	if log := r.ownLog(); strings.Count(log, "\n") != 100004 || !strings.HasSuffix(log, "100000\nwarning\nmore\nmore\nfinished\n") {
		t.Errorf("the file has %d lines, and ends with %q", strings.Count(log, "\n"), log[max(0, len(log)-40):])
	}
}

func TestOutputThatAJobsOwnLogRefusesStaysOnTheNode(t *testing.T) {
	spec := shell("echo accuracy")
	spec.LogFile = "/dev/full"
	r := newRig(t, spec)
	r.expectEnd(wire.TaskDone, 0)
	r.expectOutput("no space left on device\naccuracy\n")
}

// A writer with root's capabilities would keep the bit, as it would pass a quota.
func TestAJobsOwnLogIsWrittenWithTheJobsRights(t *testing.T) {
	spec := shell("chmod 4755 job.log; echo a line")
	spec.LogFile = "job.log"
	r := newRig(t, spec)
	r.expectEnd(wire.TaskDone, 0)
	info, err := os.Stat(filepath.Join(r.scratch, "job.log"))
	must(t, err)
	if r.ownLog() != "a line\n" || info.Mode()&os.ModeSetuid != 0 {
		t.Errorf("the file has the mode %v, and holds %q", info.Mode(), r.ownLog())
	}
}

func TestATaskThatRunsOutOfMemorySaysSoInItsResultAndItsOwnLog(t *testing.T) {
	spec := limited(Limits{MemoryBytes: 20 << 20}, shell(`held=$(head -c 60000000 /dev/zero | tr '\0' x); sleep 600`))
	spec.LogFile = "job.log"
	r := newRig(t, spec)
	r.expectEnd(wire.TaskFailed, 137)
	if !r.Ended(nil)[0].OutOfMemory || !strings.Contains(r.ownLog(), "ran out of memory") {
		t.Errorf("it ended as %+v, and its file holds %q", r.Ended(nil)[0], r.ownLog())
	}
	r.next(shell("kill -KILL $$"))
	r.expectEnd(wire.TaskFailed, 137)
	if r.Ended(nil)[0].OutOfMemory {
		t.Error("any kill is put down to memory")
	}
}
