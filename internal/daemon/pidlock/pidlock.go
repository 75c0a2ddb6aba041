// Package pidlock is a lock on a file whose holder the kernel names. So the holder can
// be ended with no risk of ending another process that has been given its id.
package pidlock

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/base/mono"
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
	holder, err := look(path)
	if err != nil || holder.Type == unix.F_UNLCK {
		return 0, err
	}
	if holder.Pid <= 0 {
		return 0, fmt.Errorf("a process in another container holds %s", path)
	}
	return int(holder.Pid), nil
}

// look returns the lock as another process holds it.
func look(path string) (unix.Flock_t, error) {
	holder := unix.Flock_t{Type: unix.F_WRLCK}
	lock, err := open(path)
	if err != nil {
		return holder, err
	}
	defer func() { _ = lock.Close() }()
	err = unix.FcntlFlock(lock.Fd(), unix.F_GETLK, &holder)
	return holder, err
}

// SetDue shows other processes by when the holder of a lock is next to act. The time is the
// length of the lock, and so needs no write, which a full or stalled disk could hold up.
func SetDue(lock *os.File, due mono.Time) error {
	if due == mono.Never {
		return unix.FcntlFlock(lock.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	}
	length := max(int64(due), 1)
	return errors.Join(
		unix.FcntlFlock(lock.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Len: length}),
		unix.FcntlFlock(lock.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_UNLCK, Start: length}),
	)
}

// Due returns what the holder last gave [SetDue], which is [mono.Never] if it has given nothing, and 0 if there is no holder.
func Due(path string) (mono.Time, error) {
	holder, err := look(path)
	switch {
	case err == nil && holder.Type == unix.F_UNLCK:
		return 0, nil
	case err != nil || holder.Len == 0:
		return mono.Never, err
	}
	return mono.Time(holder.Len), nil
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
