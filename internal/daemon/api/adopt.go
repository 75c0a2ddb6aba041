package api

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func (s *service) Adopt(ctx context.Context, q *pb.AdoptRequest) (*pb.AdoptResponse, error) {
	command := &state.Adopt{Node: callerOf(ctx).Node, Overdue: q.GetOverdue(), Checked: true, Work: each(q.GetWork(), storedWork)}
	command.Ages = each(q.GetWork(), func(w *pb.Work) time.Duration { return time.Duration(w.GetAgeS() * float64(time.Second)) })
	command.Missed = each(q.GetMissed(), storedMissed)
	v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	// A node also calls only to learn what its tasks are, which needs no entry in the log.
	if err == nil && !v.State.Settled(command) {
		command.Deferred = v.State.CapsBind() // or else every node's own part is enough for its jobs, whoever is silent
		if _, err = s.propose(ctx, state.Command{Adopt: command}); err == nil {
			if v, err = s.read(ctx, pb.Consistency_CONSISTENCY_STRICT); err != nil { // a refusal would say that nothing has changed
				_, cause := pb.Status(err)
				err = connect.Errorf(connect.CodeUnknown, "the work is listed, but cannot be read back: %s", cause)
			}
		}
	}
	if err != nil {
		return nil, err
	}
	node := v.State.Node(command.Node)
	if node == nil {
		return nil, v.missing("node %d", command.Node)
	}
	response := &pb.AdoptResponse{MissedRecorded: len(command.Missed) > 0}
	for _, task := range node.Assignment.Tasks {
		response.Tasks = append(response.Tasks, &pb.AdoptedTask{Job: uint64(task.Job), Gang: v.State.Job(task.Job).Gang})
	}
	return response, nil
}

func storedWork(w *pb.Work) state.Work {
	return state.Work{
		Gang: w.GetGang(), Name: w.GetName(), User: w.GetUser(), Project: w.GetProject(), Priority: w.GetPriority(),
		Slots: site.Slots(w.GetGpuMask()), Members: int(w.GetMembers()), Total: int(w.GetTotal()),
	}
}

func storedMissed(m *pb.MissedWork) state.Missed {
	return state.Missed{
		Work: storedWork(m.GetWork()), Run: m.GetRun(), Inherited: m.GetInherited(),
		Lasted: pb.Duration(m.GetWork().GetAgeS()), Ago: pb.Duration(m.GetEndedAgoS()),
	}
}

func (s *service) GetRoom(ctx context.Context, q *pb.GetRoomRequest) (*pb.GetRoomResponse, error) {
	if q.GetNodes() {
		return byLeader(ctx, s, pb.SplayClient.GetRoom, q, pb.Consistency_CONSISTENCY_STRICT, func(v view, n news) (*pb.GetRoomResponse, error) {
			response := roomOf(v)
			response.Nodes = nodeRooms(sightOf(ctx, v.State), v, n.down)
			return response, nil
		})
	}
	v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	if err != nil {
		return nil, err
	}
	return roomOf(v), nil
}

func roomOf(v view) *pb.GetRoomResponse {
	room := v.State.Room()
	response := &pb.GetRoomResponse{
		Freshness: v.freshness, Gpus: uint32(v.State.Total().Accelerators), UsedGpus: uint32(room.Used),
		SpareW: float64(room.Spare), FeederSpareW: map[uint32]float64{},
	}
	for feeder, spare := range room.FeederSpare {
		response.FeederSpareW[uint32(feeder)] = float64(spare)
	}
	for pool := range v.State.Tree().Pools {
		response.LimitSpareW = append(response.LimitSpareW, float64(v.State.SpareUnder(state.PoolCap(pool))))
	}
	if !v.State.QueueHeld() {
		response.PowerableGpus = uint32(room.Powerable)
	}
	return response
}

// nodeRooms describes the other schedulers' nodes, of which some are not heard.
func nodeRooms(seen sight, v view, down []site.NodeID) (rooms []*pb.NodeRoom) {
	for node := range v.State.Nodes(0) {
		if node.Mode == site.Schedule {
			continue
		}
		_, silent := slices.BinarySearch(down, node.ID)
		gangs := map[string]uint32{}
		for gang, count := range seen.gangs(node) {
			gangs[gang] = uint32(count)
		}
		rooms = append(rooms, &pb.NodeRoom{
			Id: uint32(node.ID), Rack: rackName(v.State, node), Name: node.Name, Shadow: node.Mode == site.Shadow, Silent: silent, Gangs: gangs,
			Feeder: uint32(node.Feeder), Gpus: uint32(node.Hardware.Accelerators), LeastW: float64(v.State.LeastWatts(&node.Hardware)),
			LimitParts: each(v.State.PoolsOf(node), func(pool int) uint32 { return uint32(pool) }),
		})
	}
	return rooms
}
