package session

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

const (
	path = "/v1/session"
	// Pattern is where a controller and an agent serve sessions.
	Pattern  = "POST " + path
	protocol = "splay-session"
)

// RefusedError is the answer to a request that opens no session. It has the form of the API's other errors.
type RefusedError struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (r *RefusedError) Error() string { return r.Message }

// Write sends the refusal with an HTTP status.
func (r *RefusedError) Write(w http.ResponseWriter, status int) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, _ = w.Write(encode(r)) // the caller may have gone
}

// Dial asks a server for a session. ctx bounds only that. If the server has refused, the error is a [*RefusedError].
func Dial(ctx context.Context, secure *tls.Config, address, token string, request *Request) (*Conn, error) {
	secure = secure.Clone()
	secure.NextProtos = nil // HTTP/2 has no upgrade
	link, err := (&tls.Dialer{Config: secure}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	conn := NewConn(link)
	inTime := context.AfterFunc(ctx, func() { link.Close() })
	err = conn.upgrade(ctx, address, token, request)
	if !inTime() {
		err = ctx.Err()
	}
	if err != nil {
		link.Close()
		return nil, err
	}
	return conn, nil
}

func (c *Conn) upgrade(ctx context.Context, address, token string, request *Request) error {
	ask, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+path, bytes.NewReader(encode(request)))
	if err != nil {
		return err
	}
	ask.Header.Set("Connection", "Upgrade")
	ask.Header.Set("Upgrade", protocol)
	if token != "" {
		ask.Header.Set("Authorization", "Bearer "+token)
	}
	if err := ask.Write(c.link); err != nil {
		return err
	}
	answer, err := http.ReadResponse(c.reader, ask)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode == http.StatusSwitchingProtocols {
		return nil
	}
	refusal := &RefusedError{}
	if json.NewDecoder(io.LimitReader(answer.Body, MaxPayload)).Decode(refusal) != nil {
		return fmt.Errorf("%s answered %q, so it may be of a release that has no sessions", address, answer.Status)
	}
	return refusal
}

// ReadRequest returns what an HTTP request asks for.
func ReadRequest(r *http.Request) (*Request, error) {
	if r.ProtoMajor != 1 || !strings.EqualFold(r.Header.Get("Upgrade"), protocol) {
		return nil, errors.New(`a session needs HTTP/1.1, with the header "Upgrade: ` + protocol + `"`)
	}
	const mostBytes = 1 << 20
	decoder := json.NewDecoder(io.LimitReader(r.Body, mostBytes))
	decoder.DisallowUnknownFields()
	request := &Request{}
	if err := decoder.Decode(request); err != nil {
		return nil, fmt.Errorf("the request: %w", err)
	}
	return request, request.Check()
}

// Accept turns a request's connection into a session.
func Accept(w http.ResponseWriter) (*Conn, error) {
	link, _, err := http.NewResponseController(w).Hijack() // the caller sends nothing more until it has the answer
	if err != nil {
		return nil, err
	}
	_ = link.SetDeadline(time.Time{}) // if it fails, so does the write
	if _, err := io.WriteString(link, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocol+"\r\n\r\n"); err != nil {
		link.Close()
		return nil, err
	}
	return NewConn(link), nil
}
