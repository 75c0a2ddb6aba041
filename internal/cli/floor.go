package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"splay/internal/nvml"
)

func floorCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "floor",
		Short: "Set this node's accelerators to their lowest power limit",
		Long: `Set this node's accelerators to their lowest power limit.

An accelerator boots at its full limit, and keeps whatever limit was set last.
Run this as root at boot, and whenever the agent and its guard have both stopped.
It also turns on persistence mode, without which the driver forgets the limits.
A card that fails or hangs is named, and holds up no other.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			node, err := nvml.Open()
			if err != nil {
				return err
			}
			floored, err := nvml.Floor(node)
			fmt.Fprintf(cmd.OutOrStdout(), "%d of %d accelerators are at their lowest limit\n", floored, node.Count())
			return err
		},
	}
}
