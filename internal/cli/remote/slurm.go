package remote

import (
	"context"
	"errors"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"splay/internal/api/pb"
	"splay/internal/hold"
	"splay/internal/wait"
)

func slurmHoldCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "slurm-hold",
		Short: "Keep Slurm from starting more than the caps can power",
		Long: `Keep Slurm from starting more than the caps can power, until interrupted.

Each job takes one licence for each accelerator. This keeps those that cannot be
powered in a reservation of the same name. Run it as a Slurm operator, where scontrol
works; a viewer's token is enough. When it stops, the reservation stays as it is.`,
	}
	licence := cmd.Flags().String("licence", "splay", "the licence's `name` in slurm.conf")
	return action(cmd, func(ctx context.Context, s *session) error {
		slurm := &hold.Slurm{Licence: *licence, Scontrol: hold.Scontrol}
		return hold.Run(ctx, s.Client, func(room *pb.GetRoomResponse) error {
			err := slurm.Resize(ctx, time.Now(), room)
			if errors.Is(err, hold.ErrNoLicence) || errors.Is(err, exec.ErrNotFound) {
				return wait.Fatal(InputError{err})
			}
			return err
		})
	})
}
