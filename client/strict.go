package client

import (
	"strings"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
)

// A controller passes over a field that it does not know in a binary request, and refuses one in JSON.
// So a request goes as JSON if a controller that has not been upgraded would take it for another.

// needsUpgrade reports whether a request means something else without the fields that the last release, 18f9e967, lacks.
func needsUpgrade(request any) bool {
	switch q := request.(type) {
	case *pb.ConfirmCapRequest:
		return q.Nodes != nil
	case *pb.SubmitRequest:
		return hasNewOption(q.GetSpec())
	}
	return false
}

// hasNewOption reports whether a job sets a field that the last release lacks. Without its image, say, it would run on the bare node.
func hasNewOption(spec *pb.JobSpec) bool {
	const lastReleased = 350
	for field := range spec.ProtoReflect().Range {
		if field.Number() > lastReleased {
			return true
		}
	}
	return false
}

// awaitUpgrade makes the refusal of an unknown field a temporary one, so that the other controllers are asked.
func (e *Error) awaitUpgrade(address string) {
	if e.Code == connect.CodeInvalidArgument && strings.Contains(e.Message, "unknown field") {
		e.Code, e.Message = connect.CodeUnavailable, "this request must wait until every controller has been upgraded, and "+address+" has not"
	}
}
