// Package splayv1 is the API's messages and stubs, generated from the schema in
// proto/, and the few conventions that a schema cannot state.
package splayv1

import (
	"errors"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protojson"
)

// JSON writes messages with the schema's own field names, and with zeros.
var JSON = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

// ControllerHeader is on every answer of a controller's own, errors included,
// and holds its id. An error without it came from the network, not from splay.
const ControllerHeader = "Splay-Controller"

// TicketHeader ties the copies of one change together, so that it is made at most once and
// never after a later one. A caller sends NewTicket. If the change needs a ticket, it is refused
// with one in the same header, and the caller sends that with every copy. A copy that
// comes too late is refused with Overtaken.
const TicketHeader = "Splay-Ticket"

// The values of TicketHeader that are no ticket.
const (
	NewTicket = "new"
	Overtaken = "overtaken"
)

// NeedsKey ends the refusal of a TrustDisk whose token most controllers take, and which only a holder of the cluster's key may make even so.
const NeedsKey = "so this takes the cluster's key; use a token from `splay recover-token`"

// Refusal reports whether an error with this code, from a controller, means
// that the call changed nothing.
func Refusal(code connect.Code) bool {
	return code != connect.CodeUnknown && code != connect.CodeDeadlineExceeded &&
		code != connect.CodeCanceled && code != connect.CodeInternal
}

// Status returns the code of a call's error, and its text without the code.
func Status(err error) (connect.Code, string) {
	if failure, ok := errors.AsType[*connect.Error](err); ok && failure.Message() != "" {
		return failure.Code(), failure.Message()
	}
	return connect.CodeOf(err), err.Error()
}

// FreshnessOf returns a response's freshness, or nil if it has none.
func FreshnessOf(response any) *Freshness {
	if dated, ok := response.(interface{ GetFreshness() *Freshness }); ok {
		return dated.GetFreshness()
	}
	return nil
}

// Ended reports whether the state is final.
func (s JobState) Ended() bool { return s >= JobState_JOB_STATE_DONE }
