package api

import (
	"context"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
)

func leastLevelOf(s *state.State) *pb.LeastLevel {
	least := &pb.LeastLevel{Level: s.Least(), NeededW: float64(s.Total().Least), SavedW: float64(s.Total().Saved)}
	if s.Book().Cap != state.NoCap {
		least.SpareW = new(float64(s.Spare()))
	}
	return least
}

func (s *service) SetLeastLevel(ctx context.Context, q *pb.SetLeastLevelRequest) (*pb.SetLeastLevelResponse, error) {
	if _, err := s.propose(ctx, state.Command{SetLeast: &state.SetLeast{Level: q.GetLevel()}}); err != nil {
		return nil, err
	}
	// The change is made, so a failure to describe it is no error.
	least, _ := look(ctx, s, func(_ mono.Time, c *controller.Controller) *pb.LeastLevel { return leastLevelOf(c.State()) })
	return &pb.SetLeastLevelResponse{LeastLevel: least}, nil
}
