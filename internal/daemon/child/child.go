// Package child starts more processes of this program, and talks to them over a
// socket that each inherits.
package child

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"

	"splay/internal/daemon/quiet"
)

// socketFD is where a child finds its end of the socket.
const socketFD = 3

// Options says how to start a child.
type Options struct {
	Args   []string
	Stdin  *os.File // may be nil
	Output *os.File // takes standard output and error
	// Group makes the child lead a process group, which a terminal's Ctrl-C does
	// not reach.
	Group bool
}

// Process is a child that has been started.
type Process struct {
	// Conn is the parent's end of the socket. It is closed when the child has exited.
	Conn    net.Conn
	process *os.Process
	done    chan struct{}
	err     error
}

// Start runs this very program again, even if its file has since been replaced.
func Start(options Options) (*Process, error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("socket for a child: %w", err)
	}
	theirs := os.NewFile(uintptr(fds[1]), "parent")
	defer func() { _ = theirs.Close() }()
	conn, err := adopt(fds[0])
	if err != nil {
		return nil, err
	}
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", Args: append([]string{"splay"}, options.Args...),
		Stdout: options.Output, Stderr: options.Output, ExtraFiles: []*os.File{theirs},
		SysProcAttr: &syscall.SysProcAttr{Setpgid: options.Group},
	}
	if options.Stdin != nil {
		cmd.Stdin = options.Stdin
	}
	if err := cmd.Start(); err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("start splay %s: %w", options.Args[0], err)
	}
	p := &Process{Conn: conn, process: cmd.Process, done: make(chan struct{})}
	go func() {
		p.err = cmd.Wait()
		_ = conn.Close()
		close(p.done)
	}()
	return p, nil
}

// Parent returns a child's end of the socket.
func Parent() (net.Conn, error) {
	Name("splay") // or top would call it "exe"
	conn, err := adopt(socketFD)
	if err != nil {
		return nil, fmt.Errorf("this command is for splay itself to start: %w", err)
	}
	return conn, nil
}

// Name sets what ps and top call this process.
func Name(name string) { _ = os.WriteFile("/proc/self/comm", []byte(name), 0) }

func adopt(fd int) (net.Conn, error) {
	if _, err := unix.Getsockname(fd); err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "socket")
	defer func() { _ = file.Close() }()
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return quiet.New(conn.(quiet.Socket))
}

// PID returns the child's process id.
func (p *Process) PID() int { return p.process.Pid }

// Signal sends a signal to the child alone, unless it has exited.
func (p *Process) Signal(signal syscall.Signal) { _ = p.process.Signal(signal) }

// Kill ends the child and waits until it has gone.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	<-p.done
}

// Done is closed when the child has exited.
func (p *Process) Done() <-chan struct{} { return p.done }

// Err waits for the child to exit, and says how it did.
func (p *Process) Err() error {
	<-p.done
	return p.err
}
