// Package session carries a command's input and output, or one TCP connection, between a user and a running task.
//
//	client -> controller -> agent -> the task's supervisor -> the command, or the port
//
// The first two links are upgraded HTTPS requests, and the third is a Unix socket. All carry the same frames: a byte for
// the kind, two for the length, and the payload.
//
// The invariant: a supervisor does only what the first frame asks, and that frame is written by a controller, after it has
// checked the caller and recorded the request. So nothing that a client sends later can change what was audited.
package session

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// Request says what a session is for.
type Request struct {
	Job uint64 `json:"job"`
	// Node, if set, picks the task by its node's name, and otherwise Rank does.
	Rank uint32 `json:"rank,omitempty"`
	Node string `json:"node,omitempty"`
	// Attempt, if set, must be the one that is running.
	Attempt uint32 `json:"attempt,omitempty"`

	// Command is run with no shell. With neither a command nor a port, the session is a shell.
	Command []string `json:"command,omitempty"`
	// Terminal, if set, gives the command one. All of its output then comes as Output.
	Terminal *Terminal `json:"terminal,omitempty"`
	// Detach has the command outlive the session, with no input, and write to the task's log. The session still waits for its exit code.
	Detach bool `json:"detach,omitempty"`
	// EndsTask has the task succeed once the command has exited, unless the session was lost first.
	EndsTask bool `json:"ends_task,omitempty"`

	// Port, if set, is connected to in place of any command. One of the task's processes must be listening on it.
	Port uint16 `json:"port,omitempty"`
}

// Terminal describes the user's own.
type Terminal struct {
	Name    string `json:"name,omitempty"` // as in TERM
	Rows    uint16 `json:"rows"`
	Columns uint16 `json:"columns"`
}

// Check returns what is wrong with a request.
func (r *Request) Check() error {
	forCommand := len(r.Command) > 0 || r.Terminal != nil || r.Detach || r.EndsTask
	words := strings.Join(r.Command, "") + cmp.Or(r.Terminal, &Terminal{}).Name
	switch {
	case r.Port != 0 && forCommand:
		return errors.New("port: a session is for a port or for a command, and not for both")
	case r.Detach && r.Terminal != nil:
		return errors.New("detach: a detached command has no terminal")
	case len(r.Command) > 0 && r.Command[0] == "":
		return errors.New("command: its first word is empty")
	case strings.ContainsRune(words, 0):
		return errors.New("command: has a NUL")
	case slices.ContainsFunc(r.Command, func(word string) bool { return !utf8.ValidString(word) }): // JSON would alter it
		return errors.New("command: has a word that is not valid UTF-8")
	}
	if size := len(encode(r)); size > MaxPayload {
		return fmt.Errorf("command: takes %d bytes; the limit is %d", size, MaxPayload)
	}
	return nil
}

// Ending is the payload of a session's last frame.
type Ending struct {
	// ExitCode is the command's, or 128 and the number of the signal that killed it.
	ExitCode int `json:"exit_code"`
	// Problem, if set, says why the session has ended without that.
	Problem string `json:"problem,omitempty"`
	// Refused says that the same request would meet that problem again.
	Refused bool `json:"refused,omitempty"`
}
