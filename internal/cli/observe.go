//go:build linux

package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"splay/internal/base/site"
	"splay/internal/daemon/nvml"
	"splay/internal/daemon/observe"
)

func observeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "observe FILE",
		Short: "Record this node's power and find its rhythms, changing nothing",
		Long: `Record what this node's accelerators draw in a new file, and then report on it
as splay analyze does.

It sets no limit and needs neither root nor a controller, so it can run beside
Slurm or Kubernetes. Ctrl-C ends the recording early.`,
		Example: "  splay observe --for 5m $(hostname).csv",
		Args:    cobra.ExactArgs(1),
	}
	span := cmd.Flags().Duration("for", 5*time.Minute, "how long to record")
	checkValues(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *span <= 0 {
			return badInput(fmt.Errorf("--for: %v is not above zero", *span))
		}
		node, err := nvml.Open()
		if err != nil {
			return err
		}
		found, err := nvml.Find(node)
		if err != nil {
			return err
		}
		log, err := os.OpenFile(args[0], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		if err != nil {
			return badInput(err)
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "recording %d accelerators for %v\n", node.Count(), *span)
		ctx, cancel := context.WithTimeout(cmd.Context(), *span)
		defer cancel()
		if err := errors.Join(observe.Record(ctx, log, nvml.Poll(ctx, node, ^site.Slots(0)), found.UUIDs()), log.Close()); err != nil {
			return err
		}
		return new(analyzeFlags).run(cmd, args)
	}
	return cmd
}
