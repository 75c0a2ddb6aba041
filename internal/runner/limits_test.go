package runner

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"splay/internal/wire"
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

func TestALimitThatCannotBeKeptStopsTheTaskFromStarting(t *testing.T) {
	r := newRig(t, limited(Limits{MemoryBytes: 1 << 30}, shell("true")), func(c *Config) {
		c.findCgroup = func() (cgroup, error) { return "", errors.ErrUnsupported }
	})
	r.expectEnd(wire.TaskFailed, cannotStart)
	r.expectOutput("cannot limit")
	r.next(limited(Limits{MilliCPUs: 1}, shell("true")))
	r.expectEnd(wire.TaskFailed, cannotStart)
	r.expectOutput("too low")
}
