package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"

	"golang.org/x/sys/unix"

	"splay/internal/daemon/threads"
)

// The exit codes of a task that never ran are a shell's.
const (
	cannotStart = 126
	notFound    = 127
)

// notFoundError says that the command's program is not there.
type notFoundError struct{ error }

// readyDescriptor is where a supervisor's child inherits a pipe. It writes to that just before it takes the job's account,
// and closes it as it becomes the command.
const readyDescriptor = 3

// enteringThreads is one for a supervisor's child to wait for a file server on, and the rest for the runtime.
const enteringThreads = 3

// abortedUnready reports whether a supervisor's child, which has exited with this code, was aborted by Go's runtime, as it is
// when it can get no thread. Only an end before it took the job's account counts, since the job's user can signal it from then on.
func abortedUnready(code int32, ready io.Reader) bool {
	const fatalError = 2
	if code != fatalError && code != 128+int32(unix.SIGABRT) {
		return false
	}
	_, err := ready.Read(make([]byte, 1))
	return errors.Is(err, io.EOF)
}

// entered reports whether a supervisor's child has become the command or has exited, either of which closes its end of the pipe.
func entered(ready *os.File) bool {
	pipe := []unix.PollFd{{Fd: int32(ready.Fd())}}
	for {
		if _, err := unix.Poll(pipe, 0); !errors.Is(err, unix.EINTR) {
			return pipe[0].Revents&unix.POLLHUP != 0
		}
	}
}

// enter has this process, a supervisor's only child, start the task's command or become it. If enter returns,
// it returns this process's exit code, and has said on standard error why that is not 0.
func (l *launch) enter(ctx context.Context) int {
	// A task that is already stopped need not begin. A signal that is missed here is repeated: see [launch.askToEnd].
	if signal.Reset(); ctx.Err() != nil {
		return 128 + int(unix.SIGTERM)
	}
	threads.Reserve(enteringThreads)
	err := l.enterTask()
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "splay:", err)
	if _, missing := errors.AsType[notFoundError](err); missing {
		return notFound
	}
	return cannotStart
}

func (l *launch) enterTask() error {
	if l.Guest != nil {
		return l.enterAsGuest()
	}
	if err := l.confine(); err != nil {
		return fmt.Errorf("cannot start: %w", err)
	}
	return l.driver().enter()
}

// confine moves this process into the task's enclosure, and takes away all that it has inherited but its output and its account.
func (l *launch) confine() error {
	runtime.LockOSThread() // the death signal belongs to a thread
	if err := l.Enclosure.join(); err != nil {
		return err
	}
	if l.OwnShm {
		if err := mountOwnShm(); err != nil {
			return err
		}
	}
	if err := disinherit(); err != nil {
		return err
	}
	if _, err := unix.Write(readyDescriptor, []byte{1}); err != nil {
		return err
	}
	unix.CloseOnExec(readyDescriptor)
	unix.CloseOnExec(relayDescriptor)
	nothing, err := unix.Open(os.DevNull, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return unix.Dup3(nothing, unix.Stdin, 0)
}

// environ returns the command's variables in the form that the kernel takes.
func (l *launch) environ() (env []string) {
	for name, value := range l.Env {
		env = append(env, name+"="+value)
	}
	return env
}
