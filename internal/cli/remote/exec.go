package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"splay/client"
	link "splay/internal/base/session"
	"splay/internal/base/wait"
)

// ExitError is the exit code, other than 0, of a command that ran in a task. It becomes splay's own.
type ExitError int

func (e ExitError) Error() string { return fmt.Sprint("the command exited with code ", int(e)) }

var errHungUp = errors.New("the terminal has hung up")

// resizeEvery is how often the size of the user's terminal is looked at.
const resizeEvery = 200 * time.Millisecond

// taskFlags adds the flags that pick one of a job's tasks.
func taskFlags(cmd *cobra.Command, request *client.SessionRequest) {
	cmd.Flags().Uint32Var(&request.Rank, "rank", 0, "the `number` of the task")
	cmd.Flags().StringVar(&request.Node, "node", "", "the task on the node of this `name`")
	cmd.MarkFlagsMutuallyExclusive("rank", "node")
}

func execCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "exec JOB [-- COMMAND...]",
		Short: "Run a command or a shell inside one of your running jobs",
		Long: `Run a command or a shell inside one of your running jobs, with the task's account, limits, accelerators,
variables and image. It has a terminal if your input and output are one. splay exits with the command's code.`,
		Example: "  splay exec 41\n  splay exec 41 --rank 3 -- py-spy dump --pid 77",
		Args: func(cmd *cobra.Command, args []string) error {
			if jobs, _ := splitAtDash(cmd, args); len(jobs) != 1 {
				return errors.New("give one job, and put any command after --")
			}
			return nil
		},
	}
	var request client.SessionRequest
	taskFlags(cmd, &request)
	tty := ttyFlag(cmd)
	noInput := cmd.Flags().BoolP("no-input", "n", false, "give the command no input, as in a loop that reads its own")
	return action(cmd, func(ctx context.Context, s *session) (err error) {
		jobs, words := splitAtDash(cmd, s.args)
		request.Command = words
		request.Job, err = parseID[uint64]("job", jobs[0])
		if err != nil {
			return err
		}
		if *noInput {
			cmd.SetIn(strings.NewReader(""))
		}
		request.Terminal = tty()
		opened, err := s.OpenSession(ctx, request)
		if err != nil {
			return err
		}
		return s.attach(ctx, opened, request.Terminal)
	})
}

// ttyFlag adds --tty, and returns a function that describes the terminal which the command is to have, or gives nil.
func ttyFlag(cmd *cobra.Command) func() *client.Terminal {
	wanted := cmd.Flags().Bool("tty", false, "give the command a terminal, or with --tty=false none, whatever your own input and output are")
	return func() *client.Terminal {
		if !cmd.Flags().Changed("tty") {
			*wanted = isTerminal(cmd.InOrStdin()) && isTerminal(cmd.OutOrStdout())
		}
		if !*wanted {
			return nil
		}
		terminal := terminalOf(cmd.OutOrStdout())
		return &terminal
	}
}

func terminalOf(out io.Writer) client.Terminal {
	terminal := client.Terminal{Name: os.Getenv("TERM"), Rows: 24, Columns: 80}
	if file, isFile := out.(*os.File); isFile {
		if columns, rows, err := term.GetSize(int(file.Fd())); err == nil && columns > 0 {
			terminal.Rows = uint16(rows)
			terminal.Columns = uint16(columns)
		}
	}
	return terminal
}

// attach joins this process's input and output to a session until that ends.
func (s *session) attach(ctx context.Context, opened *client.Session, terminal *client.Terminal) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	in, out := s.cmd.InOrStdin(), s.cmd.OutOrStdout()
	if file, isFile := in.(*os.File); isFile && terminal != nil {
		// Every key then goes to the command, Ctrl-C too. It fails if the input is no terminal, which needs none of this.
		if before, err := term.MakeRaw(int(file.Fd())); err == nil {
			defer func() { _ = term.Restore(int(file.Fd()), before) }()
		}
		go followSize(ctx, opened, out, *terminal)
	}
	if isTerminal(in) {
		in = keyboard{in}
	}
	code, err := opened.Run(ctx, in, out, s.cmd.ErrOrStderr())
	if errors.Is(err, link.ErrCutShort) || errors.Is(err, link.ErrLinkLost) {
		return ChangedError{err}
	}
	if err == nil && code != 0 {
		return ExitError(code)
	}
	return err
}

// keyboard is the input from the user's terminal. One that has hung up, as when a login is dropped, reads as if its user had
// typed Ctrl-D. Passing that on would exit their shell, and end its job.
type keyboard struct{ io.Reader }

func (k keyboard) Read(into []byte) (int, error) {
	n, err := k.Reader.Read(into)
	if err != nil && !isTerminal(k.Reader) {
		return n, errHungUp
	}
	return n, err
}

func followSize(ctx context.Context, opened *client.Session, out io.Writer, told client.Terminal) {
	for wait.For(ctx, resizeEvery) {
		if now := terminalOf(out); now != told && opened.Resize(now.Rows, now.Columns) == nil {
			told = now
		}
	}
}
