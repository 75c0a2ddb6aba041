package client

import (
	"context"
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect/v2"

	"splay/internal/base/session"
	"splay/internal/base/wait"
)

type (
	// SessionRequest asks for a command in a running task, or for a connection to one of its ports.
	SessionRequest = session.Request
	// Terminal describes the caller's own, for a command that is to have one.
	Terminal = session.Terminal
	// Session is such a command or connection. Call its Run, or else its Close.
	Session = session.Conn
)

// sessionPatience is how long one controller has to open a session.
const sessionPatience = 6 * time.Second

// OpenSession starts a command in a task of one of the caller's jobs, or connects to a port of it. After an error, nothing was started.
func (c *Client) OpenSession(ctx context.Context, request SessionRequest) (*Session, error) {
	opened, err := c.prepareSession(ctx, request)
	if err != nil {
		return nil, err
	}
	// The controller starts nothing until it has this. So a try that was given up cannot run the command a second time.
	_ = opened.Send(session.Beat, nil) // a failure shows in Run
	return opened, nil
}

// CheckSession returns the error that OpenSession would. It starts no command, and connects to no port.
func (c *Client) CheckSession(ctx context.Context, request SessionRequest) error {
	prepared, err := c.prepareSession(ctx, request)
	if err == nil {
		prepared.Close()
	}
	return err
}

// prepareSession returns a session that some controller has checked and recorded, and has yet to start.
func (c *Client) prepareSession(ctx context.Context, request SessionRequest) (*Session, error) {
	if err := request.Check(); err != nil {
		return nil, &Error{Code: connect.CodeInvalidArgument, Message: err.Error()}
	}
	p := c.pool
	trying, cancel := context.WithTimeout(ctx, p.config.Timeout)
	defer cancel()
	best := &Error{Code: connect.CodeUnavailable}
	for {
		endpoints, first := *p.endpoints.Load(), int(p.preferred.Load())
		for i := range endpoints {
			index := (first + i) % len(endpoints)
			opened, failure := p.openSession(trying, endpoints[index].address, &request)
			if failure == nil {
				p.preferred.Store(int64(index))
				return opened, nil
			}
			if !Temporary(failure) {
				return nil, failure
			}
			if failure.answered || best.Message == "" {
				best = failure
			}
		}
		if !wait.For(trying, lastPause) {
			return nil, best
		}
	}
}

func (p *pool) openSession(ctx context.Context, address string, request *SessionRequest) (*Session, *Error) {
	ctx, cancel := context.WithTimeout(ctx, sessionPatience)
	defer cancel()
	p.follower.follow(p)
	trust := p.trust.Load()
	opened, err := session.Dial(ctx, trust.http.Transport.(*http.Transport).TLSClientConfig, address, trust.token, request)
	if refusal, refused := errors.AsType[*session.RefusedError](err); refused {
		failure := &Error{Code: connect.CodeInternal, Message: refusal.Message, answered: true}
		_ = failure.Code.UnmarshalText([]byte(refusal.Code)) // a code that it does not know leaves the one above
		return nil, failure
	}
	if err != nil {
		return nil, &Error{Code: connect.CodeUnavailable, Message: "no controller opens the session: " + err.Error()}
	}
	return opened, nil
}
