package api

import (
	"context"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
)

// leaderUnheard is why an answer that rests on which nodes are heard is not fresh.
const leaderUnheard = "only the leader knows which nodes are silent, and it did not answer"

// byLeader answers a read that is wrong without the leader's news, however fresh the state is. If the leader
// cannot be had, a strict read fails, and any other gets this controller's own answer, marked as stale.
func byLeader[Q, R any](ctx context.Context, s *service, call method[Q, R], request Q, consistency pb.Consistency, own func(view, news) (R, error)) (none R, _ error) {
	if response, answered := fromLeader(ctx, s, call, request); answered {
		return response, nil
	}
	v, err := s.read(ctx, consistency)
	if err != nil {
		return none, err
	}
	if !v.Stale { // the read may have outlasted an election
		s.forgetLatest()
		if response, answered := askLeader(ctx, s, call, request, consistency == pb.Consistency_CONSISTENCY_STRICT); answered {
			return response, nil
		}
	}
	n, err := s.news(ctx)
	switch {
	case err != nil:
		return none, err
	case n.leading || v.Stale:
	case consistency == pb.Consistency_CONSISTENCY_STRICT:
		return none, connect.NewError(connect.CodeUnavailable, leaderUnheard)
	default:
		v.freshness.Stale, v.freshness.Reason = true, leaderUnheard
	}
	return own(v, n)
}
