// Package api serves splay's API, as gRPC and as JSON over HTTP, with its
// health checks, metrics and dashboard. It checks who is calling, translates, and says how
// fresh each answer is; what is allowed to happen is for the state to decide.
package api

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectproto"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/base/session"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/daemon/archive"
	"splay/internal/daemon/dashboard"
	"splay/internal/daemon/history"
	"splay/internal/daemon/peer"
)

// Backend is the process that drives the controller behind the API.
type Backend interface {
	// Do runs step on the controller's goroutine, and waits for it. After an error
	// the step has not run, and never will.
	Do(ctx context.Context, step func(now mono.Time, c *controller.Controller)) error
}

// Config is what a Server needs.
type Config struct {
	ID site.ControllerID
	// Identity is the first: see [Server.SetIdentity].
	Identity *auth.Identity
	// HeldKeys says which keys the controllers and allocators that have lately been heard hold. It may be nil.
	HeldKeys func() map[site.ControllerID]auth.Held
	Backend  Backend
	// Lock throws the simulated fleet into step. It is nil on a real site.
	Lock func(ctx context.Context, clusters int) error
	// Stall stops the simulated fleet's jobs for a time. It is nil on a real site.
	Stall func(ctx context.Context, length time.Duration) error
	// Log gets a line for each change that an operator makes. It may be nil.
	Log *slog.Logger
	// Resolved finds the other controllers while their names cannot be looked up. It may be nil.
	Resolved peer.Resolved
	// Peers carries the calls to other controllers in place of the network. It is nil on a real site.
	Peers http.RoundTripper
	// KeepNote has a note recorded whenever there is a majority, even after a restart. It may be nil.
	KeepNote func(state.Note) error
	// Archive has the history, once [Server.KeepHistory] runs. It may be nil.
	Archive *archive.Store
	// Store returns what the driver of the site's store knows, without blocking. It may be nil.
	Store func() StoreNews
}

// Server is one controller's API, as an [http.Handler] to be served over TLS.
// More routes may be added to it; they do their own authentication.
type Server struct {
	*http.ServeMux
	// Registry holds what /metrics serves.
	Registry *prometheus.Registry

	service *service
}

// service implements the calls.
type service struct {
	Config
	recent      recent
	watchers    watchers
	gate        gate
	strangers   *rate.Limiter
	pullTurns   pullTurns
	shares      shares
	hails       hails
	calls       callMetrics
	keys        atomic.Pointer[keys]
	sessionPace session.Pace
	forwards    forwardRecords
	recorder    *history.Recorder
	bounds      timeline // what the recorder judges by
}

// New returns a Server. It starts no goroutine.
func New(config Config) *Server {
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	s := &service{Config: config, calls: newCallMetrics(), shares: newShares()}
	s.sessionPace = session.NewPace(sessionBytesPerSecond)
	s.strangers = rate.NewLimiter(strangersPerSecond, strangersPerSecond)
	rpc := connect.NewServer(s.measure, s.blameDisk, s.admit)
	pb.RegisterSplayHandler(rpc, s)

	server := &Server{ServeMux: http.NewServeMux(), Registry: s.registry(), service: s}
	server.SetIdentity(config.Identity)
	connecthttp.Mount(server.ServeMux, rpc,
		connecthttp.WithConditionalOptions(func(spec connect.Spec) []connecthttp.Option {
			return []connecthttp.Option{connecthttp.WithReadMaxBytes(requestLimit(spec.Procedure))}
		}),
		connecthttp.WithCompressMinBytes(8<<10),
		connecthttp.WithCodecs(connectproto.NewBinaryCodec(), &connectproto.JSONCodec{MarshalOptions: pb.JSON}))
	server.HandleFunc("GET /healthz", s.health)
	server.HandleFunc("GET /readyz", s.readiness)
	server.Handle("GET /metrics", s.metrics(server.Registry))
	server.HandleFunc(session.Pattern, s.serveSession)
	server.mountHistory()
	files := http.NewServeMux()
	dashboard.Mount(files)
	server.Handle("GET /{$}", s.files(files))
	server.Handle("GET /web/", s.files(files))
	return server
}

// ServeHTTP serves the API and the added routes.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set(pb.ControllerHeader, strconv.Itoa(int(s.service.ID)))
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	// curl -d labels JSON as a form. No call takes a form, and none relies on a cookie.
	if r.Header.Get("Content-Type") == "application/x-www-form-urlencoded" {
		r.Header.Set("Content-Type", "application/json")
	}
	paced(http.HandlerFunc(s.route), TransferPatience).ServeHTTP(w, r)
}

// route serves a request. One that was not admitted as a call and took no turn, such as a refusal or a health
// check, then waits for one. Its short answer is in the server's buffer until the handler returns.
func (s *Server) route(w http.ResponseWriter, r *http.Request) {
	s.ServeMux.ServeHTTP(w, r)
	if t := transferOf(r.Context()); t.pass == nil && t.task == nil {
		s.service.holdBack(r)
	}
}
