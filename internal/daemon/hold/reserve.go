package hold

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/wait"
	"splay/internal/cluster/reserve"
)

// A request must stay under the controllers' limit of 2 MiB. What is left out goes in a later one.
const (
	mostClaims, mostClaimBytes         = 256, 128 << 10
	mostEndedBytes, mostSheddableBytes = 256 << 10, 1 << 20
)

// AnswerLasts is how long the reservations that an answer shows can be counted on. A longer silence may have released them.
const AnswerLasts = reserve.ReservationsLast / 2

// Budget counts the claims of one request. The zero value has counted none.
type Budget struct{ claims, bytes int }

// Take counts a claim, and reports whether the request has room for it. The first always has.
func (b *Budget) Take(claim *pb.Claim) bool {
	b.claims++
	b.bytes += proto.Size(claim)
	return b.claims == 1 || b.claims <= mostClaims && b.bytes <= mostClaimBytes
}

// Reserve makes the call of that name. Its error is fatal if the token will never do.
func Reserve(ctx context.Context, splay pb.SplayClient, request *pb.ReserveRequest) (*pb.ReserveResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, steadyFor)
	defer cancel()
	request.Released = firstGangs(request.GetReleased(), mostEndedBytes)
	request.Ended = firstGangs(request.GetEnded(), mostEndedBytes)
	request.Sheddable = firstGangs(request.GetSheddable(), mostSheddableBytes)
	answer, err := splay.Reserve(ctx, request)
	if failure, ok := errors.AsType[*client.Error](err); ok && failure.Code == connect.CodePermissionDenied {
		return nil, wait.Fatal(fmt.Errorf("%w; make one with `splay tokens create NAME --role scheduler`", err))
	}
	return answer, err
}

// firstGangs returns as many of some gangs as take up so many bytes of a request.
func firstGangs(gangs []string, bytes int) []string {
	for i, gang := range gangs {
		bytes -= 1 + protowire.SizeBytes(len(gang))
		if bytes < 0 {
			return gangs[:i]
		}
	}
	return gangs
}

// BySite reports whether the site's cap is what is in a claim's way, and no feeder's or named limit.
func BySite(judgement *pb.Judgement) bool {
	return judgement.Feeder == nil && judgement.GetLimit() == ""
}

// Why says in words why a claim waits.
func Why(judgement *pb.Judgement) string {
	limit := "the site's cap"
	if judgement != nil && judgement.Feeder != nil {
		limit = fmt.Sprintf("the cap of feeder %d", judgement.GetFeeder())
	}
	if name := judgement.GetLimit(); name != "" {
		limit = fmt.Sprintf("the limit %q", name)
	}
	switch judgement.GetVerdict() {
	case pb.Verdict_VERDICT_WATTS:
		return "waiting for power under " + limit
	case pb.Verdict_VERDICT_TURN:
		return "waiting for power, behind a job that is older or has a higher priority"
	case pb.Verdict_VERDICT_RAMP:
		return "waiting for its turn to start within the swing budget (see `splay swing`)"
	case pb.Verdict_VERDICT_TOO_LARGE:
		if cause := judgement.GetReason(); cause != "" {
			return "waiting for power: " + limit + " has too little for it even with no other job" + cause
		}
		return "waiting for a higher cap: " + limit + " could not power it even with no other job"
	case pb.Verdict_VERDICT_RESTORE:
		return "waiting for an operator to run `splay release` after a restore"
	case pb.Verdict_VERDICT_CURTAILED:
		return "waiting for the end of a curtailment that could not be met with it running"
	case pb.Verdict_VERDICT_INVALID:
		return "splay cannot reserve watts for it: " + judgement.GetReason()
	default:
		return "waiting for its turn"
	}
}
