package runner

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"

	"splay/internal/power/wire"
)

func withoutCgroups(c *Config) {
	c.findCgroup = func() (cgroup, error) { return "", errors.ErrUnsupported }
}

func TestATaskOverItsMemoryIsKilledWithoutCgroups(t *testing.T) {
	const hold = `dd if=/dev/zero bs=30M count=1 | sleep `
	r := newRig(t, limited(Limits{MemoryBytes: 50 << 20}, shell(hold+"600 & "+hold+"600")), withoutCgroups)
	r.expectEnd(wire.TaskFailed, 137)
	r.expectOutput("out of memory")
	const share = `x=$(head -c 8000000 /dev/zero | tr '\0' x); for i in $(seq 10); do (sleep 2; :) & done; wait`
	r.next(limited(Limits{MemoryBytes: 50 << 20}, shell(share)))
	r.expectEnd(wire.TaskDone, 0)
}

func TestALeakCannotTakeEveryProcessIDWithoutCgroups(t *testing.T) {
	r := newRig(t, shell(`for i in $(seq 90); do sleep 600 & done; wait`), withoutCgroups, func(c *Config) { c.Accelerators, c.processIDs = 8, 80 })
	r.expectEnd(wire.TaskFailed, 137)
	r.expectOutput("its share is 20")
	r.next(shell(`for i in $(seq 15); do sleep 1 & done; wait`))
	r.expectEnd(wire.TaskDone, 0)
}

func TestAHomeCannotGrowOnADiskThatIsNearlyFull(t *testing.T) {
	if os.Geteuid() != 0 || !hasPrivateIDs() {
		t.Skip("only root runs jobs under ids of their own")
	}
	homes := filepath.Join(t.TempDir(), "homes")
	as := func(script string) Spec { return Spec{User: "ada", Command: []string{"sh", "-ec", script}} }
	r := newRig(t, as(`while :; do head -c 200000 /dev/urandom >>~/cache; sleep 0.1; done`), func(c *Config) {
		c.Homes, c.diskReserve, c.largeHome = homes, math.MaxInt64, 1<<20
	})
	r.expectEnd(wire.TaskFailed, 137)
	r.expectOutput("nearly full")
	r.next(as(`sleep 1; rm ~/cache; sleep 1`))
	r.expectEnd(wire.TaskDone, 0)
}

// Both tasks write small files to one home, and both write much in all. Each of the filler's files is open for microseconds.
func TestOfTwoTasksWithSmallFilesOnlyTheOneThatFillsTheirHomeIsKilled(t *testing.T) {
	needOwnShm(t)
	if !hasPrivateIDs() {
		t.Skip("only root runs jobs under ids of their own")
	}
	homes := filepath.Join(t.TempDir(), "homes")
	as := func(script string) Spec { return Spec{User: "ada", Command: []string{"sh", "-ec", script}} }
	const modest = `echo $$; i=0
		until [ -e stop ]; do i=$((i + 1)); { head -c 4M /dev/zero >elsewhere$((i % 2)); echo $i; } >~/note$((i % 20)); sleep 0.05; done`
	r := newRig(t, as(modest), func(c *Config) { c.Homes, c.diskReserve, c.largeHome = homes, math.MaxInt64, 64<<20 })
	r.pids(1)
	spared := r.task
	// The filler never ends by itself, since a crowded machine puts off the next walk of the home. It slows down to spare the disk.
	r.next(as(`i=0; while :; do i=$((i + 1)); echo a shard >~/$i; [ $((i < 200000 || i % 100)) = 1 ] || sleep 0.1; done`), spared)
	r.expectEnd(wire.TaskFailed, 137)
	r.expectOutput("nearly full")
	r.touch("stop")
	r.task = spared
	r.assign()
	r.expectEnd(wire.TaskDone, 0)
}
