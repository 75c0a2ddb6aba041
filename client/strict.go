package client

import (
	"strings"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
)

// A controller passes over a field that it does not know in a binary request, and refuses one in JSON.
// So a request goes as JSON if a controller that has not been upgraded would take it for another.

// needsUpgrade reports whether a request means something else without the fields that 064e19d lacks.
func needsUpgrade(request any) bool {
	if q, submits := request.(*pb.SubmitRequest); submits {
		return hasNewField(q) || hasNewField(q.GetSpec())
	}
	if q, setsQuota := request.(*pb.SetQuotaRequest); setsQuota {
		return hasNewField(q)
	}
	if q, readsLogs := request.(*pb.ReadLogsRequest); readsLogs {
		return q.GetRanksOnly()
	}
	q, setsSwing := request.(*pb.SetSwingRequest)
	return setsSwing && (len(q.GetLimits()) > 0 || q.GetSealing() != pb.Sealing_SEALING_UNSPECIFIED)
}

// firstNewField is the lowest number of a field that has been added to a submission since 064e19d.
const firstNewField = 100

func hasNewField(message proto.Message) (found bool) {
	for field := range message.ProtoReflect().Range {
		found = found || field.Number() >= firstNewField
	}
	return found
}

// awaitUpgrade makes the refusal of an unknown field a temporary one, so that the other controllers are asked.
func (e *Error) awaitUpgrade(address string) {
	if e.Code == connect.CodeInvalidArgument && strings.Contains(e.Message, "unknown field") {
		e.Code, e.Message = connect.CodeUnavailable, "this request must wait until every controller has been upgraded, and "+address+" has not"
	}
}
