package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"splay/internal/daemon/threads"
)

// The exit codes of a task that never ran are a shell's.
const (
	cannotStart = 126
	notFound    = 127
)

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

// enter turns this process, a supervisor's only child, into the task's command.
// No shell comes between, so the command gets its environment exactly as given.
// If enter returns, it has said why on standard error, and returns the exit code.
func (l *launch) enter(ctx context.Context) int {
	fail := func(code int, format string, args ...any) int {
		fmt.Fprintf(os.Stderr, "splay: "+format+"\n", args...)
		return code
	}
	// A task that is already stopped need not begin. A signal that is missed here is repeated: see [askToEnd].
	if signal.Reset(); ctx.Err() != nil {
		return 128 + int(unix.SIGTERM)
	}
	threads.Reserve(enteringThreads)
	if err := l.confine(); err != nil {
		return fail(cannotStart, "cannot start: %v", err)
	}
	// From here on, all is done with the job's own rights. A file server that
	// does not answer holds up only this process, which can be killed.
	if err := l.setUmask(); err != nil {
		return fail(cannotStart, "cannot start: %v", err)
	}
	l.leaveMissingHome()
	if err := unix.Chdir(l.Dir); err != nil {
		return fail(cannotStart, "user %s cannot enter the directory %s: %v", l.Env["USER"], l.Dir, err)
	}
	program := l.Command[0]
	if !strings.Contains(program, "/") {
		err := os.Setenv("PATH", l.Env["PATH"])
		if err == nil {
			program, err = exec.LookPath(program)
		}
		if err != nil && !errors.Is(err, exec.ErrDot) {
			return fail(notFound, "there is no program %q in PATH, which is %s", l.Command[0], l.Env["PATH"])
		}
	}
	if err := l.redirect(); err != nil {
		return fail(cannotStart, "user %s cannot write the log: %v", l.Env["USER"], err)
	}
	var env []string
	for name, value := range l.Env {
		env = append(env, name+"="+value)
	}
	if err := leaveProcessIDs(); err != nil { // last, since the limit holds for this process's threads too
		return fail(cannotStart, "cannot start: %v", err)
	}
	unix.CloseOnExec(readyDescriptor)
	unix.CloseOnExec(relayDescriptor)
	err := unix.Exec(program, l.Command, env)
	if errors.Is(err, unix.ENOEXEC) { // a script with no "#!" line
		err = unix.Exec("/bin/sh", append([]string{"sh", "--", program}, l.Command[1:]...), env)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return fail(notFound, "cannot start %s: it is not there, or the interpreter on its first line is not", program)
	}
	return fail(cannotStart, "cannot start %s: %v", program, err)
}

// confine moves this process into the task's enclosure and account, and takes
// away its standard input.
func (l *launch) confine() error {
	runtime.LockOSThread() // the death signal belongs to a thread
	supervisor := os.Getppid()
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
	if id := l.Account; id != nil {
		if err := errors.Join(syscall.Setgroups(id.Groups), syscall.Setgid(id.GID), syscall.Setuid(id.UID)); err != nil {
			return fmt.Errorf("become user %d: %w", id.UID, err)
		}
	}
	ownKeyring()
	// A change of account clears the signal.
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0); err != nil {
		return err
	}
	if os.Getppid() != supervisor {
		return errors.New("the supervisor has gone")
	}
	nothing, err := unix.Open(os.DevNull, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return unix.Dup3(nothing, unix.Stdin, 0)
}
