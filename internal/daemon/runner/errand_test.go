package runner

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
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

func awaitBrood(t *testing.T, dir string) (pids []int) {
	t.Helper()
	eventually(t, "the errand's processes", func() bool {
		text, _ := os.ReadFile(filepath.Join(dir, "pids"))
		pids = numbers(text)
		return len(pids) == 3
	})
	return pids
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
			dir, ended := t.TempDir(), make(chan error)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go func() { ended <- errand(dir, brood+c.script, c.limit).Run(ctx) }()
			pids := awaitBrood(t, dir)
			if c.cancel {
				cancel()
			}
			if err := <-ended; err == nil || !strings.Contains(err.Error(), c.says) {
				t.Errorf("it ended with %v", err)
			}
			(&rig{t: t}).expectGone(pids)
		})
	}
}

func TestAnErrandIsEndedWithoutItsCaller(t *testing.T) {
	for signal, limit := range map[syscall.Signal]string{syscall.SIGKILL: "1h", syscall.SIGSTOP: "3s"} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			caller := exec.Command("/proc/self/exe", "call-errand", dir, limit)
			must(t, caller.Start())
			defer func() { _, _ = caller.Process.Kill(), caller.Wait() }()
			pids := awaitBrood(t, dir)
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
