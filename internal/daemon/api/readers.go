package api

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
	"splay/internal/daemon/cpushare"
	"splay/internal/daemon/peer"
)

// Raft and the leases share the processors with the API, so whatever can be asked of a controller without
// end takes turns under [cpushare]. Changes and nodes' calls do only while they are decoded, since the rest is the site's own work.
//
// A read has a task from its admission to its last byte, and so its handler MUST PAUSE before it waits for
// anything, or it keeps other readers waiting. [look], [await], [service.until], [pausing] and
// [transfer] do that, so a handler that waits only through them need not know of it.

const (
	// readShare is the part of the processors that all reads have together.
	readShare = 0.5
	// anonymousShare is the part for what comes before any token is accepted: TLS
	// handshakes, the dashboard's files, health checks and calls that are refused.
	anonymousShare = 0.25
	// decodeShare is the part for decoding changes and nodes' calls.
	decodeShare = 0.25
	// turnPatience is how long each waits to begin. It is under the 3 s that the Go client gives a handshake,
	// so that a storm of them does not spend the whole share on clients that have left.
	turnPatience = 2 * time.Second

	// readsOnLoop bounds the steps of reads that wait for the controller's goroutine, and so the wait of a change behind them.
	readsOnLoop = 32
	// httpCost is about what the HTTP server spends, outside any turn, on a request and the end of its answer.
	httpCost = 50 * time.Microsecond
)

// shares divides a controller's processors.
type shares struct {
	reads, anonymous, decoding *cpushare.Scheduler
	// backups has the encoding of backups, which cannot yield and takes seconds on a large site. One runs at a time.
	backups *cpushare.Scheduler
	onLoop  chan struct{}
}

func newShares() shares {
	processors := float64(runtime.GOMAXPROCS(0))
	return shares{
		reads: cpushare.New(readShare * processors), anonymous: cpushare.New(anonymousShare * processors),
		decoding: cpushare.New(decodeShare * processors), backups: cpushare.New(min(readShare*processors, 1)), onLoop: make(chan struct{}, readsOnLoop),
	}
}

type taskKey struct{}

// taskOf returns the call's task, or nil if it takes no turns.
func taskOf(ctx context.Context) *cpushare.Task {
	task, _ := ctx.Value(taskKey{}).(*cpushare.Task)
	return task
}

func withTask(ctx context.Context, task *cpushare.Task) context.Context {
	return context.WithValue(ctx, taskKey{}, task)
}

// beginRead waits for a read's first turn. Each role is a class, so no number of viewers can keep an operator waiting.
func (s *service) beginRead(ctx context.Context, who account) (*cpushare.Task, error) {
	task, err := s.shares.reads.Begin(ctx, string(who.role), who.name, turnPatience)
	if err != nil {
		return nil, exhausted("this controller has more reads than its processors have time for")
	}
	task.Charge(httpCost)
	return task, nil
}

// decodedInTurn is the stream of a call that takes no other turns.
type decodedInTurn struct {
	connect.ServerStream
	ctx     context.Context
	turns   *cpushare.Scheduler
	account account
}

func (d decodedInTurn) Receive(request any) error {
	task, err := d.turns.Begin(d.ctx, string(d.account.role), d.account.name, turnPatience)
	if err != nil {
		return exhausted("this controller has more calls than its processors have time for")
	}
	t := transferOf(d.ctx)
	t.task = task
	defer func() {
		t.task = nil
		task.End()
	}()
	return d.ServerStream.Receive(request)
}

// beginAnonymous waits for the first turn of work that is known only by the address that it came from.
func (s *service) beginAnonymous(ctx context.Context, class, address string) (*cpushare.Task, error) {
	source, _, _ := net.SplitHostPort(address)
	task, err := s.shares.anonymous.Begin(ctx, class, source, turnPatience)
	task.Charge(httpCost)
	return task, err
}

// holdBack makes a request with a short answer wait for a turn. Each is cheap, but
// thousands of clients that ask again at once would keep as many goroutines runnable.
func (s *service) holdBack(r *http.Request) {
	task, _ := s.beginAnonymous(r.Context(), "short answers", r.RemoteAddr)
	task.Charge(httpCost) // for the answer, which was made outside the turn
	task.End()
}

// files serves what needs no token, in turns.
func (s *service) files(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		task, err := s.beginAnonymous(r.Context(), "files", r.RemoteAddr)
		if err != nil {
			http.Error(w, "this controller is too busy; try again", http.StatusServiceUnavailable)
			return
		}
		defer task.End()
		transferOf(r.Context()).task = task
		next.ServeHTTP(w, r)
	})
}

// Handshake is the GetConfigForClient of a server whose listener has a [Limit]. It waits for a turn in which
// to do the key exchange and the signature. The turn ends when the connection is next read, written or closed.
func (s *Server) Handshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	conn, limited := hello.Conn.(*connection)
	if !limited {
		return nil, nil
	}
	class := "handshakes"
	if slices.Contains(hello.SupportedProtos, peer.Protocol) {
		class = "controllers' handshakes"
	}
	task, err := s.service.beginAnonymous(hello.Context(), class, conn.RemoteAddr().String())
	conn.handshake.Store(task)
	return nil, err
}

// onLoop runs step on the controller's goroutine, as [Backend.Do] does. A read is charged for the
// step, and is left paused: it must resume, whatever the error, once it has nothing more to wait for.
func (s *service) onLoop(ctx context.Context, step func(mono.Time, *controller.Controller)) (resume func(), err error) {
	task := taskOf(ctx)
	if task == nil {
		return func() {}, s.Backend.Do(ctx, step)
	}
	// It keeps its turn while it waits for a place. So if the loop is the bottleneck, readers still queue fairly.
	select {
	case s.shares.onLoop <- struct{}{}:
		defer func() { <-s.shares.onLoop }()
	case <-ctx.Done():
		return func() {}, ctx.Err()
	}
	resume = task.Pause()
	var cost time.Duration
	err = s.Backend.Do(ctx, func(now mono.Time, c *controller.Controller) {
		began := time.Now()
		step(now, c)
		cost = time.Since(began)
	})
	task.Charge(cost)
	return resume, err
}

// pausing is a transport that pauses a call's task until the answer has arrived. So its decoding is in a turn again.
type pausing struct{ http.RoundTripper }

func (p pausing) RoundTrip(request *http.Request) (*http.Response, error) {
	resume := taskOf(request.Context()).Pause()
	response, err := p.RoundTripper.RoundTrip(request)
	if err != nil {
		resume()
		return nil, err
	}
	response.Body = resumingBody{response.Body, resume}
	return response, nil
}

type resumingBody struct {
	io.ReadCloser
	resume func()
}

func (b resumingBody) Read(into []byte) (int, error) {
	n, err := b.ReadCloser.Read(into)
	if err != nil {
		b.resume()
	}
	return n, err
}

func (b resumingBody) Close() error {
	defer b.resume()
	return b.ReadCloser.Close()
}
