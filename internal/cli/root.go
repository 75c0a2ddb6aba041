// Package cli is splay's command line. It parses, prints and picks the exit
// code; the work is done elsewhere.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"splay/client"
	"splay/internal/base/version"
	"splay/internal/cli/remote"
	"splay/internal/daemon/spool"
)

// Exit codes.
const (
	exitFailed      = 1 // refused, failed, or a promise broke
	exitBadInput    = 2 // nothing was changed
	exitUnknown     = 3 // a change may have been made, in whole or in part
	exitUnavailable = 4 // nothing was changed, and it is worth trying again
	exitJobFailed   = 5 // a job that was waited for failed or was cancelled
	exitInterrupted = 130
)

// exitError is an error that picks its own exit code.
type exitError struct {
	code int
	error
}

func (e exitError) Unwrap() error { return e.error }

// badInput marks err as the fault of a flag, an argument or a file.
func badInput(err error) error { return exitError{exitBadInput, err} }

// daemons are the commands that must go on whatever becomes of their log.
var daemons = []string{"controller", "allocator", "agent", "guard", "backstop", "slurm-hold"}

// runsDaemon reports whether args name one of the daemons. Flags may come before the name.
func runsDaemon(root *cobra.Command, args []string) bool {
	cmd, _, _ := root.Find(args) // Run reports what is wrong with them
	for cmd.HasParent() && cmd.Parent() != root {
		cmd = cmd.Parent()
	}
	return slices.Contains(daemons, cmd.Name())
}

// Main runs splay with args and returns its exit code.
func Main(args []string) int {
	// A crash then ends in SIGABRT. Go's own exit code for one is exitBadInput, which no service manager restarts.
	debug.SetTraceback("crash")
	var stderr io.Writer = os.Stderr
	if runsDaemon(rootCommand(io.Discard), args) {
		log := spool.Stderr()
		defer log.Flush()
		stderr = log
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return Run(ctx, args, os.Stdin, os.Stdout, stderr)
}

// Run is Main with its surroundings given.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := rootCommand(stdout)
	root.SetArgs(append([]string{}, args...)) // cobra takes nil for os.Args
	root.SetIn(stdin)
	root.SetErr(stderr)
	// Whatever fails before a command begins is the fault of how it was typed.
	begun := false
	noteBeginning(root, &begun)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if exit, isCommands := errors.AsType[remote.ExitError](err); isCommands {
		return int(exit)
	}
	text := strings.ReplaceAll(err.Error(), context.Canceled.Error(), "interrupted")
	for i, line := range strings.Split(strings.TrimSpace(text), "\n") {
		if i == 0 {
			line = "splay: " + line
		}
		fmt.Fprintln(stderr, remote.Plain(strings.ReplaceAll(line, "\t", "  ")))
	}
	if !begun {
		if !cmd.HasSubCommands() {
			fmt.Fprintln(stderr, "Usage:", cmd.UseLine())
		}
		fmt.Fprintf(stderr, "See %s --help.\n", cmd.CommandPath())
		return exitBadInput
	}
	code := exitCode(ctx, err)
	if code == exitUnknown && !client.Unknown(err) {
		fmt.Fprintln(stderr, "Part or all of what was asked may have been done.")
	}
	return code
}

func rootCommand(stdout io.Writer) *cobra.Command {
	root := &cobra.Command{
		Use:           "splay",
		Short:         "Schedule training jobs under a site power cap, and keep them out of step",
		Version:       version.String(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetOut(stdout)
	root.SetFlagErrorFunc(explainFlag)
	group := func(title string, members ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, cmd := range members {
			cmd.GroupID = title
		}
		root.AddCommand(members...)
	}
	group("Run splay", append(linuxCommands(), interruptible(analyzeCommand())...)...)
	jobs, power, machines := remote.JobCommands(), remote.SiteCommands(), remote.ClusterCommands()
	for _, cmd := range slices.Concat(jobs, power, machines) {
		checkValues(cmd)
	}
	group("Jobs", interruptible(jobs...)...)
	group("Power", interruptible(power...)...)
	group("Machines and credentials", append(interruptible(machines...), initCommand(), recoverCommand())...)
	root.AddCommand(&cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run:   func(cmd *cobra.Command, _ []string) { fmt.Fprintln(cmd.OutOrStdout(), "splay version", root.Version) },
	})
	// As cobra makes them, these two answer a wrong argument with help and success.
	root.InitDefaultCompletionCmd()
	root.InitDefaultHelpCmd()
	for _, cmd := range root.Commands() {
		switch cmd.Name() {
		case "completion":
			cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
		case "help":
			cmd.Args = func(_ *cobra.Command, args []string) error { _, _, err := root.Find(args); return err }
		}
	}
	readAsDecimal(root)
	return root
}

// explainFlag puts the library's complaint about a number, which names Go's functions, in the user's terms.
func explainFlag(cmd *cobra.Command, err error) error {
	invalid, isValue := errors.AsType[*pflag.InvalidValueError](err)
	number, isNumber := errors.AsType[*strconv.NumError](err)
	switch {
	case isValue && isNumber:
		problem := map[string]string{
			"ParseUint": "not a whole number from 0", "ParseInt": "not a whole number", "Atoi": "not a whole number",
			"ParseFloat": "not a plain number", "ParseBool": "neither true nor false",
		}[number.Func]
		if errors.Is(number, strconv.ErrRange) {
			problem = "out of range"
		}
		return fmt.Errorf("--%s: %q is %s", invalid.GetFlag().Name, number.Num, problem)
	case !isValue && cmd.Name() == "submit" && cmd.Flags().NArg() > 0:
		return fmt.Errorf("%w; if it is meant for your program, put -- before the command", err)
	}
	return err
}

func noteBeginning(cmd *cobra.Command, begun *bool) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			*begun = true
			return run(cmd, args)
		}
	}
	for _, child := range cmd.Commands() {
		noteBeginning(child, begun)
	}
}

func exitCode(ctx context.Context, err error) int {
	exit, own := errors.AsType[exitError](err)
	_, input := errors.AsType[remote.InputError](err)
	_, changed := errors.AsType[remote.ChangedError](err)
	switch {
	case own:
		return exit.code
	case client.Unknown(err):
		return exitUnknown
	case ctx.Err() != nil:
		return exitInterrupted
	case errors.Is(err, remote.ErrJobFailed) && changed:
		return exitJobFailed
	case changed:
		return exitUnknown
	case input || client.Code(err) == connect.CodeInvalidArgument:
		return exitBadInput
	case client.Temporary(err):
		return exitUnavailable
	case errors.Is(err, remote.ErrJobFailed):
		return exitJobFailed
	}
	return exitFailed
}
