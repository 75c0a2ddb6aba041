package api

import (
	"context"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func (s *service) ListAllocators(ctx context.Context, q *pb.ListAllocatorsRequest) (*pb.ListAllocatorsResponse, error) {
	v, err := s.read(ctx, q.GetConsistency())
	if err != nil {
		return nil, err
	}
	status, err := s.status(ctx)
	if err != nil {
		return nil, err
	}
	book := v.State.Book()
	return &pb.ListAllocatorsResponse{Freshness: v.freshness, Allocators: each(book.Allocators, func(id site.ControllerID) *pb.Allocator {
		row := &pb.Allocator{Id: uint32(id), Address: v.State.Allocators()[id]}
		for feeder := range book.Feeders {
			if book.Feeders[feeder].Primary.ID == id {
				row.Feeders = append(row.Feeders, uint32(feeder))
			}
		}
		for _, heard := range status.Counters.Allocators {
			if heard.ID == id && heard.Up {
				row.Up, row.Nodes, row.Overloaded, row.Version = true, uint32(heard.Nodes), heard.Pace > 0, heard.Version
			}
		}
		return row
	})}, nil
}

func (s *service) AddAllocator(ctx context.Context, q *pb.AddAllocatorRequest) (*pb.AddAllocatorResponse, error) {
	if err := checkAddress(q.GetAddress()); err != nil {
		return nil, err
	}
	v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	if err != nil {
		return nil, err
	}
	id := site.ControllerID(q.GetId())
	if _, member := v.Members.Find(id); member {
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "id: %d is a controller's; an allocator needs one of its own, such as 101", id)
	}
	defer s.forgetLatest()
	_, err = s.propose(ctx, state.Command{SetAllocator: &state.Allocator{ID: id, Address: q.GetAddress()}})
	return &pb.AddAllocatorResponse{}, err
}

func (s *service) RemoveAllocator(ctx context.Context, q *pb.RemoveAllocatorRequest) (*pb.RemoveAllocatorResponse, error) {
	v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	if err != nil {
		return nil, err
	}
	id := site.ControllerID(q.GetId())
	if v.State.Allocators()[id] == "" {
		return nil, v.missing("allocator %d", id)
	}
	defer s.forgetLatest()
	_, err = s.propose(ctx, state.Command{SetAllocator: &state.Allocator{ID: id}})
	return &pb.RemoveAllocatorResponse{}, err
}
