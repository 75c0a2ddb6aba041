//go:build linux

package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"splay/internal/base/bounded"
	"splay/internal/base/site"
	"splay/internal/base/yamlfile"
	"splay/internal/cli/remote"
	"splay/internal/daemon/agentd"
	"splay/internal/daemon/guardd"
	"splay/internal/daemon/nvml"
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

A limit that the site had set itself is first put on record for "splay unlimit".

It does nothing after "splay unlimit", or on a node in the shadow. An enrolled node
goes by the mode in which the controllers count it, and any other by its file.
If that file states no mode, it leaves busy accelerators alone, and fails.`,
		Args: cobra.NoArgs,
	}
	glance := nodeFlags(cmd)
	spare := cmd.Flags().Bool("unless-allocated", false, "leave the limits if the agent's guard has left them at the node's allocation, or a new agent has taken over")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := glance()
		if err != nil {
			return err
		}
		dir, shadow := config.DataDir, config.Mode == site.Shadow.String()
		if mode, enrolled := agentd.EnrolledMode(dir); enrolled {
			shadow = mode == site.Shadow
		}
		if shadow {
			fmt.Fprintln(cmd.OutOrStdout(), "no limit was set: this node's mode is shadow")
			return nil
		}
		if *spare && guardd.WithinAllocation(dir) {
			fmt.Fprintln(cmd.OutOrStdout(), "no limit was set: this node is on its allocation")
			return nil
		}
		if *spare && agentd.TakenOver(dir) { // in this order, since a new agent takes its lock before the allocation's file
			fmt.Fprintln(cmd.OutOrStdout(), "no limit was set: an agent and its guard are in charge of this node")
			return nil
		}
		node, err := nvml.Open()
		if err != nil {
			return err
		}
		if err := spareForeignWork(cmd, config, node); err != nil {
			return badInput(fmt.Errorf("no limit was set: %w", err))
		}
		floored, err := agentd.Floor(dir, node)
		if errors.Is(err, guardd.ErrUnlimited) {
			fmt.Fprintln(cmd.OutOrStdout(), "no limit was set:", err)
			return nil
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%d of %d accelerators are at their lowest limit\n", floored, node.Count())
		return err
	}
	return cmd
}

// spareForeignWork fails where the agent would refuse to start for want of a mode, since systemd runs "splay floor" before the agent
// and after it. An enrolled node goes by its enrolment, and whoever runs the command on a machine with no agent's file means it.
func spareForeignWork(cmd *cobra.Command, config *agentd.Config, node nvml.Node) error {
	_, enrolled := agentd.EnrolledMode(config.DataDir)
	_, err := os.Stat(cmd.Flag("config").Value.String())
	if enrolled || config.Mode != "" || err != nil {
		return nil //nolint:nilerr // there is no file
	}
	found, err := nvml.Find(node)
	if err != nil {
		return nil //nolint:nilerr // flooring the cards reports it
	}
	return config.CheckDefaultMode(node, found)
}

func unlimitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "unlimit",
		Short: "Give this node's accelerators back the power limits that they had",
		Long: `Give this node's accelerators back the power limits that they had. Run it as root.

It ends the node's agent and guard, and no job. It needs no controller. From then on,
even after a reboot, "splay floor" does nothing and an agent starts only in mode shadow.

It first asks the controllers to count the node at its peak, for up to 5 s. If they do not
answer, or the cap has no room, it goes on, and warns that the cap no longer holds for this node.`,
		Args: cobra.NoArgs,
	}
	glance := nodeFlags(cmd)
	undo := cmd.Flags().Bool("undo", false, "let splay limit the accelerators again, once its agent is started")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := glance()
		if err != nil {
			return err
		}
		node, err := nvml.Open()
		if err != nil {
			return err
		}
		if *undo {
			if err = agentd.UndoUnlimit(config.DataDir, node); err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), "splay may limit this node again; start its agent")
			}
			return err
		}
		var untold error
		restored, err := agentd.Unlimit(config.DataDir, node, func() {
			untold = agentd.ReservePeak(cmd.Context(), config.DataDir, node, config.Controllers)
		})
		fmt.Fprintf(cmd.OutOrStdout(), "%d of %d accelerators have their limits back\n", restored, node.Count())
		if restored > 0 && untold != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "The cap no longer holds for this node, which the controllers may still count at its floor: %v.\n"+
				"Make sure that the feed has room, and run this again when that is mended.\n", untold)
		}
		return err
	}
	return cmd
}

func backstopCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "backstop",
		Short:  "Set a node's limits if the process in charge of them dies",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(*cobra.Command, []string) error { return guardd.BackstopMain() },
	}
}

func fillerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "filler",
		Short:  "Burn a guard's ballast with the filler kernel",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(*cobra.Command, []string) error { return guardd.FillerMain() },
	}
}

// nodeFlags adds the flags that find a node's agent, and returns a function that glances at its configuration.
// A mistake in the file must neither leave a governed node unfloored nor floor one in the shadow,
// so it is only warned of, and the mode and the data directory are read in spite of it.
func nodeFlags(cmd *cobra.Command) (glance func() (*agentd.Config, error)) {
	file := newConfigFile(cmd.Flags(), "/etc/splay/agent.yaml")
	dataDir := cmd.Flags().String("data-dir", "", "the agent's data `directory`, in place of the file's")
	return func() (*agentd.Config, error) {
		c := new(agentd.Config)
		data, err := bounded.ReadFile(file.path, bounded.Small)
		switch {
		case errors.Is(err, os.ErrNotExist) && !file.flags.Changed("config"):
			err = nil
		case err != nil:
			return nil, badInput(fmt.Errorf("--config: %w", err))
		default:
			if err = yamlfile.Decode(data, c); err == nil {
				_, err = c.ParseMode()
			} else {
				c = &agentd.Config{Mode: yamlfile.Salvage(data, "mode"), DataDir: yamlfile.Salvage(data, "data_dir")}
			}
		}
		if err != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "going on in spite of a mistake in %s: %s\n", file.path, remote.Plain(err.Error()))
		}
		if c.DataDir = cmp.Or(c.DataDir, agentd.DefaultDataDir); !filepath.IsAbs(c.DataDir) {
			c.DataDir = filepath.Join(filepath.Dir(file.path), c.DataDir)
		}
		file.anchor(&c.NodeMeter.PasswordFile, &c.NodeMeter.CAFile)
		c.DataDir = cmp.Or(*dataDir, c.DataDir)
		return c, nil
	}
}
