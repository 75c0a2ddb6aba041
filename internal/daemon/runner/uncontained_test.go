package runner

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"splay/internal/power/wire"
)

func TestATaskOverItsProcessorsIsSlowedWithoutCgroups(t *testing.T) {
	r := newRig(t, limited(Limits{MilliCPUs: 10}, shell(`echo $$ >pid; : >begun; while :; do :; done`)), withoutCgroups)
	r.await("the start", func() bool { return r.touched("begun") })
	began := time.Now()
	time.Sleep(time.Second)
	pid, err := os.ReadFile(filepath.Join(r.scratch, "pid"))
	must(t, err)
	const userTimeField = 11
	r.await("no more than 5 ticks a second", func() bool { // a supervisor that was late makes up for it
		return float64(statNumber(status(numbers(pid)[0]), userTimeField)) <= 5*time.Since(began).Seconds()
	})
}

func TestAStopReachesEveryNewGroupWithoutCgroups(t *testing.T) {
	if stopWhileGroupsAreMade(t, withoutCgroups) {
		t.Error("a process got no SIGTERM")
	}
}

func TestAShellWithJobControlDoesNotSeeItsTaskPaused(t *testing.T) {
	const script = `set -m; sh -c 'i=0; while [ $i -lt 200000 ]; do i=$((i + 1)); done'; exit $?`
	r := newRig(t, limited(Limits{MilliCPUs: 200}, Spec{Command: []string{"bash", "-c", script}, User: shell("").User}), withoutCgroups)
	r.expectEnd(wire.TaskDone, 0)
}

func TestANodeThatNeedsCgroupsStartsNoTaskWithoutThem(t *testing.T) {
	r := newRig(t, shell(": >begun"), withoutCgroups, func(c *Config) { c.NeedsCgroup = true })
	r.expectEnd(wire.TaskUnfit, 0)
	r.expectOutput("run_without: [cgroup]")
	if r.touched("begun") {
		t.Error("the command has begun")
	}
}

func TestALimitThatCannotBeKeptStopsTheTaskFromStarting(t *testing.T) {
	r := newRig(t, limited(Limits{MilliCPUs: 1000}, shell(": >begun")), withoutCgroups, func(c *Config) { c.NeedsCPU = true })
	r.expectEnd(wire.TaskFailed, cannotStart)
	r.expectOutput("cannot enforce --cpus")
	if r.touched("begun") {
		t.Error("the command has begun")
	}
	r.next(shell("true"))
	r.expectEnd(wire.TaskDone, 0)
}
