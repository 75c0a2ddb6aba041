package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"splay/internal/bounded"
	"splay/internal/daemon/agentd"
	"splay/internal/daemon/guardd"
	"splay/internal/nvml"
	"splay/internal/site"
	"splay/internal/yamlfile"
)

func floorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "floor",
		Short: "Set this node's accelerators to their lowest power limit",
		Long: `Set this node's accelerators to their lowest power limit.

An accelerator boots at its full limit, and keeps whatever limit was set last.
Run this as root at boot, and whenever the agent and its guard have both stopped.
It also turns on persistence mode, without which the driver forgets the limits,
and clears any ballast that a killed guard has left.
A card that fails or hangs is named, and holds up no other.

It does nothing on a node whose mode is shadow, or after "splay unlimit".`,
		Args: cobra.NoArgs,
	}
	file := newConfigFile(cmd.Flags(), "/etc/splay/agent.yaml")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		dir, shadow, err := file.glance()
		switch {
		case err != nil:
			return err
		case shadow:
			fmt.Fprintln(cmd.OutOrStdout(), "no limit was set: this node's mode is shadow")
			return nil
		case guardd.Unlimited(dir):
			fmt.Fprintln(cmd.OutOrStdout(), "no limit was set:", guardd.ErrUnlimited)
			return nil
		}
		node, err := nvml.Open()
		if err != nil {
			return err
		}
		floored, err := nvml.Floor(node, dir)
		fmt.Fprintf(cmd.OutOrStdout(), "%d of %d accelerators are at their lowest limit\n", floored, node.Count())
		return err
	}
	return cmd
}

func unlimitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "unlimit",
		Short: "Give this node's accelerators their default power limits back",
		Long: `Give this node's accelerators their default power limits back. Run it as root.

It ends the node's agent and guard, and no job. It needs no controller. From then on,
even after a reboot, "splay floor" does nothing and an agent starts only in mode shadow.

The site's cap no longer holds for this node: the controllers still count it at its floor.`,
		Args: cobra.NoArgs,
	}
	file := newConfigFile(cmd.Flags(), "/etc/splay/agent.yaml")
	dataDir := cmd.Flags().String("data-dir", "", "the agent's data `directory`, in place of the file's")
	undo := cmd.Flags().Bool("undo", false, "let splay limit the accelerators again, once its agent is started")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		dir, _, err := file.glance()
		if err != nil {
			return err
		}
		if dir = cmp.Or(*dataDir, dir); *undo {
			if err = guardd.SetUnlimited(dir, false); err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), "splay may limit this node again; start its agent")
			}
			return err
		}
		node, err := nvml.Open()
		if err != nil {
			return err
		}
		restored, err := agentd.Unlimit(dir, node)
		fmt.Fprintf(cmd.OutOrStdout(), "%d of %d accelerators have their default limit, and splay no longer keeps this node under the cap\n", restored, node.Count())
		return err
	}
	return cmd
}

// glance returns an agent's data directory, and whether it is meant to set no limit. A mistake
// elsewhere in the file must neither leave a governed node unfloored nor floor one in the shadow,
// so a file that does not decode is taken for a shadow's if it has that word in it.
func (f *configFile) glance() (dir string, shadow bool, _ error) {
	data, err := bounded.ReadFile(f.path, bounded.Small)
	if err != nil && (f.flags.Changed("config") || !errors.Is(err, os.ErrNotExist)) {
		return "", false, badInput(fmt.Errorf("--config: %w", err))
	}
	var c agentd.Config
	if yamlfile.Decode(data, &c) != nil {
		shadow = bytes.Contains(data, []byte(site.Shadow.String()))
	} else if mode, err := c.ParseMode(); err != nil {
		return "", false, badInput(fmt.Errorf("%s: %w", f.path, err))
	} else {
		shadow = mode == site.Shadow
	}
	if dir = cmp.Or(c.DataDir, agentd.DefaultDataDir); !filepath.IsAbs(dir) {
		dir = filepath.Join(filepath.Dir(f.path), dir)
	}
	return dir, shadow, nil
}
