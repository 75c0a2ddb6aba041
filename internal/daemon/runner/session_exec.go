package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/base/session"
	"splay/internal/power/wire"
)

// hangUpPatience is the time from SIGHUP to SIGKILL for a command whose session is lost.
const hangUpPatience = 5 * time.Second

// userShell is the command of a session that names none.
var userShell = []string{"/bin/sh", "-c", `exec "$(command -v "${SHELL:-bash}" || echo /bin/sh)"`}

// guests are the sessions' commands. The supervisor's one wait for its children collects them too.
type guests struct {
	mu    sync.Mutex
	exits map[int]chan<- int32
	// closed says that the task's command has exited. No guest starts after that, so a task that is empty stays so.
	closed bool
	stop   context.CancelFunc
}

// start starts a process, and returns its id and a channel that is given its exit code.
func (g *guests) start(files []*os.File) (int, <-chan int32, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closed {
		return 0, nil, errors.New("the task's command has ended")
	}
	process, err := os.StartProcess("/proc/self/exe", os.Args, &os.ProcAttr{Files: files, Sys: &syscall.SysProcAttr{Setsid: true}})
	if err != nil {
		return 0, nil, err
	}
	pid, exit := process.Pid, make(chan int32, 1)
	g.exits[pid] = exit
	return pid, exit, process.Release()
}

// collected takes the exit of any child of the supervisor's.
func (g *guests) collected(pid int, code int32) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if exit, isGuest := g.exits[pid]; isGuest {
		exit <- code
		delete(g.exits, pid)
	}
}

func (g *guests) close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.closed = true
	g.stop()
}

// signal signals a guest's process group, unless the guest has exited.
func (g *guests) signal(pid int, signal unix.Signal) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.exits[pid] != nil {
		_ = unix.Kill(-pid, signal) // it may have just ended
	}
}

// guest is a session's command, and the supervisor's ends of its files. With a terminal, input and output are the same file.
type guest struct {
	pid                   int
	exit                  <-chan int32
	input, output, errors *os.File
	hasTerminal           bool
}

// startGuest starts the child that enters the task and becomes a session's command.
func (s *sessions) startGuest(request *session.Request) (*guest, error) {
	var own, childs []*os.File
	defer func() { closeAll(childs) }()
	const orders, output, stderr, input = 0, 1, 2, guestInputDescriptor
	for descriptor := range guestInputDescriptor + 1 {
		ownEnd, childsEnd, err := s.guestChannel(descriptor, request)
		if err != nil {
			closeAll(own)
			return nil, err
		}
		own = append(own, ownEnd)
		childs = append(childs, childsEnd)
	}
	defer own[orders].Close()
	files := slices.Concat(childs, s.namespaces)
	if request.Detach {
		files[stderr] = files[output] // so that the log has both in order
	}
	pid, exit, err := s.guests.start(files)
	if err != nil {
		closeAll(own)
		return nil, fmt.Errorf("cannot start: %w", err)
	}
	closeAll(childs)
	_ = json.NewEncoder(own[orders]).Encode(s.guestLaunch(request)) // without all of it, the child exits with an error
	g := &guest{pid: pid, exit: exit, input: own[input], output: own[output], errors: own[stderr]}
	if request.Terminal == nil {
		return g, nil
	}
	if terminal := receiveTerminal(g.input); terminal != nil { // or else the child says why on its standard error
		closeAll([]*os.File{g.input, g.output})
		g.input = terminal
		g.output = terminal
		g.hasTerminal = true
	}
	return g, nil
}

// guestChannel returns the two ends of one of a guest's first descriptors.
func (s *sessions) guestChannel(descriptor int, request *session.Request) (own, childs *os.File, err error) {
	if descriptor == guestInputDescriptor && request.Terminal != nil {
		return socketPair()
	}
	reading, writing, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	if s.Account != nil && descriptor != unix.Stdin {
		_ = writing.Chown(s.Account.UID, s.Account.GID) // without that, only /dev/stdout and its like cannot be opened
	}
	if descriptor == unix.Stdout || descriptor == unix.Stderr {
		return reading, writing, nil
	}
	return writing, reading, nil
}

func closeAll(files []*os.File) {
	for _, file := range files {
		file.Close()
	}
}

// execute runs a session's command, and returns its exit code once its output has been sent.
func (s *sessions) execute(conn *session.Conn, request *session.Request) (int, error) {
	g, err := s.startGuest(request)
	if err != nil {
		return 0, err
	}
	defer closeAll([]*os.File{g.input, g.output, g.errors})
	linked := s.attend(conn, g.take)
	var copying sync.WaitGroup
	copying.Go(func() { g.copyOutput(noted{conn.Writer(session.Output), &s.traffic}) })
	copying.Go(func() { copyOutput(noted{conn.Writer(session.Errors), &s.traffic}, g.errors) })
	// An interactive shell ignores SIGTERM, and would hold the task for its whole grace.
	var taskEnded <-chan struct{}
	if g.hasTerminal {
		taskEnded = s.exited.Done()
	}
	select {
	case code := <-g.exit:
		// What it has left in the background may hold its output open. With no terminal that may be a filter,
		// such as gzip, which has yet to write the rest. So the session then waits for it, as ssh does.
		if g.hasTerminal {
			g.drain()
		}
		defer context.AfterFunc(s.exited, g.drain)()
		defer context.AfterFunc(linked, g.drain)()
		copying.Wait()
		if request.EndsTask && linked.Err() == nil {
			s.finish(result{State: wire.TaskDone}, "")
		}
		return int(code), nil
	case <-taskEnded:
		s.hangUp(g)
		return 0, errors.New("the task has ended")
	case <-linked.Done():
		if request.EndsTask {
			s.noteHangUp(g)
		}
		s.hangUp(g)
		return 0, errors.New("its link was lost")
	}
}

// drain has the copying of the command's output end soon, even if some process still holds it open.
func (g *guest) drain() {
	_ = g.output.SetReadDeadline(time.Now().Add(drainTime))
	_ = g.errors.SetReadDeadline(time.Now().Add(drainTime))
}

// copyOutput copies the command's output. A terminal holds more than it says, so at the deadline it is read until it is empty.
func (g *guest) copyOutput(to io.Writer) {
	copyOutput(to, g.output)
	const mostPieces, pieceBytes = 64, 4 << 10
	for piece := 0; g.hasTerminal && piece < mostPieces; piece++ {
		_ = g.output.SetReadDeadline(time.Now().Add(lookEvery)) // if it fails, so does the read
		if _, err := io.CopyN(to, g.output, pieceBytes); err != nil {
			return
		}
	}
}

// take acts on one of the user's frames. A command that has closed its input only misses them.
func (g *guest) take(kind session.Kind, payload []byte) {
	var size session.Terminal
	switch {
	case kind == session.Input:
		_, _ = g.input.Write(payload)
	case kind == session.InputEnd && g.hasTerminal:
		const controlD = 4
		_, _ = g.input.Write([]byte{controlD})
	case kind == session.InputEnd:
		g.input.Close()
	case kind == session.Resize && g.hasTerminal && json.Unmarshal(payload, &size) == nil:
		resize(g.input, &size)
	}
}

// hangUp ends a command as a lost line would. What it has put in another session, as tmux and nohup do, stays in the task.
func (s *sessions) hangUp(g *guest) {
	s.guests.signal(g.pid, unix.SIGHUP)
	time.AfterFunc(hangUpPatience, func() { s.guests.signal(g.pid, unix.SIGKILL) })
}
