package api

import (
	"context"
	"io"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"splay/internal/daemon/cpushare"
)

const (
	// TransferPatience is how long a caller has to send a request, and to take each
	// transferPiece bytes of the answer. One that is slower is hung up on.
	TransferPatience = 10 * time.Second
	transferPiece    = 64 << 10

	// rowBytes is what a row of a page weighs until the page has been made.
	rowBytes = 100
)

// transfer is one request's body and answer. It puts a deadline on both, and has the
// body weighed as it arrives, so that a caller who stalls holds little and not for long.
type transfer struct {
	http.ResponseWriter
	body     io.ReadCloser
	patience time.Duration

	pass     *pass          // nil until the call is admitted
	task     *cpushare.Task // is paused while the caller is waited for; it may be nil
	received int
	refusal  error // why the body was not read to its end
}

type transferKey struct{}

func transferOf(ctx context.Context) *transfer { return ctx.Value(transferKey{}).(*transfer) }

// paced serves each request through a transfer. Setting a deadline fails only on a
// connection that has ended, or on none at all, as under test.
func paced(next http.Handler, patience time.Duration) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t := &transfer{ResponseWriter: w, body: r.Body, patience: patience}
		// The server lifts this deadline at the body's end, so a long wait is not cut short.
		if r.Body != http.NoBody {
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(patience))
		}
		r = r.WithContext(context.WithValue(r.Context(), transferKey{}, t))
		r.Body = t
		defer t.allowWrite() // for what the server still has in its buffer
		next.ServeHTTP(t, r)
	})
}

func (t *transfer) Read(into []byte) (int, error) {
	resume := t.task.Pause()
	n, err := t.body.Read(into)
	resume()
	if t.received += n; t.pass != nil {
		if t.refusal = t.pass.weigh(t.received); t.refusal != nil {
			return 0, t.refusal
		}
	}
	return n, err
}

func (t *transfer) Close() error { return t.body.Close() }

func (t *transfer) allowWrite() {
	_ = http.NewResponseController(t.ResponseWriter).SetWriteDeadline(time.Now().Add(t.patience))
}

func (t *transfer) Write(data []byte) (written int, err error) {
	for piece := range slices.Chunk(data, transferPiece) {
		resume := t.task.Pause()
		t.allowWrite()
		n, err := t.ResponseWriter.Write(piece)
		t.task.Charge(writeCost(n))
		resume()
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// writeCost is about the processor time that it takes to encrypt and send so many bytes.
func writeCost(bytes int) time.Duration { return time.Duration(bytes) * 2 * time.Nanosecond }

// Flush implements [http.Flusher].
func (t *transfer) Flush() {
	resume := t.task.Pause()
	defer resume()
	t.allowWrite()
	_ = http.NewResponseController(t.ResponseWriter).Flush()
	// HTTP/2 ends a stream at its deadline even if nothing waits to be written, and a watch is mostly silent.
	_ = http.NewResponseController(t.ResponseWriter).SetWriteDeadline(time.Time{})
}

// weighed holds a call's request and answer to its pass.
type weighed struct {
	connect.ServerStream
	transfer *transfer
	limit    int // of the request, in bytes
}

func weighedBy(ctx context.Context, p *pass, procedure string, stream connect.ServerStream) weighed {
	t := transferOf(ctx)
	t.pass, t.task = p, taskOf(ctx)
	return weighed{stream, t, requestLimit(procedure)}
}

func (w weighed) Receive(request any) error {
	err := w.ServerStream.Receive(request)
	switch {
	case w.transfer.refusal != nil:
		return w.transfer.refusal
	case connect.CodeOf(err) == connect.CodeResourceExhausted:
		// The library's own code means back-pressure here, and would have clients send it again.
		return invalid("the request is over the limit of %d KiB", w.limit>>10)
	case err != nil:
		return err
	}
	bytes := proto.Size(request.(proto.Message)) // it may have come compressed
	if list, ok := request.(pageRequest); ok {
		bytes += rowBytes * pageSize(list)
	}
	return w.transfer.pass.weigh(bytes)
}

// Send may refuse only a read, since a refusal promises that nothing was changed.
func (w weighed) Send(response any) error {
	if p := w.transfer.pass; p.account.kind == reading {
		if err := p.weigh(proto.Size(response.(proto.Message))); err != nil {
			return err
		}
	}
	return w.ServerStream.Send(response)
}
