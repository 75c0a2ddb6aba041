package runner

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"splay/internal/power/wire"
	"splay/test/openbug"
)

func TestATaskOverItsProcessorsIsSlowedWithoutCgroups(t *testing.T) {
	r := newRig(t, limited(Limits{MilliCPUs: 10}, shell(`echo $$ >pid; : >begun; while :; do :; done`)), withoutCgroups)
	r.await("the start", func() bool { return r.touched("begun") })
	time.Sleep(time.Second)
	pid, err := os.ReadFile(filepath.Join(r.scratch, "pid"))
	must(t, err)
	const userTimeField = 11
	ticks, err := strconv.Atoi(string(status(numbers(pid)[0])[userTimeField]))
	must(t, err)
	openbug.ExpectAtTimes(t, "--cpus is not enforced without its controller", ticks > 5, "it has used %d ticks in a second", ticks)
}

func TestAStopReachesEveryNewGroupWithoutCgroups(t *testing.T) {
	missed := stopWhileGroupsAreMade(t, withoutCgroups)
	openbug.ExpectAtTimes(t, "a stop misses a group that is made at that instant", missed, "a process got no SIGTERM")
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
