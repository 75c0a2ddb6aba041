//go:build linux

package cli

import (
	"github.com/spf13/cobra"

	"splay/internal/daemon/runner"
)

func wardCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "ward",
		Short:  "Start one task's supervisor, and clear up if it is killed",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(*cobra.Command, []string) error { return runner.Ward() },
	}
}

func superviseCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "supervise",
		Short:  "Look after one task on behalf of an agent",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(cmd *cobra.Command, _ []string) error { return runner.Supervise(cmd.Context()) },
	}
}

func pullCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "pull",
		Short:  "Resolve or pull one image on behalf of an agent",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(cmd *cobra.Command, _ []string) error { return runner.Pull(cmd.Context()) },
	}
}

func errandCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "errand",
		Short:  "Look after one fencing command on behalf of a controller",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(cmd *cobra.Command, _ []string) error { return runner.SuperviseErrand(cmd.Context()) },
	}
}
