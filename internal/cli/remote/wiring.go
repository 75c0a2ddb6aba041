package remote

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/internal/cli/wiringfile"
)

const unwired = "there is no wiring, so any node with an enrol token may enrol"

func wiringCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "wiring", Short: "Show or replace the list of the site's nodes"}
	view(cmd, func(ctx context.Context, r reading) (*pb.GetWiringResponse, error) {
		return r.GetWiring(ctx, &pb.GetWiringRequest{Consistency: r.consistency})
	}, func(out io.Writer, wiring *pb.GetWiringResponse) {
		if len(wiring.GetRacks()) == 0 {
			fmt.Fprintln(out, unwired)
			return
		}
		t := newTable(out, "RACK", "FEEDER", "NODE-PEAK", "LISTED", "ENROLLED", "NODES")
		for _, status := range wiring.GetRacks() {
			rack := status.GetRack()
			t.row(rack.GetName(), rack.GetFeeder(), watts(rack.GetNodePeakW()), status.GetListed(), status.GetEnrolled(), rack.GetNodes())
		}
		t.Flush()
	})
	cmd.AddCommand(applyWiringCommand())
	return cmd
}

func applyWiringCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply FILE",
		Short: "Replace the wiring; only the nodes that it lists may enrol",
		Long: `Replace the wiring with that in a YAML file. It must list every enrolled node, and no other may enrol.

  racks:
    - name: r01
      nodes: gpu[001-016]
      feeder: 0
      node_peak: 10.2kW`,
		Args: cobra.ExactArgs(1),
	}
	dryRun := cmd.Flags().Bool("dry-run", false, "only check the file against the enrolled nodes")
	return action(cmd, func(ctx context.Context, s *session) error {
		wiring, err := wiringfile.Read(s.args[0])
		if err != nil {
			return wrong("%w", err)
		}
		request := &pb.SetWiringRequest{DryRun: *dryRun}
		for _, rack := range wiring.Racks {
			request.Racks = append(request.Racks, &pb.Rack{Name: rack.Name, Nodes: rack.Nodes, Feeder: uint32(rack.Feeder), NodePeakW: float64(rack.NodePeak), Nvlink: rack.NVLink, Leaf: rack.Leaf})
		}
		response, err := s.SetWiring(ctx, request)
		switch {
		case err != nil:
			return err
		case *dryRun:
			return s.report(response, "the wiring would be taken; racks: %d, nodes: %d", len(wiring.Racks), response.GetNodes())
		case len(wiring.Racks) == 0:
			return s.report(response, unwired)
		}
		return s.report(response, "the wiring is in force; racks: %d, nodes: %d", len(wiring.Racks), response.GetNodes())
	})
}
