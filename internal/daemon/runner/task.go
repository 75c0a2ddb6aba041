package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/base/wait"
	"splay/internal/daemon/clock"
	"splay/internal/power/wire"
)

const (
	pollEvery    = 50 * time.Millisecond
	fetchTimeout = 10 * time.Second
)

// unfitError is a fault of the node's that any task would meet.
type unfitError struct{ error }

// task is the runner's side of one attempt.
type task struct {
	wire.Task
	runner *Runner
	dir    taskDir
	log    *slog.Logger

	wanted context.Context // done once the task is to end
	stop   context.CancelFunc
	killed atomic.Bool // it is to end with no grace period

	// The runner's lock guards these.
	listed     bool
	supervisor int // its process id, while it lives
	result     result
	logBytes   int64 // at its end
}

// live sees the task through from wherever its directory says that it has got
// to. It returns the zero result if ctx is done first.
func (t *task) live(ctx context.Context) result {
	if !t.dir.exists() {
		if ended, started := t.startOnce(ctx); !started {
			return ended
		}
	}

	var started start
	if err := t.dir.load(startFile, &started); err == nil {
		t.setSupervisor(started.Supervisor)
	}
	watching, stopRenewing := context.WithCancel(ctx)
	if started.Timeout > 0 {
		t.runner.workers.Go(func() { t.renew(watching, started.Timeout) })
	}
	gone := t.watch(ctx, started.enclosure)
	if stopRenewing(); !gone {
		return result{}
	}
	t.setSupervisor(0)
	var ended result
	if err := t.dir.load(resultFile, &ended); err == nil {
		t.log.Info("task ended", "exit_code", ended.ExitCode)
		return ended
	}
	if !started.clear(ctx) {
		return result{}
	}
	if t.dir.load(draftFile, &ended) == nil && ended.State != 0 {
		return t.finish(ended, "") // the command had ended before its supervisor went
	}
	return t.finish(result{State: wire.TaskLost}, "lost: the node restarted, or the task's supervisor was killed")
}

// startOnce starts a task that the disk does not show, or else returns how it has ended:
// the zero result if ctx is done first.
func (t *task) startOnce(ctx context.Context) (ended result, started bool) {
	spec, wanted := t.fetch(ctx)
	enclosure := t.runner.enclosureOf(key{t.Job, t.Attempt})
	// The disk may have gone back under a task that still runs.
	if ctx.Err() != nil || (!wanted || spec.StartedBefore) && !enclosure.clear(ctx) {
		return result{}, false
	}
	// The directory is this node's record that the attempt is spent, so it is on the
	// disk before anything runs.
	err := t.dir.create()
	switch {
	case err != nil:
		err = unfitError{err}
	case spec.StartedBefore:
		return t.finish(result{State: wire.TaskLost}, "lost: an earlier agent began this attempt, and this node's disk has no record of it"), false
	case !wanted:
		return t.finish(result{State: wire.TaskStopped}, ""), false
	default:
		err = t.begin(spec, enclosure)
	}
	if _, unfit := errors.AsType[unfitError](err); unfit {
		return t.finish(result{State: wire.TaskUnfit}, "this node cannot start a task: "+err.Error()), false
	} else if err != nil {
		return t.finish(result{State: wire.TaskFailed, ExitCode: cannotStart}, "cannot start: "+err.Error()), false
	}
	t.log.Info("task started", "user", spec.User, "rank", t.Rank)
	return result{}, true
}

func (t *task) setSupervisor(pid int) {
	t.runner.mu.Lock()
	defer t.runner.mu.Unlock()
	t.supervisor = pid
}

// fetch claims the task, and asks for its command until it comes, or the task is no longer wanted.
func (t *task) fetch(ctx context.Context) (Spec, bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.wanted, cancel)()
	claim := rand.Uint64() | 1
	for backoff := pollEvery; t.wanted.Err() == nil; backoff = min(2*backoff, 5*time.Second) {
		try, done := context.WithTimeout(ctx, fetchTimeout)
		asked := clock.Now()
		spec, err := t.runner.config.Fetch(try, t.Job, t.Attempt, claim)
		done()
		if spec.asked = asked; err == nil {
			return spec, t.wanted.Err() == nil && !spec.Abandoned
		}
		if !wait.For(ctx, backoff) {
			break
		}
		t.log.Warn("asking again for a task's command", "error", err)
	}
	return Spec{}, false
}

// begin starts the task. An error is the job's fault, unless it is an [unfitError].
func (t *task) begin(spec Spec, enclosure enclosure) error {
	launch, err := t.runner.config.launch(t.Task, spec)
	if err != nil {
		return err
	}
	if err := enclosure.create(); err != nil {
		return unfitError{err}
	}
	launch.Enclosure, launch.Env[markVariable] = enclosure, enclosure.Mark
	if err := enclosure.Cgroup.limit(spec.Limits); err != nil {
		enclosure.release()
		return err
	}
	if err := t.start(launch, spec); err != nil {
		enclosure.release()
		return unfitError{err}
	}
	return nil
}

// start hands the task to a new supervisor.
func (t *task) start(launch launch, spec Spec) error {
	config := &t.runner.config
	if err := t.dir.draft(result{}); err != nil {
		return err
	}
	if err := unix.Mkfifo(t.dir.path(lineFile), 0o600); err != nil {
		return fmt.Errorf("make %s: %w", t.dir.path(lineFile), err)
	}
	line, err := os.OpenFile(t.dir.path(lineFile), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer line.Close()

	supervisor := exec.Command(config.Supervisor[0], config.Supervisor[1:]...)
	supervisor.Args[0] = "splay"
	supervisor.Dir, supervisor.Env = string(t.dir), []string{"GOMAXPROCS=1"}
	supervisor.ExtraFiles = []*os.File{line}
	supervisor.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	// The launch goes by pipe, since a job's environment may hold secrets.
	input, err := supervisor.StdinPipe()
	if err != nil {
		return err
	}
	if err := supervisor.Start(); err != nil {
		return err
	}
	defer func() {
		input.Close()
		go supervisor.Wait() //nolint:errcheck // only reaps it: the result is in its file
	}()
	t.setSupervisor(supervisor.Process.Pid)
	if err := t.dir.save(startFile, start{enclosure: launch.Enclosure, Supervisor: supervisor.Process.Pid, Since: t.Since, User: spec.User, Timeout: spec.Timeout}); err != nil {
		return err
	}
	return json.NewEncoder(input).Encode(launch)
}

// watch passes on a stop or carries out a kill, and reports whether the supervisor went before ctx
// was done. The supervisor alone reads the line, so a line with no reader proves
// that it is gone, which a process id that may have been reused does not.
func (t *task) watch(ctx context.Context, inside enclosure) bool {
	for {
		var message []byte
		kill := t.killed.Load()
		if t.wanted.Err() != nil {
			message = []byte{stopMessage} // repeated at the next poll
		}
		if err := t.tell(message); errors.Is(err, unix.ENXIO) || errors.Is(err, unix.ENOENT) {
			return true
		}
		if kill {
			inside.kill()
		}
		if !wait.For(ctx, pollEvery) {
			return false
		}
	}
}

// finish records an end that no supervisor did, and says why in the task's log.
func (t *task) finish(ended result, why string) result {
	if why != "" {
		t.log.Warn("task failed", "reason", why)
		log := openLog(t.dir, t.runner.config.LogBytes)
		fmt.Fprintf(log, "splay: %s\n", why)
		log.Close()
	}
	if err := t.dir.conclude(ended); err != nil {
		t.log.Error("cannot record a task's end", "error", err)
	}
	return ended
}
