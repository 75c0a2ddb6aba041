//go:build linux

package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"splay/internal/lab/scenario"
	"splay/internal/lab/testbed"
	"splay/internal/lab/up"
)

func upCommand() *cobra.Command {
	var options up.Options
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a small cluster on this machine, with simulated accelerators and a demonstration fleet",
		Long: `Run a small cluster of real processes on this machine, with its own credentials, simulated
accelerators and a demonstration fleet. It listens on loopback only. While it runs, the
other commands find it by themselves. Its state survives a restart.`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().StringVar(&options.Dir, "dir", ".splay", "`directory` of the state, credentials and logs")
	cmd.Flags().IntVar(&options.Port, "port", 0, fmt.Sprintf("first of the controllers' ports; %d if that is free", up.DefaultPort))
	cmd.Flags().IntVar(&options.Allocators, "allocators", 0, allocatorsUsage)
	file := cmd.Flags().String("scenario", "", "take the site, the jobs running at time 0, and any lock or stall from this `file`")
	cmd.Flags().BoolVar(&options.Store, "store", false, "demonstrate a giant job, whose swing a simulated battery takes behind a real Modbus socket")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if options.Port < 0 || options.Port > 65500 {
			return badInput(fmt.Errorf("--port: must be from 1 to 65500, not %d", options.Port))
		}
		if err := checkAllocators(options.Allocators); err != nil {
			return err
		}
		if *file != "" && options.Store {
			return badInput(errors.New("--store and --scenario contradict each other; give the scenario a site.store"))
		}
		if *file != "" {
			if options.Scenario, err = scenario.Load(*file); err != nil {
				return badInput(err)
			}
			warnOfSlowCards(cmd.ErrOrStderr(), options.Scenario)
		}
		if err = up.Run(cmd.Context(), options, cmd.OutOrStdout()); errors.Is(err, up.ErrOptions) || errors.Is(err, testbed.ErrRefused) {
			return badInput(err)
		}
		return err
	}
	return cmd
}
