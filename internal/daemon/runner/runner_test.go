package runner

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/daemon/clock"
	"splay/internal/power/wire"
)

// family prints the ids of three processes that ignore SIGTERM, of which one has
// left the session and lost its parent.
const family = `trap '' TERM; echo $$; sleep 600 & echo $!; (setsid sleep 600 & echo $!);`

func TestRunsWithTorchrunsVariablesAndNoneOfTheAgents(t *testing.T) {
	spec := shell("env; echo to stderr >&2; echo by name >/dev/stdout")
	spec.Env, spec.MasterAddr = map[string]string{"OWN": "a b", "CUDA_VISIBLE_DEVICES": "0"}, "node-1"
	r := newRig(t, spec)
	r.expectEnd(wire.TaskDone, 0)
	for _, line := range []string{
		"OWN=a b", "CUDA_VISIBLE_DEVICES=2,3", "RANK=1", "WORLD_SIZE=2", "PET_NODE_RANK=1", "PET_NNODES=2",
		"PET_NPROC_PER_NODE=2", "MASTER_ADDR=node-1", "MASTER_PORT=25015", "SPLAY_JOB=12", "to stderr", "by name",
	} {
		r.expectOutput(line + "\n")
	}
	if strings.Contains(r.output(), "GOMAXPROCS") {
		t.Error("the supervisor's environment reached the job")
	}
}

func TestExitCodes(t *testing.T) {
	for name, c := range map[string]struct {
		spec Spec
		code int32
		says string
	}{
		"own":           {shell("exit 3"), 3, ""},
		"signal":        {shell("kill -KILL $$"), 137, ""},
		"no program":    {Spec{Command: []string{"$(no such program)"}}, 127, `no program "$(no such program)" in PATH`},
		"no file":       {Spec{Command: []string{"./missing"}}, 127, "./missing"},
		"not a program": {Spec{Command: []string{"/dev/null"}}, 126, "permission denied"},
		"no directory":  {Spec{Command: []string{"true"}, Dir: "/no/such"}, 126, "cannot enter the directory /no/such"},
		"no command":    {Spec{}, 126, "has no command"},
		"bad variable":  {Spec{Command: []string{"true"}, Env: map[string]string{"A": "\x00"}}, 126, "cannot start"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, c.spec)
			r.expectEnd(wire.TaskFailed, c.code)
			r.expectOutput(c.says)
		})
	}
}

func TestANodesOwnFaultIsNotTheJobs(t *testing.T) {
	for name, spoil := range map[string]func(*Config){
		"no supervisor": func(c *Config) { c.Warden = []string{"/no/such"} },
		"no API": func(c *Config) {
			c.patience, c.Fetch = time.Nanosecond, func(context.Context, site.JobID, uint32, uint64) (Spec, error) { return Spec{}, os.ErrDeadlineExceeded }
		},
		"no user database": func(c *Config) { c.patience, c.findAccount = time.Nanosecond, neverAnswers(t) },
		"no answer about the account that all jobs share": func(c *Config) { c.patience, c.findAccount = 300*time.Millisecond, neverAnswers(t) },
		"no disk": func(c *Config) {
			fetch := c.Fetch
			c.Fetch = func(ctx context.Context, job site.JobID, attempt uint32, claim uint64) (Spec, error) {
				_ = os.RemoveAll(c.Dir)
				return fetch(ctx, job, attempt, claim)
			}
		},
	} {
		t.Run(name, func(t *testing.T) { newRig(t, shell("true"), spoil).expectEnd(wire.TaskUnfit, 0) })
	}
}

func TestStopEndsTheWholeTree(t *testing.T) {
	r := newRig(t, shell(family+"wait"))
	pids := r.pids(3)
	for _, pid := range pids {
		if job, ok := r.JobOf(pid); !ok || job != r.task.Job {
			t.Errorf("process %d is of job %d, %v", pid, job, ok)
		}
	}
	if _, ok := r.JobOf(os.Getpid()); ok {
		t.Error("the agent is part of a job")
	}
	r.task.Stop = true
	r.assign()
	r.expectEnd(wire.TaskStopped, 137)
	r.expectGone(pids)
}

func TestStopGivesTimeToSave(t *testing.T) {
	r := newRig(t, shell(`trap 'echo saved; exit 0' TERM; echo $$; while :; do sleep 0.05; done`),
		func(c *Config) { c.Grace = time.Hour })
	r.pids(1)
	r.task.Stop = true
	r.assign()
	r.expectEnd(wire.TaskStopped, 0)
	r.expectOutput("saved")
}

func TestAKillCutsTheGracePeriodShort(t *testing.T) {
	inEachEnclosure(t, func(t *testing.T, kind func(*Config)) {
		r := newRig(t, shell(`trap 'echo $$' TERM; echo $$; while :; do sleep 600 & wait; done`), kind, func(c *Config) { c.Grace = time.Hour })
		pids := r.pids(1)
		r.task.Stop = true
		r.assign()
		r.pids(2)
		r.task.Kill = true
		r.assign()
		r.expectEnd(wire.TaskStopped, 137)
		r.expectGone(pids)
	})
}

func TestAFinishedTaskLeavesNothingBehind(t *testing.T) {
	r := newRig(t, shell(family))
	r.expectEnd(wire.TaskDone, 0)
	r.expectGone(r.pids(3))
}

func TestOutlivesTheAgentAndNeverStartsTwice(t *testing.T) {
	r := newRig(t, shell(`echo $$; echo >>starts; until [ -e finish ]; do sleep 0.02; done; exit 5`))
	pid := r.pids(1)[0]
	r.Close()
	r.open()
	if r.Since() != r.task.Since {
		t.Errorf("the next agent knows version %d", r.Since())
	}
	r.await("adoption", func() bool { _, ok := r.JobOf(pid); return ok })
	r.assign()
	r.Close()
	must(t, os.WriteFile(filepath.Join(r.scratch, "finish"), nil, 0o644))
	r.await("an end with no agent", r.dir(key{12, 1}).ended)
	for range 2 {
		r.open()
		r.assign()
		r.expectEnd(wire.TaskFailed, 5)
		r.Run(nil)
		r.assign()
		r.expectEnd(wire.TaskFailed, 5)
		r.Close()
	}
	r.open()
	if starts, _ := os.ReadFile(filepath.Join(r.scratch, "starts")); len(starts) != 1 {
		t.Fatalf("started %d times", len(starts))
	}
}

func TestTheNextAgentEndsWhatIsNoLongerAssigned(t *testing.T) {
	r := newRig(t, shell(family+"wait"))
	pids := r.pids(3)
	r.Close()
	r.open()
	must(t, r.Stop(t.Context()))
	r.expectGone(pids)
}

func TestKeepsAskingForTheCommand(t *testing.T) {
	var calls atomic.Int32
	r := newRig(t, Spec{}, func(c *Config) {
		c.Fetch = func(context.Context, site.JobID, uint32, uint64) (Spec, error) {
			if calls.Add(1) < 3 {
				return Spec{}, errors.New("no controller")
			}
			return shell("true"), nil
		}
	})
	r.expectEnd(wire.TaskDone, 0)
}

func TestATaskStoppedBeforeItStartsNeverDoes(t *testing.T) {
	r := newRig(t, Spec{}, func(c *Config) {
		c.Fetch = func(ctx context.Context, _ site.JobID, _ uint32, _ uint64) (Spec, error) {
			<-ctx.Done()
			return shell("echo ran"), nil
		}
	})
	r.task.Stop = true
	r.assign()
	r.expectEnd(wire.TaskUnstarted, 0)
	r.Run(nil)
	r.task.Stop = false
	r.assign()
	r.expectEnd(wire.TaskUnstarted, 0)
	if r.output() != "" {
		t.Fatalf("the log is %q", r.output())
	}
}

func TestTheLogIsBoundedAndSaysWhatItDropped(t *testing.T) {
	r := newRig(t, shell("seq 100000"), func(c *Config) { c.LogBytes = 8000 })
	r.expectEnd(wire.TaskDone, 0)
	var whole strings.Builder
	for i := range 100000 {
		fmt.Fprintln(&whole, i+1)
	}
	note, kept, _ := strings.Cut(r.output(), "\n")
	want := fmt.Sprintf("splay: %d bytes of output were dropped here", whole.Len()-len(kept))
	if note != want || len(kept) < 7000 || len(kept) > 8000 || !strings.HasSuffix(whole.String(), kept) {
		t.Fatalf("%q, then %d bytes", note, len(kept))
	}
}

func TestTidyDropsOldLogsAndLaterOldTasks(t *testing.T) {
	r := newRig(t, shell("echo 123456789"))
	r.expectEnd(wire.TaskDone, 0)
	r.tidy(clock.Now().Add(2 * keepEnded))
	r.Run(nil)
	r.tidy(clock.Now())
	r.expectOutput("123456789")
	r.Runner.config.LogBytes = 0
	r.tidy(clock.Now())
	r.expectOutput("10 bytes of output were dropped")
	r.tidy(clock.Now().Add(2 * keepEnded))
	if _, err := r.ReadLog(12, 1, 0, 100); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("reading a forgotten task's log: %v", err)
	}
}

func TestTidyKeepsWhatMayStillBeAssigned(t *testing.T) {
	r := newRig(t, shell("echo ran"))
	r.expectEnd(wire.TaskDone, 0)
	r.Close()
	r.open()
	r.tidy(clock.Now().Add(2 * keepEnded)) // the clock has jumped, and no controller has been heard
	r.expectOutput("ran")
}

func TestVariablesArriveExactlyAsGiven(t *testing.T) {
	spec := Spec{Command: []string{"env", "-0"}, Env: map[string]string{
		"my.var": "1", "A-B": "2", "BASH_FUNC_module%%": "() { :; }", "OPTIND": "abc", "IFS": ":", "PWD": "/x", "_": "u", "größe": "a\nb", "EMPTY": "",
		"GODEBUG": "inittrace=1", "OLDPWD": "/y",
	}}
	r := newRig(t, spec)
	r.expectEnd(wire.TaskDone, 0)
	for name, value := range spec.Env {
		if !slices.Contains(strings.Split(r.output(), "\x00"), name+"="+value) {
			t.Errorf("%s is not %q in %q", name, value, r.output())
		}
	}
}

func TestRunsAScriptWithNoFirstLineFromTheJobsPath(t *testing.T) {
	r := newRig(t, shell(`echo 'echo got $1' >script; chmod +x script`))
	r.expectEnd(wire.TaskDone, 0)
	r.next(Spec{Command: []string{"script", "a"}, Env: map[string]string{"PATH": "/no/such:."}})
	r.expectEnd(wire.TaskDone, 0)
	r.expectOutput("got a")
}

func TestADiskThatGoesBackStartsNothingTwiceAndLeavesNothingRunning(t *testing.T) {
	for name, c := range map[string]struct {
		stop, cgroups bool
		end           wire.TaskState
	}{
		"wanted": {false, true, wire.TaskLost}, "with no cgroups": {false, false, wire.TaskLost}, "cancelled": {true, true, wire.TaskUnstarted},
	} {
		t.Run(name, func(t *testing.T) {
			var first atomic.Uint64
			r := newRig(t, shell("echo >>starts;"+family+"wait"), func(config *Config) {
				fetch := config.Fetch
				config.Secret = rand.Text()
				config.Fetch = func(ctx context.Context, job site.JobID, attempt uint32, claim uint64) (Spec, error) {
					first.CompareAndSwap(0, claim)
					spec, err := fetch(ctx, job, attempt, claim)
					spec.StartedBefore = claim != first.Load()
					return spec, err
				}
				if !c.cgroups {
					config.findCgroup = func() (cgroup, error) { return "", errors.ErrUnsupported }
				}
			})
			pids := r.pids(3)
			r.Close()
			must(t, os.RemoveAll(r.config.Dir))
			r.open()
			r.task.Stop = c.stop
			r.assign()
			r.expectEnd(c.end, 0)
			r.expectGone(pids)
			if starts, _ := os.ReadFile(filepath.Join(r.scratch, "starts")); len(starts) != 1 {
				t.Errorf("started %d times", len(starts))
			}
		})
	}
}
