package runner

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/power/wire"
)

// ownGroup has a runner keep its tasks apart from those of the other tests.
func ownGroup(t *testing.T) func(*Config) {
	shared, err := tasksCgroup()
	must(t, err)
	group, err := shared.parent().child(fmt.Sprint("splay-", t.Name(), os.Getpid()))
	must(t, err)
	t.Cleanup(group.remove)
	return func(c *Config) { c.findCgroup = func() (cgroup, error) { return group, nil } }
}

func TestTwoAccountsCannotTakeEveryProcessID(t *testing.T) {
	needController(t, "pids")
	const ids = 80
	leak := shell(`(while :; do sleep 600 & done); echo $$; exec sleep 600`)
	r := newRig(t, leak, ownGroup(t), func(c *Config) { c.Accelerators, c.processIDs = 8, ids })
	var leaking []wire.Task
	for _, user := range []string{"ada", "bob", "cy"} {
		r.await("the leak to be refused", func() bool { return strings.Contains(r.output(), "fork") })
		leaking = append(leaking, r.task)
		r.task.Slots = r.task.Slots<<2 | r.task.Slots>>6
		r.task.Slots &= 0xff
		if leak.User = user; len(leaking) < 3 {
			r.next(leak, leaking...)
		}
	}
	r.next(shell(`for i in $(seq 15); do sleep 1 & done; wait`), leaking...)
	r.expectEnd(wire.TaskDone, 0)
	if most, _ := os.ReadFile(r.cgroups.path("pids.max")); string(most) != fmt.Sprintln(ids) {
		t.Errorf("all tasks together may have %q processes", most)
	}
}

// The kernel shares a processor among sessions, so these would leave the agent a part in 41.
func TestTheAgentIsAheadOfBusyJobs(t *testing.T) {
	needController(t, "cpu")
	r, share := shareBesideBusyJob(t, ownGroup(t))
	if t.Logf("it gets %.3f of the processor", share); share < 0.1 || !r.Containment().CPU {
		t.Errorf("its containment is %+v", r.Containment())
	}
}

func TestTheAgentIsAheadOfBusyJobsWithoutCgroups(t *testing.T) {
	_, share := shareBesideBusyJob(t, withoutCgroups)
	if share < 0.1 {
		t.Errorf("it gets %.3f of the processor", share)
	}
}

func shareBesideBusyJob(t *testing.T, adjust func(*Config)) (*rig, float64) {
	t.Helper()
	var allowed unix.CPUSet
	must(t, unix.SchedGetaffinity(0, &allowed))
	processor := 0
	for !allowed.IsSet(processor) {
		processor++
	}
	r := newRig(t, shell(fmt.Sprintf(`for i in $(seq 40); do taskset -c %d setsid sh -c 'echo $$; while :; do :; done' & done; wait`, processor)), adjust)
	pids := r.pids(40)
	if os.Geteuid() != 0 && r.cgroups == "" {
		// The kernel lets any other account weigh only ten sessions a second, so these take four seconds to restrain.
		unweighed := func(pid int) bool { return bytes.HasSuffix(procFile(pid, "autogroup"), []byte(" nice 0\n")) }
		r.await("every session to be weighed", func() bool { return !slices.ContainsFunc(pids, unweighed) })
	}
	// A session of its own stands for the agent, since the test's may be busy on other processors.
	agent := exec.CommandContext(t.Context(), "taskset", "-c", strconv.Itoa(processor), "sh", "-c", "while :; do :; done")
	agent.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	must(t, agent.Start())
	t.Cleanup(func() { _ = agent.Wait() })
	used := func(pids ...int) (total float64) {
		for _, pid := range pids {
			total += float64(numbers(procFile(pid, "schedstat"))[0])
		}
		return total
	}
	own, jobs := -used(agent.Process.Pid), -used(pids...)
	time.Sleep(2 * time.Second)
	own += used(agent.Process.Pid)
	jobs += used(pids...)
	return r, own / (own + jobs) // other work on the machine is left out
}

// underSystemd gives a runner the machine's systemd if that runs, or else a script that runs the reaper as it would.
func underSystemd(c *Config) {
	c.SystemdRun = []string{"sh", "-c", `until [ "$1" = -- ]; do case $1 in --working-directory=*) cd "${1#*=}"; esac; shift; done
		shift; setsid -f "$@" >/dev/null 2>&1`, "systemd-run"}
	if _, err := os.Stat("/run/systemd/system"); err == nil && os.Geteuid() == 0 {
		c.SystemdRun = []string{"systemd-run"}
	}
}

func TestUnderSystemdNoProcessOutlivesItsSupervisorWardenAndAgent(t *testing.T) {
	needCgroup(t)
	r := newRig(t, shell(family+"wait"), underSystemd)
	pids := r.pids(3)
	r.Close()
	defer r.open()
	supervisor := parentOf(pids[0])
	must(t, syscall.Kill(parentOf(supervisor), syscall.SIGKILL))
	time.Sleep(200 * time.Millisecond)
	if !running(pids[0]) {
		t.Error("it is killed though its supervisor lives")
	}
	must(t, syscall.Kill(supervisor, syscall.SIGKILL))
	r.await("its processes to end", func() bool { return !running(pids[0]) && !running(pids[1]) && !running(pids[2]) })
}

func TestAReaperLeavesWithItsTask(t *testing.T) {
	needCgroup(t)
	r := newRig(t, shell(`ls -l /proc/$$/fd/; until [ -e finish ]; do sleep 0.02; done`), underSystemd)
	reaperRuns := func() bool {
		lines, _ := filepath.Glob("/proc/[0-9]*/cmdline")
		for _, path := range lines {
			if line, _ := os.ReadFile(path); strings.Contains(string(line), "flock\x00--shared\x00"+string(r.dir(key{12, 1}))) {
				return true
			}
		}
		return false
	}
	r.await("its reaper", reaperRuns)
	r.touch("finish")
	r.expectEnd(wire.TaskDone, 0)
	r.await("its reaper to leave", func() bool { return !reaperRuns() })
	if strings.Contains(r.output(), r.config.Dir) {
		t.Errorf("the command holds the lock: %s", r.output())
	}
}

func TestANodeWhoseSystemdRefusesItsReapersSaysSo(t *testing.T) {
	r := newRig(t, shell("true"), func(c *Config) { c.SystemdRun = []string{"false"} })
	r.expectEnd(wire.TaskDone, 0)
	if r.Containment().Systemd {
		t.Errorf("it has %+v", r.Containment())
	}
}

func TestANodeWithNoCgroupsClaimsNoContainment(t *testing.T) {
	r := newRig(t, shell("true"), underSystemd, func(c *Config) {
		c.findCgroup = func() (cgroup, error) { return "", errors.ErrUnsupported }
	})
	r.expectEnd(wire.TaskDone, 0)
	if r.Containment() != (Containment{Shm: checkOwnShm() == nil}) { // which needs no cgroup
		t.Errorf("it has %+v", r.Containment())
	}
}
