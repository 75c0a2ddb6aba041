package api

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/cluster/events"
)

const (
	maxClusters                = 64
	usualStallS, longestStallS = 20, 600
)

func (s *service) Lock(ctx context.Context, q *pb.LockRequest) (*pb.LockResponse, error) {
	switch {
	case s.Config.Lock == nil:
		return nil, connect.NewError(connect.CodeFailedPrecondition, "only a simulated fleet can be thrown into step")
	case q.GetClusters() > maxClusters:
		return nil, invalid("clusters: %d is over %d", q.GetClusters(), maxClusters)
	}
	if err := s.Config.Lock(ctx, max(1, int(q.GetClusters()))); err != nil {
		return nil, connect.NewError(connect.CodeUnknown, err.Error())
	}
	return &pb.LockResponse{}, s.note(ctx, events.FleetLocked, "")
}

func (s *service) Stall(ctx context.Context, q *pb.StallRequest) (*pb.StallResponse, error) {
	if s.Config.Stall == nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, "only a simulated fleet can be stalled")
	}
	if err := (number{"seconds", &q.Seconds, 1, longestStallS}).check(); err != nil {
		return nil, err
	}
	if err := s.Config.Stall(ctx, time.Duration(cmp.Or(q.GetSeconds(), usualStallS)*float64(time.Second))); err != nil {
		return nil, connect.NewError(connect.CodeUnknown, err.Error())
	}
	return &pb.StallResponse{}, s.note(ctx, events.FleetStalled, "")
}
