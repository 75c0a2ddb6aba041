package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"splay/client"
)

func forwardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "forward JOB [LOCAL:]PORT",
		Short: "Reach a port of one of your running jobs",
		Long: `Reach a port of one of your running jobs at 127.0.0.1, until interrupted. A LOCAL of 0 takes any free port.
Anybody on this machine can connect to it, so keep the server's own password or token on.`,
		Example: "  splay forward 41 8888\n  splay forward 41 16006:6006 --rank 1",
		Args:    cobra.ExactArgs(2),
	}
	var request client.SessionRequest
	taskFlags(cmd, &request)
	return action(cmd, func(ctx context.Context, s *session) (err error) {
		request.Job, err = parseID[uint64]("job", s.args[0])
		if err != nil {
			return err
		}
		local, remote, err := parsePorts(s.args[1])
		if err != nil {
			return err
		}
		request.Port = remote
		if err := s.CheckSession(ctx, request); err != nil {
			return err
		}
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", local))
		if err != nil {
			return fmt.Errorf("%w; choose another local port, as in 0:%d", err, remote)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s leads to port %d of job %d\n", listener.Addr(), remote, request.Job)
		return s.forward(ctx, listener, request)
	})
}

func parsePorts(text string) (local, remote uint16, err error) {
	first, second, both := strings.Cut(text, ":")
	if !both {
		second = first
	}
	from, fromErr := strconv.ParseUint(first, 10, 16)
	to, toErr := strconv.ParseUint(second, 10, 16)
	if fromErr != nil || toErr != nil || to == 0 {
		return 0, 0, wrong("port: %.32q is neither PORT nor LOCAL:PORT, with numbers from 1 to 65535", text)
	}
	return uint16(from), uint16(to), nil
}

// forward gives each connection a session of its own, until ctx ends or one is refused for good.
func (s *session) forward(ctx context.Context, listener net.Listener, request client.SessionRequest) error {
	serving, end := context.WithCancelCause(ctx)
	defer end(nil)
	context.AfterFunc(serving, func() { listener.Close() })
	for {
		conn, err := listener.Accept()
		switch {
		case ctx.Err() != nil:
			return nil
		case serving.Err() != nil:
			return context.Cause(serving)
		case err != nil:
			return err
		}
		go func() {
			defer conn.Close()
			opened, err := s.OpenSession(serving, request)
			if err != nil && !client.Temporary(err) {
				end(err)
				return
			}
			if err == nil {
				_, err = opened.Run(serving, conn, conn, io.Discard)
			}
			if _, local := errors.AsType[*net.OpError](err); err != nil && !local && serving.Err() == nil {
				s.note("%v", err)
			}
		}()
	}
}
