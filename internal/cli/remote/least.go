package remote

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
)

// leastLevelField adds to the status how the cap stands against the rule for starts.
func leastLevelField(t table, site *pb.GetSiteResponse) {
	if least := site.GetLeastLevel(); least != nil && site.GetNodes() > 0 {
		t.field("Least level", fmt.Sprintf("%.4g%% of peak%s", 100*least.GetLevel(), roomForJobs(least)))
	}
}

func roomForJobs(least *pb.LeastLevel) string {
	switch {
	case least == nil || least.SpareW == nil:
		return ""
	case least.GetSpareW() < 0:
		return fmt.Sprintf("; the running jobs lack %s for that, so no job starts", watts(-least.GetSpareW()))
	}
	return fmt.Sprintf("; the site's cap has %s left for more jobs", watts(least.GetSpareW()))
}

func capLeastLevelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "least-level PART",
		Short: "Set how slow the jobs may be made in order to start another",
		Long: "Start a job only if every job could still compute at this part of peak power. A lower level starts more jobs,\n" +
			"and runs them more slowly. A higher one holds the queue until enough jobs have ended.",
		Example: "  splay cap least-level 0.4",
		Args:    cobra.ExactArgs(1),
	}
	return action(cmd, func(ctx context.Context, s *session) error {
		level, err := strconv.ParseFloat(s.args[0], 64)
		if err != nil || !(level > 0 && level <= 1) {
			return wrong("least level: %.32q is not a part of peak over 0 and up to 1, such as 0.4", s.args[0])
		}
		response, err := s.SetLeastLevel(ctx, &pb.SetLeastLevelRequest{Level: level})
		if err != nil {
			return err
		}
		return s.report(response, "least level: %.4g%% of peak%s", 100*level, roomForJobs(response.GetLeastLevel()))
	})
}
