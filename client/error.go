package client

import (
	"errors"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
)

// Error is a call that did not succeed.
type Error struct {
	// Code is the controller's, or CodeUnavailable if none answered.
	Code    connect.Code
	Message string
	// Unknown reports that the call may have taken effect, or may yet. If it is
	// false, nothing changed.
	Unknown bool

	answered  bool   // a controller said so
	untrusted bool   // the server's certificate is not the cluster's
	ticket    string // the answer's [pb.TicketHeader]
}

func (e *Error) overtaken() bool { return e.ticket == pb.Overtaken }
func (e *Error) drawn() bool     { return e.ticket != "" && !e.overtaken() }

func (e *Error) Error() string {
	if e.Unknown {
		return "outcome unknown: " + e.Message
	}
	return e.Message
}

// weight ranks the failures of one call by how much they tell the user.
func (e *Error) weight() int {
	switch {
	case !Temporary(e) || e.overtaken():
		return 2
	case e.answered:
		return 1
	}
	return 0
}

// Unknown reports whether err is that of a call which may have taken effect.
func Unknown(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.Unknown
}

// Answered reports whether err is a controller's own answer, as opposed to its silence.
func Answered(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.answered
}

// Code returns the code of a call's error, or 0 for any other error and for nil.
func Code(err error) connect.Code {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.Code
	}
	return 0
}

// Temporary reports whether the same call may succeed later. An error that is
// neither temporary nor unknown is a refusal for good.
func Temporary(err error) bool {
	code := Code(err)
	return code == connect.CodeUnavailable || code == connect.CodeResourceExhausted
}
