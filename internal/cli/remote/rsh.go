package remote

import (
	"crypto/rand"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	link "splay/internal/base/session"
	"splay/internal/base/site"
)

// noExitCode is what ssh exits with when it has not learnt how its command ended.
const noExitCode = 255

// rshCommand is `splay exec` as mpirun calls it, inside a job. It needs no token: see [splay/internal/daemon/runner.PeersAddress].
func rshCommand() *cobra.Command {
	return &cobra.Command{
		Use:                "rsh NODE COMMAND...",
		Short:              "Run a command in this MPI job's task on another node, with its output in that task's log",
		Hidden:             true,
		DisableFlagParsing: true,
		Args: func(cmd *cobra.Command, args []string) error {
			if asksForHelp(args) {
				return nil
			}
			return cobra.MinimumNArgs(2)(cmd, args)
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			if asksForHelp(args) {
				return cmd.Help()
			}
			address := os.Getenv(site.PeersVariable)
			if address == "" {
				return wrong("this works only inside a job that has --mpi")
			}
			return runOnPeer(cmd, address, args[0], strings.Join(args[1:], " ")) // as with ssh, the words are one line for a shell
		},
	}
}

// runOnPeer returns once a line has exited on a node, or can no longer.
func runOnPeer(cmd *cobra.Command, address, node, line string) error {
	attempt, _ := strconv.ParseUint(os.Getenv("SPLAY_ATTEMPT"), 10, 32) // 0 is the one that runs
	delayed := func(why error) {
		fmt.Fprintf(cmd.ErrOrStderr(), "splay: the command for node %s waits: %v\n", node, why)
	}
	task := link.Request{Node: node, Attempt: uint32(attempt)}
	code, err := link.PeersDialer(address).Launch(cmd.Context(), task, rand.Text(), line, delayed)
	switch {
	case err != nil && cmd.Context().Err() != nil: // Open MPI signals its launchers as it ends, even after a success
		return ExitError(noExitCode)
	case err != nil:
		fmt.Fprintf(cmd.ErrOrStderr(), "splay: the command on node %s has no exit code: %v\n", node, err)
		return ExitError(noExitCode)
	case code != 0:
		fmt.Fprintf(cmd.ErrOrStderr(), "splay: the command on node %s exited with code %d; its output is in the log of that node's rank\n", node, code)
		return ExitError(code)
	}
	return nil
}

// asksForHelp reports whether a flag for help stands in the node's place. Any later flag belongs to the node's command.
func asksForHelp(args []string) bool {
	return len(args) > 0 && (args[0] == "--help" || args[0] == "-h")
}
