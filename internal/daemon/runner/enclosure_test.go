package runner

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"splay/internal/power/wire"
)

func needCgroup(t *testing.T) {
	if _, err := tasksCgroup(); err != nil {
		t.Skip(err)
	}
}

// inEachEnclosure runs a test with cgroups, if this account may make them, and without.
func inEachEnclosure(t *testing.T, test func(t *testing.T, kind func(*Config))) {
	t.Parallel()
	t.Run("cgroup", func(t *testing.T) {
		needCgroup(t)
		test(t, func(*Config) {})
	})
	t.Run("no cgroup", func(t *testing.T) {
		test(t, func(c *Config) {
			c.findCgroup = func() (cgroup, error) { return "", errors.ErrUnsupported }
		})
	})
}

// To the next agent, a killed supervisor looks just as a reboot does.
func TestATaskIsLostWithItsSupervisor(t *testing.T) {
	inEachEnclosure(t, func(t *testing.T, kind func(*Config)) {
		// The last process has left its parent, its session and its environment.
		r := newRig(t, shell(family+strays), kind)
		pids := r.pids(3)
		pids = append(pids, r.strayUnseen(parentOf(pids[0])))
		r.killKeepers(parentOf(pids[0]))
		r.open()
		r.assign()
		r.expectEnd(wire.TaskLost, 0)
		r.expectGone(pids)
		r.expectOutput("splay: lost")
		r.expectNoCgroup()
	})
}

func (r *rig) expectNoCgroup() {
	r.t.Helper()
	var started start
	must(r.t, r.dir(key{r.task.Job, r.task.Attempt}).load(startFile, &started))
	if _, err := os.Stat(string(started.Cgroup)); err == nil {
		r.t.Errorf("%s is left", started.Cgroup)
	}
}

func TestAProcessThatKeepsForkingIsStopped(t *testing.T) {
	// Each process starts the next and exits, for as long as the test's directory is there.
	const hop = `trap '' TERM; hop() { [ -e "$PWD" ] && echo >>hops && hop & }; hop; echo $$; sleep 600`
	inEachEnclosure(t, func(t *testing.T, kind func(*Config)) {
		r := newRig(t, shell(hop), kind)
		hops := func() int {
			data, _ := os.ReadFile(filepath.Join(r.scratch, "hops"))
			return len(data)
		}
		r.await("hopping", func() bool { return hops() > 20 })
		r.task.Stop = true
		r.assign()
		r.expectEnd(wire.TaskStopped, 137)
		before := hops()
		if time.Sleep(100 * time.Millisecond); hops() != before {
			t.Error("it runs on")
		}
		r.expectNoCgroup()
	})
}

func TestAResultOutlivesASupervisorThatWasClearingUp(t *testing.T) {
	inEachEnclosure(t, func(t *testing.T, kind func(*Config)) {
		r := newRig(t, shell(`trap '' TERM; echo $PPID; sleep 600 & echo $!`), kind, func(c *Config) { c.Grace = time.Hour })
		pids := r.pids(2)
		r.await("the command's exit", func() bool {
			var ended result
			return r.dir(key{12, 1}).load(draftFile, &ended) == nil && ended.State != 0
		})
		must(t, syscall.Kill(pids[0], syscall.SIGKILL))
		r.expectEnd(wire.TaskDone, 0)
		r.expectGone(pids)
	})
}
