// Package client calls splay's API. It finds a controller that works, repeats
// only what is safe to repeat, and tells a refusal from an unknown outcome.
package client

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
)

// DefaultTimeout is how long a call keeps trying unless it is told otherwise.
const DefaultTimeout = 15 * time.Second

// Config says where a cluster is and who is calling.
type Config struct {
	Controllers []string // host:port; any one that works is enough
	CA          []byte   // PEM
	Token       string
	// Timeout is how long each call keeps trying. Zero is DefaultTimeout. A change
	// waits up to 1.5 s more for its last try; only its context cuts that short.
	Timeout time.Duration

	source *source // nil unless [Profile.Config] made this
}

// Client has a method for each call of the API. It is safe for concurrent use.
// Every error of a call is an [*Error].
type Client struct {
	pb.SplayClient
	pool *pool
}

// pool is the controllers, and the one that answered last.
type pool struct {
	config    Config
	trust     atomic.Pointer[trust]
	endpoints atomic.Pointer[[]endpoint]
	preferred atomic.Int64
	changed   atomic.Bool
	follower  follower
	// hedge is [hedgeAfter], unless a test has lengthened it.
	hedge time.Duration
}

// trust is a token, and the connections that are checked against the CA which came with it.
type trust struct {
	token string
	http  *http.Client
}

// Do implements [connecthttp.HTTPClient].
func (p *pool) Do(request *http.Request) (*http.Response, error) {
	return p.trust.Load().http.Do(request) //nolint:gosec // the address is one of the configured controllers'
}

type endpoint struct {
	address string
	*connect.Client
	strict *connect.Client // sends JSON
}

// New returns a client. It connects to nothing until the first call.
func New(config Config) (*Client, error) {
	if len(config.Controllers) == 0 {
		return nil, errors.New("controllers: none is given")
	}
	for _, address := range config.Controllers {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("controllers: %q is not host:port", address)
		}
	}
	if config.Timeout == 0 {
		config.Timeout = DefaultTimeout
	}
	p := &pool{config: config, hedge: hedgeAfter}
	c := &Client{SplayClient: pb.NewSplayClient(connect.NewClient(p)), pool: p}
	if err := c.SetCredentials(config.CA, config.Token); err != nil {
		return nil, err
	}
	p.follower.start(config)
	c.SetControllers(config.Controllers)
	p.preferred.Store(mathrand.Int64N(int64(len(config.Controllers))))
	return c, nil
}

// SetCredentials replaces the CA and the token, for the calls that follow.
func (c *Client) SetCredentials(ca []byte, token string) error {
	return c.pool.setCredentials(ca, token)
}

func (p *pool) setCredentials(ca []byte, token string) error {
	secure, err := auth.Client(ca)
	if err != nil {
		return fmt.Errorf("ca: %w", err)
	}
	if old := p.trust.Swap(&trust{token, &http.Client{Transport: Transport(secure)}}); old != nil {
		old.http.CloseIdleConnections()
	}
	return nil
}

// Controllers returns the addresses that the client calls.
func (c *Client) Controllers() (addresses []string) {
	for _, e := range *c.pool.endpoints.Load() {
		addresses = append(addresses, e.address)
	}
	return addresses
}

// SetControllers replaces the list of controllers, unless the new one is empty.
func (c *Client) SetControllers(addresses []string) {
	var endpoints []endpoint
	for _, address := range addresses {
		with := func(options ...connecthttp.Option) *connect.Client {
			return connect.NewClient(connecthttp.NewTransport(c.pool, "https://"+address, append(options, connecthttp.WithCompressors())...))
		}
		endpoints = append(endpoints, endpoint{address, with(), with(connecthttp.WithProtoJSON())})
	}
	if len(endpoints) > 0 {
		c.pool.endpoints.Store(&endpoints)
	}
}

// Close drops the idle connections. The client can still be used.
func (c *Client) Close() { c.pool.trust.Load().http.CloseIdleConnections() }

// Submit queues a job. As with `splay submit`, the job finds its program and Python where this process does, and
// has its umask, unless the request says otherwise. A relative directory is from this process's own. A request
// with no idempotency key is given one, so that the client's own retries make one job.
func (c *Client) Submit(ctx context.Context, request *pb.SubmitRequest) (*pb.SubmitResponse, error) {
	request = withDefaults(&pb.SubmitRequest{IdempotencyKey: rand.Text()}, request)
	if err := inherit(request.GetSpec()); err != nil {
		return nil, &Error{Code: connect.CodeInvalidArgument, Message: err.Error()}
	}
	return c.SplayClient.Submit(ctx, request)
}

// SetCap orders a cap. A request with no idempotency key is given one, so that
// a retry cannot undo somebody's later order.
func (c *Client) SetCap(ctx context.Context, request *pb.SetCapRequest) (*pb.SetCapResponse, error) {
	return c.SplayClient.SetCap(ctx, withDefaults(&pb.SetCapRequest{IdempotencyKey: rand.Text()}, request))
}

// Curtail orders a curtailment. A request with no idempotency key is given one, unless an OpenADR event brings its own.
func (c *Client) Curtail(ctx context.Context, request *pb.CurtailRequest) (*pb.CurtailResponse, error) {
	if request.GetOpenadrEvent() == "" {
		request = withDefaults(&pb.CurtailRequest{IdempotencyKey: rand.Text()}, request)
	}
	return c.SplayClient.Curtail(ctx, request)
}

// withDefaults returns defaults, with every field that a request sets copied over it. The request is left as it was.
func withDefaults[M proto.Message](defaults, request M) M {
	proto.Merge(defaults, request)
	return defaults
}

// longestWait is the most that a controller waits in one call. One that is cut off answers sooner, and one that
// is frozen is found out by the connection's pings, so a shorter wait would only cost the controllers more calls.
const longestWait = time.Minute

// Wait returns the job once it has ended. It outlasts any outage, until ctx ends.
// For an array, call it for each of the jobs.
func (c *Client) Wait(ctx context.Context, id uint64) (*pb.Job, error) {
	for {
		response, err := c.WaitJob(ctx, &pb.WaitJobRequest{Id: id, TimeoutS: longestWait.Seconds()})
		switch {
		case err == nil && response.GetJob().GetState().Ended():
			return response.GetJob(), nil
		case err != nil && (!Temporary(err) || ctx.Err() != nil):
			return nil, err
		}
	}
}

// maxConnections to one controller carry 250 calls each. Without a limit, every
// call that finds them full or still opening makes a handshake of its own.
const maxConnections = 32

// Transport returns an HTTP/2 transport that gives up on a silent peer within
// seconds, and uses no proxy.
func Transport(secure *tls.Config) *http.Transport {
	return &http.Transport{
		DialContext:         (&net.Dialer{Timeout: 3 * time.Second}).DialContext,
		TLSClientConfig:     secure,
		TLSHandshakeTimeout: 3 * time.Second,
		ForceAttemptHTTP2:   true,
		MaxConnsPerHost:     maxConnections,
		IdleConnTimeout:     time.Minute,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: 5 * time.Second, PingTimeout: 5 * time.Second},
	}
}
