// Package pidlock is a lock on a file whose holder the kernel names. So the holder can
// be ended with no risk of ending another process that has been given its id.
package pidlock

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Hold takes the lock, until the file is closed or this process ends. A process
// that holds it must not call Holder on it, since closing any copy lets it go.
func Hold(path string) (*os.File, error) {
	lock, err := open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(lock.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		return nil, errors.Join(fmt.Errorf("another process holds %s: %w", path, err), lock.Close())
	}
	return lock, nil
}

// Holder returns the id of the process that holds the lock, or 0 if none does.
func Holder(path string) (int, error) {
	lock, err := open(path)
	if err != nil {
		return 0, err
	}
	defer func() { _ = lock.Close() }()
	holder := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(lock.Fd(), unix.F_GETLK, &holder); err != nil || holder.Type == unix.F_UNLCK {
		return 0, err
	}
	if holder.Pid <= 0 {
		return 0, fmt.Errorf("a process in another container holds %s", path)
	}
	return int(holder.Pid), nil
}

// endWithin is how long End waits.
const endWithin = 10 * time.Second

// ErrLingers reports a holder that was killed and is still there.
var ErrLingers = errors.New("the process that holds it does not end, which happens while a card hangs")

// End kills the holder of the lock, if it has one, and waits until it has gone.
// Before it waits it calls each of meanwhile.
func End(path string, meanwhile ...func()) error {
	lives, err := kill(path)
	for _, do := range meanwhile {
		do()
	}
	for deadline := time.Now().Add(endWithin); lives && err == nil; time.Sleep(time.Millisecond) {
		if lives, err = kill(path); lives && time.Now().After(deadline) {
			return fmt.Errorf("%s: %w", path, ErrLingers)
		}
	}
	return err
}

// kill kills the holder of the lock, and reports whether it had one.
func kill(path string) (bool, error) {
	pid, err := Holder(path)
	if pid == 0 {
		return false, err
	}
	if err := unix.Kill(pid, unix.SIGKILL); err != nil && !errors.Is(err, unix.ESRCH) {
		return true, fmt.Errorf("end process %d, which holds %s: %w", pid, path, err)
	}
	return true, nil
}

func open(path string) (*os.File, error) { return os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600) }
