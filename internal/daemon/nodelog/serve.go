package nodelog

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"splay/internal/base/auth"
)

// Logs are served by the process that renews the node's lease, on one processor.
// These bound what any number of readers can take of it.
const (
	// bytesPerSecond is the output that a node serves to all readers together.
	bytesPerSecond = 64 << 20
	// leastCostBytes is what an answer counts for if it holds less.
	leastCostBytes = 32 << 10
	// maxWaiting is how many requests may wait for their turn. The last is served within a second.
	maxWaiting = bytesPerSecond / MaxPiece
	// maxSending is how many answers may be in memory at once.
	maxSending = 32
	// connectionsPerSecond bounds the TLS handshakes.
	connectionsPerSecond = 200
	// patience is how long a request may take to arrive, and its answer to leave.
	patience = 5 * time.Second
)

// Serve answers the controllers' requests until ctx ends, with a [Handler] and whatever is mounted beside it.
// secure gives the configuration of the moment, which must admit only controllers.
func Serve(ctx context.Context, listener net.Listener, secure func() *tls.Config, handler http.Handler) {
	stillTrusted := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !auth.Trusts(secure(), r.TLS) {
			panic(http.ErrAbortHandler) // the connection is older than the node's credential
		}
		handler.ServeHTTP(w, r)
	})
	each := &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return secure(), nil }}
	server := &http.Server{
		Handler: stillTrusted, ReadTimeout: patience, WriteTimeout: patience, IdleTimeout: time.Minute, MaxHeaderBytes: 4 << 10,
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	_ = server.Serve(tls.NewListener(pacedListener{listener, rate.NewLimiter(connectionsPerSecond, 1)}, each)) // returns once closed
}

type pacedListener struct {
	net.Listener
	pace *rate.Limiter
}

func (l pacedListener) Accept() (net.Conn, error) {
	time.Sleep(l.pace.Reserve().Delay())
	return l.Listener.Accept()
}

// queue serves requests one at a time, in the order that they came, with a pause
// after each. Each channel is a semaphore.
type queue struct{ admitted, sending, turn chan struct{} }

func newQueue() *queue {
	return &queue{make(chan struct{}, maxWaiting+maxSending), make(chan struct{}, maxSending), make(chan struct{}, 1)}
}

// serve calls read in its turn, which returns how many bytes it read, and then
// send. It reports false, having called neither, if too many wait or ctx ends.
func (q *queue) serve(ctx context.Context, read func() int, send func()) bool {
	select {
	case q.admitted <- struct{}{}:
		defer func() { <-q.admitted }()
	default:
		return false
	}
	if !acquire(ctx, q.sending) {
		return false
	}
	defer func() { <-q.sending }()
	if !acquire(ctx, q.turn) {
		return false
	}
	cost := max(read(), leastCostBytes)
	time.AfterFunc(time.Duration(cost)*time.Second/bytesPerSecond, func() { <-q.turn })
	send()
	return true
}

func acquire(ctx context.Context, semaphore chan<- struct{}) bool {
	select {
	case semaphore <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}
