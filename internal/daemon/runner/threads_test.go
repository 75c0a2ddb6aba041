package runner

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"splay/internal/power/wire"
)

// A process that asks for a thread aborts if some job has taken every process id.
func TestARunningTasksKeepersTakeNoNewThread(t *testing.T) {
	r := newRig(t, shell(`echo $$; until [ -e print ]; do sleep .02; done; head -c 20000000 /dev/zero; : >printed; exec sleep 600`))
	supervisor := parentOf(r.pids(1)[0])
	warden := parentOf(supervisor)
	threads := func(pid int) int { return len(numbered(fmt.Sprintf("/proc/%d/task", pid))) }
	before := threads(supervisor) + threads(warden)
	// Which of their goroutines block at once is a matter of chance, so each needs a thread whether or not it is seen to.
	if threads(supervisor) < supervisorThreads {
		t.Errorf("the supervisor has only %d threads", threads(supervisor))
	}
	r.touch("print")
	r.await("the output", func() bool { return r.touched("printed") })
	time.Sleep(countEvery)
	if after := threads(supervisor) + threads(warden); after > before {
		t.Errorf("they went from %d threads to %d", before, after)
	}
}

func (r *rig) touched(name string) bool {
	_, err := os.Stat(filepath.Join(r.scratch, name))
	return err == nil
}

func TestATaskCannotTakeEveryProcessID(t *testing.T) {
	r := newRig(t, shell(`echo $$; exec sleep 600`))
	task, err := procfs.NewProc(r.pids(1)[0])
	must(t, err)
	limits, err := task.Limits()
	must(t, err)
	ids, err := os.ReadFile("/proc/sys/kernel/pid_max")
	must(t, err)
	var agent unix.Rlimit
	must(t, unix.Getrlimit(unix.RLIMIT_NPROC, &agent))
	if all := min(uint64(numbers(ids)[0]), agent.Cur); limits.Processes > all-all/4 {
		t.Errorf("its account may have %d processes of %d", limits.Processes, all)
	}
}

// abortVariable has a supervisor's child end with a fatal error of the runtime's, as one does that can get no thread.
const abortVariable = "SPLAY_TEST_ABORT"

func abortIfAsked() {
	if os.Getenv(abortVariable) != "" && isSupervisorsChild() {
		debug.SetMaxThreads(1)
	}
}

func isSupervisorsChild() bool {
	return os.Args[1] == "supervise" && string(procFile(os.Getppid(), "comm")) != wardenName+"\n"
}

func TestATaskThatGetsNoThreadBeforeItsCommandMakesItsNodeUnfit(t *testing.T) {
	self, err := os.Executable()
	must(t, err)
	r := newRig(t, shell("true"), func(c *Config) {
		c.Warden = []string{"/bin/sh", "-c", abortVariable + `=1 exec "$0" ward`, self}
	})
	r.expectEnd(wire.TaskUnfit, 0)
	r.expectOutput("thread exhaustion")
	r.expectOutput("this node cannot start a task")
}

func TestACommandThatEndsAsAnAbortedStartDoesHasFailed(t *testing.T) {
	r := newRig(t, shell("exit 2"))
	r.expectEnd(wire.TaskFailed, 2)
	r.next(shell("ulimit -c 0; kill -ABRT $$"))
	r.expectEnd(wire.TaskFailed, 134)
}
