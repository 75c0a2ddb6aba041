package session

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Kind is what a frame holds. A receiver ignores a kind that it does not know.
type Kind byte

// The kinds. Their numbers are sent.
const (
	Start     Kind = iota + 1 // a [Request]
	Input                     // bytes for the command or the port
	InputEnd                  // there will be no more of those
	Resize                    // a [Terminal]
	Output                    // bytes from the command or the port
	Errors                    // bytes of the command's standard error
	Beat                      // nothing; from a task, it says that the command has started and that the link is alive
	End                       // an [Ending]
	OutputEnd                 // a port will send no more, but takes Input until an InputEnd
)

const (
	// MaxPayload is the most that a frame holds.
	MaxPayload  = math.MaxUint16
	headerBytes = 3

	// BeatEvery is how often a task sends a Beat. Only a write shows it that the client has gone, if unread input is in the way.
	BeatEvery = 2 * time.Second
	// lastWordPatience is how long an End waits for a peer that does not read.
	lastWordPatience = 2 * time.Second
)

// Conn is one link of a session. Any goroutine may send, and one may receive.
type Conn struct {
	link    net.Conn
	reader  *bufio.Reader
	payload []byte
	sending sync.Mutex
}

// NewConn returns a session on a link that has been set up.
func NewConn(link net.Conn) *Conn { return &Conn{link: link, reader: bufio.NewReader(link)} }

// Close ends the session.
func (c *Conn) Close() error { return c.link.Close() }

// Send writes a frame, of at most MaxPayload bytes.
func (c *Conn) Send(kind Kind, payload []byte) error {
	if len(payload) > MaxPayload {
		return fmt.Errorf("a frame has %d bytes; the limit is %d", len(payload), MaxPayload)
	}
	header := binary.BigEndian.AppendUint16([]byte{byte(kind)}, uint16(len(payload)))
	c.sending.Lock()
	defer c.sending.Unlock()
	_, err := c.link.Write(append(header, payload...))
	return err
}

// Begin sends a request.
func (c *Conn) Begin(request *Request) error { return c.Send(Start, encode(request)) }

// Finish sends the last frame, after all the output.
func (c *Conn) Finish(ending Ending) {
	_ = c.Send(End, encode(ending)) // the peer may have gone
}

// Abort ends the session for a reason. It does not wait long for a peer that has stopped reading.
func (c *Conn) Abort(problem string) { c.Fail(errors.New(problem)) }

// Fail is Abort for an error, which may be a [Refusal].
func (c *Conn) Fail(err error) {
	_ = c.link.SetWriteDeadline(time.Now().Add(lastWordPatience))
	c.Finish(Ending{Problem: err.Error(), Refused: errors.Is(err, ErrRefused)})
	c.Close()
}

// Receive returns the next frame, whose payload lasts until the next call.
func (c *Conn) Receive() (Kind, []byte, error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(c.reader, header[:]); err != nil {
		return 0, nil, err
	}
	length := int(binary.BigEndian.Uint16(header[1:]))
	c.payload = slices.Grow(c.payload[:0], length)[:length]
	_, err := io.ReadFull(c.reader, c.payload)
	return Kind(header[0]), c.payload, err
}

// ReceiveWithin is Receive, with a limit on the wait.
func (c *Conn) ReceiveWithin(patience time.Duration) (Kind, []byte, error) {
	_ = c.link.SetReadDeadline(time.Now().Add(patience)) // it fails only on a link that has ended
	defer func() { _ = c.link.SetReadDeadline(time.Time{}) }()
	return c.Receive()
}

// ReceiveRequest reads a session's first frame.
func (c *Conn) ReceiveRequest(patience time.Duration) (*Request, error) {
	kind, payload, err := c.ReceiveWithin(patience)
	if err != nil {
		return nil, err
	}
	if kind != Start {
		return nil, fmt.Errorf("a session begins with a frame of kind %d, and not %d", Start, kind)
	}
	request := &Request{}
	if err := json.Unmarshal(payload, request); err != nil {
		return nil, err
	}
	return request, request.Check()
}

// Writer returns a writer that sends frames of one kind.
func (c *Conn) Writer(kind Kind) io.Writer { return frameWriter{c, kind} }

type frameWriter struct {
	conn *Conn
	kind Kind
}

func (w frameWriter) Write(data []byte) (written int, err error) {
	for piece := range slices.Chunk(data, MaxPayload) {
		if err := w.conn.Send(w.kind, piece); err != nil {
			return written, err
		}
		written += len(piece)
	}
	return written, nil
}

func encode(payload any) []byte {
	data, _ := json.Marshal(payload) // strings and numbers always encode
	return data
}

// leastCostBytes is what a frame counts for if it holds less, since each costs a relay two system calls.
const leastCostBytes = 8 << 10

// Pace bounds the work of relaying all the sessions of one process. Frames take their turns in the order that they came,
// so a keystroke waits for one frame of each busy session at the most.
type Pace struct{ bytes *rate.Limiter }

// NewPace returns a Pace of so many bytes a second.
func NewPace(bytesPerSecond int) Pace {
	const burst = 4 * MaxPayload
	return Pace{rate.NewLimiter(rate.Limit(bytesPerSecond), burst)}
}

// AbortError is a cause for which the context of [Pace.Relay] can be cancelled. The user is then told of it.
type AbortError string

func (e AbortError) Error() string { return string(e) }

// Relay passes frames between the link that is nearer the user and the one that is nearer the task, until the session is over. It closes both.
func (p Pace) Relay(ctx context.Context, user, task *Conn) {
	ctx, cancel := context.WithCancel(ctx)
	closeBoth := sync.OnceFunc(func() {
		task.Close() // first, since the last word may have to wait for a user who is not reading
		if problem, aborted := errors.AsType[AbortError](context.Cause(ctx)); aborted {
			user.Abort(problem.Error())
		}
		user.Close()
	})
	context.AfterFunc(ctx, closeBoth)
	defer closeBoth()
	defer cancel()
	userGone := make(chan struct{})
	go func() {
		// A task that takes no more input may still have output on its way, so the user's frames are then dropped.
		p.pass(ctx, user, func(kind Kind, payload []byte) bool {
			_ = task.Send(kind, payload)
			return true
		})
		close(userGone)
		cancel()
	}()
	ended := false
	p.pass(ctx, task, func(kind Kind, payload []byte) bool {
		ended = kind == End
		return user.Send(kind, payload) == nil && !ended
	})
	task.Close()
	if ended {
		// To close a link with unread input would reset it, and the user could lose the last frames. So the user closes it first.
		select {
		case <-userGone:
		case <-time.After(readerPatience):
		}
	}
}

// readerPatience is how long a link stays open after its End, for a user who is slow to read the last of the output.
const readerPatience = 10 * time.Minute

// pass gives each frame of a link to send in its turn, until the link ends or send reports false.
func (p Pace) pass(ctx context.Context, from *Conn, send func(Kind, []byte) bool) {
	for {
		kind, payload, err := from.Receive()
		if err != nil || p.bytes.WaitN(ctx, max(len(payload), leastCostBytes)) != nil || !send(kind, payload) {
			return
		}
	}
}
