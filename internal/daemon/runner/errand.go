package runner

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/base/mono"
	"splay/internal/daemon/child"
	"splay/internal/daemon/clock"
)

// errandOutputBytes is how much of a failed errand's output its error holds.
const errandOutputBytes = 2048

// Errand is an operator's command that must not act late, such as one that powers a node off.
//
// It runs under a process of its own, which keeps the deadline even if the caller is paused. If the command
// fails, or the deadline comes, or the caller gives up or dies, then every process that it started is killed.
// Whatever it leaves running when it exits with 0 is left alone.
type Errand struct {
	Command  []string
	Env      []string // besides the caller's own
	Dir      string   // the caller's if empty
	Deadline mono.Time
}

// Run returns nil if the command exits with 0 in time. It starts `splay errand`, which calls [SuperviseErrand].
func (e Errand) Run(ctx context.Context) error {
	// What the command leaves running may go on writing, which a closed pipe would kill it for.
	descriptor, err := unix.MemfdCreate("errand", unix.MFD_CLOEXEC)
	if err != nil {
		return fmt.Errorf("make a file for the output: %w", err)
	}
	output := os.NewFile(uintptr(descriptor), "errand")
	defer output.Close()
	supervisor, err := child.Start(child.Options{Args: []string{"errand"}, Output: output, Group: true})
	if err != nil {
		return err
	}
	_ = json.NewEncoder(supervisor.Conn).Encode(e) // without all of it, the supervisor exits with an error
	defer context.AfterFunc(ctx, func() { supervisor.Signal(syscall.SIGTERM) })()
	if err = supervisor.Err(); err == nil {
		return nil
	}
	_ = unix.Kill(-supervisor.PID(), unix.SIGKILL) // none is left, unless the supervisor was itself killed
	size, _ := output.Seek(0, io.SeekEnd)
	said, _ := io.ReadAll(io.NewSectionReader(output, max(0, size-errandOutputBytes), errandOutputBytes))
	if said = bytes.TrimSpace(said); len(said) > 0 {
		return errors.New(string(said))
	}
	return err
}

// SuperviseErrand is the whole of the process that [Errand.Run] starts.
func SuperviseErrand(ctx context.Context) error {
	caller, err := child.Parent()
	if err != nil {
		return err
	}
	var e Errand
	if err := json.NewDecoder(caller).Decode(&e); err != nil {
		return fmt.Errorf("read the errand: %w", err)
	}
	late := errors.New("the command did not finish in time")
	if clock.Now() >= e.Deadline {
		return late
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go func() {
		_, _ = io.Copy(io.Discard, caller)
		giveUp(errors.New("the caller has gone"))
	}()
	go func() {
		<-alarm(e.Deadline)
		giveUp(late)
	}()

	runtime.LockOSThread() // the death signal belongs to a thread
	if err := adoptOrphans(); err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, e.Command[0], e.Command[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = e.Dir, os.Stdout, os.Stderr
	cmd.Env, cmd.SysProcAttr = append(cmd.Environ(), e.Env...), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err = cmd.Run(); err == nil {
		return nil
	}
	killDescendants()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// killDescendants returns once a process that adopts orphans has no child left.
func killDescendants() {
	for {
		for _, pid := range descendants(os.Getpid()) {
			killWithGroup(pid)
		}
		switch pid, err := unix.Wait4(-1, nil, unix.WALL|unix.WNOHANG, nil); {
		case errors.Is(err, unix.ECHILD):
			return
		case pid == 0:
			time.Sleep(pollEvery)
		}
	}
}
