package api

import (
	"cmp"
	"context"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/cluster/state"
	"splay/internal/daemon/nodelog"
)

const (
	// maxRanksPage bounds the nodes that one call asks.
	maxRanksPage = 64
	// rankPatience is how long a node has to answer. It is within what the dashboard gives a call.
	rankPatience = 1500 * time.Millisecond
	// rankCost is about the processor time of asking one node.
	rankCost = 300 * time.Microsecond
)

// ListRanks asks the nodes themselves, so a job that nobody watches costs nothing.
func (s *service) ListRanks(ctx context.Context, q *pb.ListRanksRequest) (*pb.ListRanksResponse, error) {
	v, job, err := s.ownJob(ctx, pb.Consistency_CONSISTENCY_UNSPECIFIED, q.GetId())
	switch {
	case err != nil:
		return nil, err
	case v.mayMissRevocation():
		return nil, connect.Errorf(connect.CodeUnavailable, "controller %d is out of touch with a majority, so it cannot tell where the job runs", s.ID)
	case q.GetPageSize() > maxRanksPage:
		return nil, invalid("page_size: %d is over %d", q.GetPageSize(), maxRanksPage)
	case !job.State.Placed():
		return &pb.ListRanksResponse{}, nil
	case int(q.GetFromRank()) >= len(job.Placement):
		return nil, invalid("from_rank: job %d has ranks 0 to %d", job.ID, len(job.Placement)-1)
	}
	response := &pb.ListRanksResponse{Total: uint32(len(job.Placement)), Attempt: job.AttemptNumber}
	end := min(q.GetFromRank()+cmp.Or(q.GetPageSize(), maxRanksPage), response.GetTotal())
	asking, cancel := context.WithTimeout(withTask(ctx, nil), rankPatience)
	defer cancel()
	var all sync.WaitGroup
	for number := q.GetFromRank(); number < end; number++ {
		rank := &pb.Rank{Rank: number}
		response.Ranks = append(response.Ranks, rank)
		all.Go(func() { rank.Problem = s.readRank(asking, v.State, job, rank) })
	}
	taskOf(ctx).Charge(time.Duration(len(response.GetRanks())) * rankCost)
	resume := taskOf(ctx).Pause()
	all.Wait()
	resume()
	return response, nil
}

// readRank fills in a rank, and returns why it has no readings, or "".
func (s *service) readRank(ctx context.Context, replicated *state.State, job *state.Job, rank *pb.Rank) (problem string) {
	piece := job.Placement[rank.GetRank()]
	node := replicated.Node(piece.Node)
	if node == nil || node.Revoked {
		return "its node is removed or revoked"
	}
	rank.NodeName = node.Name
	switch {
	case !node.Holds(job.ID, job.AttemptNumber): // its accelerators may be another job's by now
		return "it has ended"
	case piece.Slots == 0:
		return "it has no accelerators"
	case node.Address == "":
		return "its node serves no readings"
	}
	cards, err := nodelog.ReadCards(ctx, s.clientFor(node), node.Address)
	if err != nil {
		return "its node does not answer, or runs an earlier release"
	}
	for slot := range piece.Slots.All {
		if slot >= len(cards) {
			return "its node's driver does not answer"
		}
		card := cards[slot]
		rank.Cards = append(rank.Cards, &pb.RankCard{
			Gpu: uint32(slot), DrawW: card.Watts, LimitW: card.Limit,
			Utilisation: card.Utilisation, MemoryUsedBytes: card.MemoryUsed, MemoryBytes: card.Memory,
		})
	}
	return ""
}
