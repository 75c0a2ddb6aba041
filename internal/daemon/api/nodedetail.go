package api

import (
	"context"
	"slices"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

func (s *service) GetNode(ctx context.Context, q *pb.GetNodeRequest) (*pb.GetNodeResponse, error) {
	if response, answered := fromLeader(ctx, s, pb.SplayClient.GetNode, q); answered {
		return response, nil
	}
	v, node, err := s.node(ctx, q.GetConsistency(), q.GetNode())
	if err != nil {
		return nil, err
	}
	listed, _, err := s.withStates(ctx, v.State, []*state.Node{node}, false)
	if err != nil {
		return nil, err
	}
	described, err := s.describeNodes(ctx, v.State, listed, true)
	if err != nil {
		return nil, err
	}
	response := &pb.GetNodeResponse{
		Freshness: v.freshness, Node: described[0], Cards: cardsOf(node, described[0].GetGrant()),
		Jobs: each(node.Assignment.Tasks, func(task wire.Task) *pb.NodeJob { return nodeJobOf(sightOf(ctx, v.State), task) }),
	}
	book := v.State.Book()
	response.SiteCapW = float64(book.Ordered() % state.NoCap)
	if int(node.Feeder) < len(book.Feeders) {
		response.FeederCapW = float64(book.Feeders[node.Feeder].Ordered())
	}
	if ceiling := v.State.RaisedCeiling(node); ceiling < state.NoCap {
		response.CeilingW = float64(ceiling)
	}
	response.Limits, err = s.limitsAbove(ctx, v, node)
	return response, err
}

func cardsOf(node *state.Node, grant *pb.Grant) []*pb.Card {
	if node.Absent {
		return nil
	}
	cards := make([]*pb.Card, node.Hardware.Accelerators)
	for i := range cards {
		slot := site.Slots(1) << i
		cards[i] = &pb.Card{
			OutOfService: node.OutOfService&slot != 0, Doubtful: node.Doubtful&slot != 0,
			BadSensor: slices.Contains(grant.GetBadSensors(), uint32(i)), BadLimit: slices.Contains(grant.GetBadLimits(), uint32(i)),
		}
		if node.ImposedOn&slot != 0 {
			cards[i].ImposedLimitW = float64(node.Imposed)
		}
		for _, task := range node.Assignment.Tasks {
			if task.Slots&slot != 0 {
				cards[i].Job = uint64(task.Job)
			}
		}
	}
	return cards
}

func nodeJobOf(seen sight, task wire.Task) *pb.NodeJob {
	m := &pb.NodeJob{Id: uint64(task.Job), Rank: task.Rank, Nodes: task.Nodes, Gpus: indexes(task.Slots), Stopping: task.Stop}
	if job := seen.replicated.Job(task.Job); job != nil && seen.seesJob(job) {
		m.Name, m.User = job.Name, job.User
	}
	return m
}

// limitsAbove returns a node's rack and the limits that its load can reach, each after all that supply it.
func (s *service) limitsAbove(ctx context.Context, v view, node *state.Node) ([]*pb.LimitStatus, error) {
	rack, listed := rackIndex(v.State, node.Name)
	if !listed || len(v.State.Division().Shares) == 0 {
		return nil, nil
	}
	t, err := s.treeOf(ctx, v)
	if err != nil {
		return nil, err
	}
	rows := t.statuses()
	// Whatever supplies a limit has fewer above it than that limit has.
	above := slices.SortedStableFunc(slices.Values(t.Above(rack)), func(a, b int) int { return len(t.Above(a)) - len(t.Above(b)) })
	return each(above, func(i int) *pb.LimitStatus { return rows[i] }), nil
}
