package runner

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"splay/internal/power/wire"
)

func limited(limits Limits, spec Spec) Spec {
	spec.Limits = limits
	return spec
}

// needController skips a test unless a task's group can have the controller.
func needController(t *testing.T, name string) {
	parent, err := tasksCgroup()
	offered, _ := os.ReadFile(filepath.Join(filepath.Dir(string(parent)), "cgroup.controllers"))
	if err != nil || !slices.Contains(strings.Fields(string(offered)), name) || cgroup(parent.path("task")).enable(name) != nil {
		t.Skipf("this account has no %s controller of cgroup version 2", name)
	}
}

func TestATaskOverItsMemoryIsKilledWhole(t *testing.T) {
	needController(t, "memory")
	const grow = `dd if=/dev/zero of=/dev/null bs=100M count=1; echo survived`
	r := newRig(t, limited(Limits{MemoryBytes: 50 << 20}, shell(grow)))
	r.expectEnd(wire.TaskFailed, 137)
	r.expectOutput("out of memory")
	r.next(limited(Limits{MemoryBytes: 200 << 20}, shell(grow)))
	if r.expectEnd(wire.TaskDone, 0); strings.Contains(r.output(), "out of memory") {
		t.Errorf("the log is %q", r.output())
	}
}

func TestATaskOverItsProcessorsIsSlowed(t *testing.T) {
	needController(t, "cpu")
	r := newRig(t, limited(Limits{MilliCPUs: 50}, shell(`echo $$; while :; do :; done`)))
	r.pids(1)
	var started start
	must(t, r.dir(key{12, 1}).load(startFile, &started))
	if quota, err := os.ReadFile(started.Cgroup.path("cpu.max")); string(quota) != "5000 100000\n" {
		t.Errorf("the quota is %q, %v", quota, err)
	}
	r.await("throttling", func() bool {
		stat, err := os.ReadFile(started.Cgroup.path("cpu.stat"))
		return err == nil && !strings.Contains(string(stat), "nr_throttled 0\n")
	})
}

func TestATaskIsToldThatItsSupervisorKeepsItsLimit(t *testing.T) {
	r := newRig(t, limited(Limits{MilliCPUs: 1000, MemoryBytes: 1 << 30}, shell("echo ran")), func(c *Config) {
		c.findCgroup = func() (cgroup, error) { return "", errors.ErrUnsupported }
	})
	r.expectEnd(wire.TaskDone, 0)
	const why = " is kept by pausing the task on this node: it gives tasks no cgroups\n"
	r.expectOutput("splay: --cpus" + why + "ran\n")
	r.next(limited(Limits{MilliCPUs: 1}, shell("true")))
	r.expectEnd(wire.TaskFailed, cannotStart)
	r.expectOutput("too low")
}

func TestAMissingControllerCostsOnlyItsOwnLimit(t *testing.T) {
	top := cgroup(t.TempDir())
	task := cgroup(top.path("splay/task"))
	must(t, os.MkdirAll(string(task), 0o700))
	must(t, os.WriteFile(top.path("cgroup.controllers"), []byte("memory pids\n"), 0o600))
	for _, file := range []string{"cgroup.subtree_control", "splay/cgroup.subtree_control", "splay/task/memory.max", "splay/task/memory.oom.group"} {
		must(t, os.WriteFile(top.path(file), nil, 0o600))
	}
	l := launch{Enclosure: enclosure{Cgroup: task}}
	must(t, l.limit(Limits{MilliCPUs: 1000, MemoryBytes: 4096}, false))
	notes := l.Notes
	most, _ := os.ReadFile(task.path("memory.max"))
	if len(notes) != 1 || !strings.HasPrefix(notes[0], "--cpus is kept by pausing") || string(most) != "4096" {
		t.Errorf("the notes are %q, and the memory's limit is %q", notes, most)
	}
}

// occupiedGroup returns a group with a process in it, as a service manager delegates one.
func occupiedGroup(t *testing.T) cgroup {
	parent, err := tasksCgroup()
	if err != nil {
		t.Skipf("this account may make no cgroup: %v", err)
	}
	group, err := parent.child(fmt.Sprint(t.Name(), os.Getpid()))
	must(t, err)
	occupant := exec.Command("sleep", "600")
	must(t, occupant.Start())
	t.Cleanup(func() {
		_, _ = occupant.Process.Kill(), occupant.Wait()
		for _, name := range []string{"agent", "splay", ""} {
			cgroup(group.path(name)).remove()
		}
	})
	must(t, group.write("cgroup.procs", strconv.Itoa(occupant.Process.Pid)))
	return group
}

func TestLimitsInADelegatedGroupBreakNoLaterTask(t *testing.T) {
	needController(t, "cpu")
	needController(t, "memory")
	group := occupiedGroup(t)
	r := newRig(t, limited(Limits{MilliCPUs: 2000}, shell("true")), func(c *Config) {
		c.findCgroup = func() (cgroup, error) { return group.child("splay") }
	})
	r.expectEnd(wire.TaskDone, 0)
	for _, limits := range []Limits{{}, {MemoryBytes: 1 << 30}} {
		r.next(limited(limits, shell("true")))
		r.expectEnd(wire.TaskDone, 0)
	}
}

func TestAnAgentThatIsMovedToItsLeafStillFindsItsGroup(t *testing.T) {
	group := occupiedGroup(t)
	must(t, group.vacate())
	leaf := cgroup(group.path(agentLeaf))
	left, _ := os.ReadFile(group.path("cgroup.procs"))
	moved, _ := os.ReadFile(leaf.path("cgroup.procs"))
	if len(left) > 0 || len(numbers(moved)) != 1 || leaf.delegated() != group || group.delegated() != group {
		t.Errorf("%q are left and %q are moved, and the next agent takes %s", left, moved, leaf.delegated())
	}
}
