package session

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"splay/internal/base/wait"
)

// An MPI job reaches its other tasks through a socket of its node's agent. No link lasts as long as a job may, since each ends
// with either agent and with its controller. So the command is detached, and its launcher asks after it by name.
//
// The invariant: the only exit code that a launcher is given is the one with which its command has exited.

const (
	// A launcher pauses between two sessions for a part of its command's age, so that a wide job of many days holds few of them.
	leastLaunchPause, longestLaunchPause = 200 * time.Millisecond, time.Minute
	launchPausesPerAge                   = 50
	// quietDelay is how long a launch may wait before it says why. Another node's task often begins a moment after rank 0's.
	quietDelay = 10 * time.Second
)

// Dialer links to the socket of a node's agent.
type Dialer func(context.Context) (net.Conn, error)

// PeersDialer returns the Dialer for a socket's address.
func PeersDialer(address string) Dialer {
	return func(ctx context.Context) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "unix", address) }
}

// Ask makes one call to the task that a request picks, and returns its exit code.
func (dial Dialer) Ask(ctx context.Context, task Request, call Call) (int, error) {
	link, err := dial(ctx)
	if err != nil {
		return 0, fmt.Errorf("the node's agent does not answer: %w", err)
	}
	conn := NewConn(link)
	task.Command = call.Command()
	_ = conn.Begin(&task) // An agent that has closed the link may have said why.
	return conn.Run(ctx, strings.NewReader(""), io.Discard, io.Discard)
}

// Launch runs a line for the shell once, in the task that a request picks, and returns its exit code. The name must be new to
// that task. Launch outlasts any outage. It fails only if ctx is done or the request is refused for good, as once that task has ended.
// If the line is slow to start, delayed is told why, once.
func (dial Dialer) Launch(ctx context.Context, task Request, name, line string, delayed func(error)) (int, error) {
	call := Call{Verb: Launch, Subject: name, Line: line}
	task.Command = call.Command()
	if err := task.Check(); err != nil {
		return 0, err
	}
	began := time.Now()
	var saying sync.Once
	for {
		code, err := dial.Ask(ctx, task, call)
		switch {
		case err == nil || errors.Is(err, ErrRefused):
			return code, err
		case errors.Is(err, ErrCutShort):
			call.Verb = Join
		case call.Verb == Launch && time.Since(began) > quietDelay:
			saying.Do(func() { delayed(err) })
		}
		pause := min(leastLaunchPause+time.Since(began)/launchPausesPerAge, longestLaunchPause)
		if !wait.For(ctx, pause) {
			return 0, ctx.Err()
		}
	}
}
