package runner

import (
	"context"
	"errors"
	"sync"
	"time"

	"splay/internal/base/session"
	"splay/internal/base/wait"
)

// This file is the supervisor's side of a detached command: see [session.Dialer.Launch].

const (
	// launchWatch is how long one session waits for a named command. A node has only so many places for its launchers' sessions.
	launchWatch = 30 * time.Second
	// mostEndedLaunches is how many exit codes a task keeps for launchers that have yet to ask.
	mostEndedLaunches = 1 << 16
)

// detached is a command that outlives its session. Its code is set before done is closed.
type detached struct {
	done chan struct{}
	code int
}

// launches are a task's named commands.
type launches struct {
	mu     sync.Mutex
	byName map[string]*detached
	ended  []string // the oldest first
}

// detach serves a request for a detached command, and returns that command's exit code.
func (s *sessions) detach(conn *session.Conn, request *session.Request) (int, error) {
	command, err := s.findOrStart(request)
	if err != nil {
		return 0, session.Refusal(err)
	}
	watching := s.attend(conn, func(session.Kind, []byte) {})
	var watchOver <-chan time.Time
	if request.Call().Verb != "" {
		watchOver = time.After(launchWatch)
	}
	select {
	case <-command.done:
	case <-watching.Done():
		return 0, errors.New("its link was lost")
	case <-watchOver:
		return 0, errors.New("its command still runs")
	}
	// A command that ends with its task was cut, whatever its code. If the launcher had that code, it could succeed or fail
	// before the controllers knew of the loss. A shutdown signals every process at once, so the task's own end may show a moment later.
	if !lasts(s.exited) || s.shutdown.Err() != nil {
		return 0, errors.New("the task has ended")
	}
	return command.code, nil
}

// lasts reports whether ctx is still not done after some short waits, which are surer than one long one: see [ownEnd].
func lasts(ctx context.Context) bool {
	for range shutdownLooks {
		if !wait.For(ctx, lookEvery) {
			return false
		}
	}
	return true
}

// findOrStart starts a request's command, unless its name has been started.
func (s *sessions) findOrStart(request *session.Request) (*detached, error) {
	call := request.Call()
	if call.Verb != session.Launch && call.Verb != session.Join {
		return s.startDetached(request, func() {})
	}
	l := &s.launches
	l.mu.Lock()
	defer l.mu.Unlock()
	if command := l.byName[call.Subject]; command != nil {
		return command, nil
	}
	if call.Verb == session.Join {
		return nil, errors.New("the task no longer knows how the command ended")
	}
	command, err := s.startDetached(request, func() { l.noteEnd(call.Subject) })
	if err != nil {
		return nil, err
	}
	l.byName[call.Subject] = command
	return command, nil
}

func (l *launches) noteEnd(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ended = append(l.ended, name)
	if len(l.ended) > mostEndedLaunches {
		delete(l.byName, l.ended[0])
		l.ended = l.ended[1:]
	}
}

// startDetached starts a command whose output goes to the task's log, and calls ended once it has exited.
func (s *sessions) startDetached(request *session.Request, ended func()) (*detached, error) {
	g, err := s.startGuest(request)
	if err != nil {
		return nil, err
	}
	g.input.Close()
	g.errors.Close()
	s.serving.Go(func() {
		defer g.output.Close()
		copyMasked(s.log, g.output, s.Secrets)
	})
	command := &detached{done: make(chan struct{})}
	go func() {
		command.code = int(<-g.exit)
		close(command.done)
		ended()
	}()
	return command, nil
}
