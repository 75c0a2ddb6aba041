package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"splay/internal/base/session"
	"splay/internal/base/site"
	"splay/internal/base/wait"
)

// A supervisor serves its task's sessions on a socket in the task's directory, which only the agent's account can reach.
//
// The invariant: a session's command is a child of the supervisor, and is in all that the task's own command was put in. So
// it has the task's account, limits, cards, variables and files, counts as the job's for the hook, and ends with the task.

const (
	sessionSocket = "sessions"
	// mostSessions bounds one task's, and so the descriptors and memory that they take of its supervisor.
	mostSessions = 256
	// requestPatience is how long a controller has to record a session and send its request.
	requestPatience = 30 * time.Second
	// farewellPatience is how long a task that has no process left waits for its sessions' last frames to be taken.
	farewellPatience = 2 * time.Second
)

// DialTask links to the supervisor of a task, which waits for a session's request.
func (r *Runner) DialTask(ctx context.Context, job site.JobID, attempt uint32) (*session.Conn, error) {
	errClosed := errors.New("its command has yet to begin, has ended, or was started by release 0.5.0")
	// The socket's own path may be too long for an address.
	dir, err := os.Open(string(r.dir(key{job, attempt})))
	if err != nil {
		return nil, errClosed
	}
	defer dir.Close()
	link, err := new(net.Dialer).DialContext(ctx, "unix", linkTo(dir)+"/"+sessionSocket)
	if err != nil {
		return nil, errClosed
	}
	return session.NewConn(link), nil
}

// sessions are those of one task.
type sessions struct {
	*launch
	log      *tally
	guests   guests
	launches launches
	listener *net.UnixListener // nil if the disk has refused it, which must cost the job only its sessions
	// exited is done once the task's command has exited, and shutdown once the supervisor has been told to end.
	exited, shutdown context.Context
	serving          sync.WaitGroup
	count            atomic.Int32
	// traffic says that some session has had input or output since the last look.
	traffic atomic.Bool
	// idle says that the task had been idle for its span at that look.
	idle atomic.Bool
	// hungUpOn counts the losses of the task's own session that may have cut a program short.
	hungUpOn atomic.Int32
	// finished is given the task's result if that is not to wait for its command's own end.
	finished  chan result
	finishing sync.Once
}

// newSessions is called before the task starts, so that all its files are there once it runs. A session that comes early waits.
func newSessions(shutdown context.Context, l *launch, log *tally) *sessions {
	s := &sessions{launch: l, shutdown: shutdown, log: log, finished: make(chan result, 1)}
	s.launches.byName = map[string]*detached{}
	s.exited, s.guests.stop = context.WithCancel(context.Background())
	s.guests.exits = map[int]chan<- int32{}
	if listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: here.path(sessionSocket)}); err == nil {
		listener.SetUnlinkOnClose(false) // no stop waits for the disk
		s.listener = listener
	}
	return s
}

// open serves sessions in the background, from when the command has begun until it has exited.
func (s *sessions) open(pid int, ready *os.File) {
	s.serving.Go(func() {
		for !entered(ready) && wait.For(s.exited, lookEvery) {
			continue
		}
		if s.Container != nil { // the child has moved to the namespace that runc made
			s.keepNamespaces(pid)
		}
		listener := s.listener
		if listener == nil {
			return
		}
		context.AfterFunc(s.exited, func() { listener.Close() })
		for s.exited.Err() == nil {
			link, err := listener.Accept()
			if err != nil { // closed, or out of descriptors for now
				wait.For(s.exited, pollEvery)
				continue
			}
			s.serving.Go(func() { s.serve(session.NewConn(link)) })
		}
	})
	if s.Idle != nil {
		go s.watchIdleness()
	}
}

// close waits briefly for the sessions of a task that has no process left.
func (s *sessions) close() {
	done := make(chan struct{})
	go func() {
		s.serving.Wait()
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(farewellPatience):
	}
}

func (s *sessions) finish(ended result, logLine string) {
	s.finishing.Do(func() {
		fmt.Fprint(s.log, logLine)
		s.finished <- ended
	})
}

func (s *sessions) serve(conn *session.Conn) {
	defer conn.Close()
	defer s.count.Add(-1)
	crowded := s.count.Add(1) > mostSessions
	request, err := conn.ReceiveRequest(requestPatience)
	code := 0
	switch {
	case err != nil:
	case crowded:
		err = fmt.Errorf("the task already has %d sessions", mostSessions)
	case request.Port != 0:
		err = s.forward(conn, request.Port)
	case request.Detach && request.Call().Verb == session.AskIdle:
		code = int(s.idleness())
	case request.Detach:
		code, err = s.detach(conn, request)
	default:
		code, err = s.execute(conn, request)
	}
	if err != nil {
		conn.Fail(err)
		return
	}
	conn.Finish(session.Ending{ExitCode: code})
}

// attend tells the user that a session has started, and then gives each of the user's frames to take.
// The context that it returns is done once the link has failed or been closed.
func (s *sessions) attend(conn *session.Conn, take func(session.Kind, []byte)) context.Context {
	linked, lose := context.WithCancel(context.Background())
	_ = conn.Send(session.Beat, nil) // before any output; a failure shows at the next
	go func() {
		defer lose()
		for wait.For(linked, session.BeatEvery) && conn.Send(session.Beat, nil) == nil {
			continue
		}
	}()
	go func() {
		defer lose()
		for {
			kind, payload, err := conn.Receive()
			if err != nil {
				return
			}
			s.traffic.Store(true)
			take(kind, payload)
		}
	}()
	return linked
}

// noted is a writer whose use shows that the task is not idle.
type noted struct {
	io.Writer
	traffic *atomic.Bool
}

func (n noted) Write(data []byte) (int, error) {
	n.traffic.Store(true)
	return n.Writer.Write(data)
}

// terminalName returns the TERM of a session's command.
func terminalName(terminal *session.Terminal) string { return cmp.Or(terminal.Name, "xterm") }
