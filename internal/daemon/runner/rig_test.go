package runner

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// TestMain lets the test binary be its own supervisor.
func TestMain(m *testing.M) {
	roles := map[string]func(context.Context) error{
		"ward": func(context.Context) error { return Ward() }, "supervise": Supervise, "errand": SuperviseErrand, "pull": Pull, "call-errand": callErrand,
		"finish": finishWhenTold, "ward-in-keyring": wardInKeyring, "use-keyring": useKeyring,
		"train": train, "torchrun": launchLikeTorchrun, "debug": debugProcess,
	}
	if len(os.Args) > 1 && roles[os.Args[1]] != nil {
		abortIfAsked()
		hideDeliveriesIfAsked()
		ctx := context.Background()
		if os.Args[1] != "call-errand" {
			ctx, _ = signal.NotifyContext(ctx, syscall.SIGTERM)
		}
		if err := roles[os.Args[1]](missASignalIfAsked(ctx)); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	os.Exit(m.Run())
}

// rig is a node that has been assigned one task.
type rig struct {
	*Runner
	t       *testing.T
	config  Config
	task    wire.Task
	spec    atomic.Pointer[Spec]
	scratch string // the task's directory, in which anyone may write
}

func shell(script string) Spec { return Spec{Command: []string{"sh", "-c", script}} }

func newRig(t *testing.T, spec Spec, adjust ...func(*Config)) *rig {
	t.Helper()
	t.Parallel()
	r := &rig{t: t, scratch: t.TempDir(), task: wire.Task{Job: 12, Attempt: 1, Slots: 0b1100, Rank: 1, Nodes: 2, Size: 10, Since: 40}}
	must(t, os.Chmod(filepath.Dir(r.scratch), 0o755))
	must(t, os.Chmod(r.scratch, 0o777))
	r.describe(spec)
	r.config = Config{
		Dir:      filepath.Join(t.TempDir(), "tasks"),
		Fetch:    func(context.Context, site.JobID, uint32, uint64) (Spec, error) { return *r.spec.Load(), nil },
		SameUser: true,
		Grace:    200 * time.Millisecond,
		Log:      slog.New(slog.DiscardHandler),
	}
	r.config.Report = func(ctx context.Context, job site.JobID, attempt uint32, _ time.Duration) (Spec, error) {
		return r.config.Fetch(ctx, job, attempt, 0)
	}
	for _, f := range adjust {
		f(&r.config)
	}
	r.open()
	t.Cleanup(func() {
		must(t, r.Stop(context.Background()))
		r.Close()
	})
	r.assign()
	return r
}

func (r *rig) describe(spec Spec) {
	if spec.Dir == "" {
		spec.Dir = r.scratch
	}
	r.spec.Store(&spec)
}

// next assigns another job in place of the last, and beside others.
func (r *rig) next(spec Spec, others ...wire.Task) {
	r.describe(spec)
	r.task.Job++
	r.Run(append([]wire.Task{r.task}, others...))
}

func (r *rig) touch(name string) { must(r.t, os.WriteFile(filepath.Join(r.scratch, name), nil, 0o644)) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (r *rig) open() {
	var err error
	r.Runner, err = Open(r.config)
	must(r.t, err)
}

func (r *rig) assign() { r.Run([]wire.Task{r.task}) }

func (r *rig) await(what string, done func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("gave up waiting for %s; the log is %q", what, r.output())
		}
	}
}

func (r *rig) expectEnd(state wire.TaskState, code int32) {
	r.t.Helper()
	r.await("the end", func() bool { return len(r.Ended(nil)) > 0 })
	got := r.Ended(nil)[0]
	if want := (wire.TaskStatus{Job: r.task.Job, Attempt: r.task.Attempt, State: state, ExitCode: code, Ago: got.Ago, Ran: got.Ran, Lasted: got.Lasted, Aftermath: got.Aftermath, OutOfMemory: got.OutOfMemory, Yielded: got.Yielded}); got != want {
		r.t.Fatalf("ended as %+v; want %+v; the log is %q", got, want, r.output())
	}
}

func (r *rig) output() string {
	var all []byte
	for offset := int64(0); ; {
		piece, err := r.ReadLog(r.task.Job, r.task.Attempt, offset, 1000)
		if err != nil || len(piece.Data) == 0 {
			return string(all)
		}
		all, offset = append(all, piece.Data...), piece.Next
	}
}

func (r *rig) expectOutput(part string) {
	r.t.Helper()
	if !strings.Contains(r.output(), part) {
		r.t.Fatalf("the log is %q; want %q in it", r.output(), part)
	}
}

// pids waits for the task to print n process ids, one a line.
func (r *rig) pids(n int) []int {
	r.t.Helper()
	r.await("process ids", func() bool { return strings.Count(r.output(), "\n") >= n })
	pids := make([]int, n)
	for i, word := range strings.Fields(r.output())[:n] {
		var err error
		pids[i], err = strconv.Atoi(word)
		must(r.t, err)
	}
	return pids
}

func (r *rig) expectGone(pids []int) {
	r.t.Helper()
	for _, pid := range pids {
		// An orphan stays a zombie, with no command, until init gets round to it.
		if command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); len(command) > 0 {
			r.t.Errorf("process %d is left: %q", pid, command)
		}
	}
}
