package runner

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"splay/internal/daemon/clock"
)

// brood starts three processes, of which one leaves the session, and then writes their ids to the file "pids".
const brood = "{ " + family + " } >part; mv part pids; "

func errand(dir, script string, limit time.Duration) Errand {
	return Errand{Command: []string{"sh", "-c", script}, Dir: dir, Deadline: clock.Now().Add(limit)}
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// startBrood has run start an errand with a brood, and returns the brood and a call that waits for the errand's end.
// A busy machine may use up the limit before there is a brood to kill. That errand shows nothing, so another gets longer.
func startBrood(t *testing.T, limit time.Duration, run func(dir string, limit time.Duration) (wait func() error)) (pids []int, wait func() error) {
	t.Helper()
	for ; len(pids) != 3; limit *= 2 {
		dir, deadline := t.TempDir(), clock.Now().Add(limit)
		wait = sync.OnceValue(run(dir, limit))
		eventually(t, "the errand's processes", func() bool {
			text, _ := os.ReadFile(filepath.Join(dir, "pids"))
			pids = numbers(text)
			return len(pids) == 3 || clock.Now() >= deadline
		})
		if len(pids) != 3 && (wait() == nil || limit > time.Minute) {
			t.Fatalf("with no brood after %v, the errand ended with %v", limit, wait())
		}
	}
	return pids, wait
}

func TestAnErrandThatSucceedsMayLeaveAHelper(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	e := errand(dir, `(until [ -e go ]; do sleep .02; done; echo on; touch "$MARK") &`, time.Minute)
	e.Env = []string{"MARK=helped"}
	must(t, e.Run(t.Context()))
	must(t, os.WriteFile(filepath.Join(dir, "go"), nil, 0o644))
	eventually(t, "the helper", func() bool { _, err := os.Stat(filepath.Join(dir, "helped")); return err == nil })
}

func TestAnErrandThatDoesNotSucceedLeavesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		script, says string
		limit        time.Duration
		cancel       bool
	}{
		"fails":    {"echo no such outlet >&2; exit 3", "no such outlet", time.Hour, false},
		"is late":  {"wait", "in time", 3 * time.Second, false},
		"given up": {"wait", "", time.Hour, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			pids, wait := startBrood(t, c.limit, func(dir string, limit time.Duration) func() error {
				ended := make(chan error, 1)
				go func() { ended <- errand(dir, brood+c.script, limit).Run(ctx) }()
				return func() error { return <-ended }
			})
			if c.cancel {
				cancel()
			}
			if err := wait(); err == nil || !strings.Contains(err.Error(), c.says) {
				t.Errorf("it ended with %v", err)
			}
			(&rig{t: t}).expectGone(pids)
		})
	}
}

func TestAnErrandIsEndedWithoutItsCaller(t *testing.T) {
	for signal, limit := range map[syscall.Signal]time.Duration{syscall.SIGKILL: time.Hour, syscall.SIGSTOP: 3 * time.Second} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			var caller *exec.Cmd
			pids, wait := startBrood(t, limit, func(dir string, limit time.Duration) func() error {
				caller = exec.CommandContext(t.Context(), "/proc/self/exe", "call-errand", dir, limit.String())
				must(t, caller.Start())
				return caller.Wait
			})
			defer func() { _, _ = caller.Process.Kill(), wait() }()
			must(t, caller.Process.Signal(signal))
			for _, pid := range pids {
				eventually(t, "the errand to be killed", func() bool { return !running(pid) })
			}
		})
	}
}

// callErrand is the whole of a process that runs an errand which never ends.
func callErrand(ctx context.Context) error {
	limit, err := time.ParseDuration(os.Args[3])
	if err != nil {
		return err
	}
	return errand(os.Args[2], brood+"wait", limit).Run(ctx)
}
