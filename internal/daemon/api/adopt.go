package api

import (
	"context"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func (s *service) Adopt(ctx context.Context, q *pb.AdoptRequest) (*pb.AdoptResponse, error) {
	command := &state.Adopt{Node: callerOf(ctx).Node, Overdue: q.GetOverdue(), Work: each(q.GetWork(), func(w *pb.Work) state.Work {
		return state.Work{
			Gang: w.GetGang(), Name: w.GetName(), User: w.GetUser(), Priority: w.GetPriority(),
			Slots: site.Slots(w.GetGpuMask()), Members: int(w.GetMembers()), Total: int(w.GetTotal()),
		}
	})}
	v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	// A node also calls only to learn what its tasks are, which needs no entry in the log.
	if err == nil && !v.State.Settled(command) {
		if _, err = s.propose(ctx, state.Command{Adopt: command}); err == nil {
			v, err = s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
		}
	}
	if err != nil {
		return nil, err
	}
	node := v.State.Node(command.Node)
	if node == nil {
		return nil, v.missing("node %d", command.Node)
	}
	response := &pb.AdoptResponse{}
	for _, task := range node.Assignment.Tasks {
		response.Tasks = append(response.Tasks, &pb.AdoptedTask{Job: uint64(task.Job), Gang: v.State.Job(task.Job).Gang})
	}
	return response, nil
}

func (s *service) GetRoom(ctx context.Context, _ *pb.GetRoomRequest) (*pb.GetRoomResponse, error) {
	v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	if err != nil {
		return nil, err
	}
	total := v.State.Total()
	response := &pb.GetRoomResponse{Freshness: v.freshness, Gpus: uint32(total.Accelerators), UsedGpus: uint32(total.Used)}
	if !v.State.QueueHeld() {
		response.PowerableGpus = uint32(v.State.Powerable())
	}
	return response, nil
}
