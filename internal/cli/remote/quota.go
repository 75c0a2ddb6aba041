package remote

import (
	"cmp"
	"context"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/internal/cluster/state"
)

func quotaCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "quota", Aliases: []string{"quotas"}, Short: "Show or set the accelerators and priorities that users may take"}
	limit := limitFlag(cmd, 1000)
	view(cmd, func(ctx context.Context, r reading) (*pb.ListQuotasResponse, error) {
		return pages(*limit, func(size uint32, token string) (*pb.ListQuotasResponse, error) {
			return r.ListQuotas(ctx, &pb.ListQuotasRequest{Consistency: r.consistency, PageSize: size, PageToken: token})
		})
	}, func(out io.Writer, list *pb.ListQuotasResponse) {
		t := newTable(out, "USER", "GPUS", "HELD", "PRIORITY", "POWER-PRIORITY", "PROTECTED", "")
		for _, q := range list.GetQuotas() {
			t.row(cmp.Or(q.GetUser(), "(default)"), gpusOf(q), when(q.GetUser() != "", "%d", q.GetHeldGpus()), q.GetPriority(), q.GetPowerPriority(),
				when(q.GetProtected(), "allowed"), when(q.GetUnknownUser(), "no such user"))
		}
		t.Flush()
	})
	cmd.AddCommand(setQuotaCommand())
	return cmd
}

func gpusOf(q *pb.Quota) string {
	if q == nil || q.Gpus == nil {
		return "any"
	}
	return strconv.Itoa(int(q.GetGpus()))
}

func setQuotaCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set USER | --default",
		Short: "Change a user's quota, or every user's default; running jobs are not stopped",
		Example: `  splay quota set oncall --priority 100
  splay quota set --default --gpus 256
  splay quota set ada --reset`,
		Args: cobra.MaximumNArgs(1),
	}
	f := cmd.Flags()
	everybody := f.Bool("default", false, "change the default instead of one user's")
	gpus := f.String("gpus", "", "the `number` of accelerators that the user's jobs may hold at once, or \"any\"")
	priority := f.Int32("priority", 0, "the highest priority `number` in the queue")
	power := f.Int32("power-priority", 0, "the highest priority `number` for watts")
	protected := f.Bool("protected", false, "let the user submit protected jobs; --protected=false ends that")
	reset := f.Bool("reset", false, "put what is not given back to the default")
	return action(cmd, func(ctx context.Context, s *session) error {
		request := &pb.SetQuotaRequest{User: append(s.args, "")[0], ResetOthers: *reset}
		if *everybody == (request.GetUser() != "") {
			return wrong("name one user, or give --default")
		}
		override(&request.Priority, priority, f.Changed("priority"))
		override(&request.PowerPriority, power, f.Changed("power-priority"))
		override(&request.Protected, protected, f.Changed("protected"))
		if number, err := strconv.ParseUint(*gpus, 10, 31); err == nil {
			request.Gpus = new(uint32(number))
		} else if *gpus == "any" {
			request.Gpus = new(uint32(state.NoQuota))
		} else if f.Changed("gpus") {
			return wrong("--gpus: %q is neither a number from 0 nor \"any\"", *gpus)
		}
		response, err := s.SetQuota(ctx, request)
		if err != nil {
			return err
		}
		q := response.GetQuota()
		if q.GetUnknownUser() && !*reset {
			s.note("no user has the name %s yet, so this binds nobody until one does", request.GetUser())
		}
		return s.report(response, "%s may hold %s accelerators, at a priority of up to %d in the queue and %d for watts%s",
			cmp.Or(when(!*everybody, "user %s", request.GetUser()), "by default a user"), gpusOf(q), q.GetPriority(), q.GetPowerPriority(), when(q.GetProtected(), ", and may protect jobs"))
	})
}
