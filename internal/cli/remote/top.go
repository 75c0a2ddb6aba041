package remote

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
)

// ranksPage is the most that one call of ListRanks gives.
const ranksPage = 64

func topCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "top JOB",
		Short: "Show the watts, limit, utilisation and memory of each of a job's accelerators",
		Args:  cobra.ExactArgs(1),
	}
	from := cmd.Flags().Uint32("from-rank", 0, "begin at the rank of this `number`")
	limit := limitFlag(cmd, ranksPage)
	return view(cmd, func(ctx context.Context, r reading) (*pb.ListRanksResponse, error) {
		id, err := parseID[uint64]("job", r.args[0])
		if err != nil {
			return nil, err
		}
		return r.listRanks(ctx, &pb.ListRanksRequest{Id: id, FromRank: *from}, *limit)
	}, printRanks)
}

// listRanks joins pages of one attempt, up to limit ranks if that is not 0.
func (s *session) listRanks(ctx context.Context, request *pb.ListRanksRequest, limit uint32) (*pb.ListRanksResponse, error) {
	all := &pb.ListRanksResponse{}
	for {
		request.PageSize = ranksPage
		if limit != 0 {
			request.PageSize = min(ranksPage, limit-uint32(len(all.GetRanks())))
		}
		page, err := s.ListRanks(ctx, request)
		if err != nil {
			return nil, err
		}
		if all.GetAttempt() != 0 && page.GetAttempt() != all.GetAttempt() { // the job has stopped meanwhile
			return all, nil
		}
		request.FromRank += uint32(len(page.GetRanks()))
		page.Ranks = append(all.GetRanks(), page.GetRanks()...)
		all = page
		if request.GetFromRank() >= all.GetTotal() || len(all.GetRanks()) == int(limit) {
			return all, nil
		}
	}
}

func printRanks(out io.Writer, list *pb.ListRanksResponse) {
	if list.GetTotal() == 0 {
		fmt.Fprintln(out, "the job is not running")
		return
	}
	t := newTable(out, "RANK", "NODE", "GPU", "DRAW", "LIMIT", "UTILISATION", "MEMORY")
	for _, rank := range list.GetRanks() {
		if rank.GetProblem() != "" {
			t.row(rank.GetRank(), rank.GetNodeName(), "-", "-", "-", "-", rank.GetProblem())
		}
		for _, card := range rank.GetCards() {
			ofTotal := func(used uint64) string {
				return fmt.Sprintf("%.1f of %.0f GiB", float64(used)/(1<<30), float64(card.GetMemoryBytes())/(1<<30))
			}
			t.row(rank.GetRank(), rank.GetNodeName(), card.GetGpu(), ifKnown(card.DrawW, watts), ifKnown(card.LimitW, watts),
				ifKnown(card.Utilisation, percent), ifKnown(card.MemoryUsedBytes, ofTotal))
		}
	}
	t.Flush()
	if shown := len(list.GetRanks()); shown < int(list.GetTotal()) {
		fmt.Fprintf(out, "%d of %d ranks; --limit 0 shows all\n", shown, list.GetTotal())
	}
}

func ifKnown[T any](value *T, format func(T) string) string {
	if value == nil {
		return "-"
	}
	return format(*value)
}
