package remote

import (
	"context"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
)

func updateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "update JOB...",
		Short:   "Change the time limit, priority or project of jobs",
		Long:    "Change the time limit, priority or project of queued jobs, which keep their age. A running job can change only its priority.",
		Example: "  splay update 41 --time 12h --priority 5\n  splay update 41 42 --project llm",
		Args:    cobra.MinimumNArgs(1),
	}
	f := cmd.Flags()
	limit := f.StringP("time", "t", "", "the new time `limit`, as for submit, or none")
	priority := f.Int32P("priority", "p", 0, "the new priority in the queue, up to your quota's")
	project := f.String("project", "", "the `name` of the project to charge it to")
	return action(cmd, func(ctx context.Context, s *session) error {
		request := new(pb.UpdateJobRequest)
		override(&request.Priority, priority, f.Changed("priority"))
		override(&request.Project, project, f.Changed("project"))
		switch {
		case *limit == "none":
			request.TimeLimitS = new(0.0)
		case f.Changed("time"):
			span, err := parseTimeLimit(*limit)
			if err != nil {
				return wrong("--time: %w", err)
			}
			request.TimeLimitS = new(span.Seconds())
		case request.Priority == nil && request.Project == nil:
			return wrong("give --time, --priority or --project")
		}
		return s.eachJob(ctx, s.args, func(id uint64) error {
			request.Id = id
			response, err := s.UpdateJob(ctx, request)
			if err != nil {
				return err
			}
			return s.report(response, "job %d is updated", id)
		})
	})
}
