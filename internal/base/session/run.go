package session

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"syscall"
)

// silencePatience is how long a user waits for a Beat.
const silencePatience = 15 * BeatEvery

// ErrCutShort marks the error of a session that ended after its command had started, and before that had exited.
var ErrCutShort = errors.New("the session has ended")

// ErrLinkLost is the cause of a session that has ended with no last frame. Its command may have started, even if that was not heard.
var ErrLinkLost = errors.New("the connection to the task was lost")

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
// An input that fails has not ended. The session is then lost, so that the command does not take a part for the whole.
// If a port closes only its output, so does a stdout that has a CloseWrite, and the copying of stdin goes on.
func (c *Conn) Run(ctx context.Context, stdin io.Reader, stdout, stderr io.Writer) (exitCode int, err error) {
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	var inputErr atomic.Pointer[error]
	go func() {
		input := &watchedReader{Reader: stdin}
		_, _ = io.Copy(c.Writer(Input), input) // a link that fails shows below
		if input.err != nil {
			inputErr.Store(&input.err)
			c.Close()
			return
		}
		_ = c.Send(InputEnd, nil)
	}()
	started := false
	cutShort := func(why error) error {
		if started {
			return fmt.Errorf("%w: %w", ErrCutShort, why)
		}
		return why
	}
	for {
		kind, payload, err := c.ReceiveWithin(silencePatience)
		switch {
		case ctx.Err() != nil:
			return 0, ctx.Err()
		case err != nil && inputErr.Load() != nil:
			return 0, fmt.Errorf("%w: its input has failed: %w", ErrCutShort, *inputErr.Load())
		case err != nil:
			return 0, cutShort(ErrLinkLost)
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
				err = cutShort(errors.New(ending.Problem))
			}
			if ending.Refused {
				err = Refusal(cutShort(errors.New(ending.Problem)))
			}
			return ending.ExitCode, err
		}
		if err != nil {
			return 0, cutShort(err)
		}
	}
}

// endOutput passes on the end of a port's output. A user who cannot be told of it could wait for ever, so their session ends.
func (c *Conn) endOutput(stdout io.Writer) {
	if socket, isSocket := stdout.(interface{ CloseWrite() error }); !isSocket || socket.CloseWrite() != nil {
		go func() { _ = c.Send(InputEnd, nil) }() // It may have to wait behind input. A link that fails shows at the next frame.
	}
}

// watchedReader keeps the error with which a reader has failed, if it has.
type watchedReader struct {
	io.Reader
	err error
}

func (w *watchedReader) Read(into []byte) (int, error) {
	n, err := w.Reader.Read(into)
	if !errors.Is(err, io.EOF) && !errors.Is(err, syscall.EBADF) { // nohup gives a program an input that is not open for reading
		w.err = err
	}
	return n, err
}
