package remote

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	link "splay/internal/base/session"
	"splay/internal/base/site"
)

// rshCommand is `splay exec` as mpirun calls it, inside a job. It needs no token: see [splay/internal/daemon/runner.PeersAddress].
func rshCommand() *cobra.Command {
	return &cobra.Command{
		Use:                "rsh NODE COMMAND...",
		Short:              "Start a command in this MPI job's task on another node, with its output in that task's log",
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
			socket, err := new(net.Dialer).DialContext(cmd.Context(), "unix", address)
			if err != nil {
				return fmt.Errorf("the node's agent does not answer: %w", err)
			}
			conn := link.NewConn(socket)
			attempt, _ := strconv.ParseUint(os.Getenv("SPLAY_ATTEMPT"), 10, 32) // 0 is the one that runs
			// As with ssh, the words are one line for a shell.
			request := &link.Request{Node: args[0], Attempt: uint32(attempt), Command: []string{"/bin/sh", "-c", strings.Join(args[1:], " ")}}
			if err := conn.Begin(request); err != nil {
				return err
			}
			code, err := conn.Run(cmd.Context(), strings.NewReader(""), io.Discard, io.Discard)
			switch {
			case errors.Is(err, link.ErrCutShort): // The command runs on. An error would have mpirun end the job over a controller's restart.
				return nil
			case err == nil && code != 0:
				fmt.Fprintf(cmd.ErrOrStderr(), "splay: the command on node %s exited with code %d; its output is in the log of that node's rank\n", args[0], code)
				return ExitError(code)
			}
			return err
		},
	}
}

// asksForHelp reports whether a flag for help stands in the node's place. Any later flag belongs to the node's command.
func asksForHelp(args []string) bool {
	return len(args) > 0 && (args[0] == "--help" || args[0] == "-h")
}
