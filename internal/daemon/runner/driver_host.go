package runner

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// hostDriver runs a command among the node's own files. The supervisor's child becomes the command.
type hostDriver struct{ *launch }

func (d hostDriver) namespaces() uintptr {
	if d.OwnShm {
		return shmNamespaces
	}
	return 0
}

// enter puts no shell between, so the command gets its environment exactly as given.
func (d hostDriver) enter() error {
	if err := d.takeAccount(); err != nil {
		return fmt.Errorf("cannot start: %w", err)
	}
	return d.become()
}

// become is called with the job's own rights. A file server that does not answer holds up only this process, which can be killed.
func (d hostDriver) become() error {
	if err := d.setUmask(); err != nil {
		return fmt.Errorf("cannot start: %w", err)
	}
	d.leaveMissingHome()
	if err := unix.Chdir(d.Dir); err != nil {
		return fmt.Errorf("user %s cannot enter the directory %s: %w", d.Env["USER"], d.Dir, err)
	}
	program, err := d.findProgram()
	if err != nil {
		return err
	}
	if err := d.redirect(); err != nil {
		return fmt.Errorf("user %s cannot write the log: %w", d.Env["USER"], err)
	}
	env := d.environ()
	if err := leaveProcessIDs(); err != nil { // last, since the limit holds for this process's threads too
		return fmt.Errorf("cannot start: %w", err)
	}
	err = unix.Exec(program, d.Command, env)
	if errors.Is(err, unix.ENOEXEC) { // a script with no "#!" line
		err = unix.Exec("/bin/sh", append([]string{"sh", "--", program}, d.Command[1:]...), env)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return notFoundError{fmt.Errorf("cannot start %s: it is not there, or the interpreter on its first line is not", program)}
	}
	return fmt.Errorf("cannot start %s: %w", program, err)
}

// takeAccount gives this process the job's account for good.
func (d hostDriver) takeAccount() error {
	supervisor := os.Getppid()
	if id := d.Account; id != nil {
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
	return nil
}

func (d hostDriver) findProgram() (string, error) {
	program := d.Command[0]
	if strings.Contains(program, "/") {
		return program, nil
	}
	err := os.Setenv("PATH", d.Env["PATH"])
	if err == nil {
		program, err = exec.LookPath(program)
	}
	if err != nil && !errors.Is(err, exec.ErrDot) {
		where := "PATH, which"
		if d.Container != nil {
			where = "the image, whose PATH"
		}
		return "", notFoundError{fmt.Errorf("there is no program %q in %s is %s", d.Command[0], where, d.Env["PATH"])}
	}
	return program, nil
}
