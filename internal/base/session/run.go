package session

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// silencePatience is how long a user waits for a Beat.
const silencePatience = 15 * BeatEvery

// ErrCutShort marks the error of a session that ended after its command had started, and before that had exited.
var ErrCutShort = errors.New("the session has ended")

// ErrRefused marks the error of a request that it is no use to make again.
var ErrRefused = errors.New("the request is refused")

// Refusal returns an error with the same text, which is an [ErrRefused].
func Refusal(err error) error { return refusalError{err} }

type refusalError struct{ error }

func (refusalError) Is(target error) bool { return target == ErrRefused }

// Resize tells the command that the user's terminal has another size.
func (c *Conn) Resize(rows, columns uint16) error {
	return c.Send(Resize, encode(Terminal{Rows: rows, Columns: columns}))
}

// Run is the user's end of a session. It copies until the command has exited, and returns its exit code, or until
// the port's connection has closed. It closes the session. A read of stdin may outlast it.
//
// If a port closes only its output, so does a stdout that has a CloseWrite, and the copying of stdin goes on.
func (c *Conn) Run(ctx context.Context, stdin io.Reader, stdout, stderr io.Writer) (exitCode int, err error) {
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	go func() {
		_, _ = io.Copy(c.Writer(Input), stdin) // an input that fails has ended, and a link that fails shows below
		_ = c.Send(InputEnd, nil)
	}()
	started := false
	cutShort := func(why string) error {
		if started {
			return fmt.Errorf("%w: %s", ErrCutShort, why)
		}
		return errors.New(why)
	}
	for {
		kind, payload, err := c.ReceiveWithin(silencePatience)
		switch {
		case ctx.Err() != nil:
			return 0, ctx.Err()
		case err != nil:
			return 0, cutShort("the connection to the task was lost")
		case kind == Beat:
			started = true
		case kind == Output:
			_, err = stdout.Write(payload)
		case kind == Errors:
			_, err = stderr.Write(payload)
		case kind == OutputEnd:
			c.endOutput(stdout)
		case kind == End:
			var ending Ending
			err = json.Unmarshal(payload, &ending)
			if ending.Problem != "" {
				err = cutShort(ending.Problem)
			}
			if ending.Refused {
				err = Refusal(cutShort(ending.Problem))
			}
			return ending.ExitCode, err
		}
		if err != nil {
			return 0, err
		}
	}
}

// endOutput passes on the end of a port's output. A user who cannot be told of it could wait for ever, so their session ends.
func (c *Conn) endOutput(stdout io.Writer) {
	if socket, isSocket := stdout.(interface{ CloseWrite() error }); !isSocket || socket.CloseWrite() != nil {
		go func() { _ = c.Send(InputEnd, nil) }() // It may have to wait behind input. A link that fails shows at the next frame.
	}
}
