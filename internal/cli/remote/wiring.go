package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/units"
	"splay/internal/cli/wiringfile"
	"splay/internal/daemon/translate"
)

const unwired = "there is no wiring, so any node with an enrol token may enrol"

func wiringCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "wiring", Short: "Show or replace the site's racks and named limits"}
	under := cmd.Flags().String("under", "", "only this `limit`, and what is beneath it")
	levels := cmd.Flags().Uint32("levels", 0, "only so many levels from the top")
	binding := cmd.Flags().Bool("binding", false, "only the limits that hold jobs back")
	racks := cmd.Flags().Bool("racks", false, "list the racks' nodes, and not the limits")
	view(cmd, func(ctx context.Context, r reading) (*pb.GetWiringResponse, error) {
		return r.GetWiring(ctx, &pb.GetWiringRequest{Consistency: r.consistency, Name: *under})
	}, func(out io.Writer, wiring *pb.GetWiringResponse) {
		switch {
		case len(wiring.GetLimits()) > 0 && !*racks:
			showTree(out, wiring, func(limit *pb.LimitStatus) bool {
				return (*levels == 0 || limit.GetDepth() < *levels) && (!*binding || limit.GetBinding() > 0)
			})
		case len(wiring.GetRacks()) == 0 && *under == "":
			fmt.Fprintln(out, unwired)
		default:
			showRacks(out, wiring.GetRacks())
		}
	})
	cmd.AddCommand(applyWiringCommand(), capLimitCommand(), reportSourcesCommand(), reportMetersCommand(), whatIfCommand())
	return cmd
}

func showRacks(out io.Writer, racks []*pb.RackStatus) {
	t := newTable(out, "RACK", "FEEDER", "NODE-PEAK", "LISTED", "ENROLLED", "NODES", "NVLINK", "LEAF")
	for _, status := range racks {
		rack := status.GetRack()
		t.row(rack.GetName(), rack.GetFeeder(), watts(rack.GetNodePeakW()), status.GetListed(), status.GetEnrolled(), rack.GetNodes(), rack.GetNvlink(), rack.GetLeaf())
	}
	t.Flush()
}

func applyWiringCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply FILE",
		Short: "Replace the wiring, and wait until its limits hold",
		Long: `Replace the wiring with that in a YAML file. It must list every enrolled node, and no other may enrol.

  limits:
    - {name: ups-a, hard: 400kW, overload: 1.25x60s}
    - {name: ups-b, hard: 400kW, overload: 1.25x60s}
  racks:
    - name: r01
      nodes: gpu[001-016]
      feeder: 0
      node_peak: 10.2kW
      hard: 132kW
      cords: [ups-a, ups-b]
  survive: [ups-a, ups-b]`,
		Args: cobra.ExactArgs(1),
	}
	dryRun := cmd.Flags().Bool("dry-run", false, "only check the file against the enrolled nodes")
	return action(cmd, func(ctx context.Context, s *session) error {
		file, err := wiringfile.Open(s.args[0])
		if err != nil {
			return wrong("%w", err)
		}
		request := translate.WiringMessage(file.Wiring)
		request.DryRun = *dryRun
		response, err := s.SetWiring(ctx, request)
		size := fmt.Sprintf("racks: %d, nodes: %d", len(file.Racks), response.GetNodes()) + when(len(file.Limits) > 0, ", limits above them: %d", len(file.Limits))
		size += when(file.Store != nil, "; `splay status` says whether its store is in use")
		switch {
		case err != nil:
			return file.Locate(err)
		case *dryRun:
			return s.report(response, "the wiring would be taken; %s", size)
		case len(file.Racks) == 0 && file.Store == nil:
			return s.report(response, unwired)
		case response.GetPending() != "":
			return errors.Join(s.report(response, "the wiring is stored; %s", size), notYetHeld(response.GetPending()))
		}
		return s.report(response, "the wiring is in force; %s", size)
	})
}

func notYetHeld(why string) error {
	return &client.Error{Unknown: true, Message: "the order is stored, but " + why + "; see `splay wiring --watch`"}
}

func capLimitCommand() *cobra.Command {
	return action(&cobra.Command{
		Use:     "cap NAME WATTS",
		Short:   "Lower a limit or a rack for a while, and wait until that holds",
		Example: "  splay wiring cap r01 90kW\n  splay wiring cap r01 none",
		Args:    cobra.RangeArgs(2, 3), // 90 kW, as it is printed
	}, func(ctx context.Context, s *session) (err error) {
		request := &pb.SetLimitRequest{Name: s.args[0]}
		if text := strings.Join(s.args[1:], " "); text != "none" {
			request.CapW, err = units.ParseWatts(text)
			if err != nil {
				return wrong("cap: %w", err)
			}
			if request.GetCapW() == 0 {
				return wrong("cap: must be above 0; to give the limit its hard figure again, write none")
			}
		}
		response, err := s.SetLimit(ctx, request)
		switch {
		case err != nil:
			return err
		case request.GetCapW() == 0:
			return s.report(response, "%s: no longer lowered", request.GetName())
		case response.GetPending() != "":
			return errors.Join(s.report(response, "%s: %s ordered", request.GetName(), watts(request.GetCapW())), notYetHeld(response.GetPending()))
		}
		return s.report(response, "%s: %s, in force", request.GetName(), watts(request.GetCapW()))
	})
}

func reportSourcesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "report",
		Short: "Say which sources are sound, and which are down",
		Long: "Say which limits are sound now, and which carry nothing. Leases use the reserve only while such reports\n" +
			"keep coming, with every limit that a stated loss names among the sound ones.",
		Example: "  splay wiring report --sound ups-a,ups-b,ups-c,ups-d\n  splay wiring report --down ups-a",
	}
	sound := cmd.Flags().StringSlice("sound", nil, "the `limits` that were just seen to be sound")
	down := cmd.Flags().StringSlice("down", nil, "the `limits` that carry nothing, or are about to be switched off")
	return action(cmd, func(ctx context.Context, s *session) error {
		if len(*sound)+len(*down) == 0 {
			return wrong("name some limits with --sound or --down")
		}
		response, err := s.Report(ctx, time.Now(), *sound, *down)
		switch {
		case err != nil:
			return err
		case !response.GetTaken():
			return &client.Error{Unknown: true, Message: "the report was held up, so it cannot show that anything is sound now; look again, and repeat it"}
		case len(response.GetDown()) > 0:
			return s.report(response, "down: %s", strings.Join(response.GetDown(), ", "))
		}
		return s.report(response, "nothing is down")
	})
}
