package api

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/cluster/consensus"
)

// forwardedHeader marks a call that a controller passed on, so that it goes no further.
const forwardedHeader = "Splay-Forwarded"

// overtakenError is another controller's refusal of a call that came late.
type overtakenError struct{ error }

func (e overtakenError) Unwrap() error { return e.error }

// forwardPatience is how long a read waits for another controller.
const forwardPatience = 500 * time.Millisecond

// method is a call of the API, as a method expression of [pb.SplayClient].
type method[Q, R any] func(pb.SplayClient, context.Context, Q) (R, error)

// forward makes the caller's call, with the caller's token, on another controller.
func forward[Q, R any](ctx context.Context, s *service, to consensus.Member, call method[Q, R], request Q) (response R, err error) {
	ctx, info := connect.NewClientContext(ctx)
	info.RequestHeader().Set("Authorization", callerOf(ctx).authorization)
	info.RequestHeader().Set(forwardedHeader, "1")
	if t := callerOf(ctx).turn; t != nil && !t.unordered {
		// A call with no ticket is asked for one.
		info.RequestHeader().Set(pb.TicketHeader, cmp.Or(t.info.RequestHeader().Get(pb.TicketHeader), pb.NewTicket))
		defer func() {
			text := info.ResponseHeader().Get(pb.TicketHeader)
			if text != "" {
				t.info.ResponseHeader().Set(pb.TicketHeader, text)
			}
			if text == pb.Overtaken && err != nil {
				err = overtakenError{err}
			}
		}()
	}
	transport := connecthttp.NewTransport(s.keys.Load().peers, "https://"+to.Address, connecthttp.WithCompressors())
	return call(pb.NewSplayClient(connect.NewClient(transport)), ctx, request)
}

// leaderElsewhere returns the leader, if it is known and the call should go to it.
func (s *service) leaderElsewhere(ctx context.Context) (consensus.Member, bool) {
	now, err := s.latest(ctx)
	if err != nil || callerOf(ctx).forwarded || now.status.Leader == s.ID {
		return consensus.Member{}, false
	}
	return now.Members.Find(now.status.Leader)
}

// ledByAnotherThan reports whether a call should by now go to a leader other than the one that was tried.
func (s *service) ledByAnotherThan(ctx context.Context, tried site.ControllerID) bool {
	status, err := s.status(ctx)
	if err != nil || status.Leader == tried || status.Leader == s.ID {
		return false
	}
	s.forgetLatest()
	return true
}

// fromLeader has the leader answer a read, since it alone has the telemetry. If
// that is not possible, or the caller will not wait, this controller must answer.
func fromLeader[Q, R any](ctx context.Context, s *service, call method[Q, R], request Q) (response R, answered bool) {
	return askLeader(ctx, s, call, request, false)
}

// askLeader is [fromLeader]. If needed is set, this controller has no answer of its own. It then waits for
// as long as a read may wait for its turn at a busy leader, unless that one loses the lead.
func askLeader[Q, R any](ctx context.Context, s *service, call method[Q, R], request Q, needed bool) (response R, answered bool) {
	if q, ok := any(request).(interface{ GetConsistency() pb.Consistency }); ok && q.GetConsistency() == pb.Consistency_CONSISTENCY_STALE {
		return response, false
	}
	leader, ok := s.leaderElsewhere(ctx)
	if !ok {
		return response, false
	}
	patience := forwardPatience
	if needed {
		patience += turnPatience
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if needed {
		go s.cancelWithLead(withTask(ctx, nil), leader.ID, cancel)
	}
	response, err := forward(ctx, s, leader, call, request)
	return response, err == nil && !pb.FreshnessOf(response).GetCutOff()
}

// cancelWithLead cancels a call once a controller no longer leads.
func (s *service) cancelWithLead(ctx context.Context, leader site.ControllerID, cancel func()) {
	defer cancel()
	for wait.For(ctx, forwardPatience) {
		if status, err := s.status(ctx); err != nil || status.Leader != leader {
			return
		}
	}
}

// relay returns the outcome of a forwarded change as this controller's own.
func relay[R any](response R, err error) (R, error) {
	if err == nil {
		return response, nil
	}
	code, message := pb.Status(err)
	if _, late := errors.AsType[overtakenError](err); code == connect.CodeUnavailable && !late { // which may be the network's word, not the controller's
		code = connect.CodeUnknown
	}
	return response, connect.NewError(code, message)
}
