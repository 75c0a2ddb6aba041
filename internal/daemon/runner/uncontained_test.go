package runner

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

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
