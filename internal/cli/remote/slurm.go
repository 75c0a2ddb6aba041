package remote

import (
	"context"
	"fmt"
	"os"
	"os/exec"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/internal/daemon/hold"
)

func slurmHoldCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "slurm-hold",
		Short: "Keep Slurm from starting more than the caps can power",
		Long: `Keep Slurm from starting more than the caps can power, until interrupted.

The script splay-gate holds each job that Slurm has placed, and this lets it start
once its watts are reserved. It requeues a waiting job whose nodes a more urgent one
needs, and running jobs that allow it when a cut leaves too few watts. It also
reserves a node whose agent is silent or which has a bad accelerator, and raises the
time limits of jobs that run at the floor.

Run it as Slurm's own user on the host of slurmctld, with a token of the role
scheduler. While it or the controllers are down, jobs on governed nodes wait.`,
	}
	path := cmd.Flags().String("settings", "/etc/slurm/splay.conf", "the `file` of settings that splay-gate reads")
	return action(cmd, func(ctx context.Context, s *session) error {
		if _, err := exec.LookPath("scontrol"); err != nil {
			return InputError{err}
		}
		if _, err := os.Stat(*path); err != nil && cmd.Flags().Changed("settings") {
			return InputError{fmt.Errorf("--settings: %w", err)}
		}
		settings, err := hold.ReadSettings(ctx, *path)
		if err != nil {
			return InputError{err}
		}
		if err := os.MkdirAll(settings.Gate, 0o755); err != nil {
			return InputError{fmt.Errorf("the gate's directory: %w", err)}
		}
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		nodes := &hold.Nodes{Slurm: hold.Exec, Dir: settings.Gate}
		go nodes.Run(ctx, func(ctx context.Context) ([]*pb.Node, *pb.GetSiteResponse, error) {
			list, err := pages(0, func(size uint32, token string) (*pb.ListNodesResponse, error) {
				return s.ListNodes(ctx, &pb.ListNodesRequest{Consistency: pb.Consistency_CONSISTENCY_STRICT, PageSize: size, PageToken: token})
			})
			if err != nil {
				return nil, nil, err
			}
			site, err := s.GetSite(ctx, &pb.GetSiteRequest{})
			return list.GetNodes(), site, err
		})
		return (&hold.Gate{Slurm: hold.Exec, Splay: s.Client, Settings: settings, Nodes: nodes}).Run(ctx)
	})
}
