package cli

import (
	"slices"
	"time"

	"github.com/spf13/cobra"
)

// lastWords is how long an interrupted command has to say what it has done.
const lastWords = time.Second

// interruptible makes commands that leave nothing to clean up end on an interrupt, even if they
// are blocked where no context reaches: on a terminal, a pipe or a long computation.
func interruptible(commands ...*cobra.Command) []*cobra.Command {
	for _, cmd := range commands {
		interruptible(cmd.Commands()...)
		run := cmd.RunE
		if run == nil || slices.Contains(daemons, cmd.Name()) {
			continue
		}
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			ctx, ended := cmd.Context(), make(chan error, 1)
			go func() { ended <- run(cmd, args) }()
			select {
			case err := <-ended:
				return err
			case <-ctx.Done():
			}
			select {
			case err := <-ended:
				return err
			case <-time.After(lastWords):
				return ctx.Err()
			}
		}
	}
	return commands
}
