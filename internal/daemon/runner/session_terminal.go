package runner

import (
	"errors"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"splay/internal/base/session"
)

// A session's child opens the terminal, with the job's rights and among the task's files. So the terminal is the job's
// own, and has a name in the image, without which tmux and screen refuse it. The child hands the other end to the supervisor.

// openTerminal makes a new terminal this process's own, and its input and output.
func openTerminal(size *session.Terminal) error {
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		return err
	}
	defer master.Close()
	resize(master, size)
	descriptor := int(master.Fd())
	number, err := unix.IoctlGetUint32(descriptor, unix.TIOCGPTN)
	if err := errors.Join(err, unix.IoctlSetPointerInt(descriptor, unix.TIOCSPTLCK, 0)); err != nil {
		return fmt.Errorf("unlock a terminal: %w", err)
	}
	// This process leads its session, so the first terminal that it opens becomes its own.
	terminal, err := unix.Open(fmt.Sprint("/dev/pts/", number), unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open a terminal: %w", err)
	}
	if err := unix.Sendmsg(guestInputDescriptor, []byte{1}, unix.UnixRights(descriptor), nil, 0); err != nil {
		return err
	}
	return errors.Join(unix.Dup3(terminal, unix.Stdin, 0), unix.Dup3(terminal, unix.Stdout, 0), unix.Dup3(terminal, unix.Stderr, 0))
}

func socketPair() (own, childs *os.File, err error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	return os.NewFile(uintptr(sockets[0]), "terminal's socket"), os.NewFile(uintptr(sockets[1]), "terminal's socket"), nil
}

// receiveTerminal returns nil if the child has exited without handing one over. The wait takes no thread.
func receiveTerminal(socket *os.File) *os.File {
	conn, err := net.FileConn(socket)
	if err != nil {
		return nil
	}
	defer conn.Close()
	control := make([]byte, unix.CmsgSpace(descriptorBytes))
	_, size, _, _, err := conn.(*net.UnixConn).ReadMsgUnix(make([]byte, 1), control)
	descriptors := descriptorsIn(control[:max(size, 0)])
	if err != nil || len(descriptors) != 1 {
		return nil
	}
	_ = unix.SetNonblock(descriptors[0], true) // which gives it deadlines, and cannot fail for a terminal
	return os.NewFile(uintptr(descriptors[0]), "terminal")
}

// resize sets a terminal's size. If that fails, its command has ended.
func resize(master *os.File, size *session.Terminal) {
	if raw, err := master.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.IoctlSetWinsize(int(descriptor), unix.TIOCSWINSZ, &unix.Winsize{Row: size.Rows, Col: size.Columns})
		})
	}
}
