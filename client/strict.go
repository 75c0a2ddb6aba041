package client

import (
	"strings"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
)

// A controller passes over a field that it does not know in a binary request, and refuses one in JSON.
// So a request goes as JSON if a controller that has not been upgraded would take it for another.

// needsUpgrade reports whether a request means something else without the fields that the last release lacks.
func needsUpgrade(request any) bool {
	switch q := request.(type) {
	case *pb.SubmitRequest:
		s := q.GetSpec() // That release splits every job, so it may pass over Split.
		return len(q.GetArray()) > 0 || s.GetNodes() != 0 || s.GetModel() != "" || s.GetCpus() != 0 || s.GetMemoryBytes() != 0 ||
			s.GetPowerPriority() != 0 || s.GetPreemptible() || s.GetGraceS() != 0 || s.GetRequeueAfterS() != 0
	case *pb.CancelJobRequest:
		return q.GetNow()
	case *pb.CancelJobsRequest:
		return q.GetNow()
	case *pb.SetCapRequest:
		return proto.Size(q.GetSurge()) > 0
	case *pb.SetSwingRequest:
		return q.Ready != nil || len(q.GetLimits()) > 0 || q.GetSealing() != pb.Sealing_SEALING_UNSPECIFIED
	case *pb.ListJobsRequest:
		return proto.Size(q.GetFilter()) > 0
	case *pb.ListNodesRequest:
		return q.GetOutOfService()
	case *pb.EnrolRequest:
		// These come from a node that is enrolled already. Controllers that know the modes may lack them, and
		// must take the rest.
		optional := q.GetByCommand() || q.GetCertified() || q.GetSettledIn() != 0 || q.GetForeignGpus() != 0 || len(q.GetFloored()) > 0 ||
			q.GetUngovernedPeakW() != 0 || q.GetImposedLimitW() != 0
		return q.GetMode() != pb.NodeMode_NODE_MODE_UNSPECIFIED && !optional
	}
	return false
}

// awaitUpgrade makes the refusal of an unknown field a temporary one, so that the other controllers are asked.
func (e *Error) awaitUpgrade(address string) {
	if e.Code == connect.CodeInvalidArgument && strings.Contains(e.Message, "unknown field") {
		e.Code, e.Message = connect.CodeUnavailable, "this request must wait until every controller has been upgraded, and "+address+" has not"
	}
}
