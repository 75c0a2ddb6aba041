package api

import (
	"context"

	"splay/internal/api/pb"
	"splay/internal/site"
	"splay/internal/state"
)

func (s *service) SetSwing(ctx context.Context, q *pb.SetSwingRequest) (*pb.SetSwingResponse, error) {
	if q.BudgetW == nil && q.Ballast == nil {
		return nil, invalid("budget_w, ballast: set at least one")
	}
	order := &state.SetSwing{Ballast: q.Ballast}
	if q.BudgetW != nil {
		if err := (number{"budget_w", q.BudgetW, 1, state.NoCap}).check(); err != nil {
			return nil, err
		}
		order.Budget = new(site.Watts(q.GetBudgetW()))
	}
	defer s.forgetLatest()
	_, err := s.propose(ctx, state.Command{SetSwing: order})
	return &pb.SetSwingResponse{}, err
}
