package api

import (
	"context"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/cluster/state"
)

func (s *service) UnlockNode(ctx context.Context, q *pb.UnlockNodeRequest) (*pb.UnlockNodeResponse, error) {
	_, node, err := s.node(ctx, pb.Consistency_CONSISTENCY_STRICT, q.GetNode())
	if err != nil {
		return nil, err
	}
	if _, err := s.propose(ctx, state.Command{Unlock: &state.Unlock{Node: node.ID}}); err != nil {
		return nil, err
	}
	s.forgetLatest()
	covered := s.until(ctx, capPatience, func(now snapshot) bool {
		latest := now.State.Node(node.ID)
		return latest != nil && !latest.LockedOut && now.State.Covered(latest)
	})
	if !covered {
		return nil, connect.Errorf(connect.CodeDeadlineExceeded, "other nodes have yet to hand back the watts for the floor of %s; leave it off, and ask again", node.Name)
	}
	return &pb.UnlockNodeResponse{}, nil
}
