package api

import (
	"context"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func (s *service) ConfirmCap(ctx context.Context, q *pb.ConfirmCapRequest) (*pb.ConfirmCapResponse, error) {
	if err := (number{"cap_w", &q.CapW, 1, state.NoCap}).check(); err != nil {
		return nil, err
	}
	_, err := s.propose(ctx, state.Command{ConfirmCap: &state.ConfirmCap{Watts: site.Watts(q.GetCapW())}})
	return &pb.ConfirmCapResponse{}, err
}

func (s *service) ReleaseQueue(ctx context.Context, _ *pb.ReleaseQueueRequest) (*pb.ReleaseQueueResponse, error) {
	_, err := s.propose(ctx, state.Command{ReleaseQueue: &state.ReleaseQueue{}})
	return &pb.ReleaseQueueResponse{}, err
}
