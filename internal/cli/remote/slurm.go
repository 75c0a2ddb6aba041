package remote

import (
	"context"
	"errors"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/internal/base/wait"
	"splay/internal/daemon/hold"
)

func slurmHoldCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "slurm-hold",
		Short: "Keep Slurm from starting more than the caps can power",
		Long: `Keep Slurm from starting more than the caps can power, until interrupted.

Each job takes one licence for each accelerator. This keeps those that cannot be
powered in a reservation of the same name, and keeps room for the job that is next.
It reserves a node that the caps have no watts for, whose agent is silent or which has
a bad accelerator, and raises the time limits of jobs that run at the floor.

Run it as Slurm's own user, where scontrol works; a viewer's token is enough. When it
stops, and while the controllers do not answer, it withholds every licence.`,
	}
	licence := cmd.Flags().String("licence", "splay", "the licence's `name` in slurm.conf")
	return action(cmd, func(ctx context.Context, s *session) error {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		go (&hold.Nodes{Name: *licence, Slurm: hold.Exec}).Run(ctx, func(ctx context.Context) ([]*pb.Node, bool, error) {
			list, err := pages(0, func(size uint32, token string) (*pb.ListNodesResponse, error) {
				return s.ListNodes(ctx, &pb.ListNodesRequest{Consistency: pb.Consistency_CONSISTENCY_STRICT, PageSize: size, PageToken: token})
			})
			if err != nil {
				return nil, false, err
			}
			site, err := s.GetSite(ctx, &pb.GetSiteRequest{})
			return list.GetNodes(), site.GetPowerHeld(), err
		})
		slurm := &hold.Licence{Name: *licence, Slurm: hold.Exec}
		defer slurm.Close(ctx)
		return hold.Run(ctx, s.Client, func(room *pb.GetRoomResponse) error {
			err := slurm.Resize(ctx, time.Now(), room)
			if errors.Is(err, hold.ErrNoLicence) || errors.Is(err, exec.ErrNotFound) {
				return wait.Fatal(InputError{err})
			}
			return err
		})
	})
}
